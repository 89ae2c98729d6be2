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

/// How often a client is told its advice again.
const REPEAT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Adviser {
    earned: Earned,
    /// The most that this has lately been, fading, and as of when.
    peak: (u32, Duration),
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
}

impl Service {
    /// Counts the weight of a final block.
    pub fn count_earnings(&mut self, weight: u32, now: Duration) {
        let Adviser { earned, peak: (peak, as_of), .. } = &mut self.adviser;
        earned.add(now, weight);
        let kept = (-(now - mem::replace(as_of, now)).div_duration_f64(HALF_LIFE)).exp2();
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
        let (Adviser { peak: (earned, _), given, is_due, .. }, network) =
            (&mut self.adviser, &host.network);
        let is_starved = pace.is_starved();
        let is_strained =
            is_starved || pace.lag() > if given.is_strained { STRAIN / 2 } else { STRAIN };
        // A shard that does less because it is short of CPU has no more room for that.
        let earned = if is_strained { given.earned.max(*earned) } else { *earned };
        let latest = Advice { is_starved, ..Advice::new(network, earned, is_strained) };
        let latest = if is_starved { latest } else { latest.with_block_time(pace.block_time()) };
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
