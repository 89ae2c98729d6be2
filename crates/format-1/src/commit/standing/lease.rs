//! Whether the giver of a standing vote is known to be up. A pledge asks the same of its home.

use std::collections::VecDeque;

use borsh::{BorshDeserializeBounded, BorshSerialize};

use crate::{stream::Stream, timers::Timers};

const HEARTBEATS: u64 = 4;

const WARM_LEASES: u64 = 4;

#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub struct Lease {
    pub ends_ms: u64,
    pub view: u64,
    pub answered_until_ms: u64,
    pub marks: VecDeque<Mark>,
    pub sent: (u64, u64),
    pub warm_until_ms: u64,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserializeBounded)]
pub struct Mark {
    pub sent: u64,
    pub at_ms: u64,
    pub view: u64,
    pub told: Option<u64>,
}

impl Lease {
    pub(crate) fn is_fresh(&self, now_ms: u64) -> bool {
        now_ms < self.ends_ms
    }

    pub(crate) fn is_answering(&self, now_ms: u64) -> bool {
        now_ms < self.answered_until_ms
    }

    pub(crate) fn view(&self) -> u64 {
        self.view
    }

    pub(crate) fn begin(&mut self, ends_ms: u64, view: u64) {
        (self.ends_ms, self.answered_until_ms, self.view) = (ends_ms, ends_ms, view);
    }

    pub(crate) fn warm(&mut self, now_ms: u64, lease_ms: u64) {
        let until_ms = self.warm_until_ms.max(now_ms) + lease_ms;
        self.warm_until_ms = until_ms.min(now_ms + WARM_LEASES * lease_ms);
    }

    pub(crate) fn acknowledge(&mut self, acknowledged: u64, told: u64, lease_ms: u64) {
        for mark in self.marks.iter_mut().take_while(|mark| mark.sent <= acknowledged) {
            mark.told.get_or_insert(told);
            self.answered_until_ms = self.answered_until_ms.max(mark.at_ms + lease_ms);
        }
    }

    pub(crate) fn renew(&mut self, received: u64, lease_ms: u64) {
        while let Some(&Mark { at_ms, view, told: Some(told), .. }) = self.marks.front()
            && told <= received
        {
            (self.ends_ms, self.view) = (self.ends_ms.max(at_ms + lease_ms), view);
            self.marks.pop_front();
        }
    }

    pub(crate) fn wants_heartbeat(&self, stream: &Stream, now_ms: u64, lease_ms: u64) -> bool {
        now_ms < self.warm_until_ms
            && self.sent.1 + lease_ms / HEARTBEATS <= now_ms
            && !stream.is_being_written()
            && (stream.batches().len() as u64) < HEARTBEATS
    }

    pub(crate) fn mark(&mut self, sent: u64, view: u64, timers: &Timers, lease_ms: u64) {
        if sent > self.sent.0 {
            self.sent = (sent, timers.elapsed_ms());
            let now_ms = timers.elapsed_ms().min(timers.witnessed_ms() + lease_ms / 4);
            self.marks.retain(|mark| now_ms < mark.at_ms + lease_ms);
            if self.marks.back().is_none_or(|mark| mark.at_ms < now_ms) {
                self.marks.push_back(Mark { sent, at_ms: now_ms, view, told: None });
            }
        }
    }
}
