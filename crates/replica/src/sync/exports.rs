//! Snapshots that peers and auditors are downloading.
//!
//! Each asker holds one, for as long as it keeps asking. So nobody can take another's away, or keep
//! the others on an old one. A snapshot is made beside the loop, and its askers wait for their first answer.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use tallyport_net::Peer;
use tallyport_protocol::{
    Certified, ReplicaId, term,
    wire::{CHUNK_BYTES, Chunk, ChunkRequest},
};

use crate::{chain::Chain, host::Host};

/// How many auditors may download at once.
const AUDITORS: usize = 4;

/// For how long a snapshot is shared with new askers, which bounds how often a peer can have one made.
const FRESH: Duration = Duration::from_millis(500);

/// Or for so many times as long as it took to make, so that peers cannot keep a core busy with that.
const FRESH_MAKINGS: u32 = 8;

/// For how long one is kept after its last use.
pub(super) const IDLE: Duration = Duration::from_secs(2);

/// The same while it has more chunks. One may take so long on a narrow line that others share.
pub(super) const UNFINISHED_IDLE: Duration = Duration::from_secs(15);

/// For so long a peer is not sent the same whole chunk again. On a crowded line the first may not have begun to arrive.
const REPEAT_PAUSE: Duration = Duration::from_millis(1_500);

#[derive(Default)]
pub(super) struct Exports {
    /// Each asker's snapshot, and until when it is kept.
    held: BTreeMap<Peer, (Arc<Export>, Duration)>,
    /// The height and the offset of each peer's latest whole chunk, and when it was sent.
    sent: BTreeMap<ReplicaId, ((u64, u64), Duration)>,
}

struct Export {
    certified: Certified,
    /// Its bytes, and until when it is fresh.
    contents: Shared<BoxFuture<'static, (Bytes, Duration)>>,
    made: Duration,
}

impl Export {
    fn is_being_made(&self) -> bool {
        self.contents.peek().is_none()
    }
}

/// What an asker gets.
pub(crate) enum Exported {
    Now(Option<Box<Chunk>>),
    /// Its question is to be put again, as this one, once the future has ended.
    Later(ChunkRequest, BoxFuture<'static, ()>),
    /// Nothing, since it is waiting already, or its answer is on the way.
    Awaited,
}

impl Exports {
    pub fn answer(
        &mut self,
        host: &Host,
        asker: Peer,
        request: ChunkRequest,
        chain: &Chain,
    ) -> Exported {
        if self.held.get(&asker).is_some_and(|(export, _)| export.is_being_made()) {
            return Exported::Awaited;
        }
        self.chunk(host, asker, request, chain).unwrap_or(Exported::Now(None))
    }

    fn chunk(
        &mut self,
        host: &Host,
        asker: Peer,
        request: ChunkRequest,
        chain: &Chain,
    ) -> Option<Exported> {
        let (export, offset) = match request {
            ChunkRequest::Start { min_height } => (self.start(host, asker, min_height, chain)?, 0),
            ChunkRequest::Continue { height, offset } => {
                let held = self.held.get(&asker).map(|(export, _)| export.clone());
                (held.filter(|export| export.certified.header.height == height)?, offset)
            }
        };
        self.held.insert(asker, (export.clone(), host.clock.elapsed() + IDLE));
        let Some((bytes, _)) = export.contents.clone().now_or_never() else {
            let again = ChunkRequest::Continue { height: export.certified.header.height, offset };
            return Some(Exported::Later(again, export.contents.clone().map(drop).boxed()));
        };
        let rest = bytes.get(usize::try_from(offset).ok()?..)?;
        if rest.len() > CHUNK_BYTES {
            self.held.insert(asker, (export.clone(), host.clock.elapsed() + UNFINISHED_IDLE));
            if let Peer::Replica(peer) = asker {
                let (chunk, now) = ((export.certified.header.height, offset), host.clock.elapsed());
                if self.sent.get(&peer).is_some_and(|it| it.0 == chunk && now < it.1 + REPEAT_PAUSE)
                {
                    return Some(Exported::Awaited);
                }
                self.sent.insert(peer, (chunk, now));
            }
        }
        Some(Exported::Now(Some(Box::new(Chunk {
            certified: export.certified.clone(),
            total_bytes: bytes.len() as u64,
            offset,
            bytes: rest[..rest.len().min(CHUNK_BYTES)].to_vec(),
        }))))
    }

    fn start(
        &self,
        host: &Host,
        asker: Peer,
        min_height: u64,
        chain: &Chain,
    ) -> Option<Arc<Export>> {
        let now = host.clock.elapsed();
        let is_auditor = |peer: &Peer| matches!(peer, Peer::Client(_));
        let other_auditors = self.held.keys().filter(|&&peer| is_auditor(&peer) && peer != asker);
        if chain.tip().height < min_height
            || (is_auditor(&asker) && other_auditors.count() >= AUDITORS)
        {
            return None;
        }
        // A peer repeats its question while the answer is on its way, and goes on from the first.
        if let Some((held, _)) = self.held.get(&asker).filter(|_| !is_auditor(&asker))
            && held.certified.header.height >= min_height
            && held.certified.header.view >= term::start_of(chain.tip().view)
        {
            return Some(held.clone());
        }
        let newest = self.held.values().map(|(export, _)| export).max_by_key(|export| export.made);
        match newest.filter(|export| export.contents.peek().is_none_or(|&(_, until)| now < until)) {
            Some(fresh) if fresh.certified.header.height >= min_height => Some(fresh.clone()),
            Some(_) if !is_auditor(&asker) => None,
            _ => {
                let (certified, frozen, clock) =
                    (chain.certified()?, chain.ledger().freeze(), host.clock.clone());
                let contents = host.aside.run(move || {
                    let bytes = frozen.snapshot_after(&()).into();
                    (bytes, now + FRESH.max((clock.elapsed() - now) * FRESH_MAKINGS))
                });
                Some(Arc::new(Export { certified, contents: contents.shared(), made: now }))
            }
        }
    }

    pub fn expire(&mut self, now: Duration) {
        let waiting = self.held.values_mut().filter(|(export, _)| export.is_being_made());
        waiting.for_each(|(_, until)| *until = now + IDLE);
        self.held.retain(|_, (_, until)| now < *until);
    }
}
