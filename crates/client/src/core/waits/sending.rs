//! A request's way out of the client: at once, after a wait in [line](crate::core::allowances), or never.
//!
//! It goes to two likely proposers of its home, which tell the other shards.
//!
//! A request that is refused must never apply. So a request is deferred only while nothing suggests that it
//! has been sent: a second call for its id sends it, and so does any shard's decision on that id.

use std::collections::BTreeMap;

use tallyport_protocol::{
    CooperativeId, Header, ReplicaId, RequestId, RequestKey, allowance::Advice,
};
use tokio::sync::oneshot;

use super::{
    Submission, WaitId, Waits, all_on,
    wait::{Call, Unsent, Wait},
};
use crate::{
    Decided, Error, Holdback, Patience,
    clock::Moment,
    core::{
        Answer,
        allowances::{Allowances, Path},
        routes::Routes,
        window::Window,
    },
};

/// A request dated this long ago may have been sent by an earlier client.
const FRESH_FOR_MS: u64 = 1_000;

impl Waits {
    /// Takes a verified header's grant.
    pub fn grant(&mut self, header: &Header) {
        self.allowances.grant(header);
    }

    /// Takes a replica's advice.
    pub fn advise(&mut self, from: ReplicaId, advice: Advice, routes: &mut Routes) {
        routes.set_strained(from.shard, self.allowances.advise(from, advice).is_strained);
    }

    /// Notes that a replica's link is down.
    pub fn left(&mut self, replica: ReplicaId, routes: &mut Routes) {
        let advice = self.allowances.left(replica);
        self.advise(replica, advice, routes);
    }

    /// Notes that a replica's link is up. On a new link it gives its advice anew, if it has any.
    pub fn spoke(&mut self, replica: ReplicaId, routes: &mut Routes) {
        if self.allowances.turns.gone(replica.shard).remove(replica) {
            self.advise(replica, Advice::default(), routes);
        }
    }

    /// Takes a replica's word that it is a request's [turn](crate::core::turns).
    pub fn give_turn(&mut self, from: ReplicaId, key: RequestKey) {
        self.allowances.give_turn(from, key);
    }

    /// Asks for turns, and gives them back. Only a new request brings the date.
    pub(super) fn tend_turns(&mut self, now: Moment, now_ms: Option<u64>, routes: &mut Routes) {
        let Self { waits, reservations, allowances, epoch_ms, .. } = self;
        let elapsed_ms = now.as_millis() as u64;
        *epoch_ms = now_ms.map_or(*epoch_ms, |now_ms| now_ms.saturating_sub(elapsed_ms));
        let is_pending = |key| {
            waits.range(all_on(key)).any(|(_, it)| !it.is_lookup() && it.lacks(it.path.home))
                || reservations.range(all_on(key)).next().is_some()
        };
        let is_deferred = |key| waits.range(all_on(key)).any(|(_, it)| it.unsent.is_some());
        allowances.turns.tend(
            now,
            *epoch_ms + elapsed_ms,
            is_pending,
            is_deferred,
            &mut routes.outbox,
        );
    }

    pub fn allowances(&self) -> &Allowances {
        &self.allowances
    }

    /// How often requests have been held back, for each reason.
    pub fn holdbacks(&self) -> &BTreeMap<Holdback, u64> {
        &self.holdbacks
    }

    /// Refuses a new request that would get no place. Otherwise says why it would be deferred, if it would.
    pub fn check_room(
        &mut self,
        now: Moment,
        now_ms: u64,
        path: &Path,
    ) -> Result<Option<Holdback>, Error> {
        let holdback = self.holdback(now, now_ms, path);
        if holdback.is_some_and(Holdback::is_refusal) {
            self.count(holdback);
            return Err(Error::Refused);
        }
        Ok(holdback)
    }

    fn holdback(&mut self, now: Moment, now_ms: u64, path: &Path) -> Option<Holdback> {
        loop {
            let holdback = match self.window(path.submitter).has_room(path) {
                true => self.allowances.holdback(now, path),
                false => Some(Holdback::WindowFull),
            };
            if holdback.is_none() || !self.give_up_premature(now, now_ms, path.submitter) {
                return holdback;
            }
        }
    }

    pub(super) fn count(&mut self, holdback: Option<Holdback>) {
        holdback.into_iter().for_each(|it| *self.holdbacks.entry(it).or_default() += 1);
    }

    pub fn submit(
        &mut self,
        now: Moment,
        now_ms: u64,
        submission: Submission,
        routes: &mut Routes,
    ) -> Result<Answer<Result<Decided, Error>>, Error> {
        let key = submission.key();
        let Submission { signed, path, digest, patience } = submission;
        if self.allowances.has_deferred()
            && let Some((&deferred, _)) =
                self.waits.range(all_on(key)).find(|(_, it)| it.unsent.is_some())
        {
            self.send_out_of_turn(now, deferred, routes);
        }
        let reserved_for = self.claim(now, key);
        let window = self.window(key.submitter);
        let sent_before = window.may_have_sent(key.id);
        if sent_before && !window.has_room_for_a_repeat() {
            return Err(Error::Unknown { key, too_old: false });
        }
        let is_new = !sent_before && reserved_for.is_none();
        if is_new {
            let holdback = self.holdback(now, now_ms, &path);
            if holdback == Some(Holdback::WindowFull)
                || (holdback == Some(Holdback::LineFull) && patience != Patience::Promised)
            {
                self.count(holdback);
                return Err(Error::Refused);
            }
            self.count(holdback.filter(|it| !it.is_refusal()));
        }
        self.window(key.submitter).enter(&path);

        let (reply, answer) = oneshot::channel();
        let (id, mut wait) =
            self.wait(now, now_ms, Call::Submit { signed, digest, reply }, key, path);
        let fresh_ms = FRESH_FOR_MS + reserved_for.unwrap_or_default().as_millis() as u64;
        wait.repeat = sent_before || key.id.time_ms() + fresh_ms < now_ms;
        wait.unsent = Some(Unsent { patience });
        if is_new && self.allowances.defer(now, id, &wait.path) {
            let usual = self.allowances.patience(wait.path.home);
            let longest = if patience == Patience::default() { usual } else { patience.duration() };
            wait.due = now.saturating_add(longest).min(wait.deadline);
            self.file(id, wait);
            self.tend_turns(now, Some(now_ms), routes);
        } else {
            self.allowances.enter(now, &wait.path);
            self.send(now, id, wait, routes);
        }
        Ok(answer)
    }

    /// Ends the waits for requests that a wrong clock dated too far ahead for home to admit. They
    /// would otherwise keep their room until their deadlines, after the clock was put right. Returns
    /// whether there were any.
    fn give_up_premature(&mut self, now: Moment, now_ms: u64, submitter: CooperativeId) -> bool {
        let before = self.waits.len();
        let latest_ms = now_ms.saturating_add(self.network.rules().id_lead_ms.into());
        let last = (RequestKey { submitter, id: RequestId([u8::MAX; 16]) }, u64::MAX);
        let ahead = self.waits.range(..=last).rev();
        let ahead = ahead
            .take_while(|(id, _)| id.0.submitter == submitter && id.0.id.time_ms() > latest_ms);
        let may_be_early = |wait: &Wait| matches!(&wait.call, Call::Submit { signed, .. } if signed.request.may_be_early());
        for id in Vec::from_iter(ahead.filter(|(_, wait)| !may_be_early(wait)).map(|(&id, _)| id)) {
            self.end(now, id).give_up();
        }
        self.waits.len() < before
    }

    /// Sends the deferred requests for which there is now room.
    pub(super) fn release(&mut self, now: Moment, routes: &mut Routes) {
        for id in self.allowances.release(now) {
            if self.reservations.contains_key(&id) {
                self.grant_reservation(now, id);
            } else {
                let wait = self.unfile(id);
                self.send(now, id, wait, routes);
            }
        }
    }

    /// Frees the place of a submission that has ended.
    pub(super) fn make_room(&mut self, now: Moment, id: WaitId, wait: &Wait) {
        let (path, waited) = (&wait.path, now - wait.began);
        self.window(path.submitter).leave(path);
        match wait.unsent {
            Some(_) => self.allowances.withdraw(now, id, path, wait.began),
            None => self.allowances.leave(now, path, waited, |shard| !wait.lacks(shard)),
        }
    }

    pub(super) fn send_out_of_turn(&mut self, now: Moment, id: WaitId, routes: &mut Routes) {
        let wait = self.unfile(id);
        self.allowances.withdraw(now, id, &wait.path, wait.began);
        self.allowances.enter(now, &wait.path);
        self.send(now, id, wait, routes);
    }

    /// Sends a request that has been counted against its allowances, and files its wait.
    fn send(&mut self, now: Moment, id: WaitId, mut wait: Box<Wait>, routes: &mut Routes) {
        wait.unsent.take().expect("a submission is sent once");
        wait.date_ms += (now - wait.began).as_millis() as u64;
        self.window(wait.key.submitter).note_sent(wait.key.id);
        wait.path.shards.iter().for_each(|&shard| routes.follow(now, shard));
        wait.begin(now, self.block_time, [None; 2]);
        wait.take_places(&mut self.losses);
        self.file(id, wait);
        self.watch(now, id, routes);
        self.dispatch(now, id, routes);
    }

    pub(super) fn window(&mut self, submitter: CooperativeId) -> &mut Window {
        self.windows
            .entry(submitter)
            .or_insert_with(|| Window::new(self.window_size, self.network.rules()))
    }
}
