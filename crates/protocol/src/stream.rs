//! How [`Message`]s get from one shard to another, and how they are proved.
//!
//! Each ordered pair of shards has one stream: numbered batches of messages, chained by hash.
//! Every header commits to the head of each chain, so *any* later certificate proves *every*
//! earlier batch. A sender keeps no old headers, the newest slice makes all older ones needless,
//! and a block checks one certificate per source however far behind it is.

use std::{iter::zip, slice::from_ref, sync::Arc};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use rand::CryptoRng;

use crate::{
    Certified, Credit, Digest, Domain, Evidence, Message, Network, ProofError, QUORUM, REPLICAS,
    Salt, ShardId, SignatureBatch, TagKeys, TaggedHead, Tags,
    merkle::{self, Path},
};

const BATCH: Domain = Domain::new("tallyport batch");
const LINK: Domain = Domain::new("tallyport stream link");
const HEAD: Domain = Domain::new("tallyport stream head");

/// Messages that one block sent to one shard: the unit that a stream numbers and delivers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct Batch {
    /// The messages, in order.
    pub messages: Vec<Message>,
    /// The net amount that all of the stream's commits so far, these included, add to the
    /// receiver's accounts. It lets an audit tell money in flight from money gone.
    pub paid: i128,
}

impl Batch {
    /// No batch weighs more, so any batch fits any block.
    pub const MAX_WEIGHT: u32 = 2_000;

    /// The batch's digest.
    pub fn digest(&self) -> Digest {
        BATCH.hash(self)
    }

    /// The digest of each batch.
    pub fn digests<'a>(batches: impl Iterator<Item = &'a Self>) -> Vec<Digest> {
        BATCH.hash_each(batches)
    }

    /// The commits on standing votes among its messages.
    pub fn credits(&self) -> impl Iterator<Item = &Credit> {
        self.messages.iter().filter_map(|message| match message {
            Message::Credit(credit) => Some(credit),
            _ => None,
        })
    }

    /// The weight of its messages.
    pub fn weight(&self) -> u32 {
        self.messages.iter().map(Message::weight).sum()
    }
}

/// Where one shard stands with another: the leaf under [`crate::Header::streams`] at the other's
/// position.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct StreamHead {
    /// Batches sent to it.
    pub sent: u64,
    /// The hash chain over them, [sealed](Self::seal) with its blind, since any cooperative may see this.
    pub link: Digest,
    /// Batches taken from it. This is the acknowledgement.
    pub received: u64,
}

impl StreamHead {
    /// The chain after one more batch.
    pub fn extend(link: Digest, batch: Digest) -> Digest {
        LINK.hash(&(link, batch))
    }

    /// The same for each of several chains, with its next batch.
    pub fn extend_each(links: &[[Digest; 2]]) -> Vec<Digest> {
        LINK.hash_pairs(links)
    }

    /// What a head shows of a chain.
    pub fn seal(link: Digest, blind: Digest) -> Digest {
        merkle::parent(&link, &blind)
    }

    /// The same for each of a shard's chains, in the order of their receivers.
    pub fn seal_each(links: &[Digest], salt: Salt) -> Vec<Digest> {
        let pairs = zip(links, salt.blinds(links)).map(|(&link, blind)| [link, blind]);
        let mut sealed = Vec::with_capacity(links.len());
        merkle::each_parent(pairs, |some| sealed.extend_from_slice(some));
        sealed
    }

    /// The leaf.
    pub fn leaf(&self) -> Digest {
        HEAD.hash(self)
    }

    /// The leaf of each head.
    pub fn leaves(heads: impl Iterator<Item = Self>) -> Vec<Digest> {
        HEAD.hash_each(heads)
    }
}

/// Consecutive batches of a stream, as a block's input.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct Delivery {
    /// The shard that sent them.
    pub source: ShardId,
    /// The number of the first, from 0.
    pub first: u64,
    /// The batches; none, if this only acknowledges.
    pub batches: Vec<Arc<Batch>>,
    /// How many batches the source has taken from the receiver.
    pub acknowledged: u64,
    /// How many it had sent by then. That is more than [`Self::end`] if the slice was cut short.
    pub sent: u64,
    /// The view of the source's final block that proves all this. The receiver keeps it, as a
    /// witness that the source must not go on without that block.
    pub view: u64,
    /// That block's epoch. The receiver must have reached it.
    pub epoch: u32,
}

impl Delivery {
    /// How many of its messages are [steps of transfers](Message::is_of_a_transfer).
    pub fn transfers(&self) -> usize {
        self.batches.iter().flat_map(|it| &it.messages).filter(|it| it.is_of_a_transfer()).count()
    }

    /// Whether its source has been halted or has begun another term since, and must prove these batches again.
    pub fn is_outdated(&self, network: &Network) -> bool {
        self.epoch < network.term_epoch(self.source) || network.is_halted(self.source)
    }

    /// The number of the batch after these.
    pub fn end(&self) -> u64 {
        self.first.saturating_add(self.batches.len() as u64)
    }

    /// The weight of its batches.
    pub fn weight(&self) -> u32 {
        self.batches.iter().map(|batch| batch.weight()).sum()
    }

    /// The head that it leads to, given its batches' digests, the chain before them and the digests after.
    pub(crate) fn head(
        &self,
        own: impl Iterator<Item = Digest>,
        (link, later): (Digest, &[Digest]),
    ) -> StreamHead {
        let link = own.chain(later.iter().copied()).fold(link, StreamHead::extend);
        let sent = self.end().saturating_add(later.len() as u64);
        StreamHead { sent, link, received: self.acknowledged }
    }
}

/// Proof that a delivery is part of its source's stream.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct SliceProof {
    /// Any final header of the source since the delivery's last batch was sent.
    pub certified: Certified,
    /// The chain before the delivery's first batch.
    pub link: Digest,
    /// The digests of the batches after its last, up to that header.
    pub later: Vec<Digest>,
    /// The [blind](crate::Salt) of the chain up to that header.
    pub blind: Digest,
    /// The path from the stream's head to that header.
    pub path: Path,
    /// Tags on the stream's [head](crate::TaggedHead), each with the index of its sender. A quorum
    /// of them says to one replica what the path and the certificate say to anyone.
    pub tags: Vec<(u8, Tags)>,
}

impl SliceProof {
    /// Checks that `delivery` was sent to `receiver`, but leaves the signatures to `batch`.
    pub fn check(
        &self,
        network: &Network,
        receiver: ShardId,
        delivery: &Delivery,
        batch: &mut SignatureBatch,
    ) -> Result<(), ProofError> {
        self.check_beside(0, network, receiver, delivery, batch)
    }

    /// The same, given a bit for each replica whose tag on the delivery's head is true. It takes only
    /// as many others' signatures as make a quorum with those.
    pub(crate) fn check_beside(
        &self,
        taggers: u8,
        network: &Network,
        receiver: ShardId,
        delivery: &Delivery,
        batch: &mut SignatureBatch,
    ) -> Result<(), ProofError> {
        self.check_form(network, delivery)?;
        let digests = Batch::digests(delivery.batches.iter().map(Arc::as_ref));
        let head = delivery.head(digests.into_iter(), (self.link, &self.later));
        let leaf = StreamHead { link: StreamHead::seal(head.link, self.blind), ..head }.leaf();
        if head.sent != delivery.sent
            || self.path.root(leaf, receiver.0.into()) != Some(self.certified.header.streams)
        {
            return Err(ProofError::Path);
        }
        let Certified { header, certificate } = &self.certified;
        self.certified.check(network, delivery.source, &mut SignatureBatch::default())?;
        let (then, vote) = (network.at(header.epoch())?, header.finalize_vote().digest(network));
        let others = certificate.signed().filter(|(index, _)| taggers & 1 << index == 0);
        for (index, signature) in others.take(QUORUM.saturating_sub(taggers.count_ones() as usize))
        {
            let signer = then.replica(header.shard.replica(index)).ok_or(ProofError::Signers)?;
            batch.push(&signer.key, vote, signature);
        }
        Ok(())
    }

    /// Checks all that takes no hashing: that its header is the one that `delivery` names, and that
    /// it is no longer than a true proof.
    pub(crate) fn check_form(
        &self,
        network: &Network,
        delivery: &Delivery,
    ) -> Result<(), ProofError> {
        let Self { certified, path, tags, .. } = self;
        if delivery.view != certified.header.view
            || delivery.epoch != certified.header.epoch()
            // Another format's header vouches for the same bytes as other messages.
            || certified.header.format() != network.at(delivery.epoch)?.format()
            || path.0.len() > u16::BITS as usize
        {
            return Err(ProofError::Path);
        }
        if certified.header.shard != delivery.source {
            return Err(ProofError::Shard);
        }
        if tags.len() > REPLICAS {
            return Err(ProofError::Signers);
        }
        Ok(())
    }

    /// One receiving replica's tag from each of the source's.
    pub(crate) fn tags_for(&self, index: u8) -> [Option<u64>; REPLICAS] {
        std::array::from_fn(|sender| {
            let (_, tags) = self.tags.iter().find(|(it, _)| usize::from(*it) == sender)?;
            Some(tags.0[usize::from(index)])
        })
    }
}

/// A delivery with its proof, as it travels between shards.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Slice {
    /// The batches.
    pub delivery: Delivery,
    /// Their proof.
    pub proof: SliceProof,
}

impl Slice {
    /// What its tags are on, if it is true.
    pub fn tagged_head(&self, receiver: ShardId) -> TaggedHead {
        let Self { delivery, proof } = self;
        let digests = delivery.batches.iter().map(|batch| batch.digest());
        let head = delivery.head(digests, (proof.link, &proof.later));
        TaggedHead::new(&proof.certified.header, receiver, head)
    }

    /// Whether the replica with these keys, or else any, would vote for a block with this slice.
    pub fn convinces(
        &self,
        network: &Network,
        receiver: ShardId,
        keys: Option<&TagKeys>,
        rng: &mut impl CryptoRng,
    ) -> bool {
        let (delivery, evidence) = (from_ref(&self.delivery), [self.proof.clone().into()]);
        let mut batch = SignatureBatch::default();
        Evidence::check_each(network, receiver, delivery, &evidence, keys, &mut batch).is_ok()
            && batch.verify(rng)
    }

    /// Cuts the slice down to start at batch `next` and to weigh at most `room`, keeping its proof
    /// true. Nothing is left of earlier batches, not even their digests. Returns `None` if it starts
    /// after `next`, or if fewer batches had been sent.
    pub fn trimmed(&self, next: u64, mut room: u32) -> Option<Self> {
        let Self { delivery, proof } = self;
        let stale = usize::try_from(next.checked_sub(delivery.first)?).ok()?;
        let (passed, later) =
            proof.later.split_at_checked(stale.saturating_sub(delivery.batches.len()))?;
        let (stale, fresh) = delivery.batches.split_at(stale - passed.len());
        let mut fits = |batch: &Batch| room.checked_sub(batch.weight()).map(|left| room = left);
        let (kept, cut) = fresh.split_at(fresh.iter().map_while(|batch| fits(batch)).count());
        let digest = |batch: &Arc<Batch>| batch.digest();
        let earlier = stale.iter().map(digest).chain(passed.iter().copied());
        Some(Self {
            delivery: Delivery { first: next, batches: kept.to_vec(), ..*delivery },
            proof: SliceProof {
                certified: proof.certified.clone(),
                link: earlier.fold(proof.link, StreamHead::extend),
                later: cut.iter().map(digest).chain(later.iter().copied()).collect(),
                blind: proof.blind,
                path: proof.path.clone(),
                tags: proof.tags.clone(),
            },
        })
    }
}
