//! Asking for a list of accounts or of once-keys, for a position, and for the requests behind some digests.

use std::collections::BTreeMap;

use tallyport_protocol::{
    AccountId, CooperativeId, CountProof, Digest, ListingProof, OnceKey, OnceProof, OnceRange,
    ReplicaId, RequestKey, ShardId, wire::Serial,
};
use tokio::sync::oneshot;

use super::{
    Answer, Core,
    hearing::Lie,
    questions::{Fetched, Question},
};
use crate::{OnceRecords, ProvedPosition, answers::Listing, clock::Moment};

impl Core {
    pub fn list(&mut self, now: Moment, first: AccountId) -> Answer<Listing> {
        let (reply, answer) = oneshot::channel();
        let (shard, min_height) = self.whereabouts(first.cooperative);
        let question = Question::List { shard, first, min_height, reply };
        self.ask(now, question, now.saturating_add(self.deadline));
        answer
    }

    pub fn once_keys(
        &mut self,
        now: Moment,
        range: OnceRange,
    ) -> Answer<(OnceRecords, Option<OnceKey>)> {
        let (reply, answer) = oneshot::channel();
        let (shard, min_height) = self.whereabouts(range.cooperative);
        let question = Question::OnceKeys { shard, range, min_height, reply };
        self.ask(now, question, now.saturating_add(self.deadline));
        answer
    }

    pub fn net_position(
        &mut self,
        now: Moment,
        cooperative: CooperativeId,
    ) -> Answer<Option<ProvedPosition>> {
        let (reply, answer) = oneshot::channel();
        let (shard, min_height) = self.whereabouts(cooperative);
        let question = Question::Position { shard, cooperative, min_height, reply };
        self.ask(now, question, now.saturating_add(self.deadline));
        answer
    }

    pub fn requests(
        &mut self,
        now: Moment,
        shard: ShardId,
        wanted: BTreeMap<RequestKey, Digest>,
    ) -> Answer<Fetched> {
        let (reply, answer) = oneshot::channel();
        let former_homes =
            wanted.keys().take(1).flat_map(|it| self.network.former_homes(it.submitter)).collect();
        let (found, pruned) = Default::default();
        let question = Question::Requests { shard, former_homes, wanted, found, pruned, reply };
        self.ask(now, question, now.saturating_add(self.deadline));
        answer
    }

    pub(super) fn on_listing(
        &mut self,
        now: Moment,
        from: ReplicaId,
        serial: Serial,
        mut proof: ListingProof,
    ) -> Result<(), Lie> {
        if let Some(&Question::List { first, min_height, .. }) =
            self.questions.awaiting(serial, from)
            && self.accept_read(
                now,
                from,
                serial,
                (first.cooperative, min_height),
                &mut proof.count.certified,
            )?
        {
            let accounts = proof.check(&self.network, first)?;
            if let Some(Question::List { reply, .. }) = self.questions.close(serial) {
                let _ = reply.send(Listing { resident: proof.count.resident, accounts });
            }
        }
        Ok(())
    }

    pub(super) fn on_position(
        &mut self,
        now: Moment,
        from: ReplicaId,
        serial: Serial,
        mut proof: CountProof,
    ) -> Result<(), Lie> {
        if let Some(&Question::Position { cooperative, min_height, .. }) =
            self.questions.awaiting(serial, from)
            && self.accept_read(
                now,
                from,
                serial,
                (cooperative, min_height),
                &mut proof.certified,
            )?
        {
            proof.check(&self.network, cooperative)?;
            let (position, header) = (proof.resident.position, &proof.certified.header);
            let height = self.network.height_for(cooperative, header);
            if let Some(Question::Position { reply, .. }) = self.questions.close(serial) {
                let _ = reply
                    .send(header.has_format_3().then_some(ProvedPosition { position, height }));
            }
        }
        Ok(())
    }

    pub(super) fn on_once_keys(
        &mut self,
        now: Moment,
        from: ReplicaId,
        serial: Serial,
        mut proof: OnceProof,
    ) -> Result<(), Lie> {
        if let Some(&Question::OnceKeys { range, min_height, .. }) =
            self.questions.awaiting(serial, from)
            && self.accept_read(
                now,
                from,
                serial,
                (range.cooperative, min_height),
                &mut proof.count.certified,
            )?
        {
            let page = proof.check(&self.network, range)?;
            let (table, header) =
                (proof.count.resident.once_table(range.table), &proof.count.certified.header);
            let found = OnceRecords {
                records: page.records.into_iter().collect(),
                floor_ms: table.floor_ms,
                count: table.count,
                limit: self.network.key_limit(range.cooperative, range.table),
                date_ms: header.time_ms,
                height: self.network.height_for(range.cooperative, header),
            };
            if let Some(Question::OnceKeys { reply, .. }) = self.questions.close(serial) {
                let _ = reply.send((found, page.next));
            }
        }
        Ok(())
    }
}
