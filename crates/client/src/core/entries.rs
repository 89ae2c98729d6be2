//! Checking what one replica says of a cooperative's entries.

use tallyport_protocol::{
    Header, ReplicaId,
    wire::{EntriesRequest, Excerpt, Serial},
};
use tokio::sync::oneshot;

use super::{Answer, Core, hearing::Lie, questions::Question};
use crate::{Statement, clock::Moment};

/// One replica's answer to a question about entries.
pub(crate) enum Reading {
    /// The next entries, which are none only if the proved count says so.
    Proved(Statement),
    /// Its word that it keeps only the entries after this later one.
    Gone(u64),
}

impl Core {
    pub fn entries(
        &mut self,
        now: Moment,
        replica: ReplicaId,
        request: EntriesRequest,
        deadline: Moment,
    ) -> Answer<Reading> {
        let (reply, answer) = oneshot::channel();
        if !self.routes.is_shunned(now, replica) {
            self.ask(now, Question::Entries { replica, request, reply }, deadline);
        }
        answer
    }

    pub(super) fn on_entries(
        &mut self,
        now: Moment,
        from: ReplicaId,
        serial: Serial,
        excerpt: Excerpt,
    ) -> Result<(), Lie> {
        if let Some(Question::Entries { .. }) = self.questions.awaiting(serial, from)
            && let Some(Question::Entries { request, reply, .. }) = self.questions.close(serial)
        {
            let _ = reply.send(Reading::Proved(self.verify_excerpt(now, from, request, excerpt)?));
        }
        Ok(())
    }

    pub(super) fn on_entries_gone(&mut self, from: ReplicaId, serial: Serial, kept_after: u64) {
        if let Some(Question::Entries { .. }) = self.questions.awaiting(serial, from)
            && let Some(Question::Entries { reply, .. }) = self.questions.close(serial)
        {
            let _ = reply.send(Reading::Gone(kept_after));
        }
    }

    fn verify_excerpt(
        &mut self,
        now: Moment,
        from: ReplicaId,
        EntriesRequest { cooperative, after, .. }: EntriesRequest,
        Excerpt { mut latest, extracts }: Excerpt,
    ) -> Result<Statement, Lie> {
        latest.check(&self.network, cooperative)?;
        self.accept(now, from.shard, &mut latest.certified)?;
        let (mut entries, mut cursor) = (Vec::new(), after);
        for mut proof in extracts {
            proof.check()?;
            self.accept(now, from.shard, &mut proof.finality.certified)?;
            let (whose, first) = (proof.extract.cooperative, proof.extract.first);
            let last = first - 1 + proof.extract.lines.len() as u64;
            if whose != cooperative || !(first - 1..last).contains(&cursor) || last > latest.count {
                return Err(Lie::Gap);
            }
            entries.extend(proof.into_entries().filter(|entry| entry.number > cursor));
            cursor = last;
        }
        if entries.is_empty() && latest.count > after {
            return Err(Lie::Gap);
        }
        let Header { height, time_ms, .. } = latest.certified.header;
        Ok(Statement { entries, latest: latest.count, height, time_ms, era: latest.era })
    }
}
