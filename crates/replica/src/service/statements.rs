//! Serving a cooperative its entries and its notices.
//!
//! A question names the last entry that its asker has. If there are later ones, the answer is the
//! next of them, from history. If not, the question may wait here for the block that brings one.
//! So a feed is one question after another, a slow reader holds nothing up, and a replica
//! remembers no reader's place.
//!
//! A reader that is up to date may have its next questions taken as asked. It then gets each
//! block's entries unasked, in the same packet as that block's decisions.
//!
//! Entries stay on the shard that made them. A former home serves its own, and the present one's count says which those are.

use std::{ops::Range, time::Duration};

use futures::FutureExt;
use tallyport_archive::history::{Entries, Reach};
use tallyport_net::ClientId;
use tallyport_protocol::{
    CountProof, Departure,
    catalog::Catalog,
    wire::{ENTRIES_WAIT, EntriesRequest, Excerpt, Serial, ToClient, TrailRequest},
};

use super::{Context, Finished, Service};
use crate::admission::Account;

/// How many of one client's questions may wait for a block.
const WAITING: usize = 256;

/// One client's unanswered questions.
#[derive(Default)]
pub(super) struct Readers {
    /// Each with its deadline.
    waiting: Vec<(Serial, EntriesRequest, Duration)>,
}

/// A question that is with the history.
pub(crate) struct Reading {
    client: ClientId,
    serial: Serial,
    asker: Account,
    request: EntriesRequest,
    wanted: Range<u64>,
    /// The count and the catalog, as of one block. A former home has no count.
    latest: Option<CountProof>,
    catalog: Catalog,
    reach: Reach,
}

impl Service {
    /// Takes a question about a cooperative that the client may read.
    pub fn on_entries(
        &mut self,
        cx: &mut Context<'_>,
        client: ClientId,
        serial: Serial,
        request: EntriesRequest,
    ) {
        let Some(session) = self.sessions.get_mut(&client) else { return };
        let (ledger, id) = (cx.chain.ledger(), request.series.cooperative());
        let is_arriving = || cx.host.network.shard_of(id) == Some(ledger.header().shard);
        let must_wait = request.wait
            && ledger
                .entry_count(request.series)
                .map_or_else(is_arriving, |count| count <= request.after);
        let readers = &mut session.readers;
        if must_wait && readers.waiting.len() < WAITING {
            readers.waiting.push((serial, request, cx.host.clock.elapsed() + ENTRIES_WAIT));
        } else if !must_wait {
            self.answer_reader(cx, client, serial, request);
        } else {
            cx.decline(client, serial, "too_many_questions");
        }
    }

    /// Lets each of a client's waiting questions have one more answer. It asks its next relay for the rest, and would get two of each.
    pub fn end_sequels(&mut self, client: ClientId) {
        let waiting = self.sessions.get_mut(&client).map(|it| &mut it.readers.waiting);
        waiting.into_iter().flatten().for_each(|(_, request, _)| request.sequels = 0);
    }

    /// Takes a question for a trail that the client may read. Even the entries in memory are proved off the loop.
    pub fn on_trail(
        &self,
        cx: &mut Context<'_>,
        client: ClientId,
        serial: Serial,
        request: TrailRequest,
    ) {
        let Some(session) = self.sessions.get(&client) else { return };
        let asker = Account::client(&session.rights, request.cooperative).for_history();
        let Some(reach) =
            [Reach::Store, Reach::Disk].into_iter().find(|&it| cx.has_room(asker, it))
        else {
            return cx.decline(client, serial, "over_share");
        };
        let (history, catalog) = (cx.history.clone(), cx.chain.ledger().catalog().clone());
        cx.read_history(asker, reach, async move {
            Finished::Followed(client, serial, history.trail(&catalog, request, reach).await)
        });
    }

    /// Answers the questions whose entries have come or whose time is up.
    pub(super) fn answer_waiting_readers(&mut self, cx: &mut Context<'_>) {
        let (ledger, now) = (cx.chain.ledger(), cx.host.clock.elapsed());
        let is_due = |(_, request, deadline): &mut (Serial, EntriesRequest, Duration)| {
            *deadline <= now || ledger.entry_count(request.series) > Some(request.after)
        };
        let mut due = Vec::new();
        for (&client, session) in &mut self.sessions {
            let own = session.readers.waiting.extract_if(.., is_due);
            due.extend(own.map(|(serial, request, _)| (client, serial, request)));
        }
        due.into_iter()
            .for_each(|(client, serial, request)| self.answer_reader(cx, client, serial, request));
    }

    fn answer_reader(
        &mut self,
        cx: &mut Context<'_>,
        client: ClientId,
        serial: Serial,
        request: EntriesRequest,
    ) {
        let Some(session) = self.sessions.get(&client) else { return };
        let asker = Account::client(&session.rights, request.series.cooperative());
        if !cx.metered(asker, |cx| self.excerpt(cx, asker, client, serial, request)) {
            cx.decline(client, serial, "over_share");
        }
    }

    fn excerpt(
        &mut self,
        cx: &mut Context<'_>,
        asker: Account,
        client: ClientId,
        serial: Serial,
        request: EntriesRequest,
    ) {
        let EntriesRequest { series, after, until, .. } = request;
        let (ledger, id) = (cx.chain.ledger(), series.cooperative());
        let latest = cx.chain.certificate().and_then(|it| ledger.prove_entry_count(id, it));
        let is_here = |stay: usize| ledger.network().stays(id)[stay].shard == ledger.header().shard;
        let last = match (Departure::find(ledger.departures(id), series, after), &latest) {
            (Some((stay, last)), _) if is_here(stay) => last,
            (Some(_), Some(_)) => after,
            (None, Some(latest)) => latest.resident.count(series),
            (_, None) => return cx.decline(client, serial, "block_not_reached"),
        };
        let wanted = after.saturating_add(1)..last.min(until) + 1;
        let (catalog, reach) = (cx.chain.ledger().catalog().clone(), Reach::Memory);
        let entries = cx.history.entries(&catalog, series, wanted.clone(), reach).now_or_never();
        let reading = Reading { client, serial, asker, request, wanted, latest, catalog, reach };
        self.entries_read(cx, reading, entries.expect("a read of memory never waits"));
    }

    /// Answers with what was read, or else goes further: from memory to the disk, and to the archive.
    pub(super) fn entries_read(
        &mut self,
        cx: &mut Context<'_>,
        reading: Reading,
        entries: Entries,
    ) {
        let Reading { client, serial, asker, .. } = reading;
        let asker = asker.for_history();
        let may_go =
            |&reach: &Reach| self.sessions.contains_key(&client) && cx.has_room(asker, reach);
        let answer = match (entries, reading.reach.further().filter(may_go)) {
            (Entries::Proved(extracts), _)
                if extracts.iter().any(|it| cx.history.may_replace(&it.finality)) =>
            {
                return cx.decline(client, serial, "history_out_of_reach");
            }
            (Entries::Proved(extracts), _) => {
                let Some(latest) = reading.latest else {
                    return cx.post.to_client(client, &ToClient::FormerEntries(serial, extracts));
                };
                let excerpt = Box::new(Excerpt { latest, extracts });
                let sequel = excerpt.sequel(reading.request);
                cx.post.to_client(client, &ToClient::Entries(serial, excerpt));
                return sequel
                    .into_iter()
                    .for_each(|next| self.on_entries(cx, client, serial, next));
            }
            (Entries::Pruned(kept_after), _) => {
                // The entries that follow that stay are another shard's, which may keep them.
                let EntriesRequest { series, after, .. } = reading.request;
                let stay = Departure::find(
                    cx.chain.ledger().departures(series.cooperative()),
                    series,
                    after,
                );
                ToClient::EntriesGone(
                    serial,
                    stay.map_or(kept_after, |(_, last)| kept_after.min(last)),
                )
            }
            (Entries::Unavailable, None) => {
                return cx.decline(client, serial, "history_out_of_reach");
            }
            (Entries::Unavailable, Some(reach)) => {
                let (history, reading) = (cx.history.clone(), Reading { reach, ..reading });
                return cx.read_history(asker, reach, async move {
                    let Reading { catalog, request, wanted, .. } = &reading;
                    let entries =
                        history.entries(catalog, request.series, wanted.clone(), reach).await;
                    Finished::Read(reading, entries)
                });
            }
        };
        cx.post.to_client(client, &answer);
    }
}
