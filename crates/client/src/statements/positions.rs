//! What a cooperative has paid each other one in a period, and received from it.
//!
//! **Every leg counts between its account's cooperative and the transfer's submitter.** The submitter has paid
//! each credit, and received each debit. Both sides can work that out: one from its entry, which names the
//! submitter even in format 1, and the submitter from its own request. So nobody needs another's legs, nothing is
//! rounded, and the two sides' figures are each other's mirror.
//!
//! Each side counts a transfer when its own shard applies it, so positions agree with its balances.
//! `journal/decisions/the-end-of-the-day.md` has the options.

use std::{collections::BTreeMap, mem};

use tallyport_protocol::{
    Action, Amount, CooperativeId, Digest, Entry, Few, Leg, MAX_EXACT, MAX_LIFETIME_MS, Network,
    Purpose, Request, RequestKey, Side, Transfer, wire::MAX_ITEMS,
};

use super::{Copies, Period, Statements};
use crate::{Client, Error};

/// How many [`Terms`] are tried on a request before it is fetched. Each costs a hash.
const GUESSES: usize = 8;

/// Gross amounts in both directions, in minor units.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Flow {
    /// What went out.
    pub paid: u64,
    /// What came in.
    pub received: u64,
}

impl Flow {
    /// What came in, less what went out.
    pub fn net(self) -> i64 {
        self.received.wrapping_sub(self.paid).cast_signed()
    }

    /// Counts one of its owner's debits or credits.
    fn add(&mut self, side: Side, Amount(amount): Amount) {
        let sum = if side == Side::Debit { &mut self.paid } else { &mut self.received };
        *sum = sum.saturating_add(amount);
    }
}

/// One cooperative's positions. No amount in them is over [`MAX_EXACT`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Positions {
    /// Against each other cooperative that it has had anything to do with.
    pub against: BTreeMap<CooperativeId, Flow>,
    /// The part of that which is of transfers that it submitted.
    pub submitted: BTreeMap<CooperativeId, Flow>,
    /// What was redeemed from its accounts, and issued to them.
    pub supply: Flow,
    /// All of its debits and credits. Their net is that of `against` and `supply` together.
    pub turnover: Flow,
}

/// What a request has that its entries do not show.
#[derive(Clone, Copy, PartialEq)]
struct Terms {
    lifetime_ms: u64,
    full_vote: bool,
}

struct Tally {
    own: CooperativeId,
    positions: Positions,
    /// The latest to have been right comes first.
    guesses: Vec<Terms>,
    /// The own requests that have to be fetched, with their digests and the numbers of their last entries.
    unknown: BTreeMap<RequestKey, (Digest, u64)>,
}

impl<C: Copies> Statements<C> {
    /// The cooperative's positions in a period. It reads every entry of that, and needs no other shard.
    pub async fn positions(&self, period: Period) -> Result<Positions, Error> {
        let guesses = vec![Terms { lifetime_ms: MAX_LIFETIME_MS, full_vote: false }];
        let (own, (positions, unknown)) = (self.series.cooperative(), Default::default());
        let mut tally = Tally { own, positions, guesses, unknown };
        let mut walk = self.walk(None, period.after..period.until).await?;
        // A transfer's entries are consecutive, and of one block. So a step may end among them, but no period does.
        let mut entries = Vec::new();
        while !walk.is_over() {
            entries.extend(self.next(&mut walk).await?);
            let mut transfers = entries.chunk_by(is_one_transfer);
            let unfinished = if walk.is_over() { None } else { transfers.next_back() };
            for transfer in transfers {
                tally.add_entries(self.client.network(), transfer);
                if tally.unknown.len() == MAX_ITEMS {
                    tally.fetch(&self.client).await?;
                }
            }
            entries = unfinished.unwrap_or_default().to_vec();
        }
        tally.fetch(&self.client).await?;
        let Tally { positions, .. } = tally;
        let flows = positions.against.values().chain([&positions.turnover]);
        if flows.map(|it| it.paid.max(it.received)).max() > Some(MAX_EXACT) {
            return Err(Error::TooLarge("a sum is over 2^53 - 1 minor units".to_owned()));
        }
        Ok(positions)
    }
}

fn is_one_transfer(entry: &Entry, next: &Entry) -> bool {
    entry.key == next.key
}

impl Tally {
    /// Counts all of the cooperative's entries of one transfer.
    fn add_entries(&mut self, network: &Network, entries: &[Entry]) {
        let first = &entries[0];
        entries.iter().for_each(|it| self.positions.turnover.add(it.side, it.amount));
        if first.key.submitter != self.own {
            let flow = self.positions.against.entry(first.key.submitter).or_default();
            return entries.iter().for_each(|it| flow.add(it.side, it.amount));
        }
        if first.memo.purpose != Purpose::Payment {
            // An issue or a redemption has one leg, and a return or an acceptance has two.
            return match first.other {
                Some(other) => self.add_submitted(other.cooperative, first.side, first.amount),
                None => self.positions.supply.add(first.side, first.amount),
            };
        }
        let digest = first.request.expect("a payment's first leg is a debit of its submitter");
        match self.guess(network, entries, digest) {
            Some(request) => self.add_request(&request),
            None => _ = self.unknown.insert(first.key, (digest, entries[entries.len() - 1].number)),
        }
    }

    /// The request with this digest, if it has no legs but those that its entries show. They cannot say so
    /// themselves, since a debit does not show a co-payer.
    fn guess(&mut self, network: &Network, entries: &[Entry], digest: Digest) -> Option<Request> {
        let Entry { key, memo, other, .. } = &entries[0];
        let legs = |side| {
            let own = entries.iter().filter(|it| it.side == side);
            Few::from_iter(own.map(|it| Leg { account: it.account, amount: it.amount }))
        };
        let debits = legs(Side::Debit);
        let amount = Amount(debits.iter().map(|it| it.amount.0).sum());
        let credits = other.map_or_else(
            || legs(Side::Credit),
            |account| Few::from_iter([Leg { account, amount }]),
        );
        let (reference, end_to_end) = (memo.reference.clone(), memo.end_to_end.clone());
        let transfer = Transfer { debits, credits, reference, end_to_end, ..Transfer::default() };
        let requests = self.guesses.iter().map(|&Terms { lifetime_ms, full_vote }| {
            let action = Action::Transfer(Transfer { full_vote, ..transfer.clone() });
            Request::new(key.submitter, key.id, lifetime_ms, action)
        });
        let (place, request) = requests.enumerate().find(|(_, it)| it.digest(network) == digest)?;
        self.guesses[..=place].rotate_right(1);
        Some(request)
    }

    async fn fetch(&mut self, client: &Client) -> Result<(), Error> {
        let (unknown, cooperative) = (mem::take(&mut self.unknown), self.own);
        let wanted = unknown.iter().map(|(&key, &(digest, _))| (key, digest)).collect();
        // Copies of entries can outlast their requests.
        let too_old = |pruned: Vec<RequestKey>| {
            let resume_after = pruned.iter().map(|it| unknown[it].1).fold(0, u64::max);
            Error::TooOld { cooperative, resume_after }
        };
        for request in client.requests(cooperative, wanted).await?.map_err(too_old)? {
            self.add_request(&request);
            let terms = Terms {
                lifetime_ms: request.expires_ms.saturating_sub(request.key.id.time_ms()),
                full_vote: request.transfer().is_some_and(|it| it.full_vote),
            };
            if !self.guesses.contains(&terms) {
                self.guesses.truncate(GUESSES - 1);
                self.guesses.push(terms);
            }
        }
        Ok(())
    }

    fn add_request(&mut self, request: &Request) {
        for leg in request.transfer().into_iter().flat_map(Transfer::postings) {
            let side = if leg.side == Side::Credit { Side::Debit } else { Side::Credit };
            self.add_submitted(leg.account.cooperative, side, leg.amount);
        }
    }

    /// Counts what an own transfer paid another cooperative, as a debit, or received from it.
    fn add_submitted(&mut self, other: CooperativeId, side: Side, amount: Amount) {
        if other != self.own {
            for flows in [&mut self.positions.against, &mut self.positions.submitted] {
                flows.entry(other).or_default().add(side, amount);
            }
        }
    }
}
