//! What clients and replicas say to each other. Each frame on a link is one encoded message.
//!
//! Nothing that a replica says is believed unless it comes with a proof. The rest is advice.

use std::{io, sync::Arc, time::Duration};

use borsh::{BorshDeserializeBounded, BorshSerialize};

use crate::{
    AccountId, BalanceProof, Block, BookRoots, Certified, CertifiedBooks, CooperativeId,
    CountProof, DecisionGroup, DecisionProof, DecodeError, Digest, Enactment, EntryProof,
    Equivocation, ExtractProof, Finality, Fork, Frame, Item, Jump, LapseAnswer, LapseQuestion,
    ListingProof, Network, OnceProof, OnceRange, Program, ProofError, REPLICAS, Rekey, RekeyNews,
    RequestKey, Series, Signature, SignedRequest, Step, StreamHead, Work, decode, decode_within,
    merkle::Tree, with_encoding,
};

/// The most requests or keys in one message.
pub const MAX_ITEMS: usize = 1_024;

/// The most bytes in one chunk of a snapshot.
pub const CHUNK_BYTES: usize = 1 << 20;

/// The largest snapshot that anyone will download.
pub const MAX_SNAPSHOT_BYTES: u64 = 8 << 30;

/// The most extracts in one answer. Each has a certificate to be checked.
pub const MAX_EXTRACTS: usize = 128;

/// The most entries in the answer to a [`TrailRequest`]. Each has a certificate too.
pub const MAX_TRAIL: usize = 32;

/// For how long a replica follows a trail. It then answers with what it has.
pub const TRAIL_TIME: Duration = Duration::from_millis(250);

/// For how long a replica holds a question about entries that have yet to be made.
pub const ENTRIES_WAIT: Duration = Duration::from_secs(2);

/// For how long a relay checks certificates once it is [told of a false one](ToReplica::Distrust).
pub const WARY_FOR: Duration = Duration::from_secs(60);

/// A client's serial number for a question, repeated in the answer.
pub type Serial = u64;

/// From a client to a replica.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub enum ToReplica {
    /// Starts or stops the sending, block by block, of this shard's decisions on requests that
    /// this client's cooperatives submitted.
    Follow(bool),
    /// Asks for this shard's decisions on these ids and, if it is their home, for their requests.
    Lookup(Vec<RequestKey>),
    /// Asks for an account's state. The replica waits a little for `min_height` if it must.
    Read {
        /// Repeated in the answer.
        serial: Serial,
        /// One of this client's accounts; any, for the auditor.
        account: AccountId,
        /// The oldest block that the client will accept.
        min_height: u64,
    },
    /// Asks how the replica is doing.
    Status(Serial),
    /// Asks for part of the shard's whole state. Only the auditor may.
    Snapshot(Serial, ChunkRequest),
    /// Asks for a cooperative's entries.
    Entries(Serial, EntriesRequest),
    /// Asks for the final block at this height. Only the auditor may.
    Block(Serial, u64),
    /// Asks for the next block that this replica proposes and that becomes final.
    Lead(Serial),
    /// Asks whether an id whose home is this shard is still unused. A lookup of one gets no answer.
    IsUnused(Serial, RequestKey),
    /// Starts or stops the passing on of other shards' proofs of the commits that this shard makes
    /// for this client's cooperatives. A client also gets those of any recent commit of its own
    /// that it looks up.
    Relay(bool),
    /// Says that a certificate which this replica passed on was false.
    Distrust,
    /// Asks for an answer at once, to learn how near the replica is.
    Ping(Serial),
    /// Looks an id up, and asks for a signature if the answer is [never](ToClient::Never).
    AttestAbsence(Serial, RequestKey),
    /// Shows a block of this shard that the client knows to be final. A replica that lacks it does not vote.
    Witness(Box<Certified>),
    /// Frames of this client's cooperatives whose home is this shard. The replica may drop any without a word.
    /// A request that is decided already is answered like a lookup. Otherwise its decision goes to whoever follows.
    Frames(Vec<Frame>),
    /// Spare copies of frames that have just gone to another replica. A request that is decided
    /// already gets no answer, since its decision is on its way.
    SpareFrames(Vec<Frame>),
    /// Like [`Self::Frames`], for frames that have only cancellations. They wait behind no other frame, and only a few are answered.
    Withdrawals(Vec<Frame>),
    /// Only release 0.2.0 sent this, and it is declined. It keeps the later variants' numbers.
    AskLapse(Serial, LapseQuestion),
    /// The client's epoch. It opens each link with this, unless that is 0.
    Epoch(u32),
    /// A motion with enough signatures, for the next block. The shard's [`Status`] shows whether it took it.
    Step(Box<Step>),
    /// The keys that this client's cooperatives have replaced, or a question for all.
    Rekeys(RekeyNews),
    /// Like [`Self::Read`], for a cooperative's accounts from some number on.
    List {
        /// Repeated in the answer.
        serial: Serial,
        /// The cooperative and that number.
        first: AccountId,
        /// The oldest block that the client will accept.
        min_height: u64,
    },
    /// Asks for the latest block that the replica has been [shown](Self::Witness), and lacks. If there is none, it says nothing.
    Shown,
    /// Asks for the shard's [jumps](crate::Jumps), given the digest of those that the client has.
    Jumps(Serial, Digest),
    /// Like [`Self::Read`], for the records of some of a cooperative's once-keys.
    OnceKeys {
        /// Repeated in the answer.
        serial: Serial,
        /// Which records.
        range: OnceRange,
        /// The oldest block that the client will accept.
        min_height: u64,
    },
    /// Asks whose clients are linked that do not speak this wire.
    OlderClients(u8),
    /// Asks how far its shard is with copying and moving a cooperative.
    Moving(Serial, CooperativeId),
    /// Like [`Self::Read`], for a cooperative's leaf, which has its position. The settlement agent may ask for any.
    Position {
        /// Repeated in the answer.
        serial: Serial,
        /// Whose.
        cooperative: CooperativeId,
        /// The oldest block that the client will accept.
        min_height: u64,
    },
    /// Asks for one account's entries, by their links. Only a network of format 4 is asked, since wire 9 lacks it.
    Trail(Serial, TrailRequest),
}

impl ToReplica {
    /// Whether a message is [`Self::Frames`] or [`Self::SpareFrames`], without decoding it.
    pub fn has_frames(encoded: &[u8]) -> bool {
        [Self::Frames, Self::SpareFrames]
            .into_iter()
            .any(|kind| with_encoding(&kind(Vec::new()), |empty| empty.first() == encoded.first()))
    }

    /// Whether a message is a read, without decoding it. The questions with which a payer asks after a late
    /// decision are not.
    pub fn is_read(encoded: &[u8]) -> bool {
        // The tags of `Read`, `Entries`, `AttestAbsence`, `List`, `OnceKeys`, `Position` and `Trail`.
        matches!(encoded.first(), Some(2 | 5 | 12 | 21 | 24 | 27 | 28))
    }

    /// Decodes a client's frame. It has at most [`MAX_ITEMS`] items, so it needs little spare room.
    pub fn from_frame(frame: &[u8]) -> Result<Self, DecodeError> {
        decode_within(frame, 2 * frame.len() + 2 * MAX_ITEMS * size_of::<(Frame, Item)>())
    }
}

/// From a replica to a client.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub enum ToClient {
    /// Some of one block's decisions. A [relay](ToReplica::Relay) also sends those of other shards.
    Decisions {
        /// Proof that the block is final.
        finality: Finality,
        /// The decisions that this client follows or asked for.
        proofs: Vec<DecisionProof>,
    },
    /// If these ids were decided, that is in history which has been pruned, beyond the retention.
    TooOld(Vec<RequestKey>),
    /// The answer to a read.
    Balance(Serial, Box<BalanceProof>),
    /// The answer to a status question.
    Status(Serial, Box<Status>),
    /// The answer to a snapshot question.
    Snapshot(Serial, Box<Chunk>),
    /// This replica cannot answer the question now; another may.
    Unavailable(Serial),
    /// The answer to a question about entries.
    Entries(Serial, Box<Excerpt>),
    /// This replica will never have the entry that was asked for. It has all after this number.
    EntriesGone(Serial, u64),
    /// The answer to a block question.
    Block(Serial, Arc<Block>),
    /// Proof of a final block that this replica proposed after it was asked to [lead](ToReplica::Lead).
    Led(Serial, Box<Finality>),
    /// The requests of decisions that this replica has just sent in answer to a lookup.
    Requests(Vec<SignedRequest>),
    /// This shard is the home of these ids, never decided them, and never will. The replica has
    /// searched all the history that could hold them, and its ledger will never admit them.
    Never(Vec<RequestKey>),
    /// No block up to this height has used the id that was [asked about](ToReplica::IsUnused), and a
    /// later one could.
    Unused(Serial, u64),
    /// The answer to a ping, with the date by which this replica would time a block, and its latest
    /// final block unless that is genesis.
    Pong(Serial, u64, Option<Box<CertifiedBooks>>),
    /// This replica's part of the [certificate](crate::Absence) that was [asked for](ToReplica::AttestAbsence).
    Absent(Serial, Signature),
    /// This replica has been [shown a block](ToReplica::Witness), and votes. One that does not vote says nothing.
    Witnessed,
    /// Only release 0.2.0 sent this. It keeps the later variants' numbers.
    Lapsed(Serial, LapseAnswer),
    /// The amendments that the client lacks. They come before any proof that needs them.
    Amended(Box<Enactment>),
    /// A new block's decisions for the cooperatives that this client follows. It is [read](Self::from_frame) as [`Self::Decisions`].
    Groups {
        /// Proof that the block is final.
        finality: Finality,
        /// At most [`MAX_ITEMS`] decisions in all.
        groups: Vec<DecisionGroup>,
    },
    /// Keys that cooperatives have replaced.
    Rekeys(RekeyNews),
    /// The answer to a [question for a list of accounts](ToReplica::List).
    Listing(Serial, Box<ListingProof>),
    /// The answer to the [question for a block that the replica lacks](ToReplica::Shown).
    Shown(Box<Certified>),
    /// The replica's height, and all the jumps that it knows of, or none if the [asker](ToReplica::Jumps) has the same.
    Jumps(Serial, u64, Vec<Jump>),
    /// The answer to a [question about once-keys](ToReplica::OnceKeys).
    OnceKeys(Serial, Box<OnceProof>),
    /// The answer to a [question about older clients](ToReplica::OlderClients): the cooperatives whose keys those
    /// have, and whether one has the auditor's. It is only the replica's word.
    OlderClients(Vec<CooperativeId>, bool),
    /// Like [`Self::Never`], for cooperatives that have moved: as of this epoch, this shard's history lacks these ids and it will
    /// never decide them. Another of their homes may have.
    NotHere(u32, Vec<RequestKey>),
    /// The answer of a cooperative's former home to a question about entries. It has no count to give.
    FormerEntries(Serial, Vec<ExtractProof>),
    /// The answer to a [question about a move](ToReplica::Moving).
    Moving(Serial, MoveReport),
    /// The answer to a [question for a position](ToReplica::Position).
    Position(Serial, Box<CountProof>),
    /// The answer to a [question for a trail](ToReplica::Trail): its first entries, or none if the first cannot be proved alone.
    Trail(Serial, Vec<EntryProof>),
}

impl ToClient {
    /// Decodes a replica's frame. In place of groups it gives each of their decisions with a path of its own.
    pub fn from_frame(frame: &[u8]) -> Result<Self, DecodeError> {
        let (finality, groups) = match decode(frame)? {
            Self::Groups { finality, groups } => (finality, groups),
            other => return Ok(other),
        };
        let fits = groups.iter().map(|group| group.decisions.len()).sum::<usize>() <= MAX_ITEMS;
        let proofs = fits.then(|| DecisionGroup::proofs(&groups)).flatten();
        let proofs = proofs.ok_or_else(|| io::Error::other("no block has such groups"))?;
        Ok(Self::Decisions { finality, proofs })
    }
}

/// A replica's word on how far its shard is with copying and moving one cooperative. Any client may ask, so it has no count of accounts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct MoveReport {
    /// The epoch of the final block that the rest is of.
    pub epoch: u32,
    /// The share of its accounts that the source has sent.
    pub sent_percent: u8,
    /// Whether the source has sent all, or the destination has found that it has all.
    pub is_copied: bool,
    /// Whether the destination has found that its copy differs from the source's state, which takes a bug.
    pub differs: bool,
    /// How many tries at a move have ended without one, in this epoch's latest round.
    pub failed_tries: u32,
    /// Whether the cooperative has moved, and this shard has yet to hear that it has arrived.
    pub is_awaited: bool,
}

/// Which entries are wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct EntriesRequest {
    /// Of one of this client's cooperatives; of any, for the auditor.
    pub series: Series,
    /// The number of the last entry that is not wanted.
    pub after: u64,
    /// The number of the last entry that is wanted, which is above `after`.
    pub until: u64,
    /// Whether to wait up to [`ENTRIES_WAIT`] for a later one, if there is none.
    pub wait: bool,
    /// How many times the question is asked again without a word, for as long as each answer brings
    /// the reader up to date. See [`Excerpt::sequel`].
    pub sequels: u8,
}

/// A **trail**: an entry, the one that its [link](crate::Entry::previous) points to, and so on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct TrailRequest {
    /// One of this client's cooperatives; any, for the auditor.
    pub cooperative: CooperativeId,
    /// The number of the entry to begin with.
    pub newest: u64,
    /// The number of the last entry that is not wanted.
    pub after: u64,
    /// The most entries that are wanted. More than [`MAX_TRAIL`] are never sent.
    pub most: u8,
}

/// Some of a cooperative's entries.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Excerpt {
    /// How many it has had, as of the replica's latest final block.
    pub latest: CountProof,
    /// The extract that has the first entry wanted, if there is such an entry, and some of those
    /// that follow it. There is none if [another shard](crate::Departure) has that entry.
    pub extracts: Vec<ExtractProof>,
}

impl Excerpt {
    /// The question that both ends take as asked next, under the same serial, once this has answered `request`.
    pub fn sequel(&self, request: EntriesRequest) -> Option<EntriesRequest> {
        let last = self.extracts.last().map(|proof| &proof.extract);
        let end = last.map(|it| it.first.saturating_add(it.lines.len() as u64).saturating_sub(1));
        let after = end.unwrap_or(0).max(request.after);
        let sequels = request.sequels.checked_sub(1)?;
        (request.wait && after >= self.latest.resident.count(request.series))
            .then_some(EntriesRequest { after, sequels, ..request })
    }
}

/// A replica's account of itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Status {
    /// Its latest final block, unless that is genesis.
    pub tip: Option<Certified>,
    /// The leaves under that block's [`crate::Header::streams`], or none.
    pub streams: Vec<StreamHead>,
    /// What is under that block's [`crate::Header::books`].
    pub books: BookRoots,
    /// The view that it is in.
    pub view: u64,
    /// Whether it has caught up and takes part in consensus.
    pub voting: bool,
    /// For each seat, the latest view in which it has heard that replica vote for a block.
    pub heard_voting_in: [u64; REPLICAS],
    /// What its own clock shows, in milliseconds since the Unix epoch.
    pub clock_ms: u64,
    /// A proof against each peer that it has caught, in their order.
    pub equivocations: Vec<Equivocation>,
    /// What it has seen its shard do.
    pub work: Work,
    /// The cooperatives that it has lately held back, of those that the asker may read.
    pub held_back: Vec<(CooperativeId, Hindrance)>,
    /// A bit for each seat whose learner has just told it that it is ready to vote, and above those [`Self::NO_ROOM`].
    pub ready_nominees: u8,
    /// The proof, if it has found that its shard has forked.
    pub fork: Option<Box<Fork>>,
    /// Those that count in its final state, of the asker's cooperatives.
    pub rekeys: Vec<Rekey>,
    /// What it runs.
    pub program: Program,
}

/// Why a replica holds a cooperative back, mildest first.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserializeBounded,
    serde::Serialize
)]
#[serde(rename_all = "snake_case")]
pub enum Hindrance {
    /// Blocks have had no room for some of its requests.
    BlocksFull,
    /// It has had its share of the replica's time.
    OverShare,
    /// It has sent more than its queue holds, and the excess was dropped.
    QueueFull,
}

impl Hindrance {
    /// How many there are. A [`Status`] names each at most once for a cooperative.
    const KINDS: usize = Self::QueueFull as usize + 1;
}

impl Status {
    /// The flag of a replica that proposes no request, since it has no room for more history until its store takes some.
    pub const NO_ROOM: u8 = 1 << REPLICAS;

    /// Whether it lacks that flag.
    pub fn has_room(&self) -> bool {
        self.ready_nominees & Self::NO_ROOM == 0
    }

    /// Its tip with `books`, unless those are false.
    pub fn certified_books(&self) -> Option<CertifiedBooks> {
        let books = CertifiedBooks { certified: self.tip.clone()?, roots: self.books };
        books.check().is_ok().then_some(books)
    }

    /// Whether one of its lists is longer than a correct replica's can be, or its version is not plain.
    pub fn is_padded(&self, network: &Network) -> bool {
        self.held_back.len() > network.manifest().cooperatives.len() * Hindrance::KINDS
            || self.streams.len() > network.shards().len()
            || self.equivocations.len() > crate::REPLICAS
            || !self.program.is_plain()
    }

    /// Checks that `streams` are those of `tip`, which the caller must also verify.
    pub fn check_streams(&self, network: &Network) -> Result<(), ProofError> {
        let root = || Tree::new(StreamHead::leaves(self.streams.iter().copied())).root();
        let are_proved = self.tip.as_ref().is_some_and(|Certified { header, .. }| {
            network.at(header.epoch()).is_ok_and(|then| then.shards().len() == self.streams.len())
                && header.streams == root()
        });
        if are_proved || self.streams.is_empty() { Ok(()) } else { Err(ProofError::Path) }
    }
}

/// Which part of which snapshot is wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub enum ChunkRequest {
    /// The first chunk of any snapshot at this height or later.
    Start {
        /// The oldest block that will do.
        min_height: u64,
    },
    /// A further chunk of the snapshot that an earlier answer began.
    Continue {
        /// That snapshot's height.
        height: u64,
        /// How many of its bytes have arrived.
        offset: u64,
    },
}

/// Part of a shard's state. It is checked when it is whole, against the roots in `certified`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Chunk {
    /// The block after which the snapshot was taken.
    pub certified: Certified,
    /// The length of the whole snapshot.
    pub total_bytes: u64,
    /// Where in it these bytes belong.
    pub offset: u64,
    /// [`CHUNK_BYTES`] of it, or the rest.
    pub bytes: Vec<u8>,
}
