//! A request's way out of the client: at once, after a wait in [line](crate::core::backlogs), or never.
//!
//! It goes to two likely proposers of its home, which tell the other shards.
//!
//! A request that is refused must never apply. So a request is deferred only while nothing suggests that it
//! has been sent: a second call for its id sends it, and so does any shard's decision on that id.

use tallyport_protocol::{CooperativeId, RequestId, RequestKey};
use tokio::sync::oneshot;

use super::{
    Submission, WaitId, Waits, all_on,
    wait::{Call, Unsent, Wait},
};
use crate::{
    Decided, Error, Patience,
    clock::Moment,
    core::{Answer, backlogs::Path, routes::Routes, window::Window},
};

/// A request dated this long ago may have been sent by an earlier client.
const FRESH_FOR_MS: u64 = 1_000;

impl Waits {
    /// Whether a new request would get a place. If not, it counts as offered and refused.
    pub fn check_room(&mut self, now: Moment, path: &Path, patience: Patience) -> bool {
        let has_room = self.has_room(now, path, patience);
        if !has_room {
            self.backlogs.offer(now, path);
        }
        has_room
    }

    fn has_room(&self, now: Moment, path: &Path, patience: Patience) -> bool {
        let share = self.windows.get(&path.submitter).map_or(Some(usize::MAX), |it| it.share(now));
        share.is_some_and(|share| self.backlogs.have_room(now, path, share, patience))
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
        if self.backlogs.has_deferred()
            && let Some((&deferred, _)) =
                self.waits.range(all_on(key)).find(|(_, it)| it.unsent.is_some())
        {
            self.send_out_of_turn(now, deferred, routes);
        }
        if self.window(key.submitter).share(now).is_none() {
            self.give_up_premature(key.submitter, now_ms);
        }
        let window = self.window(key.submitter);
        let sent_before = window.may_have_sent(key.id);
        if sent_before && !window.has_room_for_a_repeat() {
            return Err(Error::Unknown { key, too_old: false });
        }
        let has_room = match patience {
            Patience::Limited(_) => self.has_room(now, &path, patience),
            Patience::Promised => window.share(now).is_some(),
        };
        self.backlogs.offer(now, &path);
        if !sent_before && !has_room {
            return Err(Error::Refused);
        }
        self.window(key.submitter).enter();

        let (reply, answer) = oneshot::channel();
        let (id, mut wait) =
            self.wait(now, now_ms, Call::Submit { signed, digest, reply }, key, path);
        wait.repeat = sent_before || key.id.time_ms() + FRESH_FOR_MS < now_ms;
        wait.unsent = Some(Unsent { patience });
        if !sent_before && self.backlogs.defer(now, id, &wait.path) {
            wait.due = now.saturating_add(patience.duration()).min(wait.deadline);
            self.file(id, wait);
        } else {
            self.backlogs.enter(now, &wait.path);
            self.send(now, id, wait, routes);
        }
        Ok(answer)
    }

    /// Ends the waits for requests that a wrong clock dated too far ahead for home to admit. They
    /// would otherwise keep the window full until their deadlines, after the clock was put right.
    fn give_up_premature(&mut self, submitter: CooperativeId, now_ms: u64) {
        let latest_ms = now_ms.saturating_add(self.network.rules().id_lead_ms.into());
        let last = (RequestKey { submitter, id: RequestId([u8::MAX; 16]) }, u64::MAX);
        while let Some((&id, _)) = self.waits.range(..=last).next_back()
            && id.0.submitter == submitter
            && id.0.id.time_ms() > latest_ms
        {
            self.end(id, None).give_up();
        }
    }

    /// Sends the deferred requests for which there is now room.
    pub(super) fn release(&mut self, now: Moment, routes: &mut Routes) {
        for id in self.backlogs.release(now) {
            let wait = self.unfile(id);
            self.send(now, id, wait, routes);
        }
    }

    /// Frees the place of a submission that has ended.
    pub(super) fn make_room(&mut self, id: WaitId, wait: &Wait, decided: Option<Moment>) {
        self.window(wait.key.submitter).leave();
        match wait.unsent {
            Some(_) => self.backlogs.withdraw(id, &wait.path),
            None => self.backlogs.leave(&wait.path, wait.began, decided),
        }
    }

    pub(super) fn send_out_of_turn(&mut self, now: Moment, id: WaitId, routes: &mut Routes) {
        let wait = self.unfile(id);
        self.backlogs.withdraw(id, &wait.path);
        self.backlogs.enter(now, &wait.path);
        self.send(now, id, wait, routes);
    }

    /// Sends a request that has entered its backlogs, and files its wait.
    fn send(&mut self, now: Moment, id: WaitId, mut wait: Box<Wait>, routes: &mut Routes) {
        wait.unsent.take().expect("a submission is sent once");
        wait.date_ms += (now - wait.began).as_millis() as u64;
        self.window(wait.key.submitter).note_sent(wait.key.id);
        wait.path.shards.iter().for_each(|&shard| routes.follow(now, shard));
        wait.begin(now, self.block_time, [None; 2]);
        self.file(id, wait);
        self.dispatch(now, id, routes);
    }

    fn window(&mut self, submitter: CooperativeId) -> &mut Window {
        self.windows
            .entry(submitter)
            .or_insert_with(|| Window::new(self.window_size, self.network.rules()))
    }
}
