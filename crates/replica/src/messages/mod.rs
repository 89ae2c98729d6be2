//! What replicas say to each other. Only slices, previews, relayed proofs and what is said of amendments, terms and [`Reach`] may come from another shard.

pub mod upgrade;

use std::{ops::Deref, sync::Arc};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use bytes::Bytes;
use parking_lot::Mutex;
use strum::{EnumDiscriminants, FromRepr};
use tallyport_archive::history::{Custody, Piece, Progress};
use tallyport_net::{ClientId, Links, Peer};
use tallyport_protocol::{
    Block, BlockDecisions, Certificate, CertifiedBooks, CooperativeId, DecisionProof, Digest,
    Enactment, Evidence, Finality, Frame, Header, Jump, Nonce, REPLICAS, RekeyNews, ReplicaId,
    RequestKey, ShardId, SignedRequest, SignedVote, Slice, SliceProof, Step, Tags,
    catalog::Index,
    encode,
    wire::{Chunk, ChunkRequest, ToClient},
    with_encoding,
};

use crate::Plan;
pub use crate::{
    chain::Reach,
    votes::{
        Finalization, Notarization,
        wire::{read_vote, write_vote},
    },
};

/// How a replica waits for the view that it is in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Waiting {
    /// That view.
    pub view: u64,
    /// Whether it would give up, but for peers that hold out.
    pub is_out_of_time: bool,
}

/// The weight that fits in a slice, whatever its messages are.
pub(crate) const SLICE_WEIGHT: u32 = 8_192;

/// The longest frame that a slice of that weight can need.
pub(crate) const SLICE_BYTES: usize = 2 << 20;

/// One of the consensus engine's three conversations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub enum Channel {
    /// Single votes.
    Votes,
    /// Quorums of votes.
    Certificates,
    /// Questions about missed certificates, and their answers.
    Resolver,
}

/// From one replica to another.
#[derive(Clone, Debug, BorshSerialize, BorshDeserializeBounded, EnumDiscriminants)]
#[strum_discriminants(name(Kind), vis(pub(crate)), derive(FromRepr))]
pub enum PeerMessage {
    /// The engine's own bytes.
    Engine(Channel, Vec<u8>),
    /// What a leader is about to execute.
    Plan(Arc<Plan>),
    /// The header that came of the sender's last plan. With that plan's inputs it is a block.
    Proposal(Box<Header>),
    /// Part of a stream, from its source or passed on within the receiving shard.
    Slice(Box<Slice>),
    /// Frames, passed on unchecked to a replica that will propose soon.
    Frames(Vec<Frame>),
    /// The sender has started, and will vote once this nonce is in a final block.
    Rejoin(Nonce),
    /// The answer to that: the view of the sender's latest final block.
    Tip(u64),
    /// Asks for a block that is not final yet.
    WantBlock(Digest),
    /// The answer to that. Empty ancestors may follow.
    Block(Arc<Block>),
    /// Asks for the final blocks after this height.
    WantChain(u64),
    /// The first of them, if there are any. The last has a certificate.
    Chain(Vec<(Arc<Block>, Option<Certificate>)>),
    /// The sender is further on, but its log does not reach back so far.
    Pruned,
    /// A stretch of history that the sender holds. The latest goes ahead of `Pruned`.
    Custody(Custody),
    /// Asks for part of a snapshot.
    WantChunk(ChunkRequest),
    /// The answer to that, if the sender can give one.
    Chunk(Option<Box<Chunk>>),
    /// Asks for the decisions numbered from the first up to the second.
    WantHistory(u64, u64),
    /// The first of their blocks, if the sender has it, and some that follow.
    History(Vec<BlockDecisions>),
    /// The sender has voted to finalize this view. Its tags on the head of each stream that is owed a slice.
    Tags(u64, Vec<(ShardId, Tags)>),
    /// A vote of the replica with this index, which may have shown the receiver another.
    Hearsay(u8, SignedVote),
    /// Asks for the index of the catalog that this segment carries, and that has this digest.
    WantIndex(u64, Digest),
    /// The answer to that, if the sender can give one.
    Index(Option<Index>),
    /// Asks how far the receiver has archived.
    WantArchived,
    /// The sender's store has every segment below this one.
    Archived(u64),
    /// What the sender's own clock shows, in milliseconds since the Unix epoch. It finds that a
    /// quorum's clocks have reached that date.
    Clock(u64),
    /// How many milliseconds the sender would add to the interval between blocks.
    Pressure(u16),
    /// Requests that debit the receiving shard, from their home or passed on within the receiving shard.
    Previews(Vec<SignedRequest>),
    /// From a relay in another shard: the proofs that it wants, in place of what it wanted before.
    Subscribe(Subscription),
    /// Some of those proofs.
    Proofs(Vec<Proofs>),
    /// Asks how much of this stretch of history the receiver holds. `Custody` is the answer.
    WantCustody(Custody),
    /// Asks for more of the long block whose first decision has this number.
    WantPiece(u64, Progress),
    /// The answer to that, if the sender can give one. A first piece answers `WantHistory`.
    Piece(Option<Box<Piece>>),
    /// A recent final block with work or a nonce in it. It follows a `Custody` that falls short.
    Landmark(Arc<Block>, Certificate),
    /// In place of `Clock`: what the sender's clock shows, and the other date that it finds a quorum's to have reached.
    FastClock(u64, u64),
    /// The sender is in a view that is late.
    Waiting(Waiting),
    /// Asks the leader of this view to send its block again.
    WantProposal(u64),
    /// The sender has started, and asks another shard how far its own had got.
    WantReach,
    /// The answer: how far it has seen the asker's shard get with it.
    Seen(Reach),
    /// The latest notarization that the sender has beyond its tip, for a peer that has started.
    Notarized(Box<Notarization>),
    /// The sender has started, and votes already. It has missed how the present view began.
    Back,
    /// About the end of format 1.
    Upgrade(upgrade::Message),
    /// The sender's epoch. Whoever is behind answers with its own.
    Epoch(u32),
    /// Amendments that the receiver may lack.
    Amended(Box<Enactment>),
    /// A motion that a client has submitted to the sender.
    Step(Box<Step>),
    /// The latest finalization that the sender has, which shows the term that it is in.
    Final(Box<Finalization>),
    /// Tells the leader of this view that the tags on its block's deliveries have failed.
    WantSliceProofs(u64),
    /// The answer: the whole proof of each of those deliveries.
    SliceProofs(u64, Vec<Arc<SliceProof>>),
    /// Keys that cooperatives have replaced.
    Rekeys(RekeyNews),
    /// Work waits for the block of this view.
    Prompt(u64),
    /// Only wire 8 has it, and it is ignored.
    Fenced(Box<CertifiedBooks>),
    /// Asks how far the receiver's history has been pruned.
    WantHorizon,
    /// The sender's segments below this one have been pruned.
    Horizon(u64),
    /// Asks another shard for its `Final`, if that is of the term which began in this epoch, or of a later one.
    WantTerm(u32),
    /// The digest of the [jumps](tallyport_protocol::Jumps) that the sender has.
    HasJumps(Digest),
    /// All of them, for a peer that may have other ones.
    Jumps(Vec<Jump>),
    /// Asks whether the receiver has given up this segment.
    WantGivenUp(u64),
    /// That segment, if neither the sender's store nor any peer has given it to the sender.
    GivenUp(Option<u64>),
    /// In place of a long `History`, from format 4 on: its blocks [as a segment has them](tallyport_archive::segment::pack).
    PackedHistory(Vec<u8>),
}

/// Which of a shard's proofs a relay wants.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Subscription {
    /// Those of all commits to come that these cooperatives submitted, ascending.
    pub cooperatives: Vec<CooperativeId>,
    /// Those of these commits of theirs, which may have been applied already.
    pub keys: Vec<RequestKey>,
}

/// Some of one block's decisions.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Proofs {
    /// Proof that the block is final.
    pub finality: Finality,
    /// The decisions.
    pub proofs: Vec<DecisionProof>,
}

impl Kind {
    /// The kind of message that a frame has, without decoding it.
    pub fn of(frame: &[u8]) -> Option<Self> {
        Self::from_repr(usize::from(*frame.first()?))
    }
}

impl PeerMessage {
    /// The two messages that propose a block, for whoever has the whole of it at once.
    pub fn proposal(Block { header, inputs }: Block, proofs: Vec<Evidence>) -> [Self; 2] {
        let Header { view, parent, time_ms, .. } = header;
        let plan = Plan { view, parent, time_ms, inputs, proofs };
        [Self::Plan(Arc::new(plan)), Self::Proposal(Box::new(header))]
    }
}

/// The encoding of a [`PeerMessage::Plan`] up to its proofs, which differ from one peer to the next.
pub(crate) struct EncodedPlan(Vec<u8>);

impl EncodedPlan {
    pub fn new(Plan { view, parent, time_ms, inputs, proofs: _ }: &Plan) -> Self {
        Self(encode(&(Kind::Plan as u8, view, parent, time_ms, inputs)))
    }

    /// The whole message.
    pub fn with(&self, proofs: &[Evidence]) -> Vec<u8> {
        with_encoding(proofs, |proofs| [&self.0, proofs].concat())
    }
}

/// A message that a part of the replica wants sent, and to whom.
#[must_use]
pub(crate) enum Envelope {
    /// To these replicas of our own shard, ourselves excepted.
    Peers(Vec<u8>, PeerMessage),
    /// To the rest of our own shard.
    Shard(PeerMessage),
    /// To these replicas of another shard.
    Outsiders(ShardId, Vec<u8>, PeerMessage),
    Client(ClientId, Box<ToClient>),
}

impl Envelope {
    pub fn to_peer(index: u8, message: PeerMessage) -> Self {
        Self::Peers(vec![index], message)
    }

    pub fn to_outsider(replica: ReplicaId, message: PeerMessage) -> Self {
        Self::Outsiders(replica.shard, vec![replica.index], message)
    }
}

/// Some frames.
#[derive(Clone, Copy, Default)]
pub(crate) struct Traffic {
    pub frames: u64,
    pub bytes: u64,
}

impl Traffic {
    pub fn since(self, earlier: Self) -> Self {
        Self { frames: self.frames - earlier.frames, bytes: self.bytes - earlier.bytes }
    }
}

/// Encodes and sends. It hides the type of the links, so that nothing else is compiled once for each.
#[derive(Clone)]
pub(crate) struct Post {
    me: ReplicaId,
    sent: Arc<Mutex<Traffic>>,
    links: Arc<dyn Links>,
}

/// All but sending is left to the links.
impl Deref for Post {
    type Target = dyn Links;

    fn deref(&self) -> &Self::Target {
        &*self.links
    }
}

impl Post {
    pub fn new(me: ReplicaId, links: impl Links) -> Self {
        Self { me, sent: Arc::default(), links: Arc::new(links) }
    }

    /// All that has been sent so far.
    pub fn sent(&self) -> Traffic {
        *self.sent.lock()
    }

    fn send(&self, to: Peer, frame: Bytes) {
        let mut sent = self.sent.lock();
        (sent.frames, sent.bytes) = (sent.frames + 1, sent.bytes + frame.len() as u64);
        drop(sent);
        self.links.send(to, frame);
    }

    pub fn to_client(&self, client: ClientId, message: &ToClient) {
        self.send(Peer::Client(client), encode(message).into());
    }

    pub fn deliver(&self, envelopes: impl IntoIterator<Item = Envelope>) {
        for envelope in envelopes {
            match envelope {
                Envelope::Peers(indices, message) => self.to_peers(indices, &message),
                Envelope::Shard(message) => self.to_shard(&message),
                Envelope::Outsiders(shard, indices, message) => {
                    let frame = Bytes::from(encode(&message));
                    for index in indices {
                        self.send(Peer::Replica(shard.replica(index)), frame.clone());
                    }
                }
                Envelope::Client(client, message) => self.to_client(client, &message),
            }
        }
    }

    /// Sends to these replicas of our own shard, ourselves excepted.
    pub fn to_peers(&self, indices: impl IntoIterator<Item = u8>, message: &PeerMessage) {
        let frame = Bytes::from(encode(message));
        for index in indices.into_iter().filter(|&index| index != self.me.index) {
            self.send(Peer::Replica(self.me.shard.replica(index)), frame.clone());
        }
    }

    /// Sends a peer a message that is encoded already.
    pub fn encoded_to_peer(&self, index: u8, frame: Vec<u8>) {
        self.send(Peer::Replica(self.me.shard.replica(index)), frame.into());
    }

    /// Sends to the rest of our own shard.
    pub fn to_shard(&self, message: &PeerMessage) {
        self.to_peers(0..REPLICAS as u8, message);
    }
}
