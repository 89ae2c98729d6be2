//! Hearing witnesses. Whoever shows a header of this shard goes through [`Node::show`]: a client, the store, or the proof of an amendment.
//!
//! An old disk may lack the keys of the header's term, so each witness brings the amendments too:
//!
//! | Witness | Its amendments come |
//! |---|---|
//! | A client | When the replica names its own epoch, in place of acknowledging the header |
//! | The store | From an object beside the backup |
//! | A peer, or a seat's successor | When the replica names its epoch, and with them comes its latest finalization |
//! | One whose key the replica does not know | From the links, which exchange them when a dial is not welcomed |

use std::time::Duration;

use futures::FutureExt;
use tallyport_net::{ClientId, Rights};
use tallyport_protocol::{Certified, wire::ToClient};

use super::{Done, Node};
use crate::{
    storage::backup::{Found, Look, Trace},
    sync::{Showing, ask_for_amendments},
};

/// What a client's links are charged for a header that does not count, in units of waste.
const VOID_HEADER: usize = 10;

impl Node {
    /// The client goes on showing a header until it is acknowledged, so one that is unchecked never is.
    pub(super) fn on_witness(&mut self, client: ClientId, certified: Box<Certified>) {
        let rights = self.service.rights(client).filter(|_| self.halt.fork.is_none());
        let Some(rights) = rights.cloned() else { return };
        if let Some(question) = ask_for_amendments(&self.host, &certified.header) {
            return self.post.to_client(client, &question);
        }
        match self.show(Some(&rights), &certified) {
            Showing::Unchecked => return,
            Showing::Void => {
                self.host.setbacks.refused("void_header", 1);
                self.service.charge_for_waste(&self.post, client, VOID_HEADER);
            }
            Showing::Known | Showing::Ahead(_) | Showing::Rival => {}
        }
        if self.takes_part() {
            self.post.to_client(client, &ToClient::Witnessed);
        }
    }

    /// This tick's questions, for all that have yet to answer.
    pub(super) fn ask_witnesses(&mut self, now: Duration) {
        if self.term.is_seated || !self.sync.is_past_lost_votes() {
            self.post.deliver(self.sync.ask_to_rejoin(&self.chain, now));
        }
        if self.term.is_seated && self.sync.is_rejoining() {
            self.successors().for_each(|guest| self.tell_epoch(guest));
        }
        for look in self.sync.due_looks(now) {
            let found = self.storage.look(look, &self.chain, &mut self.rng);
            self.chores.start_in_background(found.map(move |it| Ok(Done::Looked(look, it.into()))));
        }
        if self.sync.is_overruled(&self.chain, now) {
            self.storage.marker().withdraw();
        }
    }

    /// An older shard's disks may be from before this shard was added, and cannot ask a witness that they do not know.
    /// So an added shard keeps a link to each, seat by seat, and a dial that is refused brings the amendments.
    pub(super) fn dial_older_shards(&self) {
        let (network, me) = (&self.host.network, self.host.me);
        if self.term.is_seated && network.addition_of(me.shard).is_some() {
            let older = network.shards().filter(|&it| it < me.shard);
            older.for_each(|it| self.post.connect(it.replica(me.index)));
        }
    }

    pub(super) fn on_look(&mut self, look: Look, found: Found) {
        self.sync.on_look(look, found.is_err(), self.host.clock.elapsed());
        if let Ok(Some(Trace { certified, amendments })) = found {
            amendments.iter().for_each(|it| _ = self.learn(it));
            self.show(None, &certified);
        }
    }

    /// The proof of a new epoch may be a block of this shard, whoever has brought it.
    pub(super) fn heed_epoch(&mut self, now: Duration) {
        let network = self.host.network.proved();
        if self.sync.is_new_epoch(network, now)
            && let Some(proof) = network.enactment(network.epoch()).and_then(|it| it.proof)
        {
            self.show(None, &proof.certified);
        }
    }

    /// Notes that a peer has started.
    pub(super) fn on_started(&mut self, peer: u8) {
        if self.sync.on_started(peer) {
            self.storage.marker().withdraw();
        }
    }

    pub(super) fn show(&mut self, client: Option<&Rights>, certified: &Certified) -> Showing {
        let showing = self.sync.on_shown(&self.host, &self.chain, client, certified, &mut self.rng);
        match showing {
            Showing::Ahead(lost_vote) => self.on_lost_vote(lost_vote),
            Showing::Rival => self.prove_fork(certified.clone()),
            Showing::Known | Showing::Unchecked | Showing::Void => {}
        }
        showing
    }
}
