//! Evidence that the shard would decide a request, if it had one.
//!
//! Final blocks alone are none: liars may finalize empty blocks of their own and waste every other
//! view. But a correct leader proposes what waits, and among any f + 1 leaders one is correct. So a
//! shard has a *pulse* while blocks of more than f different leaders become final.
//!
//! A replica judges that for itself, on its monotonic clock. A client asks every replica for the
//! next block that it proposes and that becomes final, and waits for more than f of them.

use std::{collections::BTreeMap, time::Duration};

use tallyport_net::ClientId;
use tallyport_protocol::{
    Certified, FAULTS, Finality, Header, REPLICAS, leaders,
    wire::{Serial, ToClient},
};

/// How many of one client's questions wait. One more displaces the oldest, unless it is a repeat.
const QUESTIONS: usize = 8;

pub(super) struct Pulse {
    me: u8,
    /// When each leader's latest block became final here, while this replica was voting.
    finalized: [Option<Duration>; REPLICAS],
    /// Each client's questions, oldest first.
    questions: BTreeMap<ClientId, Vec<Question>>,
}

struct Question {
    serial: Serial,
    /// The first view for which this replica has planned a block since it was asked.
    planned: Option<u64>,
}

impl Pulse {
    pub fn new(me: u8) -> Self {
        Self { me, finalized: [None; REPLICAS], questions: BTreeMap::new() }
    }

    pub fn asked(&mut self, client: ClientId, serial: Serial) {
        let questions = self.questions.entry(client).or_default();
        if questions.iter().any(|it| it.serial == serial) {
            return;
        }
        if questions.len() == QUESTIONS {
            questions.remove(0);
        }
        questions.push(Question { serial, planned: None });
    }

    pub fn left(&mut self, client: ClientId) {
        self.questions.remove(&client);
    }

    /// Notes that this replica is choosing the inputs of its block for `view`.
    pub fn planning(&mut self, view: u64) {
        let questions = self.questions.values_mut().flatten();
        questions.for_each(|question| _ = question.planned.get_or_insert(view));
    }

    /// Takes the blocks that one certificate has made final, and returns the answers that are due.
    pub fn finalized(
        &mut self,
        headers: &[&Header],
        certified: &Certified,
        now: Duration,
    ) -> Vec<(ClientId, ToClient)> {
        let leader = |header: &Header| leaders::leader(header.shard, header.view);
        headers.iter().for_each(|header| self.finalized[usize::from(leader(header))] = Some(now));
        let Some(own) = headers.iter().rposition(|header| leader(header) == self.me) else {
            return Vec::new();
        };
        let prove = || {
            let ancestors = headers[own..headers.len() - 1].iter().copied().cloned().collect();
            Box::new(Finality { ancestors, certified: certified.clone() })
        };
        let is_due = |question: &mut Question| {
            question.planned.is_some_and(|planned| planned <= headers[own].view)
        };
        let mut answers = Vec::new();
        self.questions.retain(|&client, questions| {
            let due = questions.extract_if(.., is_due);
            answers.extend(due.map(|question| (client, ToClient::Led(question.serial, prove()))));
            !questions.is_empty()
        });
        answers
    }

    /// How far back one must go to find final blocks of more than f leaders, if there have been any.
    pub fn age(&self, now: Duration) -> Option<Duration> {
        let mut finalized = self.finalized;
        finalized.select_nth_unstable(REPLICAS - 1 - FAULTS).1.map(|then| now.saturating_sub(then))
    }
}
