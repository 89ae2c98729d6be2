//! Answering lookups by id, however old the id is.
//!
//! A search goes to memory at once, then to the disk, and then to the archive, each time for only
//! the ids that are left. So a store that is slow or down delays no answer that the replica has itself.
//!
//! | The replica says | When |
//! |---|---|
//! | The decision, and at home its request | It has found it |
//! | Never | It is home, its ledger will never admit the id, and no segment of its catalog has it |
//! | Too old | Only pruned segments could have it |
//! | Nothing | The id may yet be decided, or a segment that could have it is out of reach |

use std::{cell::LazyCell, collections::BTreeSet};

use futures::FutureExt;
use tallyport_archive::history::{Lookup, Reach};
use tallyport_ledger::Admission;
use tallyport_net::ClientId;
use tallyport_protocol::{
    RequestKey,
    catalog::Catalog,
    wire::{MAX_ITEMS, ToClient},
};

use crate::{
    meters::Asker,
    node::{Done, Node},
};

/// How many of one client's lookups may be with the disk at once. More are dropped.
pub(super) const LOOKUPS: usize = 8;

/// So many requests fit a frame, however large they are.
const REQUESTS_PER_FRAME: usize = MAX_ITEMS / 16;

/// Whether a client asks for requests too. One that submits has them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Bodies {
    Wanted,
    Known,
}

/// A lookup under way.
pub(crate) struct Search {
    client: ClientId,
    asker: Option<Asker>,
    bodies: Bodies,
    reach: Reach,
    /// The ledger's when the search began.
    catalog: Catalog,
    /// The ids that could never be decided after that.
    closed: BTreeSet<RequestKey>,
}

impl Node {
    pub(super) fn look_up(&mut self, client: ClientId, mut keys: Vec<RequestKey>, bodies: Bodies) {
        let Some(session) = self.sessions.get_mut(&client) else { return };
        let (is_able, now) = (self.consensus.is_voting(), self.clock.elapsed());
        keys.retain(|key| is_able && self.quotas.allow(&session.rights, key.submitter, now));
        if let Some(first) = keys.first() {
            let asker = Asker::client(&session.rights, first.submitter);
            self.metered(asker, |node| node.begin_search(client, asker, keys, bodies));
        }
    }

    fn begin_search(
        &mut self,
        client: ClientId,
        asker: Option<Asker>,
        mut keys: Vec<RequestKey>,
        bodies: Bodies,
    ) {
        let (ledger, mut closed) = (self.chain.ledger(), BTreeSet::new());
        let undecided = LazyCell::new(|| BTreeSet::from_iter(ledger.settled().undecided()));
        keys.retain(|&key| match ledger.settled().admission(key, 0) {
            Some(Admission::Fresh | Admission::Premature) => false,
            Some(Admission::Forgotten) => !undecided.contains(&key) && closed.insert(key),
            Some(Admission::Used) | None => true,
        });
        let (catalog, reach) = (ledger.catalog().clone(), Reach::Memory);
        let lookup = self.history.look_up(&catalog, keys, reach).now_or_never();
        let search = Search { client, asker, bodies, reach, catalog, closed };
        self.searched(search, lookup.expect("a read of memory never waits"));
    }

    /// Says what a search has found, and goes further for the rest.
    pub(crate) fn searched(&mut self, search: Search, lookup: Lookup) {
        let Search { client, asker, .. } = search;
        let Lookup { found, requests, mut absent, mut pruned, unsearched } = lookup;
        let mut answers = Vec::from_iter(
            found.into_iter().map(|(finality, proofs)| ToClient::Decisions { finality, proofs }),
        );
        if search.bodies == Bodies::Wanted {
            answers.extend(
                requests.chunks(REQUESTS_PER_FRAME).map(|it| ToClient::Requests(it.to_vec())),
            );
        }
        absent.retain(|key| search.closed.contains(key));
        answers.extend((!absent.is_empty()).then_some(ToClient::Never(absent)));
        let settled = self.chain.ledger().settled();
        let undecided = LazyCell::new(|| BTreeSet::from_iter(settled.undecided()));
        pruned.retain(|key| !settled.may_be_held_up(*key) && !undecided.contains(key));
        answers.extend((!pruned.is_empty()).then_some(ToClient::TooOld(pruned)));
        answers.iter().for_each(|answer| self.post.to_client(client, answer));

        let Some(session) = self.sessions.get_mut(&client) else { return };
        session.lookups -= usize::from(search.reach == Reach::Disk);
        let has_room = |&reach: &Reach| match reach {
            Reach::Store => self.meters.may_go_to_the_store(asker),
            _ => session.lookups < LOOKUPS,
        };
        let Some(reach) =
            search.reach.further().filter(|_| !unsearched.is_empty()).filter(has_room)
        else {
            return;
        };
        session.lookups += usize::from(reach == Reach::Disk);
        let (history, search) = (self.history.clone(), Search { reach, ..search });
        self.read_history(asker, reach, async move {
            let lookup = history.look_up(&search.catalog, unsearched, reach).await;
            Done::Searched(Box::new((search, lookup)))
        });
    }

    pub(crate) fn lookup_done(&mut self, client: ClientId) {
        self.sessions.entry(client).and_modify(|session| session.lookups -= 1);
    }
}
