//! Serving a cooperative its entries.
//!
//! A question names the last entry that its asker has. If there are later ones, the answer is the
//! next of them, from history. If not, the question may wait here for the block that brings one.
//! So a feed is one question after another, a slow reader holds nothing up, and a replica
//! remembers no reader's place.

use std::time::Duration;

use tallyport_net::ClientId;
use tallyport_protocol::wire::{ENTRIES_WAIT, EntriesRequest, Excerpt, Serial, ToClient};

use crate::{
    meters::Asker,
    node::{Done, Node},
};

/// How many of one client's questions may wait for a block.
const WAITING: usize = 256;

/// While this many of one client's questions are with the history, it is refused another there.
const READING: usize = 16;

/// One client's unanswered questions.
#[derive(Default)]
pub(crate) struct Readers {
    /// Each with its deadline.
    waiting: Vec<(Serial, EntriesRequest, Duration)>,
    reading: usize,
}

impl Node {
    /// Takes a question about a cooperative that the client may read.
    pub(crate) fn on_entries(&mut self, client: ClientId, serial: Serial, request: EntriesRequest) {
        let Some(session) = self.sessions.get_mut(&client) else { return };
        let count = self.chain.ledger().entry_count(request.cooperative);
        let must_wait = request.wait && count.is_some_and(|count| count <= request.after);
        let readers = &mut session.readers;
        if must_wait && readers.waiting.len() < WAITING {
            readers.waiting.push((serial, request, self.clock.elapsed() + ENTRIES_WAIT));
        } else if !must_wait && readers.reading < READING {
            self.answer_reader(client, serial, request);
        } else {
            self.post.to_client(client, &ToClient::Unavailable(serial));
        }
    }

    /// Answers the questions whose entries have come or whose time is up.
    pub(crate) fn answer_waiting_readers(&mut self) {
        let (ledger, now) = (self.chain.ledger(), self.clock.elapsed());
        let is_due = |(_, request, deadline): &mut (Serial, EntriesRequest, Duration)| {
            *deadline <= now || ledger.entry_count(request.cooperative) > Some(request.after)
        };
        let mut due = Vec::new();
        for (&client, session) in &mut self.sessions {
            let own = session.readers.waiting.extract_if(.., is_due);
            due.extend(own.map(|(serial, request, _)| (client, serial, request)));
        }
        due.into_iter()
            .for_each(|(client, serial, request)| self.answer_reader(client, serial, request));
    }

    fn answer_reader(&mut self, client: ClientId, serial: Serial, request: EntriesRequest) {
        let Some(session) = self.sessions.get(&client) else { return };
        let asker = Asker::client(&session.rights, request.cooperative);
        if !self.metered(asker, |node| node.excerpt(asker, client, serial, request)) {
            self.post.to_client(client, &ToClient::Unavailable(serial));
        }
    }

    fn excerpt(
        &mut self,
        asker: Option<Asker>,
        client: ClientId,
        serial: Serial,
        request: EntriesRequest,
    ) {
        let EntriesRequest { cooperative, after, until, .. } = request;
        let prove = |certificate| self.chain.ledger().prove_entry_count(cooperative, certificate);
        let Some(latest) = self.chain.certificate().and_then(prove) else {
            return self.post.to_client(client, &ToClient::Unavailable(serial));
        };
        self.sessions.entry(client).and_modify(|session| session.readers.reading += 1);
        let wanted = after.saturating_add(1)..latest.count.min(until) + 1;
        let (history, post) = (self.history.clone(), self.post.clone());
        let (decided, hopeless_end) = (self.chain.tip().decided, self.refill.hopeless_end());
        let answer = async move {
            let extracts = history.extracts(cooperative, wanted.clone()).await?;
            let answer = if wanted.is_empty() || !extracts.is_empty() {
                ToClient::Entries(serial, Box::new(Excerpt { latest, extracts }))
            } else if history.missing(decided).is_none_or(|gap| Some(gap.end) == hopeless_end) {
                ToClient::EntriesGone(
                    serial,
                    history.keeps_entries_after(cooperative, latest.count),
                )
            } else {
                // A refill may yet bring them.
                ToClient::Unavailable(serial)
            };
            post.to_client(client, &answer);
            Ok(Done::Entries(client))
        };
        self.answer_later(asker, answer);
    }

    pub(crate) fn reader_answered(&mut self, client: ClientId) {
        self.sessions.entry(client).and_modify(|session| session.readers.reading -= 1);
    }
}
