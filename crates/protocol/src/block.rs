//! Blocks, and the gate that their inputs pass on the way to the state machine.

use std::{borrow::Cow, io, ops::Deref};

use borsh::{BorshDeserializeBounded, BorshSerialize, Budget};
use rand::CryptoRng;

use crate::{
    AmendmentError, Delivery, Digest, Domain, Evidence, Frame, Header, Malformed, Network,
    ProofError, REPLICAS, Request, Salt, ShardId, SignatureBatch, SignedRequest, Step, TagKeys,
};

const INPUTS: Domain = Domain::new("tallyport inputs");

/// A random number that a replica draws when it starts. A final block that carries it was proposed
/// after everything that the replica may have signed and forgotten.
pub type Nonce = [u8; 16];

/// What a block gives the state machine.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Inputs {
    /// What the block changes of the network, as it ends.
    pub amendment: Option<Box<Step>>,
    /// At most one from each other shard, ascending by source.
    pub deliveries: Vec<Delivery>,
    /// Frames whose home is this shard. Any will do, in any order and however often.
    pub frames: Vec<Frame>,
    /// Requests that debit this shard from another home. Any will do, up to [`Self::preview_limit`]:
    /// the state machine checks their signatures.
    pub previews: Vec<SignedRequest>,
    /// The nonces of replicas that wait to rejoin. The state machine ignores them.
    pub nonces: Vec<Nonce>,
    /// How far the block's time is [ahead](Header::ahead_of_ms) of its leader's date. Any figure
    /// will do, and the ledger takes no more of it than could be true. It only keeps a liar's date from lengthening a standing vote's lease.
    pub ahead_ms: u16,
    /// The latest view that ended over a lease ago, by its leader's monotonic clock. No lease counts
    /// from a sending in that view or before. Any figure will do, since voters go by their own.
    pub stale_view: u64,
    /// What blinds the block's trees. Any will do: a liar that chooses a poor one could as well tell
    /// all that it hides.
    pub salt: Salt,
    /// From format 4, a reading of its leader's monotonic clock, which tells a jump of the date from time
    /// that has passed. Any figure will do, or none, since no deadline goes by fewer than f + 1 leaders.
    pub stopwatch_ms: Option<u64>,
}

/// The first byte says which of the two options follow. So inputs without a reading have the bytes of format 2.
impl BorshSerialize for Inputs {
    fn serialize<W: io::Write>(&self, out: &mut W) -> io::Result<()> {
        let Self { amendment, deliveries, frames, previews, nonces, stopwatch_ms, .. } = self;
        (u8::from(amendment.is_some()) | u8::from(stopwatch_ms.is_some()) << 1).serialize(out)?;
        amendment.iter().try_for_each(|it| it.serialize(out))?;
        (deliveries, frames, previews, nonces).serialize(out)?;
        (self.ahead_ms, self.stale_view, self.salt).serialize(out)?;
        stopwatch_ms.iter().try_for_each(|it| it.serialize(out))
    }
}

impl BorshDeserializeBounded for Inputs {
    fn deserialize_bounded_alloc<R: io::Read>(
        reader: &mut R,
        budget: &mut Budget,
    ) -> io::Result<Self> {
        let flags @ 0..4 = u8::deserialize_bounded_alloc(reader, budget)? else {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "inputs have unknown parts"));
        };
        let amendment = (flags & 1 != 0).then(|| Box::deserialize_bounded_alloc(reader, budget));
        let amendment = amendment.transpose()?;
        let (deliveries, frames, previews, nonces, ahead_ms, stale_view, salt) =
            BorshDeserializeBounded::deserialize_bounded_alloc(reader, budget)?;
        let stopwatch_ms = (flags & 2 != 0).then(|| u64::deserialize_bounded_alloc(reader, budget));
        Ok(Self {
            amendment,
            deliveries,
            frames,
            previews,
            nonces,
            ahead_ms,
            stale_view,
            salt,
            stopwatch_ms: stopwatch_ms.transpose()?,
        })
    }
}

/// A block as it is kept. The proofs of its deliveries travel with the proposal and are then
/// dropped: once a quorum has voted for the block, its votes vouch for them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Block {
    /// Its header.
    pub header: Header,
    /// Its inputs.
    pub inputs: Inputs,
}

/// Why a replica does not vote for a block.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what its variant means")]
pub enum InvalidInputs {
    #[error("the block is too large")]
    TooLarge,
    #[error("its deliveries are not one from each source, in order, each with a proof")]
    Deliveries,
    #[error("a delivery has too few true tags, and came without its certificate")]
    Unproved,
    #[error("it has a stopwatch's reading before format 4")]
    Stopwatch,
    #[error(transparent)]
    Malformed(#[from] Malformed),
    #[error(transparent)]
    Proof(#[from] ProofError),
    #[error("its amendment is refused: {0}")]
    Amendment(#[from] AmendmentError),
}

/// A value whose signatures and proofs have been checked, here or by a quorum.
#[derive(Clone, Debug)]
pub struct Verified<T> {
    value: T,
    /// What the checks have worked out on their way, if they were made here.
    found: Option<Found>,
}

#[derive(Clone, Debug)]
struct Found {
    request_digests: Vec<Digest>,
    weight: u32,
}

impl<T> Verified<T> {
    /// Takes a value on the word of a quorum: it is part of a notarized or final block, so correct
    /// replicas have checked it.
    pub fn vouched_by_quorum(value: T) -> Self {
        Self { value, found: None }
    }
}

impl Verified<&Inputs> {
    /// The digest of each of their [requests](Inputs::requests).
    pub fn request_digests(&self, network: &Network) -> Cow<'_, [Digest]> {
        let hash = || Request::digests(network, self.value.requests().map(|it| &it.request)).into();
        self.found.as_ref().map_or_else(hash, |it| Cow::Borrowed(&it.request_digests[..]))
    }

    /// [`Inputs::weight`].
    pub fn weight(&self) -> u32 {
        self.found.as_ref().map_or_else(|| self.value.weight(), |it| it.weight)
    }
}

impl<T> Deref for Verified<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl Inputs {
    /// The digest that [`Header::inputs`] holds.
    pub fn digest(&self) -> Digest {
        INPUTS.hash(self)
    }

    /// The same, with the encoding that it is the hash of.
    pub fn digest_and_encoding(&self) -> (Digest, Vec<u8>) {
        INPUTS.hash_and_encoding(self)
    }

    /// The requests in its frames, whether or not they start.
    pub fn requests(&self) -> impl Iterator<Item = &SignedRequest> + Clone {
        self.frames.iter().flat_map(Frame::requests)
    }

    /// The weight of its frames and deliveries.
    pub fn weight(&self) -> u32 {
        self.frame_weight().saturating_add(self.delivery_weight())
    }

    fn frame_weight(&self) -> u32 {
        self.frames.iter().map(Frame::weight).fold(0, u32::saturating_add)
    }

    /// The weight of its deliveries.
    pub fn delivery_weight(&self) -> u32 {
        self.deliveries.iter().map(Delivery::weight).sum()
    }

    /// The work of a preview, in legs. Its signatures are checked one at a time.
    pub fn preview_cost(signed: &SignedRequest) -> u32 {
        let signatures = (signed.signatures.len() as u32).max(1);
        signed.frame_weight().saturating_add(signatures.saturating_mul(32))
    }

    /// The most that a block's previews may cost.
    pub fn preview_limit(network: &Network) -> u32 {
        network.rules().block_weight / 4
    }

    /// Checks every limit, proof and signature, the signatures all in one batch.
    pub fn verify(
        &self,
        network: &Network,
        shard: ShardId,
        proofs: &[Evidence],
        rng: &mut impl CryptoRng,
    ) -> Result<Verified<&Self>, InvalidInputs> {
        self.verify_tagged(network, shard, proofs, None, rng)
    }

    /// The same, but skips the signatures that [tags](crate::Tags) for `keys` stand in for.
    pub fn verify_tagged(
        &self,
        network: &Network,
        shard: ShardId,
        proofs: &[Evidence],
        keys: Option<&TagKeys>,
        rng: &mut impl CryptoRng,
    ) -> Result<Verified<&Self>, InvalidInputs> {
        self.verify_with(network, shard, proofs, [keys, keys], rng)
    }

    /// The same, but tags stand in only for the slices' certificates. History keeps the frames'
    /// signatures, so a leader checks those.
    pub fn verify_as_leader(
        &self,
        network: &Network,
        shard: ShardId,
        proofs: &[Evidence],
        keys: Option<&TagKeys>,
        rng: &mut impl CryptoRng,
    ) -> Result<Verified<&Self>, InvalidInputs> {
        self.verify_with(network, shard, proofs, [keys, None], rng)
    }

    fn verify_with(
        &self,
        network: &Network,
        shard: ShardId,
        proofs: &[Evidence],
        [for_slices, for_frames]: [Option<&TagKeys>; 2],
        rng: &mut impl CryptoRng,
    ) -> Result<Verified<&Self>, InvalidInputs> {
        let Self { deliveries, frames, previews, nonces, .. } = self;
        let limit = network.rules().block_weight;
        let (frame_weight, delivery_weight) = (self.frame_weight(), self.delivery_weight());
        if frame_weight > limit
            || delivery_weight > limit
            || previews.iter().map(Self::preview_cost).fold(0, u32::saturating_add)
                > Self::preview_limit(network)
            || previews.iter().flat_map(|it| &it.evidence).any(|it| !it.is_allowed_in(network))
            || nonces.len() > REPLICAS
        {
            return Err(InvalidInputs::TooLarge);
        }
        if self.stopwatch_ms.is_some() && !network.has_format_4() {
            return Err(InvalidInputs::Stopwatch);
        }
        previews.iter().try_for_each(|it| it.request.check_format(network))?;
        if proofs.len() != deliveries.len()
            || !deliveries.is_sorted_by(|a, b| a.source < b.source)
            || deliveries.iter().any(|delivery| delivery.source == shard)
        {
            return Err(InvalidInputs::Deliveries);
        }
        // A later epoch's messages could name a cooperative that this shard has yet to admit.
        if deliveries.iter().any(|it| it.epoch > network.epoch() || it.is_outdated(network)) {
            return Err(ProofError::Epoch.into());
        }
        self.amendment.iter().try_for_each(|step| step.check(network, rng))?;
        let mut batch = SignatureBatch::default();
        Evidence::check_each(network, shard, deliveries, proofs, for_slices, &mut batch)?;
        let request_digests = Frame::check_each(frames, network, shard, for_frames, &mut batch)?;
        let found =
            Some(Found { request_digests, weight: frame_weight.saturating_add(delivery_weight) });
        let verified = batch.verify(rng).then_some(Verified { value: self, found });
        verified.ok_or(ProofError::Signature.into())
    }
}
