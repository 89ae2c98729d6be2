//! Block headers, and the certificates that make them final.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use rand::CryptoRng;

use crate::{
    Digest, Directory, Domain, FAULTS, Network, QUORUM, ShardId, Signature, SignatureBatch, term,
};

const HEADER: Domain = Domain::new("tallyport header");
const VOTE: Domain = Domain::new("tallyport vote");

/// What a shard's replicas agree on: a block's place in the chain, its inputs, and the roots of
/// all that executing it produced.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct Header {
    /// Whose block this is.
    pub shard: ShardId,
    /// Always 0, which a verifier of format 1 demands.
    pub zero: u32,
    /// Blocks since genesis.
    pub height: u64,
    /// The consensus view in which it was proposed.
    pub view: u64,
    /// Its parent's view, or its [term]'s first view if that is later.
    pub parent_view: u64,
    /// Block time, since the Unix epoch. It is the date by its leader's and voters' clocks, and
    /// steps back when wrong clocks are put right. Only the height orders blocks.
    pub time_ms: u64,
    /// A bit for each replica that missed its latest turn to lead. See [`crate::leaders`].
    pub absent: u8,
    /// The time from one block to the next, lately. See [`crate::leaders`].
    pub beat_ms: u16,
    /// Decisions recorded in this block and all before it, so that a gap in history shows.
    pub decided: u64,
    /// Its [format](Self::format), [epoch](Self::epoch) and [booked date](Self::booked_ms).
    pub stamp: Stamp,
    /// The parent's digest. Genesis has the network id here.
    pub parent: Digest,
    /// The digest of the block's [`crate::Inputs`].
    pub inputs: Digest,
    /// The root over each cooperative's [`crate::Resident`].
    pub residents: Digest,
    /// The digest of the [`crate::BookRoots`]: the rest of the state, and this block's entries.
    pub books: Digest,
    /// The root over the [`crate::Decision`]s that this block recorded.
    pub decisions: Digest,
    /// The root over each shard's [`crate::StreamHead`].
    pub streams: Digest,
}

/// The nine bytes of a header that name its format and epoch. Format 1 had other figures there, which
/// began with a percentage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct Stamp {
    format: u8,
    epoch: u32,
    /// Zero in format 2. From format 3 on, the second in which the block is [booked](crate::booked).
    pub(crate) spare: [u8; 4],
}

impl Stamp {
    /// What is added to a format's number, so that it is no percentage.
    const FORMAT_BASE: u8 = 128;

    /// That of a block of format 2.
    pub fn new(epoch: u32) -> Self {
        Self { format: Self::FORMAT_BASE + 2, epoch, spare: [0; 4] }
    }

    /// That of a block which runs under this directory.
    pub fn under(directory: &Directory) -> Self {
        Self {
            format: Self::FORMAT_BASE + directory.format() as u8,
            ..Self::new(directory.epoch())
        }
    }

    pub(crate) fn with_spare(self, spare: [u8; 4]) -> Self {
        Self { spare, ..self }
    }

    /// That of a block of format 1, with the two figures that it had here.
    pub fn of_format_1(percent: u8, bits: u64) -> Self {
        assert!(percent <= 100, "{percent} is no percentage");
        Self { format: percent, epoch: bits as u32, spare: ((bits >> 32) as u32).to_le_bytes() }
    }
}

impl Header {
    /// Whether a replica whose latest block is so many blocks before this one, or after it, keeps up with its shard.
    /// One that does not is in no quorum, whatever it says of itself. It has 5 s, since healthy replicas drift apart under load.
    pub fn keeps_up(&self, blocks_behind: u64) -> bool {
        blocks_behind.saturating_mul(self.beat_ms.into()) <= 5_000
    }

    /// The furthest that a block's time may be ahead of its child's date, and still be kept.
    pub const MAX_STANDSTILL_MS: u64 = 5_000;

    /// The format of the block, and of all that its roots cover.
    pub fn format(&self) -> u32 {
        self.stamp.format.checked_sub(Stamp::FORMAT_BASE).map_or(1, u32::from)
    }

    /// Whether the block was executed by the rules of format 3.
    pub fn has_format_3(&self) -> bool {
        self.format() >= 3
    }

    /// Whether it was executed by those of format 4.
    pub fn has_format_4(&self) -> bool {
        self.format() >= 4
    }

    /// How many amendments earlier blocks have executed. That epoch's [`Directory`] lists the
    /// block's signers, and the cooperatives that it speaks of.
    pub fn epoch(&self) -> u32 {
        if self.stamp.format < Stamp::FORMAT_BASE { 0 } else { self.stamp.epoch }
    }

    /// The time of a block whose leader's date is `date_ms`. It stays at the parent's while that is
    /// a little ahead, and steps back from one that no correct clock could have accepted.
    pub fn child_time_ms(parent_ms: u64, date_ms: u64) -> u64 {
        let is_correction = parent_ms.saturating_sub(date_ms) > Self::MAX_STANDSTILL_MS;
        if is_correction { date_ms } else { date_ms.max(parent_ms) }
    }

    /// How far a child's time would be ahead of `date_ms`, if that were its leader's date.
    pub fn ahead_of_ms(&self, date_ms: u64) -> u16 {
        (Self::child_time_ms(self.time_ms, date_ms) - date_ms) as u16
    }

    /// The block's name.
    pub fn digest(&self) -> Digest {
        HEADER.hash(self)
    }

    /// The vote that, signed by a quorum, makes this block final.
    pub fn finalize_vote(&self) -> Vote {
        let block = self.digest();
        Vote {
            shard: self.shard,
            zero: self.zero.into(),
            view: self.view,
            kind: VoteKind::Finalize { parent_view: self.parent_view, block },
        }
    }
}

/// What a replica signs in consensus.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Vote {
    /// The voter's shard.
    pub shard: ShardId,
    /// Always 0, as in the header.
    pub zero: u64,
    /// The view voted on.
    pub view: u64,
    /// What it says of that view.
    pub kind: VoteKind,
}

/// Simplex's three votes. Only a quorum of `Finalize` proves anything outside the shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub enum VoteKind {
    /// The block is valid, and the voter has it on disk.
    Notarize {
        /// The view of the block's parent.
        parent_view: u64,
        /// The block.
        block: Digest,
    },
    /// The voter has given up on the view.
    Nullify,
    /// The block is notarized, and the voter will never give up on the view.
    Finalize {
        /// The view of the block's parent.
        parent_view: u64,
        /// The block.
        block: Digest,
    },
}

impl Vote {
    /// What is signed. It covers the [signing id](Network::signing_id).
    pub fn digest(&self, network: &Network) -> Digest {
        VOTE.hash(&(network.signing_id(self.shard, self.view), self))
    }
}

/// Why a proof proves nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what its variant means")]
pub enum ProofError {
    #[error("the certificate does not name {QUORUM} different replicas of the shard")]
    Signers,
    #[error("a signature is wrong")]
    Signature,
    #[error("the header is from an unknown epoch")]
    Epoch,
    #[error("the header is from another shard")]
    Shard,
    #[error("the chain of headers does not link")]
    Chain,
    #[error("the Merkle path does not lead to the header")]
    Path,
    #[error("its shard has since resumed from an earlier block, which undid it")]
    Undone,
}

/// 2f + 1 signatures on one vote.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct Certificate {
    /// A bit for each replica that signed, so none can count twice.
    pub signers: u8,
    /// Their signatures, lowest index first.
    pub signatures: [Signature; QUORUM],
}

impl Certificate {
    /// Each signer's index, with its signature.
    pub fn signed(&self) -> impl Iterator<Item = (u8, &Signature)> {
        (0..8).filter(|index| self.signers & (1 << index) != 0).zip(&self.signatures)
    }

    /// Whether its signers, a shard's of `epoch`, could all be liars, since no more than f of them still have their
    /// seats. A retired key may be in anyone's hands.
    pub fn is_forgeable(&self, network: &Network, shard: ShardId, epoch: u32) -> bool {
        network.retired_signers(shard, epoch, self.signers) >= QUORUM - FAULTS
    }

    /// Checks the signers by the [term] of the vote's view, and leaves their signatures to `batch`.
    pub fn check(
        &self,
        network: &Network,
        vote: &Vote,
        batch: &mut SignatureBatch,
    ) -> Result<(), ProofError> {
        let then = network.at(term::epoch_of_view(vote.view))?;
        network.check_kept(vote.shard, then.epoch(), vote.view)?;
        self.check_hashed(then, vote, vote.digest(network), batch)
    }

    /// The same, given the signers' directory and the vote's digest.
    pub(crate) fn check_hashed(
        &self,
        directory: &Directory,
        vote: &Vote,
        digest: Digest,
        batch: &mut SignatureBatch,
    ) -> Result<(), ProofError> {
        if vote.zero != 0 {
            return Err(ProofError::Epoch);
        }
        self.check_signers(directory, vote.shard, digest, batch)
    }

    /// Checks that the signers are a quorum of `shard`, and leaves their signatures on `digest` to `batch`.
    pub(crate) fn check_signers(
        &self,
        directory: &Directory,
        shard: ShardId,
        digest: Digest,
        batch: &mut SignatureBatch,
    ) -> Result<(), ProofError> {
        if self.signers.count_ones() as usize != QUORUM {
            return Err(ProofError::Signers);
        }
        for (index, signature) in self.signed() {
            let replica = directory.replica(shard.replica(index)).ok_or(ProofError::Signers)?;
            batch.push(&replica.key, digest, signature);
        }
        Ok(())
    }
}

/// A header and the certificate that finalized it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct Certified {
    /// The header.
    pub header: Header,
    /// A quorum's [`Header::finalize_vote`].
    pub certificate: Certificate,
}

impl Certified {
    /// Checks that this is a final header of `shard`, but leaves the signatures to `batch`.
    pub fn check(
        &self,
        network: &Network,
        shard: ShardId,
        batch: &mut SignatureBatch,
    ) -> Result<(), ProofError> {
        if self.header.shard != shard {
            return Err(ProofError::Shard);
        }
        let (then, vote) = (network.at(self.header.epoch())?, self.header.finalize_vote());
        network.check_kept(shard, then.epoch(), vote.view)?;
        self.certificate.check_hashed(then, &vote, vote.digest(network), batch)
    }

    /// The same, but leaves out the signatures that it shares with `known`, which is true. Two
    /// quorums of seven have at least three signers in common.
    pub fn check_beside(
        &self,
        known: &Self,
        network: &Network,
        batch: &mut SignatureBatch,
    ) -> Result<(), ProofError> {
        let (shard, mut own) = (known.header.shard, SignatureBatch::default());
        self.check(network, shard, &mut own)?;
        let digest = known.header.finalize_vote().digest(network);
        let then = network.at(known.header.epoch())?;
        for (index, signature) in known.certificate.signed() {
            let signer = then.replica(shard.replica(index)).ok_or(ProofError::Signers)?;
            own.concede(&signer.key, digest, signature);
        }
        batch.append(own);
        Ok(())
    }

    /// Checks that this is a final header of `shard`.
    pub fn verify(
        &self,
        network: &Network,
        shard: ShardId,
        rng: &mut impl CryptoRng,
    ) -> Result<(), ProofError> {
        let mut batch = SignatureBatch::default();
        self.check(network, shard, &mut batch)?;
        if batch.verify(rng) { Ok(()) } else { Err(ProofError::Signature) }
    }

    /// Whether its certificate is [forgeable](Certificate::is_forgeable).
    pub fn is_forgeable(&self, network: &Network) -> bool {
        self.epochs().any(|it| self.certificate.is_forgeable(network, self.header.shard, it))
    }

    /// Whether it may be of a block that was given up. Up to f correct replicas may have voted to finalize such a
    /// block, so beside f liars it lacks only one retired key.
    pub fn is_in_doubt(&self, network: &Network) -> bool {
        let (shard, signers) = (self.header.shard, self.certificate.signers);
        self.epochs().any(|it| network.retired_signers(shard, it, signers) > 0)
    }

    /// Those whose keys it may be checked by. A forger can name one epoch, and a view of another's term.
    fn epochs(&self) -> impl Iterator<Item = u32> {
        [self.header.epoch(), term::epoch_of_view(self.header.view)].into_iter()
    }

    /// The same, but by the keys of its view's [term]. So a replica can tell its own shard's blocks
    /// before it has the amendments in them.
    pub fn verify_in_term(
        &self,
        network: &Network,
        shard: ShardId,
        rng: &mut impl CryptoRng,
    ) -> Result<(), ProofError> {
        if self.header.shard != shard {
            return Err(ProofError::Shard);
        }
        let mut batch = SignatureBatch::default();
        self.certificate.check(network, &self.header.finalize_vote(), &mut batch)?;
        batch.verify(rng).then_some(()).ok_or(ProofError::Signature)
    }
}

/// Proof that a block is final. Most blocks have a certificate of their own; the others are final
/// because a descendant has one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Finality {
    /// Empty, or the block's header and those between it and `certified`, oldest first.
    pub ancestors: Vec<Header>,
    /// The block itself, or that descendant.
    pub certified: Certified,
}

impl Finality {
    /// The most ancestors that a relay passes on, and that a client takes from one replica at once.
    /// A true proof seldom has more, but a liar can prove any old block through all the headers since.
    pub const USUAL_ANCESTORS: usize = 64;

    /// The header that this claims to be final.
    pub fn header(&self) -> &Header {
        self.ancestors.first().unwrap_or(&self.certified.header)
    }

    /// Checks that the headers lead to `certified`, which the caller must also verify.
    pub fn check_chain(&self) -> Result<(), ProofError> {
        let children = self.ancestors.iter().skip(1).chain([&self.certified.header]);
        // Retired keys must not vouch for a block of a later epoch.
        let leads = |(a, b): (&Header, &Header)| a.digest() == b.parent && a.epoch() <= b.epoch();
        let linked = self.ancestors.iter().zip(children).all(leads);
        if linked { Ok(()) } else { Err(ProofError::Chain) }
    }
}
