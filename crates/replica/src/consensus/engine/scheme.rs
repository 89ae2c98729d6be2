//! Our votes and certificates, in the engine's terms.
//!
//! The engine signs the protocol's own [`Vote`], so its finalization *is* a [`Certificate`], and
//! nobody outside this module needs the engine in order to check one.
//!
//! The engine knows no genesis but at view 0. So it is given that of a later term as a finalization
//! without signatures, which is true by definition and never leaves this module.

use std::{
    fmt,
    sync::{Arc, LazyLock},
};

use bytes::BufMut;
use commonware_codec::{Buf, Copying, DecodeExt, Encode, FixedSize, Read, ReadExt, Write};
use commonware_consensus::{
    Viewable,
    simplex::{
        elector::{self, Scheduled, Terms},
        types::{self as simplex, Finalization, Proposal, Subject},
    },
    types::{Epoch, Round, View},
};
use commonware_cryptography::{
    Digest as AnyDigest,
    certificate::{self, AssemblyError, Attestation, Membership, Verification},
};
use commonware_cryptography_curve25519::signing::VerifyingKey;
use commonware_parallel::Strategy;
use commonware_utils::{N3f1, Participant, iter::NonEmpty, ordered::Set, sync::Mutex};
use rand::CryptoRng;
use tallyport_protocol::{
    Certificate, Digest, Header, Network, PublicKey, QUORUM, REPLICAS, ReplicaId, ShardId,
    Signature, SignatureBatch, Vote, VoteKind, leaders, term,
};

use super::{Journal, Phase};
use crate::{
    Signer,
    chain::{Floor, Notarization},
};

/// A block's digest. To the engine it is 32 opaque bytes, whatever this type's name says.
pub(super) type Payload = commonware_cryptography::sha256::Digest;

pub(super) fn payload(digest: Digest) -> Payload {
    commonware_cryptography::sha256::Digest(digest.0)
}

/// The engine's name for a replica. It sorts replicas by key and never signs or verifies with one
/// itself, so each is given a label that sorts as its index does.
pub(super) type Label = VerifyingKey;

static LABELS: LazyLock<Set<Label>> =
    LazyLock::new(|| Set::from_iter_dedup((0..REPLICAS as u8).map(label)));

pub(super) fn label(index: u8) -> Label {
    PublicKey([index; 32]).verifying_key()
}

pub(super) fn index(label: &Label) -> u8 {
    label[0]
}

/// A [`Certificate`], in the engine's encoding.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Quorum(pub Certificate);

impl FixedSize for Quorum {
    const SIZE: usize = 1 + QUORUM * 64;
}

impl Write for Quorum {
    fn write(&self, buffer: &mut impl BufMut) {
        self.0.signers.write(buffer);
        self.0.signatures.map(|signature| signature.0).write(buffer);
    }
}

impl Read for Quorum {
    type Cfg = ();

    fn read_cfg(buffer: &mut impl Buf, (): &()) -> Result<Self, commonware_codec::Error> {
        let signers = u8::read(buffer)?;
        let signatures = <[[u8; 64]; QUORUM]>::read(buffer)?.map(Signature);
        Ok(Self(Certificate { signers, signatures }))
    }
}

#[derive(Clone)]
pub(super) struct Scheme(Arc<Keys>);

struct Keys {
    network: Arc<Network>,
    me: ReplicaId,
    signer: Arc<dyn Signer>,
    journal: Journal,
    /// The term's genesis, if the engine starts from that.
    genesis: Option<Vote>,
    /// Our latest two votes, which most certificates have and none needs checked.
    signed: Mutex<[Option<(Vote, Signature)>; 2]>,
}

impl Scheme {
    pub fn new(
        network: Arc<Network>,
        me: ReplicaId,
        signer: Arc<dyn Signer>,
        journal: Journal,
        floor: &Floor,
    ) -> Self {
        let genesis = match *floor {
            Floor::Genesis { view: view @ 1.., block } => {
                Some(vote(me.shard, Subject::Finalize { proposal: &genesis(view, block) }))
            }
            _ => None,
        };
        Self(Arc::new(Keys { network, me, signer, journal, genesis, signed: Mutex::default() }))
    }

    fn all_signed<D: AnyDigest>(
        &self,
        rng: &mut impl CryptoRng,
        subject: Subject<'_, D>,
        attestations: &[Attestation<Self>],
    ) -> bool {
        let Keys { network, me, .. } = &*self.0;
        let digest = vote(me.shard, subject).digest(network);
        let mut batch = SignatureBatch::default();
        let mut push = |attestation| {
            let (index, signature) = parts(attestation)?;
            batch.push(&network.replica(me.shard.replica(index))?.key, digest, &signature);
            Some(())
        };
        attestations.iter().all(|attestation| push(attestation).is_some()) && batch.verify(rng)
    }
}

impl fmt::Debug for Scheme {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the keys of {}", self.0.me)
    }
}

impl certificate::Verifier for Scheme {
    type Subject<'a, D: AnyDigest> = Subject<'a, D>;
    type Faults = N3f1;
    type PublicKey = Label;
    type Certificate = Quorum;

    fn verify_certificate<R: CryptoRng, D: AnyDigest>(
        &self,
        rng: &mut R,
        subject: Subject<'_, D>,
        Quorum(certificate): &Quorum,
        _: &impl Strategy,
    ) -> bool {
        let Keys { network, me, signed, .. } = &*self.0;
        let (vote, mut batch) = (vote(me.shard, subject), SignatureBatch::default());
        if Some(vote) == self.0.genesis {
            return true;
        }
        let is_formed = certificate.check(network, &vote, &mut batch).is_ok();
        let own = signed.lock().into_iter().flatten().find(|(own, _)| *own == vote);
        if let Some(((_, signature), entry)) = own.zip(network.replica(*me)) {
            batch.concede(&entry.key, vote.digest(network), &signature);
        }
        is_formed && batch.verify(rng)
    }

    fn is_batchable() -> bool {
        true
    }

    fn max_certificate_size(_: u32) -> usize {
        Quorum::SIZE
    }

    fn certificate_codec_config(&self) {}

    fn certificate_codec_config_unbounded() {}
}

impl certificate::Scheme for Scheme {
    type Signature = [u8; 64];

    fn me(&self) -> Option<Membership> {
        Some(Membership::Signer(Participant::new(self.0.me.index.into())))
    }

    fn participants(&self) -> &Set<Label> {
        &LABELS
    }

    fn sign<D: AnyDigest>(&self, subject: Subject<'_, D>) -> Option<Attestation<Self>> {
        let Keys { network, me, signer, journal, signed, .. } = &*self.0;
        journal.vote_signed();
        let vote = vote(me.shard, subject);
        let (signature, mut signed) = (signer.sign(network, &vote), signed.lock());
        *signed = [signed[1], Some((vote, signature))];
        Some(attestation(me.index, signature))
    }

    fn verify_attestation<R: CryptoRng, D: AnyDigest>(
        &self,
        rng: &mut R,
        subject: Subject<'_, D>,
        attestation: &Attestation<Self>,
        _: &impl Strategy,
    ) -> bool {
        self.all_signed(rng, subject, std::slice::from_ref(attestation))
    }

    fn verify_attestations<R: CryptoRng, D: AnyDigest, I>(
        &self,
        rng: &mut R,
        subject: Subject<'_, D>,
        attestations: I,
        strategy: &impl Strategy,
    ) -> Verification<Self>
    where
        I: IntoIterator<Item = Attestation<Self>>,
    {
        let attestations = Vec::from_iter(attestations);
        if self.all_signed(rng, subject, &attestations) {
            return Verification::new(attestations, Vec::new());
        }
        let (good, bad): (Vec<_>, Vec<_>) = (attestations.into_iter())
            .partition(|attestation| self.verify_attestation(rng, subject, attestation, strategy));
        Verification::new(good, bad.into_iter().map(|attestation| attestation.signer).collect())
    }

    fn optimistic_assemble<'a, R: CryptoRng, D: AnyDigest, I, J>(
        &self,
        rng: &mut R,
        subject: Subject<'_, D>,
        pending: I,
        verified: J,
        strategy: &impl Strategy,
    ) -> Result<Quorum, Verification<Self>>
    where
        I: IntoIterator<Item = Attestation<Self>, IntoIter: ExactSizeIterator + Send>,
        J: IntoIterator<Item = &'a Attestation<Self>, IntoIter: Send>,
    {
        certificate::verify_then_assemble(self, rng, subject, pending, verified, strategy)
    }

    fn assemble<I: Iterator<Item = Attestation<Self>> + Send>(
        &self,
        attestations: NonEmpty<I>,
        _: &impl Strategy,
    ) -> Result<Quorum, AssemblyError> {
        let mut signed = Vec::from_iter(attestations.into_iter().filter_map(|a| parts(&a)));
        signed.sort_by_key(|(index, _)| *index);
        signed.dedup_by_key(|(index, _)| *index);
        let too_few = AssemblyError::InsufficientAttestations(QUORUM as u32, signed.len() as u32);
        let signed = signed.first_chunk::<QUORUM>().ok_or(too_few)?;
        Ok(Quorum(Certificate {
            signers: signed.iter().map(|(index, _)| 1 << index).sum(),
            signatures: signed.map(|(_, signature)| signature),
        }))
    }

    fn is_attributable() -> bool {
        true
    }
}

/// Tells the engine of [`leaders::leader`].
#[derive(Clone)]
pub(super) struct Rotation(pub ShardId);

impl elector::Config<Scheme> for Rotation {
    type Elector = Self;

    fn build(self, _: &Set<Label>) -> Self {
        self
    }
}

impl elector::Elector<Scheme> for Rotation {
    type Mode = Scheduled;

    fn terms(&self) -> Terms {
        Terms::rotating()
    }

    fn elect(&self, round: Round, (): ()) -> Participant {
        Participant::new(leaders::leader(self.0, round.view().get()).into())
    }
}

pub(super) fn floor(floor: &Floor) -> commonware_consensus::simplex::Floor<Scheme, Payload> {
    use commonware_consensus::simplex::Floor::{Finalized, Genesis};
    match *floor {
        Floor::Genesis { view: 0, block } => Genesis(payload(block)),
        Floor::Genesis { view, block } => {
            let nobody = Certificate { signers: 0, signatures: [Signature([0; 64]); QUORUM] };
            Finalized(Finalization { proposal: genesis(view, block), certificate: Quorum(nobody) })
        }
        Floor::Final(ref it) => Finalized(finalization(&it.header, &it.certificate)),
    }
}

/// Whether this is a term's first view, in which nobody votes.
pub(super) fn is_genesis(view: u64) -> bool {
    term::start_of(view) == view
}

fn genesis(view: u64, block: Digest) -> Proposal<Payload> {
    Proposal::new(Round::new(Epoch::new(0), View::new(view)), View::new(view - 1), payload(block))
}

fn finalization(header: &Header, certificate: &Certificate) -> Finalization<Scheme, Payload> {
    let proposal = proposal(&header.finalize_vote(), header.parent_view, header.digest());
    Finalization { proposal, certificate: Quorum(certificate.clone()) }
}

/// The same, as a message of [`Channel::Certificates`](crate::messages::Channel::Certificates).
pub(crate) fn write_finalization(header: &Header, certificate: &Certificate) -> Vec<u8> {
    simplex::Certificate::Finalization(finalization(header, certificate)).encode().to_vec()
}

/// A notarization in the shard and epoch of `tip`, as a message of that channel.
pub(crate) fn write_notarization(tip: &Header, it: &Notarization) -> Vec<u8> {
    let proposal = proposal(&it.vote(tip), it.parent_view, it.block);
    let it = simplex::Notarization { proposal, certificate: Quorum(it.certificate.clone()) };
    simplex::Certificate::<Scheme, Payload>::Notarization(it).encode().to_vec()
}

/// Reads a message of [`Channel::Votes`](crate::messages::Channel::Votes) from a replica of
/// `shard`: the signer's index, its vote, and its unchecked signature.
pub fn read_vote(shard: ShardId, bytes: &[u8]) -> Option<(u8, Vote, Signature)> {
    let message = simplex::Vote::<Scheme, Payload>::decode(Copying(bytes)).ok()?;
    let (subject, attestation) = match &message {
        simplex::Vote::Notarize(v) => (Subject::Notarize { proposal: &v.proposal }, &v.attestation),
        simplex::Vote::Finalize(v) => (Subject::Finalize { proposal: &v.proposal }, &v.attestation),
        simplex::Vote::Nullify(v) => (Subject::Nullify { round: v.round }, &v.attestation),
    };
    let (index, signature) = parts(attestation)?;
    Some((index, vote(shard, subject), signature))
}

/// The view and the kind of a message of the certificates' channel.
pub(super) fn read_certificate(bytes: &[u8]) -> Option<(u64, Phase)> {
    let certificate = simplex::Certificate::<Scheme, Payload>::decode(Copying(bytes)).ok()?;
    let phase = match certificate {
        simplex::Certificate::Notarization(_) => Phase::Notarize,
        simplex::Certificate::Nullification(_) => Phase::Nullify,
        simplex::Certificate::Finalization(_) => Phase::Finalize,
    };
    Some((certificate.view().get(), phase))
}

/// The inverse of [`read_vote`].
pub fn write_vote(signer: u8, vote: &Vote, signature: Signature) -> Vec<u8> {
    let attestation = attestation(signer, signature);
    let message = match vote.kind {
        VoteKind::Notarize { parent_view, block } => {
            let proposal = proposal(vote, parent_view, block);
            simplex::Vote::Notarize(simplex::Notarize { proposal, attestation })
        }
        VoteKind::Finalize { parent_view, block } => {
            let proposal = proposal(vote, parent_view, block);
            simplex::Vote::Finalize(simplex::Finalize { proposal, attestation })
        }
        VoteKind::Nullify => {
            simplex::Vote::Nullify(simplex::Nullify { round: round(vote), attestation })
        }
    };
    message.encode().into()
}

fn vote<D: AnyDigest>(shard: ShardId, subject: Subject<'_, D>) -> Vote {
    let named = |proposal: &Proposal<D>| {
        let bytes = proposal.payload.as_ref().try_into().expect("a payload has 32 bytes");
        (proposal.parent.get(), Digest(bytes))
    };
    let (round, kind) = match subject {
        Subject::Nullify { round } => (round, VoteKind::Nullify),
        Subject::Notarize { proposal } => {
            let (parent_view, block) = named(proposal);
            (proposal.round, VoteKind::Notarize { parent_view, block })
        }
        Subject::Finalize { proposal } => {
            let (parent_view, block) = named(proposal);
            (proposal.round, VoteKind::Finalize { parent_view, block })
        }
    };
    Vote { shard, zero: round.epoch().get(), view: round.view().get(), kind }
}

fn round(vote: &Vote) -> Round {
    Round::new(Epoch::new(vote.zero), View::new(vote.view))
}

fn proposal(vote: &Vote, parent_view: u64, block: Digest) -> Proposal<Payload> {
    Proposal::new(round(vote), View::new(parent_view), payload(block))
}

fn attestation(signer: u8, signature: Signature) -> Attestation<Scheme> {
    Attestation { signer: Participant::new(signer.into()), signature: signature.0.into() }
}

fn parts(attestation: &Attestation<Scheme>) -> Option<(u8, Signature)> {
    let index = Some(attestation.signer.get()).filter(|&index| (index as usize) < REPLICAS)?;
    Some((index as u8, Signature(*attestation.signature.get()?)))
}
