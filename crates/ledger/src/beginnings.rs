//! Where the [booked date](tallyport_protocol::booked) of a new network, shard or cooperative begins, from format 4 on.
//!
//! | What begins | Its first payment is booked |
//! |---|---|
//! | A shard of genesis | At its own date, even if the launch is long after the plan. The payer's clock must bear that date out |
//! | A cooperative that moves | No earlier than its former shard's last block. `moving/times.rs` sees to that |
//! | A cooperative that is admitted | Once its shard's booked date has caught up. Until then it is a *newcomer*, and nothing starts that names it |
//!
//! An empty shard has no say in which periods are final, and an added one has no date at all. So when an empty shard is given a
//! newcomer, every shard that serves a cooperative tells it its booked date. The newcomer waits until its shard has booked as far as
//! any one of them, and then launches it as at genesis. A told date moves the booked date only up to the shard's own date, so no wrong date is handed on.
//!
//! # Invariants
//!
//! - **Begun.** No entry of a cooperative is booked before the date of the block that admitted it, unless that date was taken back.
//! - **Closed.** No entry is booked in a period that was over for every cooperative.
//!
//! `protocol/tests/models/beginnings.rs` checks the second.

use std::collections::BTreeSet;

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{
    CooperativeId, Header, Message, Outcome, Request, ShardId, booked::LATEST_LAUNCH_MS,
};

use crate::{books::Books, commit::Execution, moving::names};

#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Beginnings {
    /// Whether it has neither committed anything nor booked a block at its own date, since genesis or since it was empty.
    is_launching: bool,
    newcomers: BTreeSet<CooperativeId>,
    /// The least booked date that it has been told for them, or the greatest number until it has been told any.
    floor_ms: u64,
    /// The epoch in which it was last given a newcomer while it was empty. A date from an earlier one may be stale.
    floor_epoch: u32,
    /// The shards that it is to tell, once it serves a cooperative.
    untold: BTreeSet<ShardId>,
}

impl Books {
    /// Whether a cooperative has been admitted here, and waits for the booked date.
    pub fn is_newcomer(&self, id: CooperativeId) -> bool {
        self.format_4.as_ref().is_some_and(|it| it.beginnings.newcomers.contains(&id))
    }

    /// Whether a request names such a cooperative.
    #[inline]
    pub fn names_a_newcomer(&self, request: &Request) -> bool {
        let any = self.format_4.as_ref().is_some_and(|it| !it.beginnings.newcomers.is_empty());
        any && names(request, |id| self.is_newcomer(id))
    }
}

impl Execution<'_> {
    /// Begins a block, before any request or message.
    pub(crate) fn follow_beginnings(&mut self, parent: &Header) {
        let (network, shard) = (self.network, self.shard);
        let booked_ms = parent.booked_ms().max(self.books.added.least_booked_ms);
        let Some(own) = self.books.format_4.as_mut().map(|it| &mut it.beginnings) else { return };
        own.is_launching = match parent.height {
            0 => network.addition_of(shard).is_none(),
            // Until a newcomer's shard has been told a date, clocks in 1970 would do to book a block at its own.
            _ if !own.newcomers.is_empty() => own.is_launching,
            _ => own.is_launching && parent.booked_ms() != parent.time_ms,
        };

        if let Ok(before) = network.at(parent.epoch())
            && before.epoch() < network.epoch()
        {
            let [known, all] = [before, network].map(|it| it.manifest().cooperatives.len() as u32);
            // The first block after a resume skips epochs. The others have told their dates for the earliest admission.
            for id in (known..all).rev().map(CooperativeId) {
                let home = network.shard_of(id).expect("it has been admitted");
                let was_empty = !before.has_shard(home) || before.residents(home).is_empty();
                if home == shard {
                    own.newcomers.insert(id);
                }
                if was_empty && home == shard {
                    (own.floor_ms, own.floor_epoch) = (u64::MAX, network.stays(id)[0].epoch);
                    own.is_launching = true;
                } else if was_empty {
                    own.untold.insert(home);
                }
            }
        }

        // The own date may have been wrong when the shard was told.
        if !own.newcomers.is_empty() && own.floor_ms < u64::MAX {
            let least_ms = &mut self.books.added.least_booked_ms;
            *least_ms = own.floor_ms.min(self.now_ms).max(*least_ms);
        }

        // A launch needs no catching up, since the first payment ends it. A cooperative that is on its way here may bring a later date.
        let (residents, pauses) = (network.residents(shard), &self.books.added.pauses);
        if !own.newcomers.is_empty()
            && booked_ms >= own.floor_ms
            && (booked_ms >= parent.time_ms || own.is_launching)
            && !residents.iter().any(|&id| pauses.awaits(id))
        {
            own.newcomers.clear();
        }
        let is_served = |id: &CooperativeId| !own.newcomers.contains(id) && !pauses.awaits(*id);
        if !own.untold.is_empty() && residents.iter().any(is_served) {
            for other in std::mem::take(&mut own.untold) {
                self.send(other, Message::Booked { epoch: network.epoch(), booked_ms });
            }
        }
    }

    /// Takes another shard's booked date.
    pub(crate) fn take_booked_date(&mut self, epoch: u32, booked_ms: u64) {
        let Some(own) = self.books.format_4.as_mut().map(|it| &mut it.beginnings) else { return };
        if epoch >= own.floor_epoch && !own.newcomers.is_empty() {
            own.floor_ms = own.floor_ms.min(booked_ms);
            self.book_from(booked_ms);
        }
    }

    /// Ends a block. If it has a launching shard's first payment, that payment's id bears the date out.
    pub(crate) fn finish_launch(&mut self) {
        let own = self.books.format_4.as_mut().map(|it| &mut it.beginnings);
        let Some(own) = own.filter(|it| it.is_launching) else { return };
        let commits = self.decisions.iter().filter(|it| it.outcome == Outcome::Committed);
        own.is_launching = commits.clone().next().is_none();
        let latest_ms = self.latest_launch_ms();
        let dates = commits.map(|it| it.key.id.time_ms().min(self.now_ms));
        self.book_from(dates.filter(|&it| it <= latest_ms).max().unwrap_or(0));
    }

    /// The latest date that this shard books at once, without catching up, if a cooperative brings it and its own clocks agree.
    pub(crate) fn latest_welcome_ms(&self) -> u64 {
        match &self.books.format_4 {
            // An empty shard has no period of its own to end, and may have no booked date at all.
            Some(_) if self.network.residents(self.shard).is_empty() => u64::MAX,
            // Another shard's booked date bears a launch out as well as a first payment does.
            Some(own) if own.beginnings.is_launching => self.latest_launch_ms(),
            _ => 0,
        }
    }

    fn latest_launch_ms(&self) -> u64 {
        let first_ms = self.network.first_booked_ms(self.shard).unwrap_or(0);
        first_ms.max(self.books.added.least_booked_ms).saturating_add(LATEST_LAUNCH_MS)
    }

    fn book_from(&mut self, date_ms: u64) {
        let least_ms = &mut self.books.added.least_booked_ms;
        *least_ms = date_ms.min(self.now_ms).max(*least_ms);
    }
}
