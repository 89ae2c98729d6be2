//! The traits and limits among a replica's [`Parts`](crate::Parts), and how it can fail.

use std::{io, path::PathBuf, sync::Arc, time::Duration};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyport_ledger::GenesisError;
use tallyport_net::{Clock, tcp::ListenError};
use tallyport_protocol::{
    Absence, Digest, Evidence, Inputs, Network, OpeningBalances, ReplicaId, RequestKey, SecretKey,
    Signature, Vote,
};
use tallyport_store::StoreError;

/// Reads the imported balances. They are the whole network's, so only a replica that has no later state calls it.
pub type OpeningFile = Arc<dyn Fn() -> Result<OpeningBalances, crate::Error> + Send + Sync>;

/// A few bytes of a machine's memory, which outlast a process and not a boot. They are for one replica's key, and
/// nothing that puts back an old disk may put them back.
pub trait MarkerStore: Send + Sync + 'static {
    /// The time since the machine started.
    fn uptime(&self) -> Duration;

    /// What was last written, whole, unless that is lost.
    fn read(&self) -> Option<Vec<u8>>;

    /// The same, even if the disk has been exchanged since, where that is to be held against the disk.
    fn read_for_any_disk(&self) -> Option<Vec<u8>> {
        None
    }

    /// Replaces that with at most 4,000 bytes, or else loses it. Fails only if it could do neither.
    fn write(&self, bytes: &[u8]) -> io::Result<()>;
}

/// The [`MarkerStore`] of a simulated machine. A reboot makes a new one.
pub struct MemoryMarker {
    clock: Box<dyn Clock>,
    bytes: Mutex<Option<Vec<u8>>>,
}

impl MemoryMarker {
    /// An empty one, whose uptime is by this clock.
    pub fn new(clock: impl Clock) -> Arc<Self> {
        Arc::new(Self { clock: Box::new(clock), bytes: Mutex::default() })
    }
}

impl MarkerStore for MemoryMarker {
    fn uptime(&self) -> Duration {
        self.clock.elapsed()
    }

    fn read(&self) -> Option<Vec<u8>> {
        self.bytes.lock().clone()
    }

    fn write(&self, bytes: &[u8]) -> io::Result<()> {
        *self.bytes.lock() = Some(bytes.to_vec());
        Ok(())
    }
}

/// Signs for a replica.
pub trait Signer: Send + Sync + 'static {
    /// Signs the vote's digest. The same vote must always get the same signature.
    fn sign(&self, network: &Network, vote: &Vote) -> Signature;

    /// Signs that an id was never decided, and never will be.
    fn sign_absence(&self, network: &Network, key: RequestKey) -> Signature;
}

impl Signer for SecretKey {
    fn sign(&self, network: &Network, vote: &Vote) -> Signature {
        self.sign(&vote.digest(network))
    }

    fn sign_absence(&self, network: &Network, key: RequestKey) -> Signature {
        self.sign(&Absence::digest(network, key))
    }
}

/// All that a leader chooses of a block. The header follows from it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserializeBounded)]
pub struct Plan {
    /// The view that it leads.
    pub view: u64,
    /// The block's parent.
    pub parent: Digest,
    /// The block's time.
    pub time_ms: u64,
    /// Its inputs.
    pub inputs: Inputs,
    /// The proof of each delivery.
    pub proofs: Vec<Evidence>,
}

/// The choices that consensus leaves to a leader.
pub trait Proposer: Send + 'static {
    /// The least time to wait in `view` before proposing.
    fn delay(&mut self, _view: u64) -> Duration {
        Duration::ZERO
    }

    /// May change a plan before it is executed.
    fn amend(&mut self, _plan: &mut Plan) {}
}

/// Proposes all that it can, as soon as it may.
pub struct Honest;

impl Proposer for Honest {}

/// One replica's own bounds, from `[limits]` in its `replica.toml`. Replicas need not agree on them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// The log that is written between snapshots, or a snapshot's size if that is more. So much is
    /// kept too, or twice a snapshot's size if that is more.
    pub snapshot_interval_bytes: u64,
    /// The size of the log's files. A log keeps the size that it was created with.
    pub log_segment_bytes: u64,
    /// How much history stays on its disk once the archive has it.
    pub history_bytes: u64,
    /// The most history that may wait on its disk for the archive. From half of this, or of what the
    /// disk has room for, the replica proposes ever less.
    pub unarchived_bytes: u64,
    /// How fast it reads its archive to find damage.
    pub scrub_bytes_per_s: u64,
    /// The weight of one cooperative's frames that may wait here, from its clients and from each peer.
    pub queue_weight: u32,
    /// The weight of deliveries and requests that this replica puts in a block.
    pub proposal_weight: u32,
    /// For how long it skips a leader that has wasted its turns. A new `replica.toml` leaves the default out, since release 0.2.0 refuses it.
    #[serde(skip_serializing_if = "is_default_bench")]
    pub bench_ms: u32,
}

fn is_default_bench(bench_ms: &u32) -> bool {
    *bench_ms == Limits::default().bench_ms
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            snapshot_interval_bytes: 16 << 20,
            log_segment_bytes: tallyport_store::LogConfig::default().segment_bytes,
            history_bytes: 256 << 20,
            unarchived_bytes: 64 << 30,
            scrub_bytes_per_s: 256 << 10,
            queue_weight: 98_304,
            proposal_weight: 32_768,
            bench_ms: 60_000,
        }
    }
}

/// Why a replica did not start, or stopped.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what its variant means")]
pub enum Error {
    #[error("{}: {problem}", file.display())]
    File { file: PathBuf, problem: String },
    #[error(transparent)]
    Genesis(#[from] GenesisError),
    #[error(transparent)]
    OldGenesis(#[from] tallyport_format_1::GenesisError),
    #[error(transparent)]
    Listen(#[from] ListenError),
    #[error(
        "the data folder is that of another replica or network, or the manifest has other resumes of its shard"
    )]
    ForeignData,
    #[error("the data folder was left as it is, since {0}")]
    LaterFormat(#[from] tallyport_protocol::format::LaterFormat),
    #[error(
        "the network has switched to format {0}, and this program runs only up to format {newest}: \
         install a later tallyport, and the replica goes on from its data",
        newest = tallyport_protocol::format::newest()
    )]
    LeftBehind(u32),
    #[error(
        "the data folder is of format 1: run `tallyport upgrade --dir DIR` on the network's folder"
    )]
    NotUpgraded,
    #[error(transparent)]
    Archive(tallyport_archive::StoreFailure),
    #[error("replica {0} has data, which may be newer than any backup; if it is not, move it away")]
    NotEmpty(ReplicaId),
    #[error(
        "the backup would take replica {0} past blocks in its log whose history is not in that \
         store; try again in a minute, or with another store"
    )]
    WouldLoseHistory(ReplicaId),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("{0}, but it has room again")]
    HasRoomAgain(StoreError),
    #[error("the operating system refused: {0}")]
    System(#[from] io::Error),
    #[error("replica {0} has been replaced, and its shard has gone on without it")]
    Retired(ReplicaId),
    #[error("the {0} stopped")]
    Stopped(&'static str),
    #[error("an invariant is broken, so the replica stopped rather than give a wrong answer")]
    Broken,
}

impl Error {
    /// Whether the operator asked for something impossible, as opposed to a failure while running.
    pub fn is_bad_input(&self) -> bool {
        match self {
            Self::File { .. } | Self::Genesis(_) | Self::Listen(_) | Self::ForeignData => true,
            Self::NotEmpty(_) | Self::LaterFormat(_) | Self::NotUpgraded | Self::OldGenesis(_) => {
                true
            }
            Self::LeftBehind(_) => true,
            Self::Store(error) => matches!(error, StoreError::Locked { .. }),
            Self::WouldLoseHistory(_) | Self::System(_) | Self::Stopped(_) | Self::Broken => false,
            Self::HasRoomAgain(_) | Self::Archive(_) | Self::Retired(_) => false,
        }
    }
}
