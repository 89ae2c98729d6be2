//! Numbering each cooperative's debits and credits, and its notices.
//!
//! The state has only each cooperative's count and era, and each account's latest entry. The
//! entries themselves leave with their block's decisions, and the replica's history keeps them.

use std::{collections::BTreeMap, mem};

use tallyport_protocol::{
    Account, AccountId, Amount, CooperativeId, EntryLink, Few, GROUP_LEAVES, Memo, Memos, Movement,
    Network, PackedExtract, Posting, Series, ShardId,
};

use crate::{books::Books, cooperative::Numbering};

/// The entries that a block has made so far.
pub(crate) struct Daybook<'a> {
    network: &'a Network,
    shard: ShardId,
    /// By the cooperative's slot.
    movements: Vec<Movements>,
    /// The same for notices, which few blocks have, each list after its slot.
    notices: BTreeMap<CooperativeId, (usize, Movements)>,
    memos: Memos,
}

/// Some of one series, in the groups in which they will be hashed and kept.
#[derive(Clone, Default)]
struct Movements {
    /// Each has the position of its transfer's decision.
    groups: Few<Vec<(u32, Movement)>>,
    count: usize,
    /// About how many there will be.
    expected: usize,
}

impl Movements {
    #[inline]
    fn push(&mut self, position: u32, movement: Movement) {
        if self.count.is_multiple_of(GROUP_LEAVES) {
            self.groups.push(Vec::with_capacity(
                self.expected.saturating_sub(self.count).min(GROUP_LEAVES),
            ));
        }
        self.groups[self.count / GROUP_LEAVES].push((position, movement));
        self.count += 1;
    }
}

impl<'a> Daybook<'a> {
    pub fn new(network: &'a Network, shard: ShardId) -> Self {
        let movements = vec![Movements::default(); network.slots(shard).len()];
        Self { network, shard, movements, notices: BTreeMap::new(), memos: Memos::new() }
    }

    /// Says about how many entries each slot will get.
    pub fn expect(&mut self, counts: Vec<usize>) {
        self.movements.iter_mut().zip(counts).for_each(|(it, count)| it.expected = count);
    }

    /// Notes what the transfer whose decision has this position was for.
    pub fn describe(&mut self, position: u32, memo: &Memo) {
        if !memo.is_empty() {
            self.memos.insert(position, memo.clone());
        }
    }

    /// Notes one of that transfer's legs, and links the account that it was applied to. Returns its cooperative's slot.
    pub fn enter(
        &mut self,
        books: &Books,
        position: u32,
        posting: &Posting,
        other: Option<AccountId>,
        after: &mut Account,
    ) -> usize {
        let &Posting { leg, side, account, amount } = posting;
        let slot = self.network.slot(self.shard, account.cooperative).expect("it was applied here");
        let number = books.cooperatives[slot].entries.count + self.movements[slot].count as u64 + 1;
        let link = EntryLink::to(number).expect("entries are counted one by one");
        let previous = mem::replace(&mut after.last_entry, link);
        let movement = Movement {
            leg,
            side,
            member: account.member,
            amount,
            other,
            balance: after.balance,
            previous,
        };
        self.movements[slot].push(position, movement);
        slot
    }

    /// Gives notice of a leg to the cooperative of its account, which has this balance.
    pub fn notify(
        &mut self,
        position: u32,
        posting: &Posting,
        other: Option<AccountId>,
        balance: Amount,
    ) {
        let &Posting { leg, side, account: AccountId { cooperative, member }, amount } = posting;
        let slot = self.network.slot(self.shard, cooperative).expect("the leg is this shard's");
        let movement =
            Movement { leg, side, member, amount, other, balance, previous: EntryLink::NONE };
        self.notices
            .entry(cooperative)
            .or_insert((slot, Movements::default()))
            .1
            .push(position, movement);
    }

    /// Numbers the entries and the notices.
    pub fn close(mut self, books: &mut Books) -> (Vec<PackedExtract>, Memos) {
        let mut extracts = Vec::with_capacity(self.movements.len());
        let mut number = |series, Numbering { count, era }: &mut Numbering, all: &mut Movements| {
            for movements in all.groups.iter_mut().map(mem::take) {
                let first = *count + 1;
                *count += movements.len() as u64;
                extracts.push(PackedExtract { series, first, era: *era, movements });
            }
        };
        for (slot, id) in self.network.resident_slots(self.shard) {
            number(
                Series::from(id),
                &mut books.cooperatives[slot].entries,
                &mut self.movements[slot],
            );
        }
        for (&id, (slot, notices)) in &mut self.notices {
            let (slot, series) = (*slot, Series::notices(id));
            number(series, &mut books.cooperatives[slot].notices, notices);
        }
        (extracts, self.memos)
    }
}
