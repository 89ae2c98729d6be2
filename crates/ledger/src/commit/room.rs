//! Whether home has room to start another transfer to a shard.
//!
//! This is back-pressure, and no part of why a commit is atomic. A transfer that finds no room has no
//! effect: it may come again, or lapse.
//!
//! What has started cannot lapse, so each stream has a [`Window`]: the weight of credits, prepares and draws that may
//! be unacknowledged. That is a fixed base, plus what the other shard has acknowledged in about the last half second. So all
//! that homes may send a shard is about a second of its real speed, and a window nearly doubles in a round trip while it keeps up.
//! That is too slow when a home's traffic swings from one shard to another. So the window to a shard that
//! [answers promptly](Stream::is_prompt) also *borrows* what home's other streams have earned.
//!
//! | A stream has room | For |
//! |---|---|
//! | Within its window | Any transfer. The last may overfill it |
//! | Within a cooperative's *reserve*, which is its equal part of a quarter more, or of the base | That cooperative's small transfers |
//! | For one transfer more, of those that no reserve could hold | The cooperative whose [turn](Turns) it is |
//!
//! Home's own legs are in no stream, nor are those of a shard that has not been asked yet. Every block copies the
//! transfers that wait for votes, so each cooperative has a [limit](Waiting) for them too.

use std::mem;

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{
    Batch, CooperativeId, Leg, MAX_LEGS, Message, Network, Rules, SealedNames, ShardId, Short,
    SignedRequest, Transfer,
};

use super::Execution;
use crate::{books::Books, moving::Pauses, stream::Stream};

/// What has been acknowledged counts for about this long. With twice as much, a saturated shard's queue outlasts
/// the lease of its standing votes, and the full vote then triples its load.
const HORIZON_MS: u64 = 500;

/// Or for this many of the other shard's views, if they take longer. Slow blocks are no queue, and a round trip takes up to four.
const HORIZON_VIEWS: u64 = 5;

/// A window borrows at most this many times its own size. A slow shard that has just caught up is sent all of that at once.
const MOST_BORROWED: u32 = 3;

/// The room that a transfer finds, from the most to the least.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Room {
    /// It can start, or be aborted at once.
    Enough,
    /// It can start, but a correct leader leaves it for the window, since turns are for heavier transfers.
    Spare,
    /// It can start, but a correct leader proposes it only in its cooperative's turn.
    InTurn,
    /// It must wait for another cooperative's turn to end.
    Taken,
    /// It must wait for acknowledgements, for its own cooperative's transfers to be decided, for a move to end, or for the booked date.
    None,
}

impl Room {
    /// The room at `home` for a request in a block of this date, given home's books, and its streams and pauses as they are by then.
    pub fn find(
        network: &Network,
        home: ShardId,
        (streams, books, pauses): (&[Stream], &Books, &Pauses),
        signed: &SignedRequest,
        time_ms: u64,
    ) -> Self {
        let is_held = pauses.holds_back(&signed.request) || books.names_a_newcomer(&signed.request);
        if is_held && !signed.request.has_expired(time_ms) {
            return Self::None;
        }
        let (submitter, rules) = (signed.request.key.submitter, network.rules());
        let mut room = Self::Enough;
        for &(shard, weight) in &demands(network, home, signed, time_ms) {
            let stream = &streams[shard.index()];
            if stream.is_gone(rules) {
                return Self::Enough;
            }
            room = if stream.keeps_up(rules) && books.waiting.has_room(signed, rules) {
                room.max(Self::in_stream(network, (home, streams), shard, submitter, weight))
            } else {
                Self::None
            };
        }
        room
    }
}

/// Each shard other than `home` that a request involves, with the weight of the message that tells it.
/// One that has expired by the block's date is aborted at home, and tells nobody.
pub(crate) fn demands(
    network: &Network,
    home: ShardId,
    signed: &SignedRequest,
    time_ms: u64,
) -> Short<(ShardId, u32), 4> {
    let mut demands = Short::<(ShardId, u32), 4>::default();
    let transfer = signed.request.transfer().filter(|_| !signed.request.has_expired(time_ms));
    let Some(Transfer { debits, credits, purpose, names, .. }) = transfer else { return demands };
    // The payer of a reservation is only prepared, as a payee is.
    let sides: [&[Leg]; 2] =
        if purpose.answered_reservation().is_some() { [&[], debits] } else { [debits, credits] };
    let [debited, credited] = sides.map(|legs| {
        let shards = legs.iter().filter_map(|leg| network.shard_of(leg.account.cooperative));
        shards.filter(|&shard| shard != home)
    });
    for shard in debited {
        if demands.iter().all(|&(other, _)| other != shard) {
            // A draw carries the whole request.
            demands.push((shard, 1 + signed.weight()));
        }
    }
    let draws = demands.len();
    for shard in credited {
        match demands.iter().position(|&(other, _)| other == shard) {
            Some(at) => demands[at].1 += u32::from(at >= draws),
            None => demands.push((shard, 2 + SealedNames::weight_of(names))),
        }
    }
    demands
}

/// The transfers that one shard has been told of and has not acknowledged, and how fast it takes them.
#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Window {
    used: u32,
    by_submitter: Weights,
    /// The weight that it has acknowledged, fading.
    earned: u32,
    /// The clock at its last acknowledgement, and the view in which it made that.
    earned_ms: u64,
    earned_view: u64,
}

impl Window {
    /// Counts a message that is sent.
    pub fn add(&mut self, message: &Message) {
        submitter(message).into_iter().for_each(|it| self.take(it, message.weight()));
    }

    pub fn take(&mut self, submitter: CooperativeId, weight: u32) {
        self.used += weight;
        self.by_submitter.add(submitter, weight);
    }

    /// Fades what was earned before an acknowledgement that the other shard made in this view.
    ///
    /// The new weight replaces as much of the horizon as it took to earn, so rare acknowledgements earn no more than
    /// frequent ones. One view's worth always stays, so that a window still grows fast when round trips are long.
    pub fn fade(&mut self, clock_ms: u64, view: u64) {
        let views = view.saturating_sub(mem::replace(&mut self.earned_view, view));
        let view_ms = HORIZON_MS / HORIZON_VIEWS;
        let since_ms = (clock_ms - self.earned_ms).min(views.saturating_mul(view_ms));
        let kept_ms = HORIZON_MS.saturating_sub(since_ms).max(view_ms);
        self.earned = (u64::from(self.earned) * kept_ms / HORIZON_MS) as u32;
        self.earned_ms = clock_ms;
    }

    /// Frees the room of a batch that has been acknowledged.
    pub fn acknowledge(&mut self, batch: &Batch) {
        for message in &batch.messages {
            let (Some(submitter), weight) = (submitter(message), message.weight()) else {
                continue;
            };
            self.used -= weight;
            self.by_submitter.remove(submitter, weight);
            self.earned = self.earned.saturating_add(weight);
        }
    }

    /// Commits to all of it but for [`Self::earnings`].
    pub fn summary(&self) -> impl BorshSerialize {
        (self.used, &self.by_submitter)
    }

    /// Commits to how fast the other shard has been.
    pub fn earnings(&self) -> impl BorshSerialize {
        (self.earned, self.earned_ms, self.earned_view)
    }
}

impl Room {
    /// The room in one of home's streams for a message of this weight.
    fn in_stream(
        network: &Network,
        (home, streams): (ShardId, &[Stream]),
        shard: ShardId,
        submitter: CooperativeId,
        weight: u32,
    ) -> Self {
        let (rules, homes) = (network.rules(), network.shards().len() as u32 - 1);
        let (stream, base) = (&streams[shard.index()], rules.block_weight / (8 * homes.min(8)));
        let (window, most) = (stream.window(), rules.stream_weight / 2);
        let mut size = base.saturating_add(window.earned).min(most);
        if size <= window.used && stream.is_prompt(rules) {
            let all = streams.iter().map(|it| it.window().earned).fold(0, u32::saturating_add);
            size = (size + (all - window.earned).min(MOST_BORROWED * size)).min(most);
        }
        if window.used < size {
            return Room::Enough;
        }
        let reserves = (size / 4).max(base).min(rules.stream_weight / 8);
        let reserve = reserves / network.residents(home).len() as u32;
        if window.by_submitter.of(submitter).saturating_add(weight) <= reserve {
            return Room::Enough;
        }
        // Without a turn, neither the transfer that overfills the window nor the reserves reach this.
        let top = (size + reserves + Batch::MAX_WEIGHT).min(rules.stream_weight);
        match (window.used < top, weight > reserve) {
            (true, false) => Room::Spare,
            (true, true) => Room::InTurn,
            (false, true) => Room::Taken,
            (false, false) => Room::None,
        }
    }
}

/// Whose transfer a message is the first news of, if of any.
fn submitter(message: &Message) -> Option<CooperativeId> {
    match message {
        Message::Credit(credit) => Some(credit.key.submitter),
        Message::Prepare { key, .. } => Some(key.submitter),
        Message::Draw { signed, .. } => Some(signed.request.key.submitter),
        _ => None,
    }
}

/// The cooperatives whose transfers have taken the last of a stream's room, the most recent last.
#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Turns(Vec<CooperativeId>);

impl Turns {
    /// A cooperative's place in line. Those that have never had a turn share place 0.
    pub fn place(&self, cooperative: CooperativeId) -> usize {
        self.0.iter().position(|&other| other == cooperative).map_or(0, |at| at + 1)
    }
}

impl Execution<'_> {
    /// Whether the stream to a shard has room for a credit of one leg that the ledger sends by itself.
    pub(super) fn has_room_for_credit(&self, submitter: CooperativeId, shard: ShardId) -> bool {
        let streams = &self.books.streams;
        Room::in_stream(self.network, (self.shard, streams), shard, submitter, 2) == Room::Enough
    }

    /// Sends the submitter of a transfer that has started to the back of the line, if there is no room for another.
    pub(super) fn end_turn(&mut self, signed: &SignedRequest) {
        let (submitter, Books { streams, turns, .. }) =
            (signed.request.key.submitter, &mut self.books);
        let is_taken = |&(shard, _): &(ShardId, u32)| {
            Room::in_stream(self.network, (self.shard, streams), shard, submitter, u32::MAX)
                == Room::Taken
        };
        if demands(self.network, self.shard, signed, self.now_ms).iter().any(is_taken) {
            turns.0.retain(|&other| other != submitter);
            turns.0.push(submitter);
        }
    }
}

/// Each cooperative's legs that wait at home for votes, but for two of each transfer, which the windows bound.
#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Waiting(Weights);

impl Waiting {
    /// The last transfer may overfill the room.
    fn has_room(&self, signed: &SignedRequest, rules: &Rules) -> bool {
        let limit = (rules.block_weight / 2).max(2 * MAX_LEGS as u32);
        Self::legs(signed) == 0 || self.0.of(signed.request.key.submitter) < limit
    }

    pub fn add(&mut self, signed: &SignedRequest) {
        self.0.add(signed.request.key.submitter, Self::legs(signed));
    }

    pub(super) fn remove(&mut self, signed: &SignedRequest) {
        self.0.remove(signed.request.key.submitter, Self::legs(signed));
    }

    fn legs(signed: &SignedRequest) -> u32 {
        signed.request.action.weight().saturating_sub(2)
    }
}

/// A weight for each cooperative that has any, ascending. Every block copies one for each stream.
#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
struct Weights(Short<(CooperativeId, u32), 6>);

impl Weights {
    fn place(&self, cooperative: CooperativeId) -> Result<usize, usize> {
        self.0.binary_search_by_key(&cooperative, |it| it.0)
    }

    fn of(&self, cooperative: CooperativeId) -> u32 {
        self.place(cooperative).map_or(0, |at| self.0[at].1)
    }

    fn add(&mut self, cooperative: CooperativeId, weight: u32) {
        match self.place(cooperative) {
            Ok(at) => self.0[at].1 += weight,
            Err(at) if weight > 0 => self.0.insert(at, (cooperative, weight)),
            Err(_) => {}
        }
    }

    fn remove(&mut self, cooperative: CooperativeId, weight: u32) {
        match self.place(cooperative) {
            Ok(at) if self.0[at].1 > weight => self.0[at].1 -= weight,
            Ok(at) => _ = self.0.remove(at),
            Err(_) => {}
        }
    }
}
