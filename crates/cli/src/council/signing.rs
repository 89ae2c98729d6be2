//! Signing once for each number and round.
//!
//! Beside a key's file is a folder, `FILE.signed/`, with one file for each number and round that the key
//! has signed. That file is on disk before the signature exists, and is never replaced.

use std::{
    fs,
    io::{ErrorKind, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use tallyport_protocol::{Amendment, Endorsement, Motion, Network, SecretKey};
use tempfile::NamedTempFile;

use super::{Proposal, Proposed};
use crate::{
    durable,
    folder::{NetworkFolder, read_secret},
};

/// A key that signs a network's next amendment.
pub struct Signer {
    file: PathBuf,
    key: SecretKey,
    /// Its place among the [signers](tallyport_protocol::Directory::amendment_signers).
    pub place: u16,
}

impl Signer {
    /// The key in this file.
    pub fn open(file: &Path, network: &Network) -> Result<Self> {
        let key = read_secret(file, "the signer")?;
        let place =
            network.amendment_signer(&key.public()).with_context(|| file.display().to_string())?;
        // A link to the key must lead to the same record.
        Ok(Self { file: file.canonicalize()?, key, place })
    }

    /// Those in a folder: its council members, or its replicas while the network has no council.
    pub fn at_hand(folder: &NetworkFolder) -> Vec<Self> {
        let replicas = folder.held().into_iter().map(|id| folder.replica_path(id).join("key"));
        let members = fs::read_dir(folder.council_path()).into_iter().flatten().flatten();
        let members =
            members.map(|it| it.path()).filter(|it| it.extension() == Some("key".as_ref()));
        let open = |file: PathBuf| Self::open(&file, folder.network()).ok();
        let mut signers = Vec::from_iter(members.chain(replicas).filter_map(open));
        signers.sort_by_key(|signer| signer.place);
        signers
    }

    /// Signs a proposal that has been [checked](Proposal::check), unless this key has signed a rival.
    pub fn sign(&self, proposal: &mut Proposal) -> Result<()> {
        if let Proposed::Amendment(signed) = &proposal.proposed {
            self.commit_to(&signed.motion)?;
        }
        proposal
            .add(Endorsement { signer: self.place, signature: self.key.sign(&proposal.digest()) });
        Ok(())
    }

    fn commit_to(&self, amendment: &Amendment) -> Result<()> {
        let Amendment { network_id, number, round, .. } = amendment;
        let folder = self.file.with_added_extension("signed");
        let record = folder.join(format!("{:.16}-{number}-{round}", network_id.to_string()));
        let digest = amendment.digest().to_string();
        let keep = || {
            durable::create_folder(&folder)?;
            let mut file = NamedTempFile::with_prefix_in(durable::PARTIAL, &folder)?;
            file.write_all(digest.as_bytes())?;
            file.as_file().sync_all()?;
            match file.persist_noclobber(&record) {
                Err(refused) if refused.error.kind() != ErrorKind::AlreadyExists => {
                    Err(refused.error)
                }
                _ => durable::sync_folder_of(&record).and_then(|()| fs::read_to_string(&record)),
            }
        };
        let kept = keep()
            .with_context(|| format!("cannot record the signature in {}", folder.display()))?;
        ensure!(
            kept == digest,
            "{} has signed another amendment {number} in round {round}, with the digest {kept}. \
             Submit that one, or give the round up with `tallyport amend give-up`",
            self.file.display()
        );
        Ok(())
    }
}
