//! Checking what one replica says of a cooperative's entries.

use std::{ops::Range, time::Duration};

use rand::{SeedableRng, rngs::StdRng};
use tallyport_protocol::{
    Departure, Entry, EntryProof, ExtractProof, ReplicaId, Series,
    wire::{ENTRIES_WAIT, EntriesRequest, Excerpt, MAX_EXTRACTS, Serial, TrailRequest},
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

    /// **The answer has not been checked,** since payments wait while the core works. It comes with the randomness for that.
    pub fn trail(
        &mut self,
        now: Moment,
        replica: ReplicaId,
        request: TrailRequest,
        deadline: Moment,
    ) -> (Answer<Vec<EntryProof>>, StdRng) {
        let (reply, answer) = oneshot::channel();
        if !self.routes.is_shunned(now, replica) {
            self.ask(now, Question::Trail { replica, request, reply }, deadline);
        }
        (answer, StdRng::from_rng(&mut self.rng))
    }

    pub(super) fn on_trail(&mut self, from: ReplicaId, serial: Serial, proofs: Vec<EntryProof>) {
        if let Some(Question::Trail { .. }) = self.questions.awaiting(serial, from)
            && let Some(Question::Trail { reply, .. }) = self.questions.close(serial)
        {
            let _ = reply.send(proofs);
        }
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

    pub(super) fn on_former_entries(
        &mut self,
        now: Moment,
        from: ReplicaId,
        serial: Serial,
        mut extracts: Vec<ExtractProof>,
    ) -> Result<(), Lie> {
        if let Some(Question::Entries { .. }) = self.questions.awaiting(serial, from)
            && let Some(Question::Entries { request, reply, .. }) = self.questions.close(serial)
            && !reply.is_closed()
        {
            if !(1..=MAX_EXTRACTS).contains(&extracts.len()) {
                return Err(Lie::Gap);
            }
            let wanted = (request.series, request.after..u64::MAX);
            let entries = self.believed_entries(now, from, wanted, &mut extracts)?;
            let _ = reply.send(if entries.is_empty() {
                Reading::Vouched
            } else {
                Reading::Former(entries, extracts)
            });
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
        let (id, count) = (series.cooperative(), latest.resident.count(series));
        let is_elsewhere = Departure::find(&latest.resident.departures, series, after)
            .is_some_and(|(stay, _)| self.network.stays(id)[stay].shard != from.shard);
        if extracts.is_empty() && count > after && !is_elsewhere {
            return Err(Lie::Gap);
        }
        let entries = self.believed_entries(now, from, (series, after..count), &mut extracts)?;
        let (height, time_ms) = (
            self.network.height_for(id, &latest.certified.header),
            latest.certified.header.time_ms,
        );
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
            departures: latest.resident.departures,
        }))
    }

    /// The entries of extracts that must follow one cursor without a gap, and end by another. It keeps only the extracts that it believes.
    fn believed_entries(
        &mut self,
        now: Moment,
        from: ReplicaId,
        (series, Range { start: mut cursor, end }): (Series, Range<u64>),
        extracts: &mut Vec<ExtractProof>,
    ) -> Result<Vec<Entry>, Lie> {
        let (mut entries, mut believed) = (Vec::new(), 0);
        for (place, proof) in extracts.iter_mut().enumerate() {
            proof.check()?;
            let is_believed = self.accept_past(now, Some(from), from.shard, &mut proof.finality)?;
            let (whose, first) = (proof.extract.series, proof.extract.first);
            let last = first - 1 + proof.extract.lines.len() as u64;
            if whose != series || !(first - 1..last).contains(&cursor) || last > end {
                return Err(Lie::Gap);
            }
            if is_believed && believed == place {
                believed += 1;
                let height = self.network.height_for(series.cooperative(), proof.finality.header());
                let new = proof.entries().filter(|entry| entry.number > cursor);
                entries.extend(new.map(|entry| Entry { height, ..entry }));
            }
            cursor = last;
        }
        extracts.truncate(believed);
        Ok(entries)
    }
}
