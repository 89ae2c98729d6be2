//! The auditor's download of a whole shard. The caller decodes it, so this crate needs no ledger.
//!
//! A snapshot comes from one replica, a chunk at a time, so other traffic passes between chunks.
//! It proves nothing until it is whole, so a replica is held to a size and a pace on the way, and
//! the download starts again at the next replica if it fails either.
//!
//! The size is what the manifest makes likely. It grows only on the word of more replicas than can
//! lie, so a liar can make the auditor hold that much, or twice the true size, and no more. The
//! memory for decoding it doubles likewise, each time that more replicas than can lie have needed more.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use tallyport_protocol::{
    FAULTS, Header, Limits, Network, REPLICAS, ReplicaId, ShardId, format, usual_room,
    wire::{CHUNK_BYTES, Chunk, ChunkRequest, MAX_SNAPSHOT_BYTES},
};

use crate::{Client, Error};

/// The longest wait for one chunk.
const CHUNK_PATIENCE: Duration = Duration::from_secs(3);

/// The slowest pace, beyond that one wait, at which a download may go on. Waiting for the [line](crate::line) does not count.
const TIME_PER_CHUNK: Duration = Duration::from_secs(1);

/// The pause after every replica of a shard has failed.
const ROUND_PAUSE: Duration = Duration::from_millis(250);

/// What a snapshot may need besides its accounts, before anyone has to vouch for its size.
const BOOKS_BYTES: u64 = 32 << 20;

/// What an account takes in a snapshot, if its number follows another's.
const ACCOUNT_BYTES: u64 = 24;

/// A certified header, and bytes that one replica claims to be the state after it.
pub struct Snapshot {
    /// The network as the client knows it.
    pub network: Arc<Network>,
    /// It has been verified.
    pub header: Header,
    /// They are unchecked.
    pub bytes: Vec<u8>,
    /// How much memory they may take when decoded.
    pub room_bytes: usize,
}

/// Why a [`Snapshot`] could not be restored.
pub enum Unrestored {
    /// Its bytes are not its header's state.
    False,
    /// It needs more memory, and may be true.
    OutOfRoom,
}

/// Why a replica's snapshot is of no use.
enum Failure {
    Silent,
    False,
    /// It may be true all the same.
    Large,
}

/// How large a snapshot of one shard may be.
struct Budget {
    likely_bytes: u64,
    /// The size that each replica last gave.
    claims: [u64; REPLICAS],
    /// How many times the usual room a snapshot has in memory.
    rooms: usize,
    /// The replicas whose snapshots have not fitted in that.
    cramped: BTreeSet<ReplicaId>,
}

impl Budget {
    fn new(network: &Network, shard: ShardId) -> Self {
        let unstated = network.rules().member_limit.into();
        let limit = |&it| network.limits(it).map_or(unstated, |limits| limits.accounts);
        let accounts = network.slots(shard).iter().map(limit).sum::<u64>();
        let likely_bytes = accounts.min(Limits::SHARD_ROOM) * ACCOUNT_BYTES + BOOKS_BYTES;
        Self { likely_bytes, claims: [0; REPLICAS], rooms: 1, cramped: BTreeSet::new() }
    }

    /// Notes a replica's claim, and returns whether a snapshot of that size may be fetched.
    fn allows(&mut self, replica: ReplicaId, bytes: u64) -> bool {
        self.claims[usize::from(replica.index)] = bytes;
        let vouchers = self.claims.iter().filter(|&&claim| claim >= bytes / 2);
        bytes <= self.likely_bytes || vouchers.count() > FAULTS
    }

    fn note_cramped(&mut self, replica: ReplicaId) {
        self.cramped.insert(replica);
        if self.cramped.len() > FAULTS {
            (self.rooms, self.cramped) = (self.rooms.saturating_mul(2), BTreeSet::new());
        }
    }
}

impl Client {
    /// Downloads a shard's whole state, as of a block no older than any that this client has seen
    /// of it. Needs the auditor's key. Every replica gets a turn, even if that outlasts the
    /// deadline. `restore` must check the bytes against the header, and runs where it holds up no traffic.
    pub async fn snapshot<T: Send + 'static>(
        &self,
        shard: ShardId,
        restore: fn(Snapshot) -> Result<T, Unrestored>,
    ) -> Result<T, Error> {
        self.rights.auditor.then_some(()).ok_or(Error::NotAuditor)?;
        self.network.replica(shard.replica(0)).ok_or(Error::NoSuchReplica)?;
        let clock = &self.shared.clock;
        let deadline = clock.elapsed().saturating_add(self.deadline);
        let min_height = self.height(shard);
        let mut budget = Budget::new(&self.network, shard);
        loop {
            for replica in self.shared.with_core(|core, now| core.ranked(now, shard)) {
                let state = self.state_from(replica, min_height, &mut budget, restore).await;
                format::check(self.network.format())?;
                match state {
                    Ok(state) => return Ok(state),
                    Err(Failure::False) => self.start(|core, now| core.shun(now, replica)),
                    Err(Failure::Silent | Failure::Large) => {}
                }
            }
            if clock.elapsed() >= deadline {
                return Err(Error::Unavailable(shard));
            }
            clock.sleep_until(clock.elapsed() + ROUND_PAUSE).await;
        }
    }

    async fn state_from<T: Send + 'static>(
        &self,
        replica: ReplicaId,
        min_height: u64,
        budget: &mut Budget,
        restore: fn(Snapshot) -> Result<T, Unrestored>,
    ) -> Result<T, Failure> {
        let (header, bytes) = self.download(replica, min_height, budget).await?;
        let room_bytes = usual_room(bytes.len()).saturating_mul(budget.rooms);
        let snapshot = Snapshot { network: self.network().clone(), header, bytes, room_bytes };
        self.compute(move || restore(snapshot)).await.map_err(|error| match error {
            Unrestored::OutOfRoom => {
                budget.note_cramped(replica);
                Failure::Large
            }
            Unrestored::False => Failure::False,
        })
    }

    /// Returns a verified header, and bytes that claim to be its state.
    async fn download(
        &self,
        replica: ReplicaId,
        min_height: u64,
        budget: &mut Budget,
    ) -> Result<(Header, Vec<u8>), Failure> {
        let mut allowed = CHUNK_PATIENCE;
        let first = self.chunk_from(replica, ChunkRequest::Start { min_height }, &mut allowed);
        let mut chunk = first.await?;
        self.once_kept(async {}).await;
        let (header, total_bytes) = (chunk.certified.header.clone(), chunk.total_bytes);
        if header.height < min_height || total_bytes > MAX_SNAPSHOT_BYTES {
            return Err(Failure::False);
        }
        if !budget.allows(replica, total_bytes) {
            return Err(Failure::Large);
        }
        let mut snapshot = Vec::new();
        loop {
            let offset = snapshot.len() as u64;
            let length = (total_bytes - offset).min(CHUNK_BYTES as u64);
            let given = (chunk.total_bytes, chunk.offset, chunk.bytes.len() as u64);
            if given != (total_bytes, offset, length) || chunk.certified.header != header {
                return Err(Failure::False);
            }
            snapshot.append(&mut chunk.bytes);
            if offset + length == total_bytes {
                return Ok((header, snapshot));
            }
            let next = ChunkRequest::Continue { height: header.height, offset: offset + length };
            chunk = self.chunk_from(replica, next, &mut allowed).await?;
        }
    }

    /// One chunk, which takes its time from what the download is still `allowed`.
    async fn chunk_from(
        &self,
        replica: ReplicaId,
        request: ChunkRequest,
        allowed: &mut Duration,
    ) -> Result<Chunk, Failure> {
        *allowed += TIME_PER_CHUNK;
        let ask = |until| self.start(|core, now| core.chunk(now, replica, request, until));
        let answer = self.long_answer(replica, CHUNK_PATIENCE.min(*allowed), ask).await;
        let (chunk, spent) = answer.ok_or(Failure::Silent)?;
        *allowed = allowed.saturating_sub(spent);
        Ok(chunk)
    }

    /// Runs a long computation where it does not hold up the client's other traffic.
    async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        match &self.runtime {
            Some(runtime) => runtime.spawn_blocking(work).await.expect("the computation finishes"),
            None => work(),
        }
    }
}
