//! Whether home has room to start another transfer to a shard.

use std::collections::BTreeMap;

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{CooperativeId, MAX_LEGS, Network, Rules, ShardId};

use crate::data::{Message, Request};

use super::{Execution, Undecided};
use crate::books::Books;

pub(crate) type Shares = BTreeMap<(CooperativeId, ShardId), u64>;

#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub struct Asked(pub BTreeMap<CooperativeId, u32>);

impl Asked {
    pub(crate) fn add(&mut self, message: &Message) {
        if let Some(submitter) = asker(message) {
            *self.0.entry(submitter).or_default() += message.weight();
        }
    }

    pub(crate) fn remove(&mut self, message: &Message) {
        if let Some(submitter) = asker(message)
            && let Some(own) = self.0.remove(&submitter).filter(|&own| own > message.weight())
        {
            self.0.insert(submitter, own - message.weight());
        }
    }

    fn of(&self, submitter: CooperativeId) -> u64 {
        self.0.get(&submitter).map_or(0, |&weight| weight.into())
    }
}

#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub struct HomeLegs(pub BTreeMap<CooperativeId, u32>);

impl HomeLegs {
    pub(super) fn has_room(&self, submitter: CooperativeId, legs: usize, rules: &Rules) -> bool {
        let limit = (rules.block_weight / 2).max(2 * MAX_LEGS as u32);
        legs <= 1 || self.0.get(&submitter).is_none_or(|&own| own < limit)
    }

    pub(super) fn add(&mut self, submitter: CooperativeId, legs: usize) {
        if legs > 1 {
            *self.0.entry(submitter).or_default() += legs as u32 - 1;
        }
    }

    pub(super) fn remove(&mut self, submitter: CooperativeId, legs: usize) {
        if legs > 1
            && let Some(own) = self.0.remove(&submitter).filter(|&own| own >= legs as u32)
        {
            self.0.insert(submitter, own - (legs as u32 - 1));
        }
    }
}

fn asker(message: &Message) -> Option<CooperativeId> {
    match message {
        Message::Prepare { key, .. } => Some(key.submitter),
        Message::Draw { signed, .. } => Some(signed.request.key.submitter),
        _ => None,
    }
}

impl Books {
    pub(crate) fn defers(
        &self,
        network: &Network,
        request: &Request,
        own_ms: u64,
        date_ms: u64,
    ) -> bool {
        let Some(transfer) = request.transfer() else { return false };
        let rules = network.rules();
        let (wait_ms, made_ms) = (u64::from(rules.vote_deadline_ms / 2), request.key.id.time_ms());
        let is_young = self.timers.witnessed_date_ms(own_ms) < made_ms + wait_ms;
        let may_make_room = |shard: ShardId| {
            let overdue_ms = self.streams[shard.index()].overdue_ms(rules);
            overdue_ms.is_some_and(|it| it < wait_ms) || self.awaits_window(request, shard, own_ms)
        };
        let mut shards =
            transfer.legs().filter_map(|leg| network.shard_of(leg.account.cooperative));
        made_ms.saturating_sub(date_ms) < wait_ms
            && is_young
            && (shards.any(may_make_room) || self.lacks_room_at_home(network, request))
    }

    fn lacks_room_at_home(&self, network: &Network, request: &Request) -> bool {
        let (submitter, rules) = (request.key.submitter, network.rules());
        let legs = || request.transfer().into_iter().flat_map(|transfer| transfer.legs());
        let own = || {
            let home = network.shard_of(submitter);
            legs().filter(|leg| network.shard_of(leg.account.cooperative) == home).count()
        };
        !self.home_legs.has_room(submitter, MAX_LEGS, rules) && (2..legs().count()).contains(&own())
    }
}

impl Execution<'_> {
    pub(super) fn has_room(
        &mut self,
        submitter: CooperativeId,
        legs: usize,
        weight: u32,
        shard: ShardId,
    ) -> bool {
        let (stream, rules) = (&self.books.streams[shard.index()], self.network.rules());
        if !self.books.has_window(submitter, legs, shard) || !stream.keeps_up(rules) {
            return false;
        }
        if !stream.is_crowded(rules) {
            return true;
        }
        let is_full = stream.is_full(rules);
        let (asked, credited) = (stream.asked().of(submitter), stream.outstanding().of(submitter));
        // Most prepares are both undecided and unacknowledged, and count once.
        let share = self.share(submitter, shard).max(asked) + u64::from(credited);
        let eighth = u64::from(rules.stream_weight / 8);
        if is_full {
            // A prepare takes its room twice, beside aborted ones, so the reserves add under half to a stream.
            return share + u64::from(weight) <= eighth / self.books.entry_counts.len() as u64;
        }
        share < eighth.max(2 * MAX_LEGS as u64)
    }

    pub(super) fn take_room(&mut self, submitter: CooperativeId, shard: ShardId, weight: u32) {
        self.books.streams[shard.index()].reserve(2 * weight);
        if let Some(shares) = &mut self.shares {
            *shares.entry((submitter, shard)).or_default() += u64::from(weight);
        }
    }

    fn share(&mut self, submitter: CooperativeId, shard: ShardId) -> u64 {
        let count = || shares(self.books.undecided.values());
        self.shares.get_or_insert_with(count).get(&(submitter, shard)).copied().unwrap_or(0)
    }
}

fn shares<'a>(transfers: impl Iterator<Item = &'a Undecided>) -> Shares {
    let mut shares = Shares::new();
    for undecided in transfers {
        for (shard, weight) in undecided.prepares() {
            *shares.entry((undecided.key.submitter, shard)).or_default() += u64::from(weight);
        }
    }
    shares
}
