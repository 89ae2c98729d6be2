//! What work costs, and whose [account](Account) pays for it.
//!
//! A sender chooses what its frames cost: an answer can be a thousand times the usual, and a false
//! signature takes as long to check as a true one. So work is timed, and no kind of question has a
//! price of its own. Only the links' part is priced, by frames and bytes in both directions, since
//! it is done out of the loop's sight.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::poll_fn,
    mem,
    pin::pin,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use tallyport_archive::history::Reach;
use tallyport_net::{ClientId, Clock, Event, Peer, Rights};
use tallyport_protocol::{CooperativeId, ReplicaId, wire::ToReplica};

use super::scheduler::{Account, SAVINGS, Scheduler, Usage};
use crate::{
    host::Host,
    messages::{Kind, Traffic},
};

/// What the links spend on a frame, and on each of its bytes.
const FRAME: Duration = Duration::from_micros(5);
const BYTE: Duration = Duration::from_nanos(5);

/// What a replica of another shard pays for each frame that it makes us send. There are many liars
/// among those, and they must not multiply their frames through us.
const FRAME_FOR_AN_OUTSIDER: Duration = Duration::from_micros(400);

/// Jobs are done for this long before the engine, the disk and the links get a turn.
const TURN: Duration = Duration::from_millis(2);

/// How many of an account's answers may be waiting for the disk, and so not yet paid for.
const UNFINISHED: usize = 32;

/// How many more may be waiting for the archive, which can take long to fail.
const WITH_THE_STORE: usize = 16;

impl Account {
    /// Who pays for a question about this cooperative's business.
    pub fn client(rights: &Rights, about: CooperativeId) -> Self {
        if rights.cooperatives.contains(&about) { Self::Reader(about) } else { Self::Auditor }
    }

    /// Who pays for what a question needs from the disk or the archive.
    pub fn for_history(self) -> Self {
        if let Self::Reader(cooperative) = self { Self::History(cooperative) } else { self }
    }

    /// Who pays for a client's frame, and what part of its cost. A client that acts for several
    /// cooperatives has all their shares, and the first stands for the rest.
    fn session(rights: &Rights, frame: &[u8]) -> (Self, u32) {
        let part = rights.cooperatives.len() as u32;
        match rights.cooperatives.first() {
            Some(&first) if ToReplica::is_read(frame) => (Self::Reader(first), part),
            Some(&first) => (Self::Cooperative(first), part),
            None if rights.auditor || rights.agent => (Self::Auditor, 1),
            None => (Self::Operator, 1),
        }
    }

    /// Who pays for a replica's frame of this kind, or for the news that its link has closed.
    fn replica(me: ReplicaId, sender: ReplicaId, kind: Option<Kind>) -> Self {
        use Kind::*;
        match kind {
            Some(Slice) if sender.shard != me.shard => Self::Outsider(sender),
            _ if sender.shard != me.shard => Self::Agent(sender),
            None
            | Some(
                Engine | Plan | Proposal | Tags | Rejoin | Tip | Clock | FastClock | Pressure
                | Waiting | Prompt | WantSliceProofs | SliceProofs,
            ) => Self::Voter(sender.index),
            Some(Frames | Previews) => Self::Forwarder(sender.index),
            Some(_) => Self::Peer(sender.index),
        }
    }
}

/// What an answer that had to wait has cost so far.
pub(crate) struct Bill {
    account: Account,
    reach: Reach,
    cost: Duration,
}

/// Work that is being timed. It ends with [`AdmissionControl::charge`].
#[must_use]
pub(crate) struct Job {
    account: Account,
    began: Duration,
    sent: Traffic,
    /// What it had cost before it began.
    earlier: Duration,
    /// The account pays one part in so many.
    part: u32,
    /// Whether it is part of another job, which pays for it.
    is_nested: bool,
}

/// A while in which the loop handles events.
pub(crate) struct Shift {
    now: Duration,
    spent: Duration,
}

impl Shift {
    pub fn new(now: Duration) -> Self {
        Self { now, spent: Duration::ZERO }
    }

    /// Notes a job's cost, and when it ended.
    pub fn add(&mut self, cost: Duration, ended: Duration) {
        (self.spent, self.now) = (self.spent + cost, ended);
    }

    pub fn has_worked(&self) -> bool {
        !self.spent.is_zero()
    }
}

/// All senders' accounts and queues.
pub(crate) struct AdmissionControl {
    /// Each event with the part of its cost that its account pays.
    scheduler: Scheduler<(Event, u32)>,
    /// Whether some account is being charged for the present work already.
    is_charging: bool,
    /// How many answers wait for the disk, and for the archive.
    unfinished: BTreeMap<Account, [usize; 2]>,
}

impl Traffic {
    fn cost(self, frame: Duration) -> Duration {
        frame * self.frames as u32 + BYTE * self.bytes as u32
    }
}

impl AdmissionControl {
    pub fn new() -> Self {
        Self { scheduler: Scheduler::new(), is_charging: false, unfinished: BTreeMap::new() }
    }

    /// When there may next be an event to handle.
    pub fn due(&self) -> Option<Duration> {
        self.scheduler.due()
    }

    /// See [`Scheduler::allow_for_waits`].
    pub fn allow_for_waits(&mut self, wait: Duration) {
        self.scheduler.allow_for_waits(wait);
    }

    /// What each account has had, and whether it is resting.
    pub fn usage(&self, now: Duration) -> Vec<(Account, Usage, bool)> {
        let usage = self.scheduler.usage();
        usage.map(|(it, usage)| (it, usage, self.scheduler.is_resting(it, now))).collect()
    }

    /// The cooperatives that have had their share of the replica's time.
    pub fn resting(&self, now: Duration) -> impl Iterator<Item = CooperativeId> {
        let resting = self.usage(now).into_iter().filter(|&(.., is_resting)| is_resting);
        let whose = resting.filter_map(|(account, ..)| match account {
            Account::Cooperative(it) | Account::Reader(it) | Account::History(it) => Some(it),
            _ => None,
        });
        BTreeSet::from_iter(whose).into_iter()
    }

    /// Whether the account may now have one more answer wait for something so far away.
    pub fn has_room(&self, account: Account, reach: Reach, now: Duration) -> bool {
        let [disk, store] = self.unfinished.get(&account).copied().unwrap_or_default();
        match reach {
            Reach::Memory => true,
            _ if self.scheduler.is_resting(account, now) => false,
            Reach::Disk => disk < UNFINISHED,
            Reach::Store => store < WITH_THE_STORE,
        }
    }

    /// Queues a client's frame behind its account's earlier ones. Returns whether there was room.
    pub fn queue_from_client(
        &mut self,
        client: ClientId,
        rights: &Rights,
        frame: Bytes,
        now: Duration,
    ) -> bool {
        let ((account, part), bytes) = (Account::session(rights, &frame), frame.len());
        self.scheduler.push(account, (Event::Frame(Peer::Client(client), frame), part), bytes, now)
    }

    /// Queues a replica's frame, or without one the news that its link has closed.
    pub fn queue_from_replica(&mut self, host: &Host, sender: ReplicaId, frame: Option<Bytes>) {
        let (kind, bytes, event) = match frame {
            Some(frame) => match Kind::of(&frame) {
                None => return host.setbacks.dropped("malformed", 1),
                kind => (kind, frame.len(), Event::Frame(Peer::Replica(sender), frame)),
            },
            None => (None, 0, Event::Left(Peer::Replica(sender))),
        };
        let account = Account::replica(host.me, sender, kind);
        self.scheduler.push(account, (event, 1), bytes, host.clock.elapsed());
    }

    /// The event whose turn it is, and the job of handling it, unless the shift is over. Here and
    /// below, `sent` is all that the replica has sent so far.
    pub fn next_event(&mut self, shift: &Shift, sent: Traffic) -> Option<(Event, Job)> {
        if shift.spent >= TURN {
            return None;
        }
        let (account, (event, part)) = self.scheduler.pop(shift.now)?;
        let bytes = if let Event::Frame(_, frame) = &event { frame.len() as u64 } else { 0 };
        let earlier = Traffic { frames: 1, bytes }.cost(FRAME);
        Some((event, Job { earlier, part, ..self.begin(account, shift.now, sent) }))
    }

    /// Begins work that an account asked for earlier, unless it is resting.
    pub fn admit(&mut self, account: Account, now: Duration, sent: Traffic) -> Option<Job> {
        let may_work = self.is_charging || !self.scheduler.is_resting(account, now);
        may_work.then(|| self.begin(account, now, sent))
    }

    /// Times an answer that needs the disk or the archive. Its account pays for the work, and not
    /// for the waiting.
    pub fn timed<F: Future>(
        &mut self,
        account: Account,
        reach: Reach,
        clock: Arc<dyn Clock>,
        answer: F,
    ) -> impl Future<Output = (Bill, F::Output)> + use<F> {
        *self.unfinished(account, reach) += 1;
        async move {
            let (mut answer, mut cost) = (pin!(answer), Duration::ZERO);
            let done = poll_fn(|context| {
                let (began, step) = (clock.elapsed(), answer.as_mut().poll(context));
                cost += (clock.elapsed() - began).min(SAVINGS);
                step
            });
            let done = done.await;
            (Bill { account, reach, cost }, done)
        }
    }

    /// Begins the job of dealing with such an answer, now that it is ready.
    pub fn resume(
        &mut self,
        Bill { account, reach, cost }: Bill,
        now: Duration,
        sent: Traffic,
    ) -> Job {
        *self.unfinished(account, reach) -= 1;
        Job { earlier: cost, ..self.begin(account, now, sent) }
    }

    /// Ends a job, and returns its cost. The time is capped, since the process may have been paused.
    pub fn charge(&mut self, job: Job, now: Duration, sent: Traffic) -> Duration {
        if job.is_nested {
            return Duration::ZERO;
        }
        self.is_charging = false;
        let frame = match job.account {
            Account::Outsider(_) | Account::Agent(_) => FRAME_FOR_AN_OUTSIDER,
            _ => FRAME,
        };
        let cost = job.earlier + (now - job.began).min(SAVINGS) + sent.since(job.sent).cost(frame);
        self.scheduler.charge(job.account, cost / job.part, now);
        cost
    }

    fn begin(&mut self, account: Account, began: Duration, sent: Traffic) -> Job {
        let is_nested = mem::replace(&mut self.is_charging, true);
        Job { account, began, sent, earlier: Duration::ZERO, part: 1, is_nested }
    }

    fn unfinished(&mut self, account: Account, reach: Reach) -> &mut usize {
        &mut self.unfinished.entry(account).or_default()[usize::from(reach == Reach::Store)]
    }
}
