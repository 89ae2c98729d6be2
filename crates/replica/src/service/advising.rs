//! Giving each client its [`Advice`].
//!
//! A client is told only of a large change. One that is alone, at a shard that has CPU to spare and is not
//! far above the floor of speed, is told nothing. Any other is told again and again, since a link whose queue
//! is full drops a frame and stays open.

use std::{collections::BTreeMap, mem, time::Duration};

use tallyport_protocol::{
    CooperativeId,
    allowance::{Advice, Earned, Grant},
    wire::ToClient,
};

use super::{Service, Session};
use crate::{host::Host, messages::Post, pacemaker::Pace};

/// What all have earned is said to halve in no less than this. A client's own figure fades only with its
/// next outcome, so just after a shard has slowed down it is too high.
const HALF_LIFE: Duration = Duration::from_secs(2);

/// A replica is strained from when its loop lags by this much, until it lags by less than half of it.
const STRAIN: Duration = Duration::from_millis(100);

/// Clients hear of starvation only once it has made a final block this much later than a heartbeat. A crowded
/// machine that still makes quick blocks keeps the promise, and nothing need be refused.
const LATE_BLOCK: Duration = Duration::from_millis(600);

/// They hear of it for at most this long after the last such block.
const LATE_BLOCK_COUNTS: Duration = Duration::from_secs(5);

/// How often a client is told its advice again.
const REPEAT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Adviser {
    earned: Earned,
    /// The most that this has lately been, fading.
    peak: u32,
    last_final: Option<Duration>,
    /// The longest time between final blocks since the last advice.
    longest_gap: Duration,
    /// Until when its blocks count as late for want of a core.
    late_until: Duration,
    /// The advice for a client that is alone.
    given: Advice,
    is_due: bool,
    are_turns_due: bool,
    next_repeat: Duration,
}

impl Adviser {
    pub fn sessions_changed(&mut self) {
        (self.is_due, self.are_turns_due) = (true, true);
    }

    pub fn turns_changed(&mut self) {
        self.are_turns_due = true;
    }

    /// Whether the replica is starved, and that has lately kept a block from becoming final.
    ///
    /// Before its first final block nothing shows that blocks are quick. That wait is not held against it
    /// afterwards, since every start on a busy machine is slow.
    fn is_starved(&mut self, pace: &Pace, now: Duration) -> bool {
        let since_final = self.last_final.map_or(Duration::ZERO, |then| now - then);
        let gap = mem::take(&mut self.longest_gap).max(since_final);
        if pace.is_starved() && gap > pace.heartbeat() + LATE_BLOCK {
            self.late_until = now + LATE_BLOCK_COUNTS;
        }
        pace.is_starved() && (self.last_final.is_none() || now < self.late_until)
    }
}

impl Service {
    /// Counts the weight of a final block.
    pub fn count_earnings(&mut self, weight: u32, now: Duration) {
        let Adviser { earned, peak, last_final, longest_gap, .. } = &mut self.adviser;
        earned.add(now, weight);
        let gap = last_final.replace(now).map_or(Duration::ZERO, |then| now - then);
        *longest_gap = gap.max(*longest_gap);
        let kept = (-gap.div_duration_f64(HALF_LIFE)).exp2();
        *peak = earned.latest().max((f64::from(*peak) * kept) as u32);
    }

    /// Tells the clients whose advice has changed much, given how short of CPU the replica is, and those whose turn has come.
    pub fn advise(&mut self, host: &Host, post: &Post, grant: Grant, pace: &Pace) {
        self.give_advice(host, post, pace);
        // A client takes a turn to mean that it has had all the advice that there is.
        if mem::take(&mut self.adviser.are_turns_due) {
            self.give_turns(host, post, grant);
        }
        self.repeat_advice(post, host.clock.elapsed());
    }

    fn give_advice(&mut self, host: &Host, post: &Post, pace: &Pace) {
        let is_starved = self.adviser.is_starved(pace, host.clock.elapsed());
        let (Adviser { peak: earned, given, is_due, .. }, network) =
            (&mut self.adviser, &host.network);
        let is_strained =
            pace.is_starved() || pace.lag() > if given.is_strained { STRAIN / 2 } else { STRAIN };
        // A shard that does less because it is short of CPU has no more room for that.
        let earned = if is_strained { given.earned.max(*earned) } else { *earned };
        let latest = Advice { is_starved, ..Advice::new(network, earned, is_strained) };
        let latest =
            if pace.is_starved() { latest } else { latest.with_block_time(pace.block_time()) };
        if latest.differs_much(given) {
            (*given, *is_due) = (latest, true);
        }
        if !mem::take(is_due) {
            return;
        }
        let residents = |session: &Session| {
            let all = session.rights.cooperatives.iter().copied();
            Vec::from_iter(all.filter(|&it| network.shard_of(it) == Some(host.me.shard)))
        };
        let mut counts = BTreeMap::<CooperativeId, u32>::new();
        self.sessions
            .values()
            .flat_map(residents)
            .for_each(|it| *counts.entry(it).or_default() += 1);
        for (&client, session) in &mut self.sessions {
            // A client of several cooperatives goes by the most crowded.
            let clients = residents(session).iter().map(|it| counts[it]).max();
            let advice = clients.map(|clients| given.among(clients)).unwrap_or_default();
            if advice.differs_much(&session.advice.unwrap_or_default()) {
                session.advice = Some(advice);
                post.to_client(client, &ToClient::Advice(advice));
            }
        }
    }

    fn repeat_advice(&mut self, post: &Post, now: Duration) {
        if now < self.adviser.next_repeat {
            return;
        }
        self.adviser.next_repeat = now + REPEAT;
        for (&client, session) in &self.sessions {
            session.advice.inspect(|&advice| post.to_client(client, &ToClient::Advice(advice)));
        }
    }
}
