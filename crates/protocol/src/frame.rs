//! What a submitter signs: some of its requests, and the time by which home may start them.
//!
//! The signature covers the list of the items' digests. So a leader can leave any item out for 33
//! bytes, and the signature still holds for the others.

use std::{cell::LazyCell, io, slice};

use borsh::{BorshDeserializeBounded, BorshSerialize, Budget};

use crate::{
    Cooperative, CooperativeId, Digest, Domain, KeptFrame, Keyring, Malformed, Network, Request,
    SecretKey, ShardId, Signature, SignatureBatch, SignedRequest, TagKeys, Tagger, Tags,
    threads::Threads,
};

const ITEM: Domain = Domain::new("tallyport item");
const FRAME: Domain = Domain::new("tallyport frame");

/// One of a frame's requests.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
#[expect(
    clippy::large_enum_variant,
    reason = "nearly every item is whole, and a box would cost each an allocation"
)]
pub enum Item {
    /// The request itself.
    Whole(SignedRequest),
    /// Only the item's digest.
    LeftOut(Digest),
}

impl Item {
    /// The request, unless it is left out.
    pub fn whole(&self) -> Option<&SignedRequest> {
        match self {
            Self::Whole(signed) => Some(signed),
            Self::LeftOut(_) => None,
        }
    }

    /// What the frame's signature covers of it. If it is whole, its request's digest is the next of `bodies`.
    fn digest(&self, bodies: &mut impl Iterator<Item = Digest>) -> Digest {
        match self {
            Self::LeftOut(digest) => *digest,
            Self::Whole(SignedRequest { signatures, .. }) => {
                let body = bodies.next().expect("each request has a digest");
                if signatures.is_empty() { body } else { ITEM.hash(&(body, signatures)) }
            }
        }
    }

    /// What it takes of a frame and of a block, in legs.
    pub fn weight(&self) -> u32 {
        self.whole().map_or(1, SignedRequest::frame_weight)
    }
}

/// Requests of one cooperative under one signature and one deadline, which makes each an *attempt*.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize)]
pub struct Frame {
    /// Whose requests they are.
    pub submitter: CooperativeId,
    /// The shard that may start them.
    pub home: ShardId,
    /// Which of the submitter's keys signs.
    pub key_number: u32,
    /// No block starts them once home's clock has passed this. It is an elapsed time, and no date.
    pub start_by_ms: u64,
    /// From 1 to [`Self::MAX_ITEMS`], of at most [`Self::MAX_WEIGHT`] together.
    pub items: Vec<Item>,
    /// The submitter's, on the frame's [digest](Self::digest).
    pub signature: Signature,
    /// The submitter's tags on that digest, for home.
    pub tags: Option<Tags>,
}

/// An item is large, so a frame's list is made at its full length, and never moves.
impl BorshDeserializeBounded for Frame {
    fn deserialize_bounded_alloc<R: io::Read>(
        reader: &mut R,
        budget: &mut Budget,
    ) -> io::Result<Self> {
        let (submitter, home, key_number, start_by_ms) =
            <_>::deserialize_bounded_alloc(reader, budget)?;
        let count = u32::deserialize_bounded_alloc(reader, budget)? as usize;
        budget.charge_array::<Item>(count)?;
        let mut items = Vec::new();
        while items.len() < count {
            // A false length is believed only as far as a true frame's can go.
            let more = (count - items.len()).min(items.len().max(Self::MAX_ITEMS));
            items.reserve_exact(more);
            for _ in 0..more {
                items.push(Item::deserialize_bounded_alloc(reader, budget)?);
            }
        }
        let (signature, tags) = <_>::deserialize_bounded_alloc(reader, budget)?;
        Ok(Self { submitter, home, key_number, start_by_ms, items, signature, tags })
    }
}

impl Frame {
    /// The most items in a frame.
    pub const MAX_ITEMS: usize = 256;

    /// The most that they may weigh together, in legs.
    pub const MAX_WEIGHT: u32 = 2_000;

    /// How long a client gives home to start an attempt.
    pub const START_WITHIN_MS: u64 = 3_000;

    /// No block starts a frame whose deadline is further off than this.
    pub const MAX_LEAD_MS: u64 = 10_000;

    /// Signs requests of one cooperative, whose key this is, and tags them if there is a tagger.
    ///
    /// # Panics
    ///
    /// If there is no request, or the first one's submitter does not exist.
    pub fn sign(
        network: &Network,
        key: &SecretKey,
        tagger: Option<&Tagger>,
        start_by_ms: u64,
        requests: impl IntoIterator<Item = SignedRequest>,
    ) -> Self {
        let items = Vec::from_iter(requests.into_iter().map(Item::Whole));
        let first = items.first().and_then(Item::whole).expect("a frame has a request");
        let submitter = first.request.key.submitter;
        let home = network.shard_of(submitter).expect("the submitter exists");
        let (key_number, _) = network.signing_key(submitter).expect("the submitter exists");
        let signature = Signature([0; 64]);
        let frame = Self { submitter, home, key_number, start_by_ms, items, signature, tags: None };
        let digest = frame.digest(network);
        Self { signature: key.sign(&digest), tags: tagger.map(|it| it.tag(&digest)), ..frame }
    }

    /// Divides requests, in their order, into as few lots as can each be [signed](Self::sign) as one frame.
    pub fn lots(requests: impl IntoIterator<Item = SignedRequest>) -> Vec<Vec<SignedRequest>> {
        let (mut lots, mut weight) = (Vec::<Vec<SignedRequest>>::new(), 0);
        for signed in requests {
            weight += signed.frame_weight();
            match lots.last_mut() {
                Some(lot)
                    if lot[0].request.key.submitter == signed.request.key.submitter
                        && lot.len() < Self::MAX_ITEMS
                        && weight <= Self::MAX_WEIGHT =>
                {
                    lot.push(signed)
                }
                _ => {
                    weight = signed.frame_weight();
                    lots.push(vec![signed]);
                }
            }
        }
        lots
    }

    /// The requests that are not left out.
    pub fn requests(&self) -> impl Iterator<Item = &SignedRequest> + Clone {
        self.items.iter().filter_map(Item::whole)
    }

    /// What it takes of a block, in legs.
    pub fn weight(&self) -> u32 {
        self.items.iter().map(Item::weight).fold(0, u32::saturating_add)
    }

    /// The same frame, with every request left out but those that `keeps` picks by its place and itself.
    pub fn only(
        &self,
        network: &Network,
        mut keeps: impl FnMut(usize, &SignedRequest) -> bool,
    ) -> Self {
        let digests = LazyCell::new(|| Self::item_digests(network, slice::from_ref(self)));
        let cut = |(place, item): (usize, &Item)| match item {
            Item::Whole(signed) if !keeps(place, signed) => Item::LeftOut(digests[place]),
            _ => item.clone(),
        };
        Self { items: self.items.iter().enumerate().map(cut).collect(), ..*self }
    }

    /// What the submitter signs and tags. Leaving an item out does not change it.
    pub fn digest(&self, network: &Network) -> Digest {
        FRAME.hash(&self.signed_part(network, &Self::item_digests(network, slice::from_ref(self))))
    }

    /// The digest of each frame, given those of all their requests.
    fn digests(network: &Network, frames: &[Self], requests: &[Digest]) -> Vec<Digest> {
        let items = Self::item_digests_given(frames, requests);
        let mut rest = &items[..];
        FRAME.hash_each(frames.iter().map(|frame| {
            let own = rest.split_off(..frame.items.len()).expect("each item has a digest");
            frame.signed_part(network, own)
        }))
    }

    fn signed_part(&self, network: &Network, items: &[Digest]) -> impl BorshSerialize {
        (network.id(), self.submitter, self.home, self.key_number, self.start_by_ms, items)
    }

    /// The digest of each item of these frames, in order.
    pub fn item_digests(network: &Network, frames: &[Self]) -> Vec<Digest> {
        Self::item_digests_given(frames, &Self::request_digests(network, frames))
    }

    fn item_digests_given(frames: &[Self], requests: &[Digest]) -> Vec<Digest> {
        let mut bodies = requests.iter().copied();
        let mut digests = Vec::with_capacity(frames.iter().map(|it| it.items.len()).sum());
        digests.extend(frames.iter().flat_map(|it| &it.items).map(|it| it.digest(&mut bodies)));
        digests
    }

    fn request_digests(network: &Network, frames: &[Self]) -> Vec<Digest> {
        Request::digests(network, frames.iter().flat_map(Self::requests).map(|it| &it.request))
    }

    /// What history keeps of it, given the digests of its [requests](Self::requests).
    pub fn kept(&self, requests: &[Digest]) -> KeptFrame {
        let mut bodies = requests.iter().copied();
        let items = self.items.iter().map(|item| item.digest(&mut bodies)).collect();
        let &Self { submitter, key_number, start_by_ms, signature, .. } = self;
        KeptFrame { submitter, key_number, start_by_ms, items, signature }
    }

    /// Checks all but the signatures, for a block of `shard`.
    pub fn check(&self, network: &Network, shard: ShardId) -> Result<(), Malformed> {
        let home =
            network.shard_of(self.submitter).ok_or(Malformed::UnknownSubmitter(self.submitter))?;
        if [self.home, home] != [shard; 2] {
            return Err(Malformed::Frame("its home is another shard"));
        }
        if !(1..=Self::MAX_ITEMS).contains(&self.items.len()) || self.weight() > Self::MAX_WEIGHT {
            return Err(Malformed::Frame("it is empty or too large"));
        }
        if network.signing_key(self.submitter).is_none_or(|(it, _)| it != self.key_number) {
            return Err(Malformed::Frame("it names a key that is not the submitter's present one"));
        }
        self.requests().try_for_each(|signed @ SignedRequest { request, .. }| {
            request.check(network)?;
            request.check_submittable()?;
            if request.key.submitter != self.submitter {
                return Err(Malformed::Frame("it has another cooperative's request"));
            }
            signed.check_complete(network)
        })
    }

    /// [Checks](Self::check) each frame, and leaves its signature to `batch` unless a true tag for `keys` stands in for it.
    /// No tag stands in for a return's evidence. Returns the digests of the frames' requests.
    pub fn check_each(
        frames: &[Self],
        network: &Network,
        shard: ShardId,
        keys: Option<&TagKeys>,
        batch: &mut SignatureBatch,
    ) -> Result<Vec<Digest>, Malformed> {
        let check = |frame: &Self| {
            frame.check(network, shard)?;
            frame.requests().flat_map(|it| &it.evidence).try_for_each(|it| it.check(network, batch))
        };
        let threads = Threads::for_weight(frames.iter().map(|it| 2 * it.items.len()).sum());
        let hash = || {
            let requests = Self::request_digests(network, frames);
            (Self::digests(network, frames, &requests), requests)
        };
        let (checked, (digests, requests)) =
            threads.join(|| frames.iter().try_for_each(check), hash);
        checked?;
        for (frame, digest) in frames.iter().zip(digests) {
            let (_, key) = network.signing_key(frame.submitter).expect("the frame is checked");
            let is_true = |(keys, tags): (&TagKeys, _)| {
                keys.is_by_cooperative(
                    frame.submitter,
                    &Cooperative { shard, key: *key },
                    &digest,
                    tags,
                )
            };
            if !keys.zip(frame.tags.as_ref()).is_some_and(is_true) {
                batch.push(key, digest, &frame.signature);
            }
        }
        Ok(requests)
    }
}

impl Keyring {
    /// Signs requests in frames of their submitters, in their order and with no tags.
    pub fn frames(
        &self,
        network: &Network,
        start_by_ms: u64,
        requests: impl IntoIterator<Item = SignedRequest>,
    ) -> Vec<Frame> {
        let sign = |lot: Vec<SignedRequest>| {
            let key = &self.cooperatives[lot[0].request.key.submitter.0 as usize];
            Frame::sign(network, key, None, start_by_ms, lot)
        };
        Frame::lots(requests).into_iter().map(sign).collect()
    }
}
