//! Answering lookups by id, however old the id is.
//!
//! A search goes to memory at once, then to the disk, and then to the archive, each time for only
//! the ids that are left. So a store that is slow or down delays no answer that the replica has itself.
//!
//! Ids for which there is no room, or no time, [wait](Waiting) and then go on together. So the more a
//! client asks, the more of its ids share each read, and none has to be asked for twice.
//!
//! | The replica says | When |
//! |---|---|
//! | The decision, and at home its request | It has found it |
//! | Never, with a signature if that was asked for | It is home, its ledger will never admit the id, and no segment of its catalog has it |
//! | Too old | Only pruned segments could have it |
//! | Nothing | The id may yet be decided, or a segment that could have it is out of reach |

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
};

use futures::FutureExt;
use tallyport_archive::history::{Lookup, Reach};
use tallyport_ledger::Admission;
use tallyport_net::ClientId;
use tallyport_protocol::{
    RequestKey,
    catalog::Catalog,
    wire::{MAX_ITEMS, Serial, ToClient},
};

use super::{Context, Finished, Service, Session};
use crate::admission::Account;

/// How many of one client's lookups may be with the disk at once.
pub(super) const LOOKUPS: usize = 8;

/// So many requests fit a frame, however large they are.
const REQUESTS_PER_FRAME: usize = MAX_ITEMS / 16;

/// Whether a client asks for requests too. One that submits has them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Bodies {
    Wanted,
    Known,
}

/// One client's ids that wait for their turn, each with how far its search must go next. Any beyond
/// [`MAX_ITEMS`] are dropped.
#[derive(Default)]
pub(super) struct Waiting(BTreeMap<RequestKey, (Reach, Bodies)>);

impl Waiting {
    /// Returns how many had no room.
    fn add(&mut self, keys: Vec<RequestKey>, reach: Reach, bodies: Bodies) -> usize {
        let mut dropped = 0;
        for key in keys {
            if let Some(earlier) = self.0.get_mut(&key) {
                *earlier = (earlier.0.min(reach), earlier.1.min(bodies));
            } else if self.0.len() < MAX_ITEMS {
                self.0.insert(key, (reach, bodies));
            } else {
                dropped += 1;
            }
        }
        dropped
    }

    fn first(&self, reach: Reach) -> Option<RequestKey> {
        self.0.iter().find(|(_, (its, _))| *its == reach).map(|(&key, _)| key)
    }

    fn take(&mut self, reach: Reach) -> (Vec<RequestKey>, Bodies) {
        let taken = self.0.extract_if(.., |_, (its, _)| *its == reach);
        let (keys, bodies): (_, Vec<_>) = taken.map(|(key, (_, bodies))| (key, bodies)).unzip();
        (keys, bodies.into_iter().min().unwrap_or(Bodies::Known))
    }
}

/// A lookup under way.
pub(crate) struct Search {
    client: ClientId,
    asker: Account,
    bodies: Bodies,
    reach: Reach,
    /// The ledger's when the search began.
    catalog: Catalog,
    /// The ids that could never be decided after that.
    closed: BTreeSet<RequestKey>,
}

impl Service {
    pub fn look_up(
        &mut self,
        cx: &mut Context<'_>,
        client: ClientId,
        mut keys: Vec<RequestKey>,
        bodies: Bodies,
    ) {
        let Some(session) = self.sessions.get_mut(&client) else { return };
        if !cx.is_voting {
            return cx.host.setbacks.dropped("not_voting", keys.len());
        }
        let foreign = keys.extract_if(.., |key| !session.rights.may_read(key.submitter));
        cx.host.setbacks.dropped("not_permitted", foreign.count());
        let Some(first) = keys.first() else { return };
        let asker = Account::client(&session.rights, first.submitter);
        self.begin_search(cx, client, asker, keys, bodies, Reach::Memory);
    }

    /// Looks an id up, and signs its absence if it would say "never".
    pub fn attest_absence(
        &mut self,
        cx: &mut Context<'_>,
        client: ClientId,
        serial: Serial,
        key: RequestKey,
    ) {
        let Some(Session { attestations, .. }) = self.sessions.get_mut(&client) else { return };
        if attestations.len() == MAX_ITEMS {
            attestations.pop_front();
        }
        attestations.push_back((key, serial));
        self.look_up(cx, client, vec![key], Bodies::Known);
    }

    /// The signatures that a client has asked for, on any of these ids that were never decided.
    fn attest(
        &mut self,
        cx: &Context<'_>,
        client: ClientId,
        never: &[RequestKey],
    ) -> Vec<ToClient> {
        let session = self.sessions.get_mut(&client).filter(|_| !never.is_empty());
        let Some(Session { attestations, .. }) = session else { return Vec::new() };
        let never = LazyCell::new(|| BTreeSet::from_iter(never));
        let (due, others) = attestations.drain(..).partition(|(key, _)| never.contains(key));
        *attestations = others;
        let sign = |(key, serial)| {
            ToClient::Absent(serial, self.signer.sign_absence(&cx.host.network, key))
        };
        due.into_iter().map(sign).collect()
    }

    /// Goes on with all the waiting ids for which there is now room, and time.
    pub fn resume_lookups(&mut self, cx: &mut Context<'_>) {
        let waiting = self.sessions.iter().filter(|(_, session)| !session.waiting.0.is_empty());
        Vec::from_iter(waiting.map(|(&client, _)| client))
            .into_iter()
            .for_each(|client| self.resume_lookups_of(cx, client));
    }

    fn resume_lookups_of(&mut self, cx: &mut Context<'_>, client: ClientId) {
        for reach in [Reach::Store, Reach::Disk] {
            let Some(session) = self.sessions.get(&client) else { return };
            let Some(first) = session.waiting.first(reach) else { continue };
            let asker = Account::client(&session.rights, first.submitter);
            if cx.is_voting && self.has_room(cx, client, asker, reach) {
                cx.metered(asker, |cx| {
                    let Some(session) = self.sessions.get_mut(&client) else { return };
                    let (keys, bodies) = session.waiting.take(reach);
                    self.begin_search(cx, client, asker, keys, bodies, reach);
                });
            }
        }
    }

    fn put_off(
        &mut self,
        cx: &Context<'_>,
        client: ClientId,
        keys: Vec<RequestKey>,
        reach: Reach,
        bodies: Bodies,
    ) {
        let Some(session) = self.sessions.get_mut(&client) else { return };
        let (count, dropped) = (keys.len(), session.waiting.add(keys, reach, bodies));
        cx.host.setbacks.deferred("too_many_lookups", count - dropped);
        cx.host.setbacks.dropped("too_many_lookups", dropped);
    }

    fn has_room(&self, cx: &Context<'_>, client: ClientId, asker: Account, reach: Reach) -> bool {
        let has_room = |session: &Session| reach != Reach::Disk || session.lookups < LOOKUPS;
        self.sessions.get(&client).is_some_and(has_room) && cx.admission.has_room(asker, reach)
    }

    fn begin_search(
        &mut self,
        cx: &mut Context<'_>,
        client: ClientId,
        asker: Account,
        mut keys: Vec<RequestKey>,
        bodies: Bodies,
        reach: Reach,
    ) {
        let (ledger, mut closed) = (cx.chain.ledger(), BTreeSet::new());
        let undecided = LazyCell::new(|| BTreeSet::from_iter(ledger.settled().undecided()));
        keys.retain(|&key| match ledger.settled().admission(key, 0) {
            // The id of an expiry is the ledger's own, and was never admitted.
            Some(Admission::Fresh | Admission::Premature) => key.name().is_alias(),
            Some(Admission::Forgotten) => !undecided.contains(&key) && closed.insert(key),
            Some(Admission::Used) | None => true,
        });
        let catalog = ledger.catalog().clone();
        self.search(cx, Search { client, asker, bodies, reach, catalog, closed }, keys);
    }

    /// Looks for these ids as far as the search reaches, now or when there is room.
    fn search(&mut self, cx: &mut Context<'_>, search: Search, keys: Vec<RequestKey>) {
        let Search { client, asker, bodies, reach, .. } = search;
        if keys.is_empty() || !self.has_room(cx, client, asker, reach) {
            return self.put_off(cx, client, keys, reach, bodies);
        }
        if reach == Reach::Memory {
            let lookup = cx.history.look_up(&search.catalog, keys, reach).now_or_never();
            return self.report_search(cx, search, lookup.expect("a read of memory never waits"));
        }
        self.sessions
            .entry(client)
            .and_modify(|it| it.lookups += usize::from(reach == Reach::Disk));
        let history = cx.history.clone();
        cx.read_history(asker, reach, async move {
            let lookup = history.look_up(&search.catalog, keys, reach).await;
            Finished::Searched(search, lookup)
        });
    }

    /// Deals with a search that is back from the disk or the store, and gives its room to the next.
    pub(super) fn searched(&mut self, cx: &mut Context<'_>, search: Search, lookup: Lookup) {
        let client = search.client;
        if search.reach == Reach::Disk {
            self.lookup_done(client);
        }
        self.report_search(cx, search, lookup);
        self.resume_lookups_of(cx, client);
    }

    /// Says what a search has found, and goes further for the rest.
    fn report_search(&mut self, cx: &mut Context<'_>, search: Search, lookup: Lookup) {
        let Lookup { mut found, requests, mut absent, mut pruned, unsearched, has_advanced } =
            lookup;
        let client = search.client;
        let is_gaining = has_advanced || found.len() + absent.len() + pruned.len() > 0;
        found.retain(|(finality, _)| !cx.history.may_replace(finality));
        if search.reach == Reach::Memory
            && let Some(Session { rights, .. }) = self.sessions.get(&client)
        {
            let bodies =
                BTreeMap::from_iter(requests.iter().map(|it| (it.request.key, &it.request)));
            let decisions = found.iter().flat_map(|(_, proofs)| proofs).map(|it| &it.decision);
            let own = decisions.filter(|it| rights.cooperatives.contains(&it.key.submitter));
            let own = own.filter_map(|it| Some((it, *bodies.get(&it.key)?)));
            cx.relay.looked_up(client, own, cx.host.clock.elapsed());
        }
        let mut answers = Vec::from_iter(
            found.into_iter().map(|(finality, proofs)| ToClient::Decisions { finality, proofs }),
        );
        if search.bodies == Bodies::Wanted {
            answers.extend(
                requests.chunks(REQUESTS_PER_FRAME).map(|it| ToClient::Requests(it.to_vec())),
            );
        }
        absent.retain(|key| search.closed.contains(key));
        answers.extend(self.attest(cx, client, &absent));
        answers.extend((!absent.is_empty()).then_some(ToClient::Never(absent)));
        let settled = cx.chain.ledger().settled();
        let undecided = LazyCell::new(|| BTreeSet::from_iter(settled.undecided()));
        pruned.retain(|key| !undecided.contains(key));
        answers.extend((!pruned.is_empty()).then_some(ToClient::TooOld(pruned)));
        answers.iter().for_each(|answer| cx.post.to_client(client, answer));

        match search.reach.further() {
            Some(reach) => self.search(cx, Search { reach, ..search }, unsearched),
            // One lookup reads only so many segments. One that gained nothing has met a failing store.
            None if is_gaining => self.put_off(cx, client, unsearched, search.reach, search.bodies),
            None => {}
        }
    }

    pub fn lookup_done(&mut self, client: ClientId) {
        self.sessions
            .entry(client)
            .and_modify(|session| session.lookups = session.lookups.saturating_sub(1));
    }
}
