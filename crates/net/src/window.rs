//! The long answers that a process has asked for, and whether it may ask for another.
//!
//! An answer that is late is usually on its way, and a copy would only make it later. So a question stays *open* for
//! as long as its link brings part of a frame, and while one is open no other is put.
//!
//! A liar can trickle for ever. So a question that has taken twice the usual time holds nobody up, unless more are
//! open than there can be liars. The *usual* time is one that some correct replica has needed for a long answer. One who
//! sends nothing is passed over sooner.
//!
//! A window reads no clock and sends nothing. It refuses no answer, however late.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tallyport_protocol::{FAULTS, ReplicaId};

/// A shorter answer says nothing about a line's width.
pub const LONG_BYTES: usize = 32 << 10;

/// The longest pause in an answer that still counts as coming. TCP needs a part of it to repeat a lost packet.
const STALL: Duration = Duration::from_secs(1);

/// How long an answer that is coming holds up the next question, at least and at most.
const LEAST_HOLD: Duration = Duration::from_millis(500);
const LONGEST_HOLD: Duration = Duration::from_secs(8);

/// See the [module](self).
pub struct Window {
    least_silence: Duration,
    questions: BTreeMap<ReplicaId, Question>,
    /// How long each replica's latest long answer took.
    took: Arc<Mutex<BTreeMap<ReplicaId, Duration>>>,
}

struct Question {
    asked: Duration,
    /// How much of a frame its link had at the last look, and when that was last seen to change.
    bytes: usize,
    moved: Duration,
}

impl Window {
    /// A replica has `least_silence` to begin its answer, or more once long answers have been slow.
    pub fn new(least_silence: Duration) -> Self {
        Self { least_silence, questions: BTreeMap::new(), took: Arc::default() }
    }

    /// A window for questions about something else, which shares what is known of the line.
    pub fn sibling(&self) -> Self {
        Self { took: self.took.clone(), ..Self::new(self.least_silence) }
    }

    /// Changes how long a replica has to begin its answer.
    pub fn allow_silence(&mut self, least: Duration) {
        self.least_silence = least;
    }

    /// Whether this replica's answer may yet come, even if its question is no longer open.
    pub fn is_owed(&self, replica: ReplicaId, now: Duration) -> bool {
        self.is_open(replica, now)
            || self.questions.get(&replica).is_some_and(|it| now < it.asked + LONGEST_HOLD)
    }

    /// Notes a question, in place of any earlier one to that replica.
    pub fn asked(&mut self, replica: ReplicaId, now: Duration) {
        self.questions.insert(replica, Question { asked: now, bytes: 0, moved: now });
    }

    /// Notes an answer of this length, or with no bytes that none is to come.
    pub fn answered(&mut self, replica: ReplicaId, bytes: usize, now: Duration) {
        if let Some(question) = self.questions.remove(&replica).filter(|_| bytes >= LONG_BYTES) {
            self.took.lock().insert(replica, now - question.asked);
        }
    }

    /// Gives up every question. An answer that is still arriving counts as a long one that has taken until now.
    pub fn give_up(&mut self, now: Duration) {
        while let Some(&replica) = self.questions.keys().next() {
            self.answered(
                replica,
                if self.is_arriving(replica, now) { LONG_BYTES } else { 0 },
                now,
            );
        }
    }

    /// Notes what is [arriving](crate::Links::arriving). The methods that follow go by the last look.
    pub fn look(&mut self, arriving: impl Fn(ReplicaId) -> usize, now: Duration) {
        for (&replica, question) in &mut self.questions {
            let bytes = arriving(replica);
            if bytes != question.bytes {
                (question.bytes, question.moved) = (bytes, now);
            }
        }
    }

    /// Whether part of this replica's answer has come, and more is coming.
    pub fn is_arriving(&self, replica: ReplicaId, now: Duration) -> bool {
        self.questions.get(&replica).is_some_and(|it| it.bytes > 0 && now < it.moved + STALL)
    }

    /// Whether this replica's answer is coming, or may be about to.
    pub fn is_open(&self, replica: ReplicaId, now: Duration) -> bool {
        let silence = (2 * self.usual()).min(STALL).max(self.least_silence);
        self.is_arriving(replica, now)
            || self.questions.get(&replica).is_some_and(|it| now < it.moved + silence)
    }

    /// Whether a replica that has no open question may be asked.
    pub fn has_room(&self, now: Duration) -> bool {
        let open = Vec::from_iter(self.questions.iter().filter(|it| self.is_open(*it.0, now)));
        open.len() <= FAULTS && open.iter().all(|(_, it)| it.asked + self.hold() <= now)
    }

    /// Whether answers have been long, or one is arriving.
    pub fn is_in_bulk(&self, now: Duration) -> bool {
        !self.took.lock().is_empty() || self.questions.keys().any(|&it| self.is_arriving(it, now))
    }

    /// How long an answer that is coming holds up the next question.
    pub fn hold(&self) -> Duration {
        (2 * self.usual()).clamp(LEAST_HOLD, LONGEST_HOLD)
    }

    /// The longest time that liars cannot have made up, or none while too few have answered.
    fn usual(&self) -> Duration {
        let times = Vec::from_iter(self.took.lock().iter().map(|(it, &time)| (it.shard, time)));
        let of_shard = |times: &[(_, Duration)]| {
            let mut times = Vec::from_iter(times.iter().map(|it| it.1));
            times.sort_unstable();
            times.into_iter().nth_back(FAULTS)
        };
        times.chunk_by(|a, b| a.0 == b.0).filter_map(of_shard).min().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use tallyport_protocol::ShardId;

    use super::*;

    const SILENCE: Duration = Duration::from_millis(60);

    /// Asks a replica at `from_ms`, and returns how many milliseconds later there is room, if that is within a minute.
    fn room_after(window: &mut Window, index: u8, from_ms: u64, trickles: bool) -> Option<u64> {
        window.asked(ShardId(0).replica(index), Duration::from_millis(from_ms));
        (0..60_000).step_by(10).find(|ms| {
            let now = Duration::from_millis(from_ms + ms);
            window.look(|_| if trickles { (from_ms + ms + 1) as usize } else { 0 }, now);
            window.has_room(now)
        })
    }

    fn with_answers(times_ms: &[u64]) -> Window {
        let mut window = Window::new(SILENCE);
        for (replica, &ms) in ShardId(0).replicas().zip(times_ms) {
            window.asked(replica, Duration::ZERO);
            window.answered(replica, LONG_BYTES, Duration::from_millis(ms));
        }
        window
    }

    #[test]
    fn a_silent_replica_is_passed_over_at_once() {
        assert_eq!(room_after(&mut Window::new(SILENCE), 0, 0, false), Some(60));
    }

    #[test]
    fn two_that_trickle_are_passed_over_and_a_third_is_waited_for() {
        let window = &mut Window::new(SILENCE);
        let waits = [0, 1, 2].map(|it| room_after(window, it, 500 * u64::from(it), true));
        assert_eq!(waits, [Some(500), Some(500), None]);
    }

    #[test]
    fn slow_answers_lengthen_the_wait_only_if_a_correct_replica_gave_one() {
        let wait = |times_ms| room_after(&mut with_answers(times_ms), 6, 10_000, true);
        assert_eq!(wait(&[10, 3_000, 3_000]), Some(500));
        assert_eq!(wait(&[10, 2_000, 3_000, 3_000]), Some(4_000));
    }
}
