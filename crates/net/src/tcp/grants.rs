//! How a client proves whom it acts for.
//!
//! A client handshakes with a session key that it has just made. Each of its cooperatives, and the
//! auditor, signs a *grant* for that key, once for all replicas. A grant is useless without the
//! session's secret, so a replica that has seen one cannot pose as the client. An operator
//! signs one with a replica's key, to ask that shard's replicas how they are doing, and the settlement agent signs one to read positions.
//!
//! The first grant travels alone and is checked alone. Until it holds, the sender is a stranger,
//! who can make a replica neither buffer hundreds of signatures nor check them. The others are charged
//! to the first grantor (`vetting.rs`). No grantor may be named twice, and each batch is no larger than
//! what has already proved true. So a dial costs at most twice as many checks as its sender has keys.
//!
//! The first grant brings its cooperative's [`Rekey`], as of the dial. So a new key gets in while a thief with the old one holds
//! every seat, and at a replica whose disk is older than the key.

use std::{collections::BTreeMap, io};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use bytes::Bytes;
use tallyport_protocol::{
    CooperativeId, Digest, Domain, LiveNetwork, Network, PublicKey, Rekey, ReplicaId, SecretKey,
    ShardId, Signature, SignatureBatch, decode, encode,
};

use super::{
    records::{Reader, Writer},
    refused,
    vetting::Vetting,
};
use crate::Rights;

const GRANT: Domain = Domain::new("tallyport grant");

/// The longest encoding of a [`Grant`].
const GRANT_BYTES: usize = 1 + 4 + 64;

/// That of the first, which may have a rekey with it.
const FIRST_GRANT_BYTES: usize = GRANT_BYTES + 1 + size_of::<Rekey>();

/// Someone for whom a client can act.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserializeBounded)]
pub enum Grantor {
    Auditor,
    Cooperative(CooperativeId),
    Operator(ReplicaId),
    Agent,
}

/// All those who have vouched for one session, each with the key that it did so with.
pub type Grantors = BTreeMap<Grantor, PublicKey>;

impl Grantor {
    /// Its key in the network's latest epoch.
    pub fn listed_key(self, network: &Network) -> Option<&PublicKey> {
        match self {
            Self::Auditor => Some(&network.manifest().auditor),
            Self::Cooperative(id) => network.signing_key(id).map(|(_, key)| key),
            Self::Agent => network.bylaws().agent.as_ref(),
            Self::Operator(id) => network.replica(id).map(|replica| &replica.key),
        }
    }

    /// The same, as far as a replica of `shard` is concerned.
    fn key(self, network: &Network, shard: ShardId) -> io::Result<&PublicKey> {
        // Otherwise the liars of all shards together could take every seat.
        let is_foreign = matches!(self, Self::Operator(id) if id.shard != shard);
        let key = self.listed_key(network).filter(|_| !is_foreign);
        key.ok_or_else(|| refused("a grant names nobody who may connect"))
    }

    fn statement(self, network: &Network, session: &PublicKey) -> Digest {
        GRANT.hash(&(network.id(), self, session))
    }
}

#[derive(BorshSerialize, BorshDeserializeBounded)]
struct Grant {
    grantor: Grantor,
    signature: Signature,
}

/// A session's grants, ready to send.
pub struct Grants {
    first: Option<Grant>,
    others: Bytes,
}

/// Has each grantor's key sign a grant for the session.
pub fn sign<'a>(
    network: &Network,
    grantors: impl Iterator<Item = (Grantor, &'a SecretKey)>,
    session: &PublicKey,
) -> Grants {
    let mut grants = grantors.map(|(grantor, key)| Grant {
        grantor,
        signature: key.sign(&grantor.statement(network, session)),
    });
    let first = grants.next();
    Grants { first, others: encode(&Vec::from_iter(grants)).into() }
}

impl Grants {
    pub fn are_fewer_than(&self, other: &Self) -> bool {
        self.others.len() < other.others.len()
    }

    /// Sends the first as a note, and the others as one frame.
    pub async fn present(&self, writer: &mut Writer, network: &Network) -> io::Result<()> {
        let first = self.first.as_ref().ok_or_else(|| refused("the client has no key"))?;
        let rekey = match first.grantor {
            Grantor::Cooperative(id) => network.rekey_of(id),
            Grantor::Auditor | Grantor::Operator(_) | Grantor::Agent => None,
        };
        writer.note(&encode(&(first, rekey))).await?;
        writer.lone_frame(self.others.clone()).await
    }
}

/// Reads a session's grants, and returns who signed them if every one of them holds.
pub async fn verify(
    reader: &mut Reader,
    vetting: &Vetting,
    network: &LiveNetwork,
    shard: ShardId,
    session: &PublicKey,
) -> io::Result<Grantors> {
    let (first, rekey): (Grant, Option<Rekey>) =
        decode(&reader.note(FIRST_GRANT_BYTES).await?).map_err(refused)?;
    network.learn_rekeys(rekey.as_slice()).map_err(refused)?;
    let network = network.latest();
    let statement = first.grantor.statement(network, session);
    if !first.grantor.key(network, shard)?.signed(&statement, &first.signature) {
        return Err(refused("the first grant is forged"));
    }

    let max_bytes = size_of::<u32>() + GRANT_BYTES * network.manifest().cooperatives.len();
    let others = vetting.read(first.grantor, reader.lone_frame(max_bytes)).await?;
    let check = || verify_others(first.grantor, &others, network, shard, session);
    let is_alone = others.len() <= size_of::<u32>();
    if is_alone { check() } else { vetting.check(first.grantor, check).await }
}

fn verify_others(
    first: Grantor,
    frame: &[u8],
    network: &Network,
    shard: ShardId,
    session: &PublicKey,
) -> io::Result<Grantors> {
    let others: Vec<Grant> = decode(frame).map_err(refused)?;
    let (mut unchecked, mut grantors) =
        (others.iter(), Grantors::from([(first, *first.key(network, shard)?)]));
    while unchecked.len() > 0 {
        let mut batch = SignatureBatch::default();
        for &Grant { grantor, ref signature } in unchecked.by_ref().take(grantors.len()) {
            if grantors.insert(grantor, *grantor.key(network, shard)?).is_some() {
                return Err(refused("a grantor is named twice"));
            }
            batch.push(
                grantor.key(network, shard)?,
                grantor.statement(network, session),
                signature,
            );
        }
        if !batch.verify(&mut rand::rng()) {
            return Err(refused("a grant is forged"));
        }
    }
    Ok(grantors)
}

/// What these grantors let a session do.
pub fn rights(grantors: &Grantors) -> Rights {
    let mut rights = Rights::default();
    for &grantor in grantors.keys() {
        match grantor {
            Grantor::Auditor => rights.auditor = true,
            Grantor::Agent => rights.agent = true,
            Grantor::Cooperative(id) => _ = rights.cooperatives.insert(id),
            Grantor::Operator(_) => {}
        }
    }
    rights
}
