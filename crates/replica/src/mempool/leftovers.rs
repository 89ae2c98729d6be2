//! Inputs that a slow view has passed by.
//!
//! An input is sent to the replicas that are likely to propose next. If the guess was wrong, or those
//! lie, it waits until one that has it leads. That is up to a rotation, which with slow blocks is several
//! seconds. So after a slow view, whoever had an input from outside the shard hands it to the next proposers.
//!
//! Only a little goes each time, and nothing in a shard that is short of room or of CPU.

use std::{mem, time::Duration};

use rand::CryptoRng;
use tallyport_ledger::Branch;
use tallyport_protocol::{Inputs, Request};

use super::{Mempool, Serving, Via, is_fresh};
use crate::{
    host::Host,
    messages::{Envelope, PeerMessage},
    pacemaker::Schedule,
};

/// A rotation of quicker views takes under 2 s.
const SLOW_VIEW: Duration = Duration::from_millis(250);

/// The weight of requests that is handed on after one view, and that of slices.
const HANDFUL: u32 = 256;

impl Mempool {
    /// Notes the first view whose inputs are not known to be chosen. Returns whether a slow one has just ended.
    /// On a slow disk all are: a block is then final only two views later, so senders guess worse.
    pub fn ends_slow_view(&mut self, open_view: u64, has_slow_disk: bool, now: Duration) -> bool {
        let slow = if has_slow_disk { Duration::ZERO } else { SLOW_VIEW };
        self.open_view.0 < open_view
            && mem::replace(&mut self.open_view, (open_view, now)).1 + slow <= now
    }

    /// Copies of what a child of `parent` could take, for those who may propose it.
    pub fn leftovers(
        &mut self,
        host: &Host,
        schedule: Schedule<'_>,
        parent: Branch<'_>,
        rng: &mut impl CryptoRng,
    ) -> Vec<Envelope> {
        let proposers = schedule.proposers_before_us();
        if proposers.is_empty() || schedule.is_short() {
            return Vec::new();
        }
        let (date_ms, view) = (schedule.date_ms(), self.open_view.0);
        let forecast = parent.forecast(view, date_ms, &Inputs::default());
        let is_wanted = |request: &Request| is_fresh(parent, request, date_ms);
        let lines = self.queues.lines();
        let picks =
            Serving::new(lines, (forecast, &is_wanted), view, [HANDFUL, 0, u32::MAX, HANDFUL])
                .picks;
        let own =
            picks.iter().filter(|pick| pick.via == Via::Client).map(|pick| pick.frame.clone());
        let frames = Some(Vec::from_iter(own)).filter(|it| !it.is_empty());
        let slices = self.inbox.leftovers(host, parent, HANDFUL, rng);
        let slices = slices.into_iter().map(|slice| PeerMessage::Slice(Box::new(slice)));
        let messages = frames.map(PeerMessage::Frames).into_iter().chain(slices);
        messages.map(|message| Envelope::Peers(proposers.clone(), message)).collect()
    }
}
