//! Joins the core to links and a clock.
//!
//! Callers put their work straight into the core, under its lock, and wake the driver if its alarm
//! would be too late. A submission does not wait for that lock. It is left in an inbox, which whoever has the
//! lock next empties first. So calls take effect in the order in which they are made.

use std::{
    collections::BTreeSet,
    iter, mem,
    sync::{Arc, Mutex, MutexGuard},
};

use futures::{FutureExt, future};
use tallyport_net::{Event, Events, Links, Peer};
use tallyport_protocol::{Contacts, ReplicaId, encode};
use tokio::sync::mpsc;

use crate::{
    Clock,
    clock::Moment,
    core::{Core, Output, Sightings, Submission},
    scout::Scout,
};

/// The most events in one turn, which bounds how long callers wait for the lock.
const TURN_EVENTS: usize = 128;

/// A turn also ends with the frame that brings it to this many bytes, since it holds all of them decoded.
const TURN_BYTES: usize = 4 << 20;

/// What the driver and the handles have in common.
pub(crate) struct Shared {
    pub clock: Box<dyn Clock>,
    pub sightings: Sightings,
    state: Mutex<State>,
    inbox: Mutex<Inbox>,
}

#[derive(Default)]
struct Inbox {
    /// With their dates.
    submissions: Vec<(u64, Submission)>,
    /// How many more the core would surely send. It bounds the inbox.
    room: usize,
    is_closed: bool,
}

struct State {
    core: Core,
    /// When the driver's alarm will ring, at the latest.
    alarm_at: Option<Moment>,
}

impl Shared {
    pub fn new(core: Core, clock: impl Clock) -> Arc<Self> {
        Arc::new(Self {
            clock: Box::new(clock),
            sightings: core.sightings.clone(),
            inbox: Mutex::default(),
            state: Mutex::new(State { core, alarm_at: None }),
        })
    }

    pub fn with_core<T>(&self, act: impl FnOnce(&mut Core, Moment) -> T) -> T {
        self.with_state(|state, now| act(&mut state.core, now))
    }

    /// Whether any new request would be sent. If not, only the core can say.
    pub fn has_sure_room(&self) -> bool {
        self.inbox().room > 0
    }

    /// Returns whether the driver must be woken.
    pub fn submit(&self, now_ms: u64, submission: Submission) -> bool {
        if self.state.try_lock().is_err()
            && let Inbox { submissions, room: room @ 1.., is_closed: false } = &mut *self.inbox()
        {
            *room -= 1;
            submissions.push((now_ms, submission));
            return submissions.len() == 1;
        }
        self.with_state(|State { core, alarm_at }, now| {
            core.submit(now, now_ms, submission);
            core.is_due_before(*alarm_at)
        })
    }

    fn with_state<T>(&self, act: impl FnOnce(&mut State, Moment) -> T) -> T {
        let mut state = self.state.lock().expect("the client's core has panicked");
        let (now, left) = (self.clock.elapsed(), mem::take(&mut self.inbox().submissions));
        left.into_iter().for_each(|(now_ms, it)| state.core.submit(now, now_ms, it));
        let result = act(&mut state, now);
        let mut inbox = self.inbox();
        inbox.room = state.core.sure_room().saturating_sub(inbox.submissions.len());
        result
    }

    fn inbox(&self) -> MutexGuard<'_, Inbox> {
        self.inbox.lock().expect("nothing panics under this lock")
    }
}

/// Runs a core. Dropping it ends every wait.
pub(crate) struct Driver<L> {
    pub shared: Arc<Shared>,
    pub links: Arc<L>,
    pub events: Events,
    /// Rung by the handles, and closed when the last is gone.
    pub bell: mpsc::Receiver<()>,
    /// The replicas that have been sent anything since their link last closed.
    pub greeted: BTreeSet<ReplicaId>,
}

impl<L: Links> Driver<L> {
    /// Runs until the links end, or the handles are gone and nothing is outstanding.
    pub async fn run(mut self) {
        let mut has_handles = true;
        let network = self.shared.with_core(|core, _| core.network().clone());
        let (mut epoch, mut rekeys, mut scout) = (None, 0, Scout::default());
        let mut alarm_at = self.shared.with_core(|core, _| core.next_idle());
        let mut alarm = match alarm_at {
            Some(due) => self.shared.clock.sleep_until(due),
            None => future::pending().boxed(),
        };
        loop {
            let first = tokio::select! {
                biased;
                () = &mut alarm, if alarm_at.is_some() => {
                    alarm_at = None;
                    None
                }
                rung = self.bell.recv(), if has_handles => {
                    has_handles = rung.is_some();
                    None
                }
                event = self.events.recv() => match event {
                    Some(event) => Some(event),
                    None => return,
                },
            };
            let more = iter::from_fn(|| self.events.try_recv().ok());
            let events = one_turn(first.into_iter().chain(more)).inspect(|event| {
                scout.hear(event);
                if let Event::Left(Peer::Replica(replica)) = event {
                    self.greeted.remove(replica);
                }
            });
            let (outputs, due) = self.shared.with_state(|State { core, alarm_at }, now| {
                let outputs = core.turn(now, events);
                let idle = core.next_idle().filter(|_| has_handles);
                *alarm_at = core.next_due().into_iter().chain(idle).min();
                (outputs, *alarm_at)
            });
            let latest = network.latest();
            let is_amended = epoch.replace(latest.epoch()) != Some(latest.epoch());
            let is_rekeyed = mem::replace(&mut rekeys, latest.rekeys().count()) != rekeys;
            // The links bring both to a replica that would otherwise turn this client's key away.
            if is_amended || is_rekeyed {
                self.links.follow(&Contacts::of_client(latest.clone()));
            }
            if is_amended {
                self.shared.with_core(|core, now| core.follow_epoch(now));
            }
            outputs.into_iter().for_each(|output| self.carry_out(output, &mut scout));
            scout.ask(latest, &*self.links, &self.greeted, self.shared.clock.elapsed());
            match due {
                None if !has_handles => return,
                // An alarm that rings early costs less than setting one in every turn.
                Some(due) if alarm_at.is_none_or(|at| due < at) => {
                    alarm_at = Some(due);
                    alarm = self.shared.clock.sleep_until(due);
                }
                _ => {}
            }
        }
    }

    fn carry_out(&mut self, output: Output, scout: &mut Scout) {
        match output {
            Output::Send(replica, frame) => {
                self.greet(replica);
                self.links.send(Peer::Replica(replica), frame);
            }
            Output::Connect(replica) => self.links.connect(replica),
            Output::Disconnect(replica) => scout.hang_up(&*self.links, replica),
        }
    }

    fn greet(&mut self, replica: ReplicaId) {
        if self.greeted.insert(replica) {
            for message in self.shared.with_core(|core, _| core.greeting()) {
                self.links.send(Peer::Replica(replica), encode(&message).into());
            }
        }
    }
}

/// Takes as many events as one turn may have, and leaves the rest.
fn one_turn(events: impl Iterator<Item = Event>) -> impl Iterator<Item = Event> {
    let (mut events, mut bytes) = (events.take(TURN_EVENTS), 0);
    iter::from_fn(move || {
        let event = (bytes < TURN_BYTES).then(|| events.next())??;
        if let Event::Frame(_, frame) = &event {
            bytes += frame.len();
        }
        Some(event)
    })
}

impl<L> Drop for Driver<L> {
    fn drop(&mut self) {
        *self.shared.inbox() = Inbox { is_closed: true, ..Inbox::default() };
        self.shared.state.lock().unwrap_or_else(|poisoned| poisoned.into_inner()).core.stop();
    }
}

#[cfg(test)]
mod tests {
    use tallyport_protocol::ShardId;

    use super::*;

    #[test]
    fn a_turn_ends_with_a_long_frame_and_loses_none() {
        let frame =
            |bytes| Event::Frame(Peer::Replica(ShardId(0).replica(0)), vec![0; bytes].into());
        let mut events = [100, TURN_BYTES, TURN_BYTES, 100, 100].into_iter().map(frame);
        assert_eq!([(); 3].map(|()| one_turn(&mut events).count()), [2, 1, 2]);
    }
}
