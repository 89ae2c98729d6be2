//! Some calls of one cooperative that share a frame, from their first attempt to their last.

use std::{cmp::Reverse, mem, slice, time::Duration};

use tallyport_protocol::{Frame, Item, Network, SignedRequest};

use super::{progress::Place, signer::Signer, wait::WaitId};
use crate::clock::Moment;

/// For how long a request is given new attempts, in its home's [running time](super::progress::Progress::running_time).
/// That leaves half of the promised 10 s for its cancellation, or for the votes and credits of one that starts at the last moment.
pub const PATIENCE: Duration = Duration::from_secs(5);

/// A frame is cancelled whole, so its requests came within this time of each other. That is less than a cancellation's own delay.
const SAME_AGE_MS: u128 = 250;

/// A new attempt takes new room in the replicas' queues, so it must move the deadline by this much.
const LEAST_RENEWAL_MS: u64 = 1_500;

/// A cancellation is wanted however late, so its frame lives long and needs few copies. It leaves room for an error in home's clock.
const CANCEL_WITHIN_MS: u64 = Frame::MAX_LEAD_MS - Frame::START_WITHIN_MS;

/// A request that has yet to be put in a frame.
pub struct Entrant {
    pub id: WaitId,
    /// Its place at home, unless it is a repeat.
    pub place: Option<Place>,
    pub signed: SignedRequest,
    /// Home's running time when it was submitted.
    pub submitted: Duration,
}

pub struct Attempt {
    pub frame: Frame,
    /// One for each of the frame's items.
    calls: Vec<WaitId>,
    /// The last of their places, unless they are repeats.
    pub place: Option<Place>,
    pub are_cancellations: bool,
    pub signed_at: Moment,
    /// The latest deadline that these calls have had.
    pub until_ms: u64,
    /// Home's running time at which their patience ends. That of cancellations never does.
    pub ends: Duration,
}

impl Attempt {
    /// The first attempts of these requests, in as few frames as can be. Their time to start counts from this elapsed time of home.
    pub fn first(
        now: Moment,
        elapsed_ms: u64,
        mut entrants: Vec<Entrant>,
        network: &Network,
        signer: &mut Signer,
    ) -> Vec<Self> {
        let newest = entrants.iter().map(|it| it.submitted).max().unwrap_or_default();
        let kind = |it: &Entrant| {
            let age = Reverse((newest - it.submitted).as_millis() / SAME_AGE_MS);
            (it.id.0.submitter, it.signed.request.is_cancellation(), it.place.is_some(), age)
        };
        entrants.sort_by_cached_key(kind);
        let (mut entrants, mut attempts) = (entrants.into_iter().peekable(), Vec::new());
        while let Some(first @ (_, are_cancellations, ..)) = entrants.peek().map(kind) {
            let timed = entrants.peek().filter(|_| !are_cancellations);
            let ends = timed.map_or(Duration::MAX, |it| it.submitted + PATIENCE);
            let (mut calls, mut requests, mut place, mut weight) =
                (Vec::new(), Vec::new(), None, 0);
            while let Some(next) = entrants.next_if(|it| {
                weight += it.signed.frame_weight();
                kind(it) == first && calls.len() < Frame::MAX_ITEMS && weight <= Frame::MAX_WEIGHT
            }) {
                calls.push(next.id);
                requests.push(next.signed);
                place = next.place;
            }
            let until_ms = elapsed_ms + Frame::START_WITHIN_MS;
            let frame = signer.sign(network, until_ms, requests);
            attempts.push(Self {
                frame,
                calls,
                place,
                are_cancellations,
                signed_at: now,
                until_ms,
                ends,
            });
        }
        attempts
    }

    /// The calls whose requests are still in the frame.
    pub fn calls(&self) -> impl Iterator<Item = WaitId> {
        self.calls.iter().zip(&self.frame.items).filter_map(|(&id, item)| item.whole().map(|_| id))
    }

    /// Its requests that are left, as they were before they had a frame.
    pub fn into_entrants(self) -> impl Iterator<Item = Entrant> {
        let (place, submitted) = (self.place, self.ends.saturating_sub(PATIENCE));
        self.calls.into_iter().zip(self.frame.items).filter_map(move |(id, item)| match item {
            Item::Whole(signed) => Some(Entrant { id, place, signed, submitted }),
            Item::LeftOut(_) => None,
        })
    }

    /// How long it is until its last deadline, and until its patience ends, unless they have passed.
    pub fn next_ends(
        &self,
        (elapsed_ms, running): (u64, Duration),
    ) -> impl Iterator<Item = Duration> {
        let life = Duration::from_millis(self.until_ms.saturating_sub(elapsed_ms));
        [life, self.ends.saturating_sub(running)].into_iter().filter(|it| !it.is_zero())
    }

    /// Leaves out the requests that need no proposer any more. The signature still holds.
    pub fn keep_only(&mut self, network: &Network, is_open: impl Fn(WaitId) -> bool) {
        if self.calls().all(&is_open) {
            return;
        }
        let digests = Frame::item_digests(network, slice::from_ref(&self.frame));
        for ((item, &id), digest) in self.frame.items.iter_mut().zip(&self.calls).zip(digests) {
            if !is_open(id) {
                *item = Item::LeftOut(digest);
            }
        }
    }

    /// Makes a new attempt of the requests that are left, if that is worth it. Returns whether it was.
    pub fn renew(
        &mut self,
        now: Moment,
        (elapsed_ms, running): (u64, Duration),
        network: &Network,
        signer: &mut Signer,
    ) -> bool {
        let left_ms = self.ends.saturating_sub(running).min(PATIENCE).as_millis() as u64;
        let last_ms = self.until_ms.max(elapsed_ms + left_ms);
        let start_by_ms = last_ms.min(elapsed_ms + Frame::START_WITHIN_MS);
        let lasts = self.are_cancellations
            && (start_by_ms..elapsed_ms + Frame::MAX_LEAD_MS).contains(&self.frame.start_by_ms);
        if lasts || start_by_ms.abs_diff(self.frame.start_by_ms) < LEAST_RENEWAL_MS {
            return false;
        }
        self.sign(start_by_ms, network, signer);
        (self.signed_at, self.until_ms) = (now, self.until_ms.max(start_by_ms));
        true
    }

    /// Puts their cancellations in place of the requests that are left. Home decides whichever it starts first.
    pub fn cancel(&mut self, now: Moment, elapsed_ms: u64, network: &Network, signer: &mut Signer) {
        for item in &mut self.frame.items {
            if let Item::Whole(signed) = item {
                *signed = signed.request.clone().cancellation().into();
            }
        }
        (self.are_cancellations, self.ends) = (true, Duration::MAX);
        (self.signed_at, self.until_ms) = (now, elapsed_ms + CANCEL_WITHIN_MS);
        self.sign(self.until_ms, network, signer);
    }

    /// Makes a frame of the requests that are left.
    pub fn sign(&mut self, start_by_ms: u64, network: &Network, signer: &mut Signer) {
        self.calls = self.calls().collect();
        let requests = mem::take(&mut self.frame.items).into_iter().filter_map(|item| match item {
            Item::Whole(signed) => Some(signed),
            Item::LeftOut(_) => None,
        });
        self.frame = signer.sign(network, start_by_ms, requests.collect());
    }
}
