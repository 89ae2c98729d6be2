//! Which of the waiting requests go into a block.
//!
//! 1. One cooperative, another in each view, goes first with one frame. So a heavy request fits some block.
//! 2. Cancellations have some room of their own. A heavy cooperative's could not all be aborted in time within an equal share.
//! 3. Then goes whichever would have had the least of the block after its next frame. So a light cooperative
//!    gets all that it asks for, and the heavy ones share the rest equally. A frame counts here as no more than an equal part of the
//!    block, and large frames go first in turn. Otherwise small frames could keep a large one out for good. Among equals the oldest goes first.
//! 4. Requests that found no room in a stream stay behind. Each cooperative's first that is too heavy for its reserve claims a
//!    [turn](Forecast::take_in_turn) there.

use std::{cmp::Reverse, collections::BinaryHeap, iter::Peekable};

use foldhash::HashSet;
use tallyport_ledger::Forecast;
use tallyport_protocol::{Frame, MAX_LEGS, Network, Places, Request, RequestId};

use super::{Via, queues::first_id};
use crate::chain::work::{cancels, weight_per_leg};

/// A cooperative gets no more of a block once its frames there [cost](Pick::cost) this, given the block's room and the
/// time since its parent. Without it one flood would fill every block, and have them follow each other without a pause.
/// The room follows the shard's speed, so a slow shard gives only the least.
pub(super) fn share(room: u32, since_ms: u64) -> u32 {
    let most = room.saturating_sub(KEPT_FOR_OTHERS).max(LEAST_SHARE);
    since_ms.saturating_mul(SHARE_PER_MS).clamp(LEAST_SHARE.into(), most.into()) as u32
}

/// About 100,000 transfers a second.
const SHARE_PER_MS: u64 = 250;
/// The weight of a block that one cooperative must leave to the others.
const KEPT_FOR_OTHERS: u32 = 10_000;
/// The weight that a cooperative may have in any block, however soon that follows the last.
const LEAST_SHARE: u32 = 4 * MAX_LEGS as u32;

/// Requests that are older than this are all equally old, so dating one further back gains nothing.
const OLD_MS: u64 = 4_000;

/// What a frame's signature costs a leader, and a co-signature every replica, in legs.
const SIGNATURE_COSTS: [u32; 2] = [4, 16];

/// Some of a waiting frame's requests.
#[derive(Clone, Copy)]
pub(super) struct Pick<'a> {
    pub via: Via,
    pub frame: &'a Frame,
    pub places: Places,
    /// That of the frame with only these.
    weight: u32,
    /// Roughly the work of checking and executing them, in legs.
    cost: u32,
}

impl<'a> Pick<'a> {
    fn new(via: Via, frame: &'a Frame) -> Self {
        let (places, weight) = (Places::default(), frame.items.len() as u32);
        Self { via, frame, places, weight, cost: weight + SIGNATURE_COSTS[0] }
    }

    fn with(mut self, place: usize) -> Self {
        let signed = self.frame.items[place].whole().expect("only a whole item is picked");
        self.places.insert(place);
        self.weight += signed.frame_weight() - 1;
        self.cost +=
            signed.frame_weight() - 1 + signed.signatures.len() as u32 * SIGNATURE_COSTS[1];
        self
    }

    /// What it takes of a leader's room. An item that is left out needs no execution, and counts a quarter.
    fn room(&self) -> u32 {
        let left_out = (0..self.frame.items.len()).filter(|&it| !self.places.contains(it)).count();
        (self.weight - left_out as u32 * 3 / 4).div_ceil(weight_per_leg(self.frame))
    }

    pub fn to_frame(self, network: &Network) -> Frame {
        self.frame.only(network, |place, _| self.places.contains(place))
    }
}

/// The frames of one block, as they are chosen.
pub(super) struct Serving<'a> {
    forecast: Forecast<'a>,
    /// Whether the leader wants a request, were there room.
    is_wanted: &'a dyn Fn(&Request) -> bool,
    /// What is left of the most weight that a valid block has.
    limit: u32,
    /// In the order of the block.
    pub picks: Vec<Pick<'a>>,
    /// The frames whose claims to a turn must wait for another block.
    pub unserved: Vec<Pick<'a>>,
    /// Whether some request has found no room in the block.
    pub is_full: bool,
    /// How many have found none in a stream.
    pub stayed: usize,
}

/// One cooperative's waiting frames, and what it has had of the block.
struct Line<'a, Frames: Iterator> {
    frames: Peekable<Frames>,
    cost: u32,
    /// Two copies of a frame, or two attempts, may have the same id.
    ids: HashSet<RequestId>,
    /// Its first request that needs a turn in a stream.
    claim: Option<(Via, &'a Frame, usize)>,
}

impl<'a> Serving<'a> {
    /// Chooses about `room` of weight for the block of `view` and some more `for_cancellations`, never more than `limit`, and about a `share` at most of one cooperative's.
    pub fn new(
        lines: Vec<impl Iterator<Item = (Via, &'a Frame)>>,
        (forecast, is_wanted): (Forecast<'a>, &'a dyn Fn(&Request) -> bool),
        view: u64,
        [mut room, mut for_cancellations, limit, share]: [u32; 4],
    ) -> Self {
        let (picks, unserved, is_full, stayed) = Default::default();
        let mut this = Self { forecast, is_wanted, limit, picks, unserved, is_full, stayed };
        if lines.is_empty() || room == 0 {
            return this;
        }
        let mut lines = Vec::from_iter(lines.into_iter().map(|frames| Line {
            frames: frames.peekable(),
            cost: 0,
            ids: HashSet::default(),
            claim: None,
        }));
        let first = super::opener(view, lines.len());
        lines.rotate_left(first);

        let mut half = room.div_ceil(2);
        while this.picks.is_empty() && this.serve(&mut lines[0], &mut half, room) {}
        room = room / 2 + half;

        this.share_out(&mut lines, &mut for_cancellations, share, cancels);
        this.share_out(&mut lines, &mut room, share, |_| true);
        this.picks.sort_by_key(|pick| (pick.frame.start_by_ms, first_id(pick.frame)));
        this.give_turns(lines.into_iter().filter_map(|line| line.claim).collect());
        this
    }

    /// Serves whichever cooperative would have had the least after its next frame, for as long as that `is_due`.
    fn share_out(
        &mut self,
        lines: &mut [Line<'a, impl Iterator<Item = (Via, &'a Frame)>>],
        room: &mut u32,
        share: u32,
        is_due: fn(&Frame) -> bool,
    ) {
        let equal_part = *room / lines.len() as u32;
        let old_ms = self.forecast.time_ms().saturating_sub(OLD_MS);
        let rank = |at: usize, line: &mut Line<'a, _>| {
            let &(_, next): &(Via, &Frame) = line.frames.peek().filter(|_| line.cost < share)?;
            let weight = next.weight().div_ceil(weight_per_leg(next));
            let after = line.cost + weight.min(equal_part);
            let age = first_id(next).map(|id| id.time_ms().max(old_ms));
            is_due(next).then_some(Reverse((after, weight.min(2 * equal_part), age, at)))
        };
        let ranks = lines.iter_mut().enumerate().filter_map(|(at, line)| rank(at, line));
        let mut ranks = BinaryHeap::from_iter(ranks);
        while let Some(Reverse((.., at))) = ranks.pop() {
            let most = *room;
            if self.serve(&mut lines[at], room, most) {
                ranks.extend(rank(at, &mut lines[at]));
            }
        }
    }

    /// Takes up to `most` weight of a cooperative's next frame, and charges it to `room`. The block's first
    /// request may have any weight. Returns whether there was a frame, and room for all of it that can start.
    fn serve(
        &mut self,
        line: &mut Line<'a, impl Iterator<Item = (Via, &'a Frame)>>,
        room: &mut u32,
        mut most: u32,
    ) -> bool {
        let Some((via, frame)) = line.frames.next() else { return false };
        if !self.forecast.is_in_time(frame.start_by_ms) {
            return true;
        }
        let (mut pick, mut fits, per_leg) = (None, true, weight_per_leg(frame));
        most = most.saturating_mul(per_leg);
        let items = frame.items.iter().enumerate();
        for (place, signed) in items.filter_map(|(place, item)| Some((place, item.whole()?))) {
            let request = &signed.request;
            if !(self.is_wanted)(request) || line.ids.contains(&request.key.id) {
                continue;
            }
            let more = pick.unwrap_or_else(|| Pick::new(via, frame)).with(place);
            let is_first = self.picks.is_empty() && pick.is_none();
            fits = (signed.frame_weight() <= most || is_first) && more.weight <= self.limit;
            if !fits {
                break;
            }
            if self.forecast.take(signed) {
                line.ids.insert(request.key.id);
                (pick, most) = (Some(more), most.saturating_sub(signed.frame_weight()));
            } else {
                self.stayed += 1;
                if line.claim.is_none() && self.forecast.needs_turn(signed) {
                    line.claim = Some((via, frame, place));
                }
            }
        }
        if let Some(pick) = pick {
            (line.cost, *room) =
                (line.cost + pick.cost.div_ceil(per_leg), room.saturating_sub(pick.room()));
            self.add(pick);
        }
        self.is_full |= !fits;
        fits
    }

    /// Each claim goes last in the block and in a frame of its own, so that the ledger takes them in this order.
    fn give_turns(&mut self, mut claims: Vec<(Via, &'a Frame, usize)>) {
        claims.sort_by_key(|(_, frame, _)| self.forecast.place_in_line(frame.submitter));
        let mut room = Frame::MAX_WEIGHT;
        for (via, frame, place) in claims {
            let pick = Pick::new(via, frame).with(place);
            let signed = frame.items[place].whole().expect("only a whole item is claimed");
            if pick.weight <= room.min(self.limit) && self.forecast.take_in_turn(signed) {
                room -= pick.weight;
                self.add(pick);
            } else {
                self.unserved.push(pick);
            }
        }
    }

    fn add(&mut self, pick: Pick<'a>) {
        self.limit -= pick.weight;
        self.picks.push(pick);
    }
}

#[cfg(test)]
mod tests;
