//! The lies of a replica to a cooperative that reads its entries.

use std::collections::BTreeMap;

use rand::{RngExt, seq::IndexedRandom};
use tallyport_net::ClientId;
use tallyport_protocol::{
    CountProof, Memo, Series,
    wire::{EntriesRequest, Excerpt, Serial, ToClient},
};

use super::{Liar, Lie};

#[derive(Default)]
pub(super) struct Memory {
    /// The first count that the replica proved with any of each cooperative's entries.
    counts: BTreeMap<Series, CountProof>,
}

impl Liar {
    /// Returns whether the replica may hear it.
    pub(super) fn hear_reader(
        &mut self,
        client: ClientId,
        serial: Serial,
        asked: EntriesRequest,
    ) -> bool {
        // The last two are told of the replica's own answer, so they need their share of questions.
        let lies = [Lie::StallFeeds, Lie::FalseTooOld, Lie::HideEntries, Lie::ForgeEntries];
        let drawn = self.own(&lies).choose(&mut self.rng).copied();
        let answer = match (drawn, self.entries.counts.get(&asked.series).cloned()) {
            (Some(lie @ Lie::StallFeeds), Some(latest))
                if latest.resident.count(asked.series) <= asked.after =>
            {
                self.count(lie);
                ToClient::Entries(serial, Box::new(Excerpt { latest, extracts: Vec::new() }))
            }
            (Some(lie @ Lie::FalseTooOld), _) => {
                self.count(lie);
                ToClient::EntriesGone(serial, self.rng.random())
            }
            _ => return true,
        };
        self.answer(client, &answer);
        false
    }

    pub(super) fn doctor(&mut self, excerpt: &mut Excerpt) {
        let Some(first) = excerpt.extracts.first() else { return };
        let series = first.extract.series;
        self.entries.counts.entry(series).or_insert_with(|| excerpt.latest.clone());
        match self.pick(&[Lie::HideEntries, Lie::ForgeEntries]) {
            Some(Lie::HideEntries) => self.hide_entries(excerpt),
            Some(_) => self.forge_entries(excerpt),
            None => {}
        }
    }

    fn hide_entries(&mut self, Excerpt { latest, extracts }: &mut Excerpt) {
        match self.rng.random_range(0..4) {
            0 => drop(extracts.remove(0)),
            1 => drop(extracts[0].extract.lines.pop()),
            2 => extracts.clear(),
            _ => {
                latest.resident.entries = extracts[0].extract.first - 1;
                extracts.clear();
            }
        }
    }

    fn forge_entries(&mut self, Excerpt { latest, extracts }: &mut Excerpt) {
        let lines = &mut extracts[0].extract.lines;
        match self.rng.random_range(0..4) {
            0 => lines[0].movement.amount.0 += 1,
            1 => lines[0].memo = Memo::of_reference(format!("{}!", lines[0].memo.reference)),
            2 if lines.len() > 1 => lines.reverse(),
            _ => {
                lines.push(lines[0].clone());
                latest.resident.entries += 1;
            }
        }
    }
}
