//! Fetching a snapshot, when peers' logs do not reach back far enough.
//!
//! A snapshot can only be checked when it is whole, so a liar could send one that is slow or has no
//! end, or one that is true and old. Each try therefore has a budget of time, bytes and memory. However it
//! ends, that peer is passed over until more have tried than can be faulty. Only then do the budgets
//! double, until this replica has caught up.
//!
//! A snapshot has no decisions, so some correct replica must execute each block, or its outcomes
//! are lost. A replica that holds the blocks therefore takes only the snapshot's certificate. That
//! is enough: the voters of any two snapshots have a correct replica in common.

use std::time::Duration;

use tallyport_ledger::Ledger;
use tallyport_protocol::{
    Certified, FAULTS, usual_room,
    wire::{Chunk, ChunkRequest, MAX_SNAPSHOT_BYTES},
};

use super::exports::IDLE;
use crate::{messages::PeerMessage, node::Node};

const FIRST_TIME_BUDGET: Duration = Duration::from_secs(2);
const FIRST_BYTE_BUDGET: u64 = 64 << 20;

/// After this long a question is put again. It may have been beyond our quota.
const FIRST_PATIENCE: Duration = Duration::from_millis(250);

const MAX_DOUBLINGS: u32 = 6;
const _: () = assert!(FIRST_BYTE_BUDGET << MAX_DOUBLINGS == MAX_SNAPSHOT_BYTES);

#[derive(Default)]
pub(crate) struct Downloads {
    current: Option<Download>,
    /// A bit for each peer that has had its turn in this round.
    tried: u8,
    doublings: u32,
}

struct Download {
    peer: u8,
    deadline: Duration,
    /// The question that is open, and when it was last put.
    asked: (ChunkRequest, Duration),
    /// The verified header, once the first chunk has come.
    certified: Option<Certified>,
    bytes: Vec<u8>,
}

impl Downloads {
    /// Each repeat brings another copy, which a slow link has no room for. So this grows with the
    /// budgets, as far as it can without the peer letting go of its snapshot.
    fn patience(&self) -> Duration {
        (FIRST_PATIENCE * (1 << self.doublings)).min(IDLE / 2)
    }

    fn end_turn(&mut self) {
        self.tried |= self.current.take().map_or(0, |download| 1 << download.peer);
        if self.tried.count_ones() as usize > FAULTS {
            (self.tried, self.doublings) = (0, (self.doublings + 1).min(MAX_DOUBLINGS));
        }
    }
}

impl Node {
    /// Ends a try that is over its time, and repeats a question that has gone unanswered.
    pub(crate) fn tend_download(&mut self, now: Duration) {
        let (is_behind, patience) = (self.is_fetching(), self.downloads.patience());
        match &mut self.downloads.current {
            None if !is_behind => self.downloads.doublings = 0,
            Some(download) if download.deadline <= now => self.downloads.end_turn(),
            Some(Download { peer, asked: (request, when), .. }) if *when + patience <= now => {
                self.post.to_peers([*peer], &PeerMessage::WantChunk(*request));
                *when = now;
            }
            _ => {}
        }
    }

    pub(crate) fn on_pruned(&mut self, peer: u8) {
        let Downloads { current, tried, doublings } = &self.downloads;
        if current.is_some() || tried & (1 << peer) != 0 || !self.is_fetching() {
            return;
        }
        let (now, min_height) = (self.clock.elapsed(), self.chain.tip().height + 1);
        let (start, deadline) =
            (ChunkRequest::Start { min_height }, now + FIRST_TIME_BUDGET * (1 << doublings));
        self.downloads.current = Some(Download {
            peer,
            deadline,
            asked: (start, now),
            certified: None,
            bytes: Vec::new(),
        });
        self.post.to_peers([peer], &PeerMessage::WantChunk(start));
    }

    pub(crate) fn on_chunk(&mut self, peer: u8, chunk: Option<Box<Chunk>>) {
        // A question that was put twice may be answered twice.
        let is_next =
            |d: &Download| chunk.as_ref().is_none_or(|c| c.offset == d.bytes.len() as u64);
        let is_awaited =
            self.downloads.current.as_ref().is_some_and(|d| d.peer == peer && is_next(d));
        if is_awaited && chunk.and_then(|chunk| self.take_chunk(*chunk)).is_none() {
            self.downloads.end_turn();
        }
    }

    /// `None` if the peer has failed.
    fn take_chunk(&mut self, chunk: Chunk) -> Option<()> {
        let download = self.downloads.current.as_mut()?;
        if download.certified.is_none() {
            chunk.certified.verify(&self.network, self.me.shard, &mut self.rng).ok()?;
        }
        let Certified { header, certificate } = download.certified.get_or_insert(chunk.certified);
        if self.chain.leads_to(header.digest()) {
            self.chain.add_certificate(header.view, header.digest(), certificate.clone());
            self.downloads.end_turn();
            return Some(());
        }
        let fits = chunk.total_bytes <= FIRST_BYTE_BUDGET << self.downloads.doublings;
        fits.then_some(())?;
        download.bytes.extend(chunk.bytes);

        let offset = download.bytes.len() as u64;
        if offset < chunk.total_bytes {
            let next = ChunkRequest::Continue { height: header.height, offset };
            self.post.to_peers([download.peer], &PeerMessage::WantChunk(next));
            download.asked = (next, self.clock.elapsed());
            return Some(());
        }
        (header.height > self.chain.tip().height).then_some(())?;
        let room_bytes = usual_room(download.bytes.len()) << self.downloads.doublings;
        let ledger = Ledger::restore_within(
            self.network.clone(),
            header.clone(),
            &download.bytes,
            room_bytes,
        )
        .ok()?;
        tracing::info!(height = header.height, from = download.peer, "installed a snapshot");
        self.chain.install(ledger, certificate.clone());
        self.history.follow(self.chain.ledger().catalog());
        self.downloads.end_turn();
        self.checkpoints.jumped(self.chain.tip().height);
        Some(())
    }
}
