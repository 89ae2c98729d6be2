//! What convinces a replica that a [`Delivery`] is part of its source's stream.
//!
//! A replica that votes to finalize a block [tags](crate::Tags) the [head](TaggedHead) of each stream that has news.
//! Five true tags are five votes to finalize that view's block, and three of them say truly what its head is.
//! So whoever has those needs no header, path or certificate.
//!
//! | Who | Gets | Checks |
//! |---|---|---|
//! | The leader | The whole [`SliceProof`], with everyone's tags | Its own tags. If too few are true, also the path, and a signature for each that is missing |
//! | A follower | An [`Excerpt`], with only its own tags | Those. If they fail it asks for the whole |

use std::{iter::zip, sync::Arc};

use borsh::{BorshDeserializeBounded, BorshSerialize};

use crate::{
    Batch, Delivery, Digest, Domain, Header, InvalidInputs, Network, ProofError, QUORUM, REPLICAS,
    ShardId, SignatureBatch, SliceProof, StreamHead, TagKeys, Tags, leaders::Rotation,
};

const TAGGED_HEAD: Domain = Domain::new("tallyport head");

/// What a replica's tag tells another shard of a block that it has voted to finalize.
#[derive(Clone, Copy, Debug, BorshSerialize)]
pub struct TaggedHead {
    /// The block's format. In another, the same bytes are other messages.
    pub format: u32,
    /// Its epoch.
    pub epoch: u32,
    /// Its shard and view, and who proposes after it.
    pub rotation: Rotation,
    /// The shard that is told.
    pub receiver: ShardId,
    /// The head of the stream to that shard, with a link that is not sealed.
    pub head: StreamHead,
}

impl TaggedHead {
    /// That of one of a block's streams.
    pub fn new(header: &Header, receiver: ShardId, head: StreamHead) -> Self {
        let (format, epoch) = (header.format(), header.epoch());
        Self { format, epoch, rotation: header.into(), receiver, head }
    }

    /// What is tagged, for each head. Like a vote, it covers the signing id.
    pub fn digests(network: &Network, heads: impl IntoIterator<Item = Self>) -> Vec<Digest> {
        let signing_id = |it: Rotation| network.signing_id(it.shard, it.view);
        TAGGED_HEAD.hash_each(heads.into_iter().map(|head| (signing_id(head.rotation), head)))
    }
}

/// What comes with a delivery in a leader's plan.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub enum Evidence {
    /// It convinces anyone.
    Whole(Arc<SliceProof>),
    /// It convinces one replica, unless liars have spoiled its tags.
    Excerpt(Excerpt),
}

/// As much of a [`SliceProof`] as one replica needs whose tags are true.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Excerpt {
    /// [`SliceProof::link`].
    pub link: Digest,
    /// [`SliceProof::later`].
    pub later: Vec<Digest>,
    /// [`Header::time_ms`].
    pub time_ms: u64,
    /// [`Header::absent`].
    pub absent: u8,
    /// [`Header::beat_ms`].
    pub beat_ms: u16,
    /// That replica's tag from each of the source's.
    pub tags: [Option<u64>; REPLICAS],
}

impl From<SliceProof> for Evidence {
    fn from(proof: SliceProof) -> Self {
        Self::Whole(Arc::new(proof))
    }
}

impl Evidence {
    /// The whole proof, if this is one.
    pub fn whole(&self) -> Option<&Arc<SliceProof>> {
        if let Self::Whole(proof) = self { Some(proof) } else { None }
    }

    /// The least that may convince the replica with this index.
    pub fn for_replica(&self, index: u8) -> Self {
        let Some(proof) = self.whole().filter(|proof| proof.tags.len() >= QUORUM) else {
            return self.clone();
        };
        let Header { time_ms, absent, beat_ms, .. } = proof.certified.header;
        let (link, later, tags) = (proof.link, proof.later.clone(), proof.tags_for(index));
        Self::Excerpt(Excerpt { link, later, time_ms, absent, beat_ms, tags })
    }

    /// Where the source of its delivery was in its rotation.
    pub fn rotation(&self, &Delivery { source: shard, view, .. }: &Delivery) -> Rotation {
        match *self {
            Self::Whole(ref proof) => (&proof.certified.header).into(),
            Self::Excerpt(Excerpt { time_ms, absent, beat_ms, .. }) => {
                Rotation { shard, view, time_ms, absent, beat_ms }
            }
        }
    }

    /// The chain before its delivery, and the digests of the batches after it.
    pub fn chain(&self) -> (Digest, &[Digest]) {
        match self {
            Self::Whole(proof) => (proof.link, &proof.later),
            Self::Excerpt(excerpt) => (excerpt.link, &excerpt.later),
        }
    }

    /// Checks that each delivery was sent to `receiver`, but leaves any signatures to `batch`. They
    /// are hashed side by side.
    pub(crate) fn check_each(
        network: &Network,
        receiver: ShardId,
        deliveries: &[Delivery],
        evidence: &[Self],
        keys: Option<&TagKeys>,
        batch: &mut SignatureBatch,
    ) -> Result<(), InvalidInputs> {
        let batches = deliveries.iter().flat_map(|delivery| &delivery.batches);
        let mut digests = Batch::digests(batches.map(Arc::as_ref)).into_iter();
        let heads = zip(deliveries, evidence).map(|(delivery, evidence)| {
            let own = digests.by_ref().take(delivery.batches.len());
            let (head, rotation) =
                (delivery.head(own, evidence.chain()), evidence.rotation(delivery));
            let format = network.at(delivery.epoch)?.format();
            Ok(TaggedHead { format, epoch: delivery.epoch, rotation, receiver, head })
        });
        let heads = heads.collect::<Result<Vec<_>, ProofError>>()?;
        let tagged = TaggedHead::digests(network, heads);
        for ((delivery, evidence), digest) in zip(zip(deliveries, evidence), tagged) {
            if delivery.sent != delivery.end().saturating_add(evidence.chain().1.len() as u64) {
                return Err(ProofError::Path.into());
            }
            evidence.whole().map_or(Ok(()), |proof| proof.check_form(network, delivery))?;
            let then = network.at(delivery.epoch)?;
            let keys = keys.filter(|keys| keys.are_of(delivery.source, then));
            let taggers = keys.map_or(0, |keys| evidence.true_taggers(delivery, &digest, keys));
            if (taggers.count_ones() as usize) < QUORUM {
                let proof = evidence.whole().ok_or(InvalidInputs::Unproved)?;
                proof.check_beside(taggers, network, receiver, delivery, batch)?;
            }
        }
        Ok(())
    }

    /// A bit for each replica of the source whose tag is true.
    fn true_taggers(&self, delivery: &Delivery, digest: &Digest, keys: &TagKeys) -> u8 {
        let tags = match self {
            Self::Whole(proof) => proof.tags_for(keys.index()),
            Self::Excerpt(excerpt) => excerpt.tags,
        };
        let is_true = |&(sender, tag): &(_, Option<u64>)| {
            tag.is_some_and(|tag| keys.is_by_replica(sender, digest, &Tags([tag; REPLICAS])))
        };
        delivery.source.replicas().zip(tags).filter(is_true).map(|(it, _)| 1 << it.index).sum()
    }
}
