//! The secrets that a client holds.

use std::collections::BTreeMap;

use tallyport_protocol::{CooperativeId, Network, SecretKey};

use crate::Rights;

/// The keys of those whom a client acts for.
#[derive(Clone, Debug, Default)]
pub struct Credentials {
    /// Each cooperative's key.
    pub cooperatives: BTreeMap<CooperativeId, SecretKey>,
    /// The auditor's key.
    pub auditor: Option<SecretKey>,
}

/// Why replicas would turn these credentials away.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CredentialsError {
    /// There is no key.
    #[error("a cooperative's key or the auditor's is needed")]
    Empty,
    /// The manifest does not list the cooperative.
    #[error("this network has no cooperative {0}")]
    UnknownCooperative(CooperativeId),
    /// The manifest lists another key for the cooperative.
    #[error("this is not the key that the manifest lists for cooperative {0}")]
    WrongCooperativeKey(CooperativeId),
    /// The manifest lists another key for the auditor.
    #[error("this is not the key that the manifest lists for the auditor")]
    WrongAuditorKey,
}

impl Credentials {
    /// What these keys prove, if they are the manifest's.
    pub fn rights(&self) -> Rights {
        Rights {
            cooperatives: self.cooperatives.keys().copied().collect(),
            auditor: self.auditor.is_some(),
            agent: false,
        }
    }

    /// Checks every key against the manifest. A replica gives no reason when it refuses one.
    pub fn check(&self, network: &Network) -> Result<(), CredentialsError> {
        for (&id, key) in &self.cooperatives {
            let (_, listed) =
                network.signing_key(id).ok_or(CredentialsError::UnknownCooperative(id))?;
            if *listed != key.public() {
                return Err(CredentialsError::WrongCooperativeKey(id));
            }
        }
        match &self.auditor {
            Some(key) if key.public() != network.manifest().auditor => {
                Err(CredentialsError::WrongAuditorKey)
            }
            None if self.cooperatives.is_empty() => Err(CredentialsError::Empty),
            _ => Ok(()),
        }
    }
}
