//! The destination's part: keep the copy as a *shadow*, compare it with its source, and install it.
//!
//! A shadow is ordinary state, so snapshots, backups and liars need nothing of their own. It proves nothing, counts in no
//! audit, and nothing in it expires. Only its ids are forgotten, by the rules that hold for any others.

use std::sync::Arc;

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{CooperativeId, Digest, Network, Part, Rekey, ShardId, decode};

use super::{
    Role, Sealed,
    pieces::{Handover, Piece, Queue, tables_digest},
};
use crate::{books::Books, commit::Execution, cooperative::CooperativeState};

/// What the destination knows of a copy.
#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Shadow {
    /// The digest that its tables must have at the end of this block.
    expected: Option<Digest>,
    /// How the last comparison came out, since the copy last began.
    pub has_matched: Option<bool>,
    /// It outlasts its block only if the tables differ, which takes a bug. All is then kept for whoever mends that.
    handover: Option<Arc<Handover>>,
}

/// The shard that sends the copy in a slot, unless that copy has been called off.
pub(super) fn source_of(network: &Network, shard: ShardId, slot: usize) -> Option<ShardId> {
    let id = *network.slots(shard).get(slot)?;
    let stays = network.stays(id).iter().copied();
    let mut steps = stays.clone().zip(stays.chain(network.copy_of(id)).skip(1));
    steps.find(|(_, to)| (to.shard, to.slot) == (shard, slot)).map(|(from, _)| from.shard)
}

impl Execution<'_> {
    /// Writes a part into its shadow, if the directory expects that of its sender.
    pub(crate) fn take_part(&mut self, sender: ShardId, part: &Part) {
        let (slot, rules) = (part.slot as usize, self.network.rules());
        if source_of(self.network, self.shard, slot) != Some(sender) {
            return;
        }
        let id = self.network.slots(self.shard)[slot];
        let CooperativeState { reservations, returns, added, .. } =
            &mut self.books.cooperatives[slot];
        let (Role::Shadow(shadow), Ok(piece)) = (&mut added.role, decode(&part.bytes)) else {
            return;
        };
        shadow.expected = None;
        match piece {
            // The rows and the pages will be overwritten, and an id that was used stays used.
            Piece::Begin(accounts) => {
                (*shadow, *reservations, *returns, added.once) = Default::default();
                self.books.return_window.forget_digest();
                let most = self.network.limits(id).map_or(0, |it| it.accounts);
                self.accounts.reserve(slot, most.min(accounts.into()) as u32);
            }
            Piece::Rows(rows) => {
                rows.into_iter().for_each(|(row, it)| self.accounts.write_row(slot, row, it))
            }
            Piece::Pages(pages) => {
                pages.into_iter().for_each(|(at, it)| self.accounts.write_page(slot, at, it))
            }
            Piece::Reservations(edits) => {
                edits.into_iter().for_each(|(id, it)| reservations.set(id, it))
            }
            Piece::Returns(edits) => {
                let payee = Arc::make_mut(returns);
                edits.into_iter().for_each(|(entry, it)| payee.set(entry, it.unwrap_or_default()));
                self.books.return_window.forget_digest();
            }
            Piece::Keys(table, edits) => {
                let records = &mut added.once[table.index()].records;
                edits.into_iter().for_each(|(key, it)| records.set(key, it));
            }
            Piece::Ids(queue, ids) => {
                let at = queue.at(slot);
                for id in ids {
                    if !self.ids.of(at).remembers(id) {
                        self.ids.remember(at, &mut self.books.ids[at], id);
                    }
                }
            }
            Piece::Traces(queue, traces) => {
                self.books.ids[queue.at(slot)].take_traces(traces, self.now_ms, rules)
            }
            Piece::Check(digest) => shadow.expected = Some(digest),
            Piece::Handover(handover) if self.network.slot(self.shard, id) == Some(slot) => {
                (shadow.expected, shadow.handover) = (Some(handover.tables), Some(handover));
            }
            Piece::Handover(_) => {}
        }
    }
}

impl Books {
    /// Compares a shadow with its source, if the block has brought a digest for that. If it has brought the handover too, this
    /// installs the cooperative and returns its rekeys.
    pub(super) fn compare(
        &mut self,
        block: &Sealed<'_>,
        slot: usize,
        id: CooperativeId,
    ) -> Vec<Rekey> {
        let own = &mut self.cooperatives[slot];
        let Role::Shadow(Shadow { expected: Some(expected), .. }) = own.added.role else {
            return Vec::new();
        };
        let has_matched = tables_digest(own, block.accounts.summary(slot)) == expected;
        let Role::Shadow(shadow) = &mut own.added.role else {
            unreachable!("it has just been one")
        };
        (shadow.expected, shadow.has_matched) = (None, Some(has_matched));
        let Some(handover) = shadow.handover.take_if(|_| has_matched) else { return Vec::new() };
        self.install(block, slot, id, &handover);
        handover.rekeys.clone()
    }

    fn install(&mut self, block: &Sealed<'_>, slot: usize, id: CooperativeId, handover: &Handover) {
        let own = &mut self.cooperatives[slot];
        (own.issued, own.backdated) = (handover.issued, handover.backdated);
        (own.entries, own.notices) = (handover.entries, handover.notices);
        // To the cooperative, a date that is behind its source's is a step back.
        if block.date_ms < handover.date_ms {
            (own.entries.era, own.notices.era) = (own.entries.count, own.notices.count);
        }
        Arc::make_mut(&mut own.returns).set_days(handover.return_days.clone());
        own.added.once.iter_mut().zip(handover.floors_ms).for_each(|(it, ms)| it.floor_ms = ms);
        own.added.earlier_entries = handover.earlier_entries;
        own.added.switched_ms = handover.switched_ms;
        own.added.departures = handover.departures.clone();
        own.added.role = Role::Home;
        own.added.position = handover.position;
        self.follow_caps(block.network, block.parent.shard);
        for (queue, remainder) in Queue::BOTH.into_iter().zip(&handover.ids) {
            self.ids[queue.at(slot)].take_remainder(remainder, block.date_ms);
        }
        self.standing.adopt(handover.offer.clone());
        self.arrived(block.network, block.parent.shard, id, handover.times);
    }
}
