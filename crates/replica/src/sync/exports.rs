//! Snapshots that peers and auditors are downloading.
//!
//! Each asker holds one, for as long as it keeps asking. So nobody can take another's away, or keep
//! the others on an old one.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use tallyport_net::Peer;
use tallyport_protocol::{
    Certified,
    wire::{CHUNK_BYTES, Chunk, ChunkRequest},
};

use crate::chain::Chain;

/// How many auditors may download at once.
const AUDITORS: usize = 4;

/// For how long a snapshot is shared with new askers, which bounds how often a peer can have one made.
const FRESH: Duration = Duration::from_millis(500);

/// For how long one is kept after its last use.
pub(super) const IDLE: Duration = Duration::from_secs(2);

/// Each asker's snapshot, and when it last asked.
#[derive(Default)]
pub(super) struct Exports(BTreeMap<Peer, (Arc<Export>, Duration)>);

struct Export {
    certified: Certified,
    bytes: Vec<u8>,
    made: Duration,
}

impl Exports {
    pub fn chunk(
        &mut self,
        asker: Peer,
        request: ChunkRequest,
        chain: &Chain,
        now: Duration,
    ) -> Option<Box<Chunk>> {
        let (export, offset) = match request {
            ChunkRequest::Start { min_height } => (self.start(asker, min_height, chain, now)?, 0),
            ChunkRequest::Continue { height, offset } => {
                let held = self.0.get(&asker).map(|(export, _)| export.clone());
                (held.filter(|export| export.certified.header.height == height)?, offset)
            }
        };
        self.0.insert(asker, (export.clone(), now));
        let rest = export.bytes.get(usize::try_from(offset).ok()?..)?;
        Some(Box::new(Chunk {
            certified: export.certified.clone(),
            total_bytes: export.bytes.len() as u64,
            offset,
            bytes: rest[..rest.len().min(CHUNK_BYTES)].to_vec(),
        }))
    }

    fn start(
        &self,
        asker: Peer,
        min_height: u64,
        chain: &Chain,
        now: Duration,
    ) -> Option<Arc<Export>> {
        let is_auditor = |peer: &Peer| matches!(peer, Peer::Client(_));
        let other_auditors = self.0.keys().filter(|&&peer| is_auditor(&peer) && peer != asker);
        if chain.tip().height < min_height
            || (is_auditor(&asker) && other_auditors.count() >= AUDITORS)
        {
            return None;
        }
        // A peer repeats its question while the answer is on its way, and goes on from the first.
        if let Some((held, _)) = self.0.get(&asker).filter(|_| !is_auditor(&asker))
            && held.certified.header.height >= min_height
        {
            return Some(held.clone());
        }
        let newest = self.0.values().map(|(export, _)| export).max_by_key(|export| export.made);
        match newest.filter(|export| now < export.made + FRESH) {
            Some(fresh) if fresh.certified.header.height >= min_height => Some(fresh.clone()),
            Some(_) if !is_auditor(&asker) => None,
            _ => {
                let (certified, bytes) = (chain.certified()?, chain.ledger().snapshot());
                Some(Arc::new(Export { certified, bytes, made: now }))
            }
        }
    }

    pub fn expire(&mut self, now: Duration) {
        self.0.retain(|_, (_, asked)| now < *asked + IDLE);
    }
}
