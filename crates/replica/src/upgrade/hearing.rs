//! The [witnesses](Witnesses), which are heard before any vote to end format 1, since an ending cannot be taken back.
//!
//! | A witness shows | So the replica |
//! |---|---|
//! | A header of format 1 | Votes only above that block, and not at all if its log has lost its vote for it |
//! | A header of format 2 | Does not vote, since format 1 has ended already |
//! | That another shard has seen a view | Votes for no repeat of an earlier block |

use std::{collections::BTreeMap, time::Duration};

use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, pending},
    stream::FuturesUnordered,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use tallyport_archive::Archive;
use tallyport_net::{ClientId, Peer};
use tallyport_protocol::{Certified, Enactment, Step, wire::ToReplica};

use super::Upgrade;
use crate::{
    chain::Reach,
    messages::Post,
    storage::backup::{Found, Look, Trace},
    sync::{Witnesses, ask_for_amendments, is_current},
};

/// A client keeps its link for so long or so many frames, in which it shows its headers. It then dials again.
const VISIT: Duration = Duration::from_millis(500);
const VISIT_FRAMES: usize = 16;

pub(super) struct Hearing {
    pub witnesses: Witnesses,
    archive: Archive,
    looks: FuturesUnordered<BoxFuture<'static, (Look, Found)>>,
    /// When each client came, and how many frames it has sent.
    visits: BTreeMap<ClientId, (Duration, usize)>,
}

impl Hearing {
    pub fn new(archive: Archive) -> Self {
        let (witnesses, (looks, visits)) =
            (Witnesses::new(archive.network(), archive.shard()), Default::default());
        Self { witnesses, archive, looks, visits }
    }

    /// The next look at the store to end, for [`Upgrade::on_look`].
    pub async fn next_look(&mut self) -> (Look, Found) {
        match self.looks.next().await {
            Some(looked) => looked,
            None => pending().await,
        }
    }

    pub fn joined(&mut self, client: ClientId, now: Duration) {
        self.visits.insert(client, (now, 0));
    }

    /// Hangs up on the clients whose time is over. No header is acknowledged, so the node hears each again.
    pub fn dismiss(&mut self, post: &Post, now: Duration) {
        let over = self.visits.extract_if(.., |_, (came, _)| *came + VISIT <= now);
        over.for_each(|(client, _)| post.disconnect(Peer::Client(client)));
    }
}

impl Upgrade<'_> {
    /// Asks those that have yet to answer, and returns whether the wait for them is over.
    pub(super) fn ask_witnesses(&mut self, now: Duration) -> bool {
        let Hearing { witnesses, archive, looks, .. } = &mut self.hearing;
        witnesses.heard_peers(self.offers.iter().flatten().count(), now);
        let tip = self.chain.tip();
        for look in witnesses.due_looks(now) {
            let rng = ChaCha20Rng::from_seed(self.rng.random());
            let found = look.take(archive.clone(), tip.height, self.chain.open_segment(), rng);
            looks.push(found.map(move |found| (look, found)).boxed());
        }
        // Counts need executed blocks, so here only the view is held against a repeat.
        let own = Reach { sent: u64::MAX, received: u64::MAX, view: tip.view };
        let own = vec![own; self.host.network.shards().len()];
        self.post.deliver(witnesses.ask(&own, now));
        witnesses.is_wait_over(&own, now)
    }

    pub(super) fn on_look(&mut self, (look, found): (Look, Found)) {
        self.hearing.witnesses.looked(look, found.is_err(), self.host.clock.elapsed());
        if let Ok(Some(Trace { certified, amendments })) = found {
            amendments.iter().for_each(|it| self.on_amendments(it));
            self.on_shown(certified);
        }
    }

    pub(super) fn on_client(&mut self, client: ClientId, frame: &[u8]) {
        let Some((_, frames @ ..VISIT_FRAMES)) = self.hearing.visits.get_mut(&client) else {
            return;
        };
        *frames += 1;
        match ToReplica::from_frame(frame) {
            Ok(ToReplica::Witness(certified)) => {
                match ask_for_amendments(self.host, &certified.header) {
                    Some(question) => self.post.to_client(client, &question),
                    None => self.on_shown(*certified),
                }
            }
            Ok(ToReplica::Step(step)) => {
                if let Step::Amendment { signed, executed_by: Some(mut enactment) } = *step {
                    enactment.amendments.insert(0, signed);
                    self.on_amendments(&enactment);
                }
            }
            _ => {}
        }
    }

    fn on_amendments(&mut self, enactment: &Enactment) {
        _ = self.host.network.learn(enactment, &mut self.rng);
    }

    fn on_shown(&mut self, certified: Certified) {
        let (host, Certified { header, certificate }) = (self.host, &certified);
        let is_later = self.latest.as_ref().is_none_or(|it| it.header.view < header.view);
        if is_later
            && is_current(host, header)
            && !certified.is_forgeable(&host.network)
            && certified.verify_in_term(&host.network, host.me.shard, &mut self.rng).is_ok()
        {
            if header.format() > 1 {
                return self.voting.stop();
            }
            self.on_own_vote(Some((header.finalize_vote(), certificate.clone())));
            self.learn((Some(certified), None));
        }
    }
}
