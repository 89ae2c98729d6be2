//! Answering lookups by id, however old the id is.
//!
//! A search goes to memory at once, then to the disk, and then to the archive, each time for only
//! the ids that are left. So a store that is slow or down delays no answer that the replica has itself.
//!
//! Ids for which there is no room, or no time, [wait](Waiting) and then go on together. So the more a
//! client asks, the more of its ids share each read. An id that nobody has asked for in [`PATIENCE`] is dropped,
//! so the work ends soon after the questions do. The disk's and the archive's time is charged to an account of its
//! own, and so holds back none of the cooperative's payments or other reads.
//!
//! | The replica says | When |
//! |---|---|
//! | The decision, and at home its request | It has found it |
//! | Never, with a signature if that was asked for | It is home, its ledger will never admit the id, and no segment of its catalog has it |
//! | Not here, with such a signature | The cooperative has moved, this is or was its home, and it neither has decided the id nor will |
//! | Too old | Only pruned segments could have it |
//! | Nothing | The id may yet be decided, or a segment that could have it is out of reach |

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::FutureExt;
use tallyport_archive::history::{Lookup, Reach};
use tallyport_ledger::Admission;
use tallyport_net::ClientId;
use tallyport_protocol::{
    Network, RequestKey,
    catalog::Catalog,
    wire::{MAX_ITEMS, Serial, ToClient},
};

use super::{Context, Finished, Service, Session};
use crate::admission::Account;

/// How long an id may wait for its turn. A client that still wants it asks each replica again within that time.
const PATIENCE: Duration = Duration::from_secs(5);

/// So many requests fit a frame, however large they are.
const REQUESTS_PER_FRAME: usize = MAX_ITEMS / 16;

/// Whether a client asks for requests too. One that submits has them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Bodies {
    Wanted,
    Known,
}

/// How some ids were asked for.
#[derive(Clone, Copy)]
struct Asked {
    bodies: Bodies,
    /// When they were last asked for.
    at: Duration,
}

impl Asked {
    /// For one id that has been asked for twice.
    fn again(self, other: Self) -> Self {
        Self { bodies: self.bodies.min(other.bodies), at: self.at.max(other.at) }
    }

    /// For ids that are searched together. None is kept for longer by the others.
    fn with(self, other: Self) -> Self {
        Self { at: self.at.min(other.at), ..self.again(other) }
    }
}

/// The ids that wait for their turn, of one client and one account, each with how far its search must go next. Any beyond
/// [`MAX_ITEMS`] are dropped.
#[derive(Default)]
pub(super) struct Waiting(BTreeMap<RequestKey, (Reach, Asked)>);

impl Waiting {
    /// Returns how many had no room.
    fn add(&mut self, keys: Vec<RequestKey>, reach: Reach, asked: Asked) -> usize {
        let mut dropped = 0;
        for key in keys {
            if let Some(earlier) = self.0.get_mut(&key) {
                *earlier = (earlier.0.min(reach), earlier.1.again(asked));
            } else if self.0.len() < MAX_ITEMS {
                self.0.insert(key, (reach, asked));
            } else {
                dropped += 1;
            }
        }
        dropped
    }

    fn take(&mut self, reach: Reach) -> Option<(Vec<RequestKey>, Asked)> {
        let taken = self.0.extract_if(.., |_, (its, _)| *its == reach);
        let (keys, asked): (_, Vec<_>) = taken.map(|(key, (_, asked))| (key, asked)).unzip();
        Some((keys, asked.into_iter().reduce(Asked::with)?))
    }

    /// Drops the ids whose time is up, and returns how many.
    fn expire(&mut self, now: Duration) -> usize {
        self.0.extract_if(.., |_, (_, asked)| asked.at + PATIENCE <= now).count()
    }
}

/// A lookup under way.
pub(crate) struct Search {
    client: ClientId,
    asker: Account,
    asked: Asked,
    reach: Reach,
    /// The ledger's when the search began.
    catalog: Catalog,
    network: Arc<Network>,
    /// The ids that this shard could never decide after that.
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
        let (asked, mut by_asker) =
            (Asked { bodies, at: cx.host.clock.elapsed() }, BTreeMap::new());
        for key in keys {
            let asker = Account::client(&session.rights, key.submitter).for_history();
            by_asker.entry(asker).or_insert_with(Vec::new).push(key);
        }
        for (asker, keys) in by_asker {
            self.begin_search(cx, client, asker, keys, asked, Reach::Memory);
        }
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
        network: &Network,
        client: ClientId,
        never: &[RequestKey],
    ) -> Vec<ToClient> {
        let session = self.sessions.get_mut(&client).filter(|_| !never.is_empty());
        let Some(Session { attestations, .. }) = session else { return Vec::new() };
        let never = LazyCell::new(|| BTreeSet::from_iter(never));
        let (due, others) = attestations.drain(..).partition(|(key, _)| never.contains(key));
        *attestations = others;
        let sign = |(key, serial)| ToClient::Absent(serial, self.signer.sign_absence(network, key));
        due.into_iter().map(sign).collect()
    }

    /// Goes on with all the waiting ids for which there is now room, and time.
    pub fn resume_lookups(&mut self, cx: &mut Context<'_>) {
        let (now, mut askers) = (cx.host.clock.elapsed(), Vec::new());
        for (&client, session) in &mut self.sessions {
            session.waiting.retain(|_, waiting| {
                cx.host.setbacks.dropped("too_many_lookups", waiting.expire(now));
                !waiting.0.is_empty()
            });
            askers.extend(session.waiting.keys().map(|&asker| (client, asker)));
        }
        askers.into_iter().for_each(|(client, asker)| self.resume_lookups_of(cx, client, asker));
    }

    fn resume_lookups_of(&mut self, cx: &mut Context<'_>, client: ClientId, asker: Account) {
        for reach in [Reach::Store, Reach::Disk] {
            if cx.is_voting && cx.has_room(asker, reach) {
                cx.metered(asker, |cx| {
                    let session = self.sessions.get_mut(&client);
                    let waiting = session.and_then(|it| it.waiting.get_mut(&asker));
                    let Some((keys, asked)) = waiting.and_then(|it| it.take(reach)) else { return };
                    self.begin_search(cx, client, asker, keys, asked, reach);
                });
            }
        }
    }

    fn put_off(&mut self, cx: &Context<'_>, search: &Search, keys: Vec<RequestKey>) {
        let session = self.sessions.get_mut(&search.client).filter(|_| !keys.is_empty());
        let Some(waiting) = session.map(|it| it.waiting.entry(search.asker).or_default()) else {
            return;
        };
        let (count, dropped) = (keys.len(), waiting.add(keys, search.reach, search.asked));
        cx.host.setbacks.deferred("too_many_lookups", count - dropped);
        cx.host.setbacks.dropped("too_many_lookups", dropped);
    }

    fn begin_search(
        &mut self,
        cx: &mut Context<'_>,
        client: ClientId,
        asker: Account,
        mut keys: Vec<RequestKey>,
        asked: Asked,
        reach: Reach,
    ) {
        let (ledger, mut closed) = (cx.chain.ledger(), BTreeSet::new());
        let network = ledger.network().clone();
        let undecided = LazyCell::new(|| BTreeSet::from_iter(ledger.settled().undecided()));
        keys.retain(|&key| match ledger.settled().admission(key, 0) {
            // The id of an expiry is the ledger's own, and was never admitted.
            Some(Admission::Fresh | Admission::Premature) => key.name().is_alias(),
            Some(Admission::Forgotten) => !undecided.contains(&key) && closed.insert(key),
            Some(Admission::Used) => {
                let has_moved = network.stays(key.submitter).len() > 1;
                closed.extend((has_moved && !undecided.contains(&key)).then_some(key));
                true
            }
            None => {
                let has_left = network.former_homes(key.submitter).contains(&ledger.header().shard);
                closed.extend(has_left.then_some(key));
                true
            }
        });
        let catalog = ledger.catalog().clone();
        self.search(cx, Search { client, asker, asked, reach, catalog, network, closed }, keys);
    }

    /// Looks for these ids as far as the search reaches, now or when there is room.
    fn search(&mut self, cx: &mut Context<'_>, search: Search, keys: Vec<RequestKey>) {
        let Search { client, asker, reach, .. } = search;
        if keys.is_empty() || !self.sessions.contains_key(&client) || !cx.has_room(asker, reach) {
            return self.put_off(cx, &search, keys);
        }
        if reach == Reach::Memory {
            let lookup = cx.history.look_up(&search.catalog, keys, reach).now_or_never();
            return self.report_search(cx, search, lookup.expect("a read of memory never waits"));
        }
        let history = cx.history.clone();
        cx.read_history(asker, reach, async move {
            let lookup = history.look_up(&search.catalog, keys, reach).await;
            Finished::Searched(search, lookup)
        });
    }

    /// Deals with a search that is back from the disk or the store, and gives its room to the next.
    pub(super) fn searched(&mut self, cx: &mut Context<'_>, search: Search, lookup: Lookup) {
        let Search { client, asker, .. } = search;
        self.report_search(cx, search, lookup);
        self.resume_lookups_of(cx, client, asker);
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
        if search.asked.bodies == Bodies::Wanted {
            answers.extend(
                requests.chunks(REQUESTS_PER_FRAME).map(|it| ToClient::Requests(it.to_vec())),
            );
        }
        absent.retain(|key| search.closed.contains(key));
        answers.extend(self.attest(&search.network, client, &absent));
        let moved = Vec::from_iter(
            absent.extract_if(.., |it| search.network.stays(it.submitter).len() > 1),
        );
        answers
            .extend((!moved.is_empty()).then(|| ToClient::NotHere(search.network.epoch(), moved)));
        answers.extend((!absent.is_empty()).then_some(ToClient::Never(absent)));
        let settled = cx.chain.ledger().settled();
        let undecided = LazyCell::new(|| BTreeSet::from_iter(settled.undecided()));
        pruned.retain(|key| !undecided.contains(key));
        answers.extend((!pruned.is_empty()).then_some(ToClient::TooOld(pruned)));
        answers.iter().for_each(|answer| cx.post.to_client(client, answer));

        match search.reach.further() {
            Some(reach) => self.search(cx, Search { reach, ..search }, unsearched),
            // One lookup reads only so many segments. One that gained nothing has met a failing store.
            None if is_gaining && cx.host.clock.elapsed() < search.asked.at + PATIENCE => {
                self.put_off(cx, &search, unsearched)
            }
            None => {}
        }
    }
}
