//! Room that is taken for a request before it is submitted.
//!
//! A gateway cannot take its word back, so it waits for the allowance first and accepts the request
//! afterwards. A reservation stands in line as a request would. Once it is granted it counts as
//! outstanding, until its request is submitted or it lapses.

use std::time::Duration;

use tallyport_protocol::RequestKey;
use tokio::sync::oneshot;

use super::{WaitId, Waits, all_on};
use crate::{
    Error, Holdback,
    clock::Moment,
    core::{Answer, allowances::Path, routes::Routes},
};

/// For how long a reservation that has been granted waits for its request.
const HELD_FOR: Duration = Duration::from_millis(500);

pub struct Reservation {
    path: Path,
    asked: Moment,
    due: Moment,
    /// Until it is granted. Dropping it is the refusal.
    reply: Option<oneshot::Sender<()>>,
}

impl Waits {
    /// Reserves room for a request. There is an answer to wait for only if it has been deferred.
    pub fn reserve(
        &mut self,
        now: Moment,
        now_ms: u64,
        key: RequestKey,
        path: Path,
        routes: &mut Routes,
    ) -> Result<Option<Answer<()>>, Error> {
        let holdback = self.check_room(now, now_ms, &path)?;
        self.count(holdback);
        self.window(key.submitter).enter(&path);
        self.calls += 1;
        let id = (key, self.calls);
        let (reply, answer) = self.allowances.defer(now, id, &path).then(oneshot::channel).unzip();
        if reply.is_none() {
            self.allowances.enter(now, &path);
        }
        let due =
            now + if reply.is_some() { self.allowances.patience(path.home) } else { HELD_FOR };
        self.file_reservation(id, Reservation { path, asked: now, due, reply });
        self.tend_turns(now, Some(now_ms), routes);
        Ok(answer)
    }

    /// Grants a reservation that its line has released.
    pub(super) fn grant_reservation(&mut self, now: Moment, id: WaitId) {
        let mut reservation = self.unfile_reservation(id);
        reservation.reply.take().map(|reply| reply.send(()));
        self.file_reservation(id, Reservation { due: now + HELD_FOR, ..reservation });
    }

    /// Ends a granted reservation for this key, if there is one, and returns how long ago it was asked for.
    pub(super) fn claim(&mut self, now: Moment, key: RequestKey) -> Option<Duration> {
        let (&id, reservation) =
            self.reservations.range(all_on(key)).find(|(_, it)| it.reply.is_none())?;
        let age = now - reservation.asked;
        self.end_reservation(now, id);
        Some(age)
    }

    pub(super) fn end_reservation(&mut self, now: Moment, id: WaitId) {
        let Reservation { path, asked, reply, .. } = self.unfile_reservation(id);
        self.window(path.submitter).leave(&path);
        if reply.is_some() {
            self.count(Some(Holdback::OutOfPatience));
            self.allowances.withdraw(now, id, &path, asked);
        } else {
            self.allowances.leave(now, &path, Duration::ZERO, |_| false);
        }
    }

    fn file_reservation(&mut self, id: WaitId, reservation: Reservation) {
        self.schedule.insert((reservation.due, id));
        self.reservations.insert(id, reservation);
    }

    fn unfile_reservation(&mut self, id: WaitId) -> Reservation {
        let reservation = self.reservations.remove(&id).expect("a reservation ends once");
        self.schedule.remove(&(reservation.due, id));
        reservation
    }
}
