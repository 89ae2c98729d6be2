//! Asking one replica for its shard's jumps. Each is verified once, and then kept until a resume.

use std::time::Duration;

use tallyport_protocol::{Jump, Jumps, ReplicaId, ShardId, wire::Serial};
use tokio::sync::oneshot;

use super::{Answer, Core, hearing::Lie, questions::Question};
use crate::clock::Moment;

impl Core {
    /// The answer is the replica's height. [`Self::jumps`] by then has all that it has.
    pub fn ask_for_jumps(
        &mut self,
        now: Moment,
        replica: ReplicaId,
        patience: Duration,
    ) -> Answer<u64> {
        let (reply, answer) = oneshot::channel();
        let known = self.jumps(replica.shard).digest();
        self.ask(now, Question::Jumps { replica, known, reply }, now + patience);
        answer
    }

    pub fn jumps(&mut self, shard: ShardId) -> &Jumps {
        let jumps = self.jumps.entry(shard).or_default();
        jumps.forget_undone(&self.network);
        jumps
    }

    pub(super) fn on_jumps(
        &mut self,
        from: ReplicaId,
        serial: Serial,
        height: u64,
        news: Vec<Jump>,
    ) -> Result<(), Lie> {
        if let Some(Question::Jumps { .. }) = self.questions.awaiting(serial, from)
            && let Some(Question::Jumps { reply, .. }) = self.questions.close(serial)
        {
            let jumps = self.jumps.entry(from.shard).or_default();
            jumps.hear(&self.network, from, news, &mut self.rng)?;
            let _ = reply.send(height);
        }
        Ok(())
    }
}
