//! An export's closing balances: every account of each shard's latest state.
//!
//! Each shard's state is of a block of its own. Together they are one moment's only if each shard has
//! taken just what each other has sent it. Otherwise a transfer may have applied on some of its shards,
//! even where the sum happens to be right. So only then is there a file that opens a new network.
//!
//! A balance includes what is held. In such a moment, what a hold is for has applied nowhere.
//!
//! A new network has nothing but balances, once-keys, positions and caps. Whatever else restricts an account is in that file's `status`, so the file
//! is refused until somebody has seen to it.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    io::{BufRead, BufReader, BufWriter, Write},
    path::Path,
};

use anyhow::{Result, bail};
use serde_json::json;
use tallyport::{
    durable::{Draft, folder_of},
    opening::{ONCE_KEYS, ORIGIN, closed_ms, origin},
};
use tallyport_ledger::{
    Ledger,
    audit::{Position, reconcile, straddled},
};
use tallyport_protocol::{AccountStatus, CooperativeId, Inheritance, Network, ShardId, StreamHead};

use super::{
    date,
    destination::Destination,
    source::Source,
    table::{
        Cell,
        Kind::{self, Number, Text, Time},
        Table,
    },
};
use crate::{answer::Answer, layout::count, payroll::EARLIEST_MS};

/// The file that `--opening-csv` takes.
pub const CSV: &str = "closing.csv";

pub const TABLE: &str = "balances.parquet";

const BALANCES: [(&str, Kind); 10] = [
    ("account", Text),
    ("cooperative", Number),
    ("member", Kind::Unsigned),
    ("balance", Number),
    ("held", Number),
    ("status", Text),
    ("last_entry", Number),
    ("shard", Number),
    ("height", Number),
    ("time", Time),
];

pub struct Closing {
    only: Option<CooperativeId>,
    table: Table<{ BALANCES.len() }>,
    /// The lines of the [`CSV`] without their mark, whose time is known only once every shard has been read.
    lines: BufWriter<Draft>,
    keys: Inheritance,
    states: BTreeMap<ShardId, State>,
    /// The sum of the balances that are written.
    total: i128,
    not_open: usize,
    suspended: BTreeSet<CooperativeId>,
}

/// What is kept of a shard's state.
struct State {
    time_ms: u64,
    position: Position,
    heads: Vec<StreamHead>,
}

impl Closing {
    pub fn create(folder: &Path, only: Option<CooperativeId>) -> Result<Self> {
        let table = Table::create(folder, "balances", BALANCES)?;
        Ok(Self {
            only,
            table,
            lines: BufWriter::new(Draft::new(folder)?),
            keys: Inheritance::default(),
            states: BTreeMap::new(),
            total: 0,
            not_open: 0,
            suspended: BTreeSet::new(),
        })
    }

    pub async fn add(&mut self, ledger: &Ledger, source: &Source) -> Result<()> {
        let (header, only) = (ledger.header(), self.only);
        let (accounts, network) = (ledger.accounts(), ledger.settled().next_network());
        // Block time may have stepped back, so the last block's says too little.
        let decided_ms =
            ledger.catalog().summaries().map(|it| it.dates.latest_ms).max().unwrap_or(0);
        for (id, account) in accounts.filter(|(id, _)| only.is_none_or(|it| it == id.cooperative)) {
            let (balance, status) = (account.balance.0, name(account.status));
            self.table.push([
                Cell::text(id),
                Cell::number(id.cooperative.0),
                Cell::number(id.member),
                Cell::number(balance),
                Cell::number(account.held.0),
                Cell::text(status),
                Cell::number(account.last_entry.number()),
                Cell::number(header.shard.0),
                Cell::number(header.height),
                Cell::number(header.time_ms),
            ])?;
            let is_suspended = network.is_suspended(id.cooperative);
            let restrictions = [
                (account.status != AccountStatus::Open).then_some(status),
                (is_suspended && account.status != AccountStatus::Closed).then_some("suspended"),
                (account.held.0 > 0).then_some("held"),
            ];
            let all = Vec::from_iter(restrictions.into_iter().flatten()).join(" ");
            let restriction = if all.is_empty() { status } else { &all };
            writeln!(self.lines, "{id},{balance},{restriction}")?;
            self.suspended.extend(is_suspended.then_some(id.cooperative));
            self.total += i128::from(balance);
            self.not_open += usize::from(account.status != AccountStatus::Open);
        }
        if only.is_none() {
            let (keys, closed_ms) = (&mut self.keys, closed_ms(network, decided_ms));
            keys.closed_ms = keys.closed_ms.max(closed_ms);
            let (mut own_ms, switched_ms) = (ledger.keys_since_ms(closed_ms), ledger.switched_ms());
            if (1..closed_ms).contains(&switched_ms) {
                let leapt_ms = source.leapt_ms(header, switched_ms + EARLIEST_MS).await?;
                own_ms = own_ms.max(switched_ms.saturating_add(leapt_ms).min(closed_ms));
            }
            keys.since_ms = keys.since_ms.max(own_ms).max(network.keys_since_ms());
            keys.tables.extend(ledger.bequest());
            keys.positions.extend(ledger.closing_positions());
        }
        let (position, heads) = (ledger.position()?, ledger.stream_heads().collect());
        self.states.insert(header.shard, State { time_ms: header.time_ms, position, heads });
        Ok(())
    }

    /// Hands the files over, and adds to an answer what they are good for.
    pub fn finish(
        self,
        out: &mut Destination,
        network: &Network,
        answer: Answer,
    ) -> Result<Answer> {
        let (is_all, is_one_moment) = (self.is_all(network), self.is_one_moment());
        let Self { only, table, lines, keys, states, total, not_open, suspended, .. } = self;
        let money = |sum: i128| network.exponent().show(sum);
        let positions = Vec::from_iter(states.values().map(|it| it.position.clone()));
        if let Some(id) =
            straddled(network, &positions).filter(|&id| only.is_none_or(|it| it == id))
        {
            bail!(
                "cooperative {id} has moved between the shards' latest archived blocks: export again in 30 s"
            );
        }
        let totals = is_all.then(|| reconcile(network, &positions)).transpose()?;
        let (_, rows) = table.finish(out)?;
        let times = || states.values().map(|it| it.time_ms);
        let (first, last) = (times().min().unwrap_or(0), times().max().unwrap_or(0));
        let when =
            if first == last { date(last) } else { format!("{} to {}", date(first), date(last)) };
        let mut text = format!(
            "balances.parquet has {} with {}, as of each shard's latest block: {when}.\n",
            count(rows as usize, "account"),
            money(total)
        );
        if !is_one_moment {
            text += "These figures are not one moment's: shards had messages on their way, so a \
                     transfer may have applied on only some of its shards.\n";
        }
        let is_written = is_all && is_one_moment;
        text += &match &totals {
            None => format!("There is no {CSV}, since that needs every account of the network."),
            Some(totals) if !is_written => format!(
                "The network has {}, with {} in flight. There is no {CSV}: for that, stop all \
                 payments, wait 30 s, and export again.",
                money(totals.total),
                money(totals.in_flight)
            ),
            Some(totals) => {
                let csv = marked(lines.into_inner()?, &origin(network, keys.closed_ms))?;
                out.add(CSV.to_owned(), csv)?;
                let mut draft = Draft::new(out.folder)?;
                draft.write_all(keys.to_text().as_bytes())?;
                out.add(ONCE_KEYS.to_owned(), draft)?;
                format!(
                    "{CSV} has them for --opening-csv: all of the network's money, with nothing in \
                     flight. Of that, {} is held for reservations or undecided transfers. Frozen or closed: {}. \
                     Suspended: {}.",
                    money(totals.held),
                    count(not_open, "account"),
                    count(suspended.len(), "cooperative")
                )
            }
        };
        let key_count: usize = keys.tables.values().map(|it| it.records.len()).sum();
        if is_written {
            text += &format!(
                "\n{ONCE_KEYS} has {}, and the positions and caps. Keep it beside {CSV}.",
                count(key_count, "once-key")
            );
        }
        if is_written && keys.since_ms > 0 {
            text += &format!(
                " It lacks what was paid before {}. So a new network pays no payroll of an earlier date, and no new \
                 ISO 20022 transaction until five days after that.",
                date(keys.since_ms)
            );
        }
        if is_written && network.epoch() > 0 {
            text += "\nA new network keeps this one's number of decimals and caps. It has its own plan's other limits, rules and currency, and none of this one's amendments.";
        }
        let states = states.iter().map(|(shard, State { time_ms, position, .. })| {
            json!({ "shard": shard, "height": position.height, "time_ms": time_ms })
        });
        let json = json!({
            "accounts": rows, "not_open": not_open, "suspended": suspended, "total": total, "one_moment": is_one_moment,
            "once_keys": is_written.then_some(key_count), "keys_since_ms": is_written.then_some(keys.since_ms),
            "in_flight": totals.map(|it| it.in_flight), "states": Vec::from_iter(states),
            "file": is_written.then(|| out.folder.join(CSV).to_string_lossy().into_owned()),
        });
        Ok(answer.paragraph(text).field("closing", json))
    }

    fn is_all(&self, network: &Network) -> bool {
        self.only.is_none() && self.states.len() == network.shards().len()
    }

    fn is_one_moment(&self) -> bool {
        // A state may be from before the other shard was added.
        let head =
            |of: &State, with: &ShardId| of.heads.get(with.index()).copied().unwrap_or_default();
        self.states.iter().all(|(sender, sent)| {
            self.states
                .iter()
                .all(|(receiver, taken)| head(sent, receiver).sent == head(taken, sender).received)
        })
    }
}

/// The [`CSV`], with the same mark in each of these lines.
fn marked(lines: Draft, origin: &str) -> Result<Draft> {
    let mut csv = BufWriter::new(Draft::new(folder_of(lines.path()))?);
    writeln!(csv, "account,balance,status,{ORIGIN}")?;
    for line in BufReader::new(File::open(lines.path())?).lines() {
        writeln!(csv, "{},{origin}", line?)?;
    }
    Ok(csv.into_inner()?)
}

fn name(status: AccountStatus) -> &'static str {
    match status {
        AccountStatus::Unknown => "unknown",
        AccountStatus::Open => "open",
        AccountStatus::Frozen => "frozen",
        AccountStatus::Blocked => "blocked",
        AccountStatus::Closed => "closed",
    }
}
