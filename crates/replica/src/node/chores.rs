//! Which part each ended chore is for.

use bytes::Bytes;
use futures::{FutureExt, TryFutureExt};
use tallyport_archive::{
    StoreFailure,
    history::{Custody, Offer, Want, Wants},
};
use tallyport_net::{ClientId, Peer};
use tallyport_protocol::{
    Digest, Equivocation, Fork, Jump, ReplicaId,
    wire::{ChunkRequest, Serial, ToClient},
};

use super::Node;
use crate::{
    admission::Bill,
    messages::PeerMessage,
    service::Finished,
    storage::{
        Saved,
        backup::{Found, Look, Step},
    },
    sync::{self, Exported},
};

/// A chore that has ended.
pub(super) enum Done {
    Checkpoint(Saved),
    Reread(Bytes),
    Amnesia,
    /// The mark of this format is on the disk.
    FormatMarked(u32),
    Forked(Option<Box<Fork>>),
    ForkKept,
    Accused(Vec<Equivocation>),
    JumpsSaved(Digest),
    JumpsFetched(Result<Vec<Jump>, StoreFailure>),
    JumpsStored,
    Backup(Step),
    Looked(Look, Box<Found>),
    Exported(Asker, ChunkRequest),
    BlockSent(ClientId),
    Served(Box<Finished>),
    ChainSent(u8),
    Wanted(u8, Want, Wants),
    Offered(u8, Offer),
    Vouched(u8, Custody),
    /// One that some account pays for.
    Billed(Box<(Bill, Done)>),
}

/// Who wants part of a snapshot.
#[derive(Clone, Copy)]
pub(super) enum Asker {
    Peer(ReplicaId),
    Auditor(ClientId, Serial),
}

impl Done {
    pub fn billed(bill: Bill, done: Self) -> Self {
        Self::Billed(Box::new((bill, done)))
    }
}

impl Node {
    pub(super) fn on_done(&mut self, done: Done) {
        match done {
            Done::Checkpoint(saved) => self.storage.checkpoint_saved(saved),
            Done::Reread(bytes) => {
                self.storage.snapshot_reread(&self.host, &mut self.chain, &bytes, &mut self.rng);
            }
            Done::Amnesia => self.storage.amnesia_marked(),
            Done::FormatMarked(format) => self.storage.format_marked(format),
            Done::Forked(fork) => self.on_fork(fork),
            Done::ForkKept | Done::JumpsStored => {}
            Done::JumpsSaved(digest) => self.storage.jump_copies().saved(digest),
            Done::JumpsFetched(found) => self.on_stored_jumps(found),
            Done::Accused(proofs) => self.accusations.saved(proofs),
            Done::Backup(step) => self.on_backup(step),
            Done::Looked(look, found) => self.on_look(look, *found),
            Done::Exported(asker, request) => self.export(asker, request),
            Done::BlockSent(client) => self.service.block_sent(client),
            Done::Served(read) => self.with_service(|service, cx| service.finished(cx, *read)),
            Done::ChainSent(peer) => self.sync.chain_answered(peer),
            Done::Wanted(peer, want, wants) => {
                self.post.deliver([sync::ask_for_history(peer, want)]);
                self.await_want(wants);
            }
            Done::Offered(peer, offer) => {
                self.post.deliver([self.sync.offer_history(&self.host.network, peer, offer)])
            }
            Done::Vouched(peer, held) => {
                self.post.deliver(self.sync.offer_custody(&self.chain, peer, held))
            }
            Done::Billed(billed) => {
                let (bill, done) = *billed;
                let job = self.admission.resume(bill, self.host.clock.elapsed(), self.post.sent());
                self.on_done(done);
                self.admission.charge(job, self.host.clock.elapsed(), self.post.sent());
            }
        }
    }

    /// Answers with part of a snapshot, as soon as that has been made.
    pub(super) fn export(&mut self, asker: Asker, request: ChunkRequest) {
        let peer = match asker {
            Asker::Peer(replica) => Peer::Replica(replica),
            Asker::Auditor(client, _) => Peer::Client(client),
        };
        match (self.sync.export(&self.host, peer, request, &self.chain), asker) {
            (Exported::Later(again, made), _) => {
                self.chores.start(made.map(move |()| Ok(Done::Exported(asker, again))))
            }
            (Exported::Now(chunk), Asker::Peer(replica)) => {
                self.post.to_peers([replica.index], &PeerMessage::Chunk(chunk))
            }
            (Exported::Awaited, Asker::Peer(_)) => {}
            (Exported::Now(Some(chunk)), Asker::Auditor(client, serial)) => {
                self.post.to_client(client, &ToClient::Snapshot(serial, chunk))
            }
            (_, Asker::Auditor(client, serial)) => {
                self.decline(client, serial, "snapshot_unavailable")
            }
        }
    }

    /// Waits for the history's next question.
    pub(super) fn await_want(&mut self, wants: Wants) {
        let next = sync::next_want(wants);
        self.chores.start(next.map_ok(|(peer, want, wants)| Done::Wanted(peer, want, wants)));
    }

    /// Takes the news, if there is any, that the log has lost our vote in some view.
    pub(super) fn on_lost_vote(&mut self, view: Option<u64>) {
        if let Some(mark) = view.and_then(|view| self.storage.mark_amnesia(view)) {
            self.chores.start(mark.map_ok(|()| Done::Amnesia));
        }
    }
}
