//! Which requests are sent at once, which wait, and which are refused.
//!
//! A call needs a place in its cooperative's [quota](super::quota). It then waits in the [backlog](super::backlog) for room in the
//! [windows](super::window), which it usually finds at once. A cancellation, or a request that may have been sent, is never held back.

use std::{mem, time::Duration};

use tallyport_protocol::{
    CooperativeId, Few, Malformed, Network, RequestKey, ShardId, SignedRequest, Transfer,
};

use super::{
    Core,
    attempt::Entrant,
    backlog::{Exit, Taken},
    batcher::Batcher,
    proofs::Proofs,
    wait::{Call, Reply, Wait},
    waits::Sender,
    window::Demand,
};
use crate::{Error, clock::Moment};

/// A request dated this long ago may have been sent by an earlier client.
const FRESH_FOR_MS: u64 = 1_000;

/// A well-formed request, with all that follows from its body. Its caller makes it, outside the core's lock.
pub(crate) struct Submission {
    signed: SignedRequest,
    abroad: Few<ShardId>,
    pub(super) demand: Demand,
    proofs: Proofs,
    reply: Reply,
    /// Whether it has [found room](Core::has_room). Its caller takes a refusal to be of this call alone, so even a repeat waits its turn.
    pub is_admitted: bool,
}

impl Submission {
    /// Checks everything but whether the co-signatures are true, which is for their shards to judge.
    pub fn new(network: &Network, signed: SignedRequest, reply: Reply) -> Result<Self, Malformed> {
        let home = signed.request.check(network)?;
        signed.check_complete(network)?;
        let proofs = Proofs::of_request(network, home, signed.request.clone());
        let abroad = proofs.lacking().filter(|&it| it != home).collect();
        let demand = demand(network, &signed);
        Ok(Self { signed, abroad, demand, proofs, reply, is_admitted: false })
    }

    pub(super) fn key(&self) -> RequestKey {
        self.signed.request.key
    }
}

fn demand(network: &Network, signed: &SignedRequest) -> Demand {
    let legs = signed.request.transfer().into_iter().flat_map(Transfer::legs);
    Demand::new(network, signed.request.key.submitter, legs, signed.frame_weight())
}

impl Core {
    /// Whether a new request of this cooperative, which visits these other shards, would be taken.
    pub fn has_room(
        &mut self,
        now: Moment,
        submitter: CooperativeId,
        abroad: &[ShardId],
        demand: &Demand,
    ) -> bool {
        let Sender { quota, windows } = self.waits.sender(submitter);
        let backlog = self.backlogs.get_mut(&submitter);
        quota.has_room(abroad) && !backlog.is_some_and(|it| it.turns_away(now, demand, windows))
    }

    /// How many more requests would be taken, whoever's they are and wherever they go.
    pub fn sure_room(&self) -> usize {
        if self.backlogs.is_empty() { self.waits.sure_room() } else { 0 }
    }

    /// For how long the oldest of a cooperative's requests has waited unsent, unless its home has stalled.
    pub fn held_for(&mut self, now: Moment, submitter: CooperativeId) -> Option<Duration> {
        let (oldest, home) =
            (self.backlogs.get(&submitter)?.oldest()?, self.network.shard_of(submitter)?);
        (!self.routes.progress(home).is_stalled(now)).then(|| now - oldest)
    }

    pub fn submit(&mut self, now: Moment, now_ms: u64, submission: Submission) {
        let (key, Submission { signed, abroad, demand, is_admitted, .. }) =
            (submission.key(), &submission);
        let backlog = self.backlogs.get(&key.submitter);
        let Sender { quota, windows } = self.waits.sender(key.submitter);
        let was_sent = quota.may_have_sent(key.id);
        let is_exempt = signed.request.is_cancellation()
            || (!is_admitted && (was_sent || backlog.is_some_and(|it| it.has(key.id))));
        let is_next =
            backlog.is_none() && demand.ways().all(|way| windows.has_room(now, way, demand));
        let has_spare_room = quota.has_spare_room();
        if !is_exempt && !is_admitted && !self.has_room(now, key.submitter, abroad, demand) {
            return drop(submission.reply.send(Err(Error::Refused)));
        } else if self.stopped || !has_spare_room {
            return drop(submission.reply.send(Err(Error::Unknown { key, too_old: false })));
        }
        self.routes.set_date(now, now_ms);
        self.prepare_for_move(now, key.submitter);
        self.waits.sender(key.submitter).quota.enter(abroad);
        let taken = Taken {
            is_repeat: was_sent || key.id.time_ms() + FRESH_FOR_MS < now_ms,
            at: now,
            joined: None,
            submission,
        };
        if is_exempt || is_next {
            return self.send(now, taken, Duration::ZERO, !is_exempt);
        }
        let backlog = self.backlogs.entry(key.submitter).or_default();
        let windows = &self.waits.sender(key.submitter).windows;
        backlog
            .offer(now, taken, None, windows)
            .into_iter()
            .for_each(|it| self.send(now, it, Duration::ZERO, true));
    }

    /// Sends what the windows have room for, and refuses what has waited too long.
    pub(super) fn drain_backlogs(&mut self, now: Moment) {
        let mut backlogs = mem::take(&mut self.backlogs);
        backlogs.retain(|&submitter, backlog| {
            let home = self.network.shard_of(submitter).expect("its requests were checked");
            backlog.tick(now, self.routes.progress(home).is_stalled(now));
            let abandoned = now.checked_sub(self.deadline);
            while let Some((taken, exit)) =
                backlog.pop(now, abandoned, &self.waits.sender(submitter).windows)
            {
                let (key, quota) =
                    (taken.submission.key(), &mut self.waits.sender(submitter).quota);
                let error = match exit {
                    Exit::IsAbandoned => Error::Unknown { key, too_old: false },
                    Exit::HasWaited
                        if taken.submission.is_admitted || !quota.may_have_sent(key.id) =>
                    {
                        Error::Refused
                    }
                    Exit::HasWaited | Exit::HasRoom => {
                        let waited = backlog.waited(&taken);
                        self.send(now, taken, waited, true);
                        continue;
                    }
                };
                quota.leave(&taken.submission.abroad);
                let _ = taken.submission.reply.send(Err(error));
            }
            !backlog.is_idle(now)
        });
        self.backlogs = backlogs;
    }

    /// Begins the wait for a request's decision, and gives it to the batcher. It has `waited` for so much of its patience.
    fn send(&mut self, now: Moment, taken: Taken, waited: Duration, takes_room: bool) {
        let Taken { submission, is_repeat, at, .. } = taken;
        let key = submission.key();
        let Submission { signed, mut abroad, mut demand, mut proofs, reply, .. } = submission;
        let Sender { quota, windows } = self.waits.sender(key.submitter);
        // A cooperative may have moved while it waited.
        let home = proofs.follow_placement(&self.network);
        let present = proofs.lacking().filter(|&it| it != home).collect();
        if abroad != present {
            quota.leave(&mem::replace(&mut abroad, present));
            quota.enter(&abroad);
            demand = self::demand(&self.network, &signed);
        }
        quota.note_sent(key.id);
        let known = (home, self.routes.tip(home), self.routes.round_trip(home));
        let flight = takes_room.then(|| windows.enter(now, &demand, known, &self.network));
        let call = if is_repeat { Call::Repeat } else { Call::New };
        let patience = self.deadline.saturating_sub(now - at);
        let wait = Wait::begin(now, (call, key, home), proofs, reply, patience, &mut self.routes);
        let (place, id) = (wait.place(home), self.waits.add(wait, flight));
        self.new_calls.add(now, 1);
        let batcher = self.batchers.entry(home).or_insert_with(|| Batcher::new(home));
        let submitted = self.routes.progress(home).running_time(now).saturating_sub(waited);
        batcher.take(now, Entrant { id, place, signed, submitted });
    }
}
