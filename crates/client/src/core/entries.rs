//! Checking what one replica says of a cooperative's entries.

use std::time::Duration;

use tallyport_protocol::{
    Header, ReplicaId,
    wire::{ENTRIES_WAIT, EntriesRequest, Excerpt, Serial},
};
use tokio::sync::oneshot;

use super::{
    Answer, Core,
    hearing::Lie,
    questions::{Question, Reading},
};
use crate::{Statement, clock::Moment};

/// How long the answer to a sequel is awaited.
const SEQUEL_PATIENCE: Duration = ENTRIES_WAIT.saturating_mul(2);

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
            && !reply.is_closed()
        {
            let (sequel, offered) = (excerpt.sequel(request), excerpt.extracts.len());
            let statement = match self.verify_excerpt(now, from, request, excerpt) {
                // It may be the answer to a sequel, and the link may have lost the one before.
                Err(Lie::Gap) if request.sequels > 0 => return Ok(()),
                statement => statement?,
            };
            // The next replica is asked, until present keys have signed the count.
            let Some(statement) = statement else { return Ok(()) };
            if statement.extracts.is_empty() && offered > 0 {
                let _ = reply.send(Reading::Vouched);
                return Ok(());
            }
            let next = sequel.filter(|_| statement.extracts.len() == offered).map(|request| {
                let (reply, answer) = oneshot::channel();
                let question = Question::Entries { replica: from, request, reply };
                self.questions.reopen(serial, question, from, now + SEQUEL_PATIENCE);
                answer
            });
            let _ = reply.send(Reading::Proved(statement, next));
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
        EntriesRequest { series, after, .. }: EntriesRequest,
        Excerpt { mut latest, mut extracts }: Excerpt,
    ) -> Result<Option<Statement>, Lie> {
        latest.check(&self.network, series.cooperative())?;
        self.accept(now, from.shard, &mut latest.certified)?;
        // Such a count proves nothing, and its sender may have been misled.
        if latest.certified.is_in_doubt(&self.network) {
            return Ok(None);
        }
        let (mut entries, mut cursor, mut believed) = (Vec::new(), after, 0);
        for (place, proof) in extracts.iter_mut().enumerate() {
            proof.check()?;
            let is_believed = self.accept_past(now, Some(from), from.shard, &mut proof.finality)?;
            let (whose, first) = (proof.extract.series, proof.extract.first);
            let last = first - 1 + proof.extract.lines.len() as u64;
            if whose != series
                || !(first - 1..last).contains(&cursor)
                || last > latest.resident.count(series)
            {
                return Err(Lie::Gap);
            }
            if is_believed && believed == place {
                believed += 1;
                entries.extend(proof.entries().filter(|entry| entry.number > cursor));
            }
            cursor = last;
        }
        extracts.truncate(believed);
        if cursor == after && latest.resident.count(series) > after {
            return Err(Lie::Gap);
        }
        let Header { height, time_ms, .. } = latest.certified.header;
        let booked_ms = latest.certified.header.booked_ms();
        let (era, holds, backdated) =
            (latest.resident.era, latest.resident.holds, latest.resident.backdated);
        let has_format_3 = latest.certified.header.has_format_3();
        let switch = has_format_3.then(|| latest.resident.switch.unwrap_or_default());
        Ok(Some(Statement {
            entries,
            extracts,
            latest: latest.resident.count(series),
            height,
            time_ms,
            booked_ms,
            era,
            holds,
            backdated,
            switch,
        }))
    }
}
