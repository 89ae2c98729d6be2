//! What work costs, and whose [account](Account) pays for it.
//!
//! A sender chooses what its frames cost: an answer can be a thousand times the usual, and a false
//! signature takes as long to check as a true one. So work is timed, and no kind of question has a
//! price of its own. Only the links' part is priced, by frames and bytes in both directions, since
//! it is done out of the loop's sight.

use std::{collections::BTreeMap, future::poll_fn, pin::pin, time::Duration};

use futures::{FutureExt, future::BoxFuture};
use tallyport_archive::history::Reach;
use tallyport_net::{Event, Peer, Rights};
use tallyport_protocol::{CooperativeId, ReplicaId, wire::Hindrance};

use super::scheduler::{Account, SAVINGS, Scheduler, Usage};
use crate::{
    Error,
    messages::{Kind, Traffic},
    node::{Done, Node},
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
        if rights.cooperatives.contains(&about) { Self::Cooperative(about) } else { Self::Auditor }
    }

    /// Who pays for a client's frames, and what part of their cost. A client that acts for several
    /// cooperatives has all their shares, and the first stands for the rest.
    fn session(rights: &Rights) -> (Self, u32) {
        match rights.cooperatives.first() {
            Some(&first) => (Self::Cooperative(first), rights.cooperatives.len() as u32),
            None if rights.auditor => (Self::Auditor, 1),
            None => (Self::Operator, 1),
        }
    }

    /// Who pays for a replica's frame of this kind, or for the news that its link has closed.
    fn replica(me: ReplicaId, sender: ReplicaId, kind: Option<Kind>) -> Self {
        use Kind::*;
        match kind {
            Some(Slice) if sender.shard != me.shard => Self::Outsider(sender),
            _ if sender.shard != me.shard => Self::Agent(sender),
            None | Some(Engine | Plan | Proposal | Tags | Rejoin | Tip | Clock | Pressure) => {
                Self::Voter(sender.index)
            }
            Some(Requests | SecondHand | Previews) => Self::Forwarder(sender.index),
            Some(_) => Self::Peer(sender.index),
        }
    }
}

/// An answer that is ready, and what it has cost so far.
pub(crate) struct Metered {
    account: Account,
    reach: Reach,
    cost: Duration,
    done: Done,
}

/// All senders' accounts and queues.
pub(crate) struct Accounts {
    /// Each event with the part of its cost that its account pays.
    scheduler: Scheduler<(Event, u32)>,
    /// Whether some account is being charged for the present work already.
    is_charging: bool,
    /// How many answers wait for the disk, and for the archive.
    unfinished: BTreeMap<Account, [usize; 2]>,
}

impl Accounts {
    pub fn new() -> Self {
        Self { scheduler: Scheduler::new(), is_charging: false, unfinished: BTreeMap::new() }
    }

    /// When there may next be an event to handle.
    pub fn due(&self) -> Option<Duration> {
        self.scheduler.due()
    }

    /// What each account has had, and whether it is resting.
    pub fn usage(&self, now: Duration) -> Vec<(Account, Usage, bool)> {
        let usage = self.scheduler.usage();
        usage.map(|(it, usage)| (it, usage, self.scheduler.is_resting(it, now))).collect()
    }

    /// Whether the account may have one more answer wait for something so far away.
    pub fn has_room(&self, account: Account, reach: Reach) -> bool {
        let [disk, store] = self.unfinished.get(&account).copied().unwrap_or_default();
        match reach {
            Reach::Memory => true,
            Reach::Disk => disk < UNFINISHED,
            Reach::Store => store < WITH_THE_STORE,
        }
    }

    fn unfinished(&mut self, account: Account, reach: Reach) -> &mut usize {
        &mut self.unfinished.entry(account).or_default()[usize::from(reach == Reach::Store)]
    }
}

impl Traffic {
    fn cost(self, frame: Duration) -> Duration {
        frame * self.frames as u32 + BYTE * self.bytes as u32
    }
}

impl Node {
    /// Queues an event behind its sender's earlier ones. A client's coming and going need no queue.
    pub(crate) fn receive(&mut self, event: Event) {
        let (payer, frame) = match &event {
            Event::Frame(Peer::Client(client), frame) => {
                let Some(session) = self.sessions.get(client) else { return };
                (Account::session(&session.rights), &frame[..])
            }
            Event::Frame(Peer::Replica(sender), frame) => {
                let Some(kind) = Kind::of(frame) else {
                    return self.setbacks.dropped("malformed", 1);
                };
                ((Account::replica(self.me, *sender, Some(kind)), 1), &frame[..])
            }
            Event::Left(Peer::Replica(sender)) => {
                ((Account::replica(self.me, *sender, None), 1), &[][..])
            }
            Event::Joined(..) | Event::Left(Peer::Client(_)) => return self.on_event(event),
        };
        let ((account, part), bytes, now) = (payer, frame.len(), self.clock.elapsed());
        let client = match event {
            Event::Frame(Peer::Client(client), _) => Some(client),
            _ => None,
        };
        if let Account::Cooperative(cooperative) = account
            && self.accounts.scheduler.is_resting(account, now)
        {
            self.held_back.note(cooperative, Hindrance::OverShare, now);
        }
        if !self.accounts.scheduler.push(account, (event, part), bytes, now) {
            client.inspect(|&client| self.charge_for_waste(client, 1 + (bytes >> 10)));
        }
    }

    /// Handles the events whose turn it is, for a short while. Returns whether there were any.
    pub(crate) fn handle_events(&mut self) -> bool {
        let (mut now, mut spent) = (self.clock.elapsed(), Duration::ZERO);
        while spent < TURN
            && let Some((account, (event, part))) = self.accounts.scheduler.pop(now)
        {
            let bytes = if let Event::Frame(_, frame) = &event { frame.len() as u64 } else { 0 };
            let cost = self.measure(account, &mut now, |node| node.on_event(event));
            let cost = cost + Traffic { frames: 1, bytes }.cost(FRAME);
            self.accounts.scheduler.charge(account, cost / part, now);
            spent += cost;
        }
        !spent.is_zero()
    }

    /// Does work that an account asked for earlier, unless it is resting. Returns whether it did.
    pub(crate) fn metered(&mut self, account: Account, work: impl FnOnce(&mut Self)) -> bool {
        if self.accounts.is_charging {
            work(self);
            return true;
        }
        let mut now = self.clock.elapsed();
        if self.accounts.scheduler.is_resting(account, now) {
            return false;
        }
        let cost = self.measure(account, &mut now, work);
        self.accounts.scheduler.charge(account, cost, now);
        true
    }

    /// Starts an answer that needs the log. Its account pays for the work, and not for the waiting.
    pub(crate) fn answer_later(
        &mut self,
        account: Account,
        answer: impl Future<Output = Result<Done, Error>> + Send + 'static,
    ) {
        let timed = self.timed(account, Reach::Disk, answer);
        self.chores.push(timed);
    }

    /// The same for one that needs the history, which is read in the background.
    pub(crate) fn read_history(
        &mut self,
        account: Account,
        reach: Reach,
        answer: impl Future<Output = Done> + Send + 'static,
    ) {
        let timed = self.timed(account, reach, answer.map(Ok));
        self.in_background(timed);
    }

    /// Deals with an answer that is ready, and charges for all of it.
    pub(crate) fn on_metered(&mut self, Metered { account, reach, cost, done }: Metered) {
        *self.accounts.unfinished(account, reach) -= 1;
        let mut now = self.clock.elapsed();
        let cost = cost + self.measure(account, &mut now, |node| node.on_done(done));
        self.accounts.scheduler.charge(account, cost, now);
    }

    /// Does some work, moves `now` on, and returns the cost. The time is capped, since the process
    /// may have been paused.
    fn measure(
        &mut self,
        account: Account,
        now: &mut Duration,
        work: impl FnOnce(&mut Self),
    ) -> Duration {
        let (began, sent) = (*now, self.post.sent());
        self.accounts.is_charging = true;
        work(self);
        self.accounts.is_charging = false;
        *now = self.clock.elapsed();
        let frame = match account {
            Account::Outsider(_) | Account::Agent(_) => FRAME_FOR_AN_OUTSIDER,
            _ => FRAME,
        };
        (*now - began).min(SAVINGS) + self.post.sent().since(sent).cost(frame)
    }

    fn timed(
        &mut self,
        account: Account,
        reach: Reach,
        answer: impl Future<Output = Result<Done, Error>> + Send + 'static,
    ) -> BoxFuture<'static, Result<Done, Error>> {
        *self.accounts.unfinished(account, reach) += 1;
        let clock = self.clock.clone();
        let timed = async move {
            let (mut answer, mut cost) = (pin!(answer), Duration::ZERO);
            let done = poll_fn(|context| {
                let (began, step) = (clock.elapsed(), answer.as_mut().poll(context));
                cost += (clock.elapsed() - began).min(SAVINGS);
                step
            });
            let done = done.await?;
            Ok(Done::Metered(Box::new(Metered { account, reach, cost, done })))
        };
        timed.boxed()
    }
}
