//! The tables of an export. All but the frames join on `name`, or on `submitter` and `id`; `docs/archive.md` has the columns.

use std::path::Path;

use anyhow::Result;
use tallyport_protocol::{
    AccountChange, AccountId, Action, BlockDecisions, CooperativeId, Decision, Header, KeptFrame,
    Network, Outcome, RequestKey, Side, SignedRequest, encode,
};

use super::destination::Destination;
use super::table::{
    Cell,
    Kind::{self, Number, Text, Time},
    Table,
};

const ENTRIES: [(&str, Kind); 23] = [
    ("cooperative", Number),
    ("number", Number),
    ("time", Time),
    ("account", Text),
    ("member", Kind::Unsigned),
    ("side", Text),
    ("amount", Number),
    ("balance", Number),
    ("reference", Text),
    ("submitter", Number),
    ("id", Text),
    ("leg", Number),
    ("shard", Number),
    ("height", Number),
    ("name", Text),
    ("transfer", Text),
    ("other", Text),
    ("end_to_end", Text),
    ("purpose", Text),
    ("return_of", Text),
    ("returned_entry", Number),
    ("return_reason", Text),
    ("booked", Time),
];

const OUTCOMES: [(&str, Kind); 15] = [
    ("submitter", Number),
    ("id", Text),
    ("time", Time),
    ("outcome", Text),
    ("reason", Text),
    ("leg_at_fault", Number),
    ("action", Text),
    ("account", Text),
    ("reference", Text),
    ("expires", Time),
    ("digest", Text),
    ("signatures", Text),
    ("shard", Number),
    ("height", Number),
    ("name", Text),
];

const LEGS: [(&str, Kind); 7] = [
    ("submitter", Number),
    ("id", Text),
    ("leg", Number),
    ("side", Text),
    ("account", Text),
    ("amount", Number),
    ("name", Text),
];

const FRAMES: [(&str, Kind); 8] = [
    ("submitter", Number),
    ("time", Time),
    ("key_number", Number),
    ("start_by_ms", Number),
    ("items", Text),
    ("signature", Text),
    ("shard", Number),
    ("height", Number),
];

pub struct Tables {
    /// The one cooperative whose rows are wanted, if there is such a limit.
    only: Option<CooperativeId>,
    entries: Table<{ ENTRIES.len() }>,
    outcomes: Table<{ OUTCOMES.len() }>,
    legs: Table<{ LEGS.len() }>,
    frames: Table<{ FRAMES.len() }>,
}

impl Tables {
    pub fn create(folder: &Path, only: Option<CooperativeId>) -> Result<Self> {
        Ok(Self {
            only,
            entries: Table::create(folder, "entries", ENTRIES)?,
            outcomes: Table::create(folder, "outcomes", OUTCOMES)?,
            legs: Table::create(folder, "legs", LEGS)?,
            frames: Table::create(folder, "frames", FRAMES)?,
        })
    }

    /// Adds a block that has been proved. An outcome comes from its home alone, so it has one row.
    pub fn add(&mut self, network: &Network, block: &BlockDecisions) -> Result<()> {
        let (header, only) = (block.finality.header(), self.only);
        let is_wanted = |cooperative| only.is_none_or(|only| only == cooperative);
        let then = network.at(header.epoch())?;
        let is_own = |it: &&Decision| then.shard_of(it.key.submitter) == Some(header.shard);
        for (decision, signed) in block.decisions.iter().filter(is_own).zip(&block.requests) {
            if is_wanted(decision.key.submitter) {
                self.add_outcome(header, decision, signed)?;
            }
        }
        for frame in block.frames.iter().filter(|it| is_wanted(it.submitter)) {
            let KeptFrame { submitter, key_number, start_by_ms, items, signature } = frame;
            self.frames.push([
                Cell::number(submitter.0),
                Cell::number(header.time_ms),
                Cell::number(*key_number),
                Cell::number(*start_by_ms),
                Cell::Text(items.iter().map(ToString::to_string).collect()),
                Cell::Text(hex::encode(encode(signature))),
                Cell::number(header.shard.0),
                Cell::number(header.height),
            ])?;
        }
        let extracts = block.entries.extracts.iter().filter(|it| !it.series.has_notices());
        for extract in extracts.filter(|it| is_wanted(it.series.cooperative())) {
            let cooperative = extract.series.cooperative();
            for (number, (position, movement)) in extract.numbers().zip(&extract.movements) {
                let key @ RequestKey { submitter, id } = block.decisions[*position as usize].key;
                let memo = block.entries.memos.get(position).cloned().unwrap_or_default();
                let returned = memo.purpose.as_return();
                self.entries.push([
                    Cell::number(cooperative.0),
                    Cell::number(number),
                    Cell::number(header.time_ms),
                    Cell::text(AccountId::new(cooperative.0, movement.member)),
                    Cell::number(movement.member),
                    Cell::text(if movement.side == Side::Credit { "credit" } else { "debit" }),
                    Cell::number(movement.amount.0),
                    Cell::number(movement.balance.0),
                    Cell::text(&memo.reference),
                    Cell::number(submitter.0),
                    Cell::text(id),
                    Cell::number(movement.leg),
                    Cell::number(header.shard.0),
                    Cell::number(header.height),
                    Cell::text(key.name()),
                    Cell::text(key.id_at(cooperative)),
                    movement.other.map_or(Cell::Null, Cell::text),
                    Cell::text(&memo.end_to_end),
                    Cell::text(memo.purpose.name()),
                    returned.map_or(Cell::Null, |it| Cell::text(it.of.name())),
                    returned.map_or(Cell::Null, |it| Cell::number(it.entry)),
                    returned.map_or(Cell::Null, |it| Cell::text(it.reason)),
                    Cell::number(header.booked_ms()),
                ])?;
            }
        }
        Ok(())
    }

    /// Returns each table's name and its number of rows.
    pub fn finish(self, out: &mut Destination) -> Result<[(&'static str, u64); 4]> {
        Ok([
            self.entries.finish(out)?,
            self.outcomes.finish(out)?,
            self.legs.finish(out)?,
            self.frames.finish(out)?,
        ])
    }

    fn add_outcome(
        &mut self,
        header: &Header,
        decision: &Decision,
        SignedRequest { request, signatures, .. }: &SignedRequest,
    ) -> Result<()> {
        let RequestKey { submitter, id } = decision.key;
        let (outcome, reason, leg) = match decision.outcome {
            Outcome::Committed => ("committed", Cell::Null, Cell::Null),
            Outcome::Aborted { reason, leg } => ("aborted", Cell::text(reason), Cell::number(leg)),
            Outcome::Void(void) => ("void", Cell::text(void), Cell::Null),
        };
        let (action, account, reference) = match &request.action {
            Action::Transfer(transfer) => {
                // Whoever adds up the legs of committed transfers must count only money that moved.
                let action = if transfer.purpose.moves_money() {
                    "transfer"
                } else {
                    transfer.purpose.name()
                };
                (action, Cell::Null, Cell::text(&transfer.reference))
            }
            Action::Account(account, change) => (name(*change), Cell::text(account), Cell::Null),
        };
        self.outcomes.push([
            Cell::number(submitter.0),
            Cell::text(id),
            Cell::number(header.time_ms),
            Cell::text(outcome),
            reason,
            leg,
            Cell::text(action),
            account,
            reference,
            Cell::number(request.expires_ms),
            Cell::text(decision.request),
            Cell::Text(signatures.iter().map(|signature| hex::encode(encode(signature))).collect()),
            Cell::number(header.shard.0),
            Cell::number(header.height),
            Cell::text(decision.key.name()),
        ])?;
        let Some(transfer) = request.transfer() else { return Ok(()) };
        transfer.legs().enumerate().try_for_each(|(number, leg)| {
            self.legs.push([
                Cell::number(submitter.0),
                Cell::text(id),
                Cell::number(number as u64),
                Cell::text(if number < transfer.debits.len() { "debit" } else { "credit" }),
                Cell::text(leg.account),
                Cell::number(leg.amount.0),
                Cell::text(decision.key.name()),
            ])
        })
    }
}

fn name(change: AccountChange) -> &'static str {
    match change {
        AccountChange::Open => "open",
        AccountChange::Freeze => "freeze",
        AccountChange::Unfreeze => "unfreeze",
        AccountChange::Block => "block",
        AccountChange::Close => "close",
    }
}
