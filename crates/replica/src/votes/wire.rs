//! The bytes of votes and certificates.
//!
//! Both begin with the vote: its [`Phase`], a zero, its view, and for a block the parent's view and the digest. Numbers
//! are varints. Then comes the signer's index with its signature, or else a [`Certificate`].

use borsh::{BorshDeserializeBounded, BorshSerialize};
use commonware_codec::{Copying, ReadExt, Write, varint::UInt};
use tallyport_protocol::{
    Certificate, Header, ShardId, Signature, Vote, VoteKind, decode, decode_first,
};

use super::{Notarization, Phase};

/// No message of the engine's is longer.
pub(crate) const MAX_MESSAGE_BYTES: usize = 384;

/// Reads a message of [`Channel::Votes`](crate::messages::Channel::Votes) from a replica of
/// `shard`: the signer's index, its vote, and its unchecked signature.
pub fn read_vote(shard: ShardId, bytes: &[u8]) -> Option<(u8, Vote, Signature)> {
    let (vote, (signer, signature)) = read(shard, bytes)?;
    Some((signer, vote, signature))
}

/// The inverse of [`read_vote`].
pub fn write_vote(signer: u8, vote: &Vote, signature: Signature) -> Vec<u8> {
    write(vote, &(signer, signature))
}

/// A final block's certificate, as a message of [`Channel::Certificates`](crate::messages::Channel::Certificates).
pub(crate) fn write_finalization(header: &Header, certificate: &Certificate) -> Vec<u8> {
    write(&header.finalize_vote(), certificate)
}

/// A notarization in the shard of `tip`, as a message of that channel.
pub(crate) fn write_notarization(tip: &Header, it: &Notarization) -> Vec<u8> {
    write(&it.vote(tip), &it.certificate)
}

pub(crate) fn write(vote: &Vote, signed: &impl BorshSerialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(MAX_MESSAGE_BYTES);
    bytes.push(Phase::of(vote) as u8);
    UInt(vote.zero).write(&mut bytes);
    UInt(vote.view).write(&mut bytes);
    if let VoteKind::Notarize { parent_view, block } | VoteKind::Finalize { parent_view, block } =
        vote.kind
    {
        UInt(parent_view).write(&mut bytes);
        bytes.extend(block.0);
    }
    signed.serialize(&mut bytes).expect("a vector has room");
    bytes
}

pub(crate) fn read<T: BorshDeserializeBounded>(shard: ShardId, bytes: &[u8]) -> Option<(Vote, T)> {
    let (&phase, rest) = bytes.split_first()?;
    read_after(shard, Phase::from_repr(phase.into())?, rest)
}

/// Reads what follows the phase.
pub(super) fn read_after<T: BorshDeserializeBounded>(
    shard: ShardId,
    phase: Phase,
    mut bytes: &[u8],
) -> Option<(Vote, T)> {
    let (zero, view) = (varint(&mut bytes).filter(|&it| it == 0)?, varint(&mut bytes)?);
    let mut named = || Some((varint(&mut bytes)?, decode_first(&mut bytes).ok()?));
    let kind = match phase {
        Phase::Nullify => Some(VoteKind::Nullify),
        Phase::Notarize => {
            named().map(|(parent_view, block)| VoteKind::Notarize { parent_view, block })
        }
        Phase::Finalize => {
            named().map(|(parent_view, block)| VoteKind::Finalize { parent_view, block })
        }
    };
    Some((Vote { shard, zero, view, kind: kind? }, decode(bytes).ok()?))
}

pub(super) fn varint(bytes: &mut &[u8]) -> Option<u64> {
    let mut rest = Copying(bytes);
    let UInt(number) = UInt::read(&mut rest).ok()?;
    *bytes = rest.0;
    Some(number)
}
