//! What never changes about a network: its id, and the money that it opened with.
//!
//! The first manifest, less its addresses, sites, timing and resumes, hashes to the network id, which
//! is in everything signed. The first addresses and sites are in the plan, whose digest is hashed too.

use crate::{Amount, Digest, Domain, Manifest, ManifestError, Opening};

const GENESIS: Domain = Domain::new("tallyport genesis");

/// What all of a network's epochs have in common.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Genesis {
    /// The network id.
    pub id: Digest,
    /// The opening balances.
    pub opening: Opening,
    /// Their sum.
    pub total: Amount,
}

impl Genesis {
    pub(crate) fn new(manifest: &Manifest) -> Result<Self, ManifestError> {
        let Manifest { version, auditor, opening, rules, cooperatives, replicas, .. } = manifest;
        let keys = Vec::from_iter(replicas.iter().map(|replica| replica.key));
        let genesis = (version, auditor, opening, rules, cooperatives, keys);
        let id = match manifest.plan {
            None => GENESIS.hash(&genesis),
            // The tag of `Some` is not zero, so no plan can pass for the hash's padding.
            plan @ Some(_) => GENESIS.hash(&(genesis, plan)),
        };
        let total = opening.total(cooperatives.len()).ok_or_else(|| {
            ManifestError::Invalid("its opening balances add up to more than 2^53 - 1".to_owned())
        })?;
        Ok(Self { id: manifest.exponent.bind(id), opening: opening.clone(), total })
    }
}
