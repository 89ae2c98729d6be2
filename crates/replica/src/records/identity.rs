//! Whose a disk is, as its `identity` file and its log both say.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_archive::history::{History, read_replaceable};
use tallyport_net::Clock;
use tallyport_protocol::{Digest, Domain, Network, ReplicaId, decode, encode};
use tallyport_store::Disk;

use crate::Error;

pub(crate) const IDENTITY: &str = "identity";

/// Tells a damaged identity from a foreign one.
const IDENTITY_DOMAIN: Domain = Domain::new("tallyport data folder");

/// Makes a disk of format 2 another's, to a program that knows only format 1.
const OWNER_DOMAIN: Domain = Domain::new("tallyport data folder 2");

/// Whose a disk is: a shard's signing id or the amendment that last resumed it, and one of its replicas.
///
/// So a disk from before its shard's resume is another's, since it may have the lost blocks. So is
/// one from after a resume that the manifest lacks.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Identity(Digest, ReplicaId);

impl Identity {
    pub fn of(network: &Network, me: ReplicaId) -> Self {
        let origin = network.last_resume(me.shard).unwrap_or(Self::of_format_1(network, me).0);
        Self(OWNER_DOMAIN.hash(&origin), me)
    }

    pub fn of_format_1(network: &Network, me: ReplicaId) -> Self {
        Self(network.signing_id(me.shard, u64::MAX), me)
    }

    /// Whom a disk's `identity` file names, if anyone.
    pub async fn read(disk: &dyn Disk, clock: &dyn Clock) -> Result<Option<Self>, Error> {
        let found: Option<(Self, Digest)> =
            read_replaceable(disk, clock, IDENTITY).await?.and_then(|bytes| decode(&bytes).ok());
        Ok(found.filter(|(identity, seal)| IDENTITY_DOMAIN.hash(identity) == *seal).map(|it| it.0))
    }

    pub async fn write(self, disk: &dyn Disk) -> Result<(), Error> {
        Ok(disk.replace(IDENTITY, encode(&(self, IDENTITY_DOMAIN.hash(&self))).into()).await?)
    }

    /// Refuses a disk whose `identity` file names another. Returns whether it names anyone.
    pub async fn check(self, disk: &dyn Disk, clock: &dyn Clock) -> Result<bool, Error> {
        match Self::read(disk, clock).await? {
            Some(found) if found != self => Err(Error::ForeignData),
            found => Ok(found.is_some()),
        }
    }

    /// Writes that file, unless the history is another's. The log must have been [replayed](crate::storage::recovery::replay), since it may name another.
    pub async fn claim(self, disk: &dyn Disk, history: &History) -> Result<(), Error> {
        if history.has_foreign_blocks().await {
            return Err(Error::ForeignData);
        }
        self.write(disk).await
    }
}
