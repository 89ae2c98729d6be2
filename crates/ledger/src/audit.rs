//! Proof that all the money is there, from each shard's state at whatever height it has reached.
//!
//! Money leaves one shard when home commits, and reaches another when that commit is taken from
//! the stream. Every batch carries home's running total of what it has paid, and the receiver keeps
//! the total of the last batch that it took. The difference is in flight. So
//!
//! ```text
//! balances + in flight = the manifest's total + issued - redeemed
//! ```
//!
//! holds for any choice of heights, and fails if any shard has applied a commit twice, not at all,
//! or for another amount. It would also hold for a commit that its home has lost. So each end of a stream is held
//! against the other, if that was read no earlier than the blocks on which it has acted.

use std::collections::BTreeMap;

use serde::Serialize;
use tallyport_protocol::{
    AccountId, Amount, CooperativeId, Network, RequestKey, ShardId, Side, term,
};

use crate::{
    Ledger,
    stream::{End, Stream},
};

/// What an audit found wrong.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what its variant means")]
pub enum AuditError {
    #[error(
        "the hold on account {0} is not that of its undecided debits and reservations, or exceeds its balance"
    )]
    Hold(AccountId),
    #[error("the position of cooperative {0} does not count what it holds for others")]
    Position(CooperativeId),
    #[error("return {} is undecided, and does not count against its credit", .0.name())]
    Return(RequestKey),
    #[error(
        "shard {taker} has acted on messages or acknowledgements that the history of shard {sender} lacks"
    )]
    Unsent { taker: ShardId, sender: ShardId },
    #[error("the audit needs the position of each shard, once")]
    Incomplete,
    #[error(
        "{found} minor units are accounted for, and genesis, issues and redemptions leave {expected}"
    )]
    Unbalanced { found: i128, expected: i128 },
}

/// One shard's money at one height, in minor units.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Position {
    /// Which shard.
    pub shard: ShardId,
    /// After which block.
    pub height: u64,
    /// How many accounts exist there.
    pub accounts: u64,
    /// The sum of their balances, holds included.
    pub balances: i128,
    /// The sum of their holds.
    pub held: i128,
    /// The part of that which reservations hold.
    pub reserved: i128,
    /// What it has issued, less what it has redeemed.
    pub issued: i128,
    /// What its commits have paid other shards, less what it has collected from theirs.
    pub outflow: i128,
    /// What its commits have paid each shard that has yet to acknowledge them.
    pub in_flight_to: BTreeMap<ShardId, i128>,
    /// Transfers that it has voted for and that are undecided there.
    pub undecided: u64,
    /// How many credits within the window have a return.
    pub returned_credits: u64,
    /// Those whose accounts it has.
    #[serde(skip)]
    pub cooperatives: Vec<CooperativeId>,
    #[serde(skip)]
    view: u64,
    /// By the other shard.
    #[serde(skip)]
    streams: Vec<End>,
}

impl Position {
    /// It may be from before the other shard was added.
    fn end_with(&self, other: ShardId) -> End {
        self.streams.get(other.index()).copied().unwrap_or_default()
    }
}

/// The network's money, in minor units.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Totals {
    /// What genesis made, plus `issued`. It equals `balances + in_flight`, and is negative if
    /// a large enough sum was read as redeemed on one shard and not yet as issued on another.
    pub total: i128,
    /// What has been issued, less what has been redeemed.
    pub issued: i128,
    /// How many accounts exist.
    pub accounts: u64,
    /// The sum of their balances, holds included.
    pub balances: i128,
    /// The sum of their holds.
    pub held: i128,
    /// The part of that which reservations hold.
    pub reserved: i128,
    /// Paid by one shard and not collected by another, at the heights audited. It is negative if
    /// the payee's shard was read later than the payer's.
    pub in_flight: i128,
    /// Each shard's part.
    pub positions: Vec<Position>,
}

impl Ledger {
    /// Whether this shard has acted on a later state of another shard than `other`: it took a batch
    /// that `other` has not sent, dropped one that `other` has not taken, or did either on the proof of a
    /// later block. That shard can then never go on from `other`.
    pub fn has_seen_beyond(&self, other: &Self) -> bool {
        let ours = self.books.stream(other.header.shard).end();
        let theirs = other.books.stream(self.header.shard).end();
        ours.seen_view > other.header.view || !ours.is_borne_out_by(&theirs)
    }

    /// Another shard on whose block this one has acted, though a resume in `network` has undone that block.
    pub fn rests_on_undone(&self, network: &Network) -> Option<ShardId> {
        network.shards().find(|&shard| {
            let seen_view = self.books.stream(shard).seen_view();
            network.check_kept(shard, term::epoch_of_view(seen_view), seen_view).is_err()
        })
    }

    /// Whether this shard has acted on blocks that `other`, a later state of another shard, does not follow from.
    /// A halted shard can run on, and hide an [undone view](Self::rests_on_undone) behind a later one.
    pub fn is_disowned_by(&self, other: &Self) -> bool {
        let ours = self.books.stream(other.header.shard);
        let theirs = other.books.stream(self.header.shard);
        ours.seen_view() <= other.header.view && !ours.follows(theirs)
    }

    /// Adds up every account, and checks each hold against the undecided transfers and the reservations.
    pub fn position(&self) -> Result<Position, AuditError> {
        let mut owed = BTreeMap::<AccountId, i128>::new();
        for debit in self.books.postings().filter(|posting| posting.side == Side::Debit) {
            *owed.entry(debit.account).or_default() += i128::from(debit.amount.0);
        }
        let (mut reserved, slots) = (0, self.held());
        let states = slots.iter().map(|&(slot, _)| &self.books.cooperatives[slot]);
        for &(slot, cooperative) in &slots {
            for (member, Amount(amount)) in self.books.cooperatives[slot].reservations.holds() {
                *owed.entry(AccountId { cooperative, member }).or_default() += i128::from(amount);
                reserved += i128::from(amount);
            }
        }
        let (mut accounts, mut balances, mut held) = (0, 0, 0);
        for (id, account) in self.accounts() {
            let owed = if account.held == Amount::ZERO { None } else { owed.remove(&id) };
            if owed.unwrap_or(0) != i128::from(account.held.0) || account.held > account.balance {
                return Err(AuditError::Hold(id));
            }
            accounts += 1;
            balances += i128::from(account.balance.0);
            held += i128::from(account.held.0);
        }
        if let Some((unheld, _)) = owed.pop_first() {
            return Err(AuditError::Hold(unheld));
        }
        let for_others = self.books.held_for_others(&self.network, self.header.shard);
        for &(slot, id) in slots.iter().filter(|_| self.books.has_format_3) {
            if self.books.cooperatives[slot].added.position.held != for_others[slot] {
                return Err(AuditError::Position(id));
            }
        }
        let is_counted =
            |request| self.books.counts_return(&self.network, self.header.shard, request);
        if let Some(it) = self.books.undecided.values().find(|it| !is_counted(&it.signed.request)) {
            return Err(AuditError::Return(it.key));
        }
        let sent = self.network.shards().zip(self.books.streams.iter().map(Stream::in_flight));
        Ok(Position {
            in_flight_to: sent.filter(|&(_, amount)| amount != 0).collect(),
            cooperatives: self.cooperatives().collect(),
            view: self.header.view,
            streams: self.books.streams.iter().map(Stream::end).collect(),
            shard: self.header.shard,
            height: self.header.height,
            accounts,
            balances,
            held,
            reserved,
            issued: states.clone().map(|own| i128::from(own.issued)).sum(),
            outflow: self.books.streams.iter().map(Stream::outflow).sum(),
            returned_credits: states.map(|own| own.returns.count()).sum(),
            undecided: (self.books.undecided.len() + self.books.yeses().count()) as u64,
        })
    }
}

/// A cooperative that has moved between the blocks of these positions. They have its accounts twice, or lack them though they
/// are of all its homes. The equation holds all the same, since its money counts as in flight.
pub fn straddled(network: &Network, positions: &[Position]) -> Option<CooperativeId> {
    let all = (0..network.manifest().cooperatives.len() as u32).map(CooperativeId);
    all.filter(|&id| network.stays(id).len() > 1).find(|id| {
        let is_read = |shard| positions.iter().any(|it| it.shard == shard);
        match positions.iter().filter(|it| it.cooperatives.contains(id)).count() {
            0 => network.stays(*id).iter().all(|it| is_read(it.shard)),
            count => count > 1,
        }
    })
}

/// Checks that the shards' positions, given in any order, add up to genesis plus what they have issued.
pub fn reconcile(network: &Network, positions: &[Position]) -> Result<Totals, AuditError> {
    let mut positions = positions.to_vec();
    positions.sort_by_key(|position| position.shard);
    if !network.shards().eq(positions.iter().map(|position| position.shard)) {
        return Err(AuditError::Incomplete);
    }
    let sum = |part: fn(&Position) -> i128| positions.iter().map(part).sum::<i128>();
    let (balances, held, in_flight) = (sum(|p| p.balances), sum(|p| p.held), sum(|p| p.outflow));
    let issued = sum(|p| p.issued);
    let total = i128::from(network.genesis().total.0) + issued;
    if balances + in_flight != total {
        return Err(AuditError::Unbalanced { found: balances + in_flight, expected: total });
    }
    for (taker, sender) in
        positions.iter().flat_map(|it| positions.iter().map(move |other| (it, other)))
    {
        let (ours, theirs) = (taker.end_with(sender.shard), sender.end_with(taker.shard));
        if ours.seen_view <= sender.view && !ours.is_borne_out_by(&theirs) {
            return Err(AuditError::Unsent { taker: taker.shard, sender: sender.shard });
        }
    }
    let accounts = positions.iter().map(|position| position.accounts).sum();
    let reserved = sum(|p| p.reserved);
    Ok(Totals { total, issued, accounts, balances, held, reserved, in_flight, positions })
}
