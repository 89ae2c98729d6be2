//! Signing once for each number and round.
//!
//! Beside a key's file is a folder, `FILE.signed/`, with one file for each number and round that the key
//! has signed. That file is on disk before the signature exists, and is never replaced.
//!
//! An amendment that resumes every shard is in force once it is signed. So no key signs both that and its round's fence.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use tallyport_protocol::{Amendment, Change, Endorsement, Fence, Network, SecretKey, Signed};

use super::{Proposal, Proposed};
use crate::{
    durable,
    folder::{NetworkFolder, read_secret},
};

/// The suffix of the record which has the digest of a resume of every shard, or else [`GIVEN_UP`].
const END: &str = ".end";
const GIVEN_UP: &str = "given up";

/// A key that signs a network's next amendment.
pub struct Signer {
    file: PathBuf,
    key: SecretKey,
    /// Its place among the [signers](tallyport_protocol::Directory::amendment_signers).
    pub place: u16,
    /// How many shards the network has.
    shards: usize,
}

impl Signer {
    /// The key in this file.
    pub fn open(file: &Path, network: &Network) -> Result<Self> {
        let key = read_secret(file, "the signer")?;
        let place =
            network.amendment_signer(&key.public()).with_context(|| file.display().to_string())?;
        // A link to the key must lead to the same record.
        Ok(Self { file: file.canonicalize()?, key, place, shards: network.shards().len() })
    }

    /// Those in a folder: its council members, or its replicas while the network has no council.
    pub fn at_hand(folder: &NetworkFolder) -> Vec<Self> {
        let replicas = folder.held().into_iter().map(|id| folder.replica_path(id));
        // A replica that waits for its resume still signs with the key that it had.
        let files =
            replicas.chain([folder.council_path()]).flat_map(fs::read_dir).flatten().flatten();
        let keys = files
            .map(|it| it.path())
            .filter(|it| it.ends_with("key") || it.extension() == Some("key".as_ref()));
        let open = |file: PathBuf| Self::open(&file, folder.network()).ok();
        let mut signers = Vec::from_iter(keys.filter_map(open));
        signers.sort_by_key(|signer| signer.place);
        signers
    }

    /// Signs a proposal that has been [checked](Proposal::check), unless this key has signed a rival.
    pub fn sign(&self, proposal: &mut Proposal) -> Result<()> {
        let (file, digest) = (self.file.display(), proposal.digest().to_string());
        match &proposal.proposed {
            Proposed::Amendment(Signed {
                motion: it @ Amendment { number, round, .. }, ..
            }) => {
                let kept = self.commit_to(&it.fence(), "", &digest)?;
                ensure!(
                    kept == digest,
                    "{file} has signed another amendment {number} in round {round}, with the digest {kept}. \
                     Submit that one, or give the round up with `tallyport amend give-up`"
                );
                let resumes = it.changes.iter().filter(|it| matches!(it, Change::Resume(_)));
                ensure!(
                    resumes.count() < self.shards
                        || self.commit_to(&it.fence(), END, &digest)? == digest,
                    "{file} has signed to give round {round} up, so it cannot resume every shard in it"
                );
            }
            Proposed::Fence(Signed { motion, .. }) => ensure!(
                self.commit_to(motion, END, GIVEN_UP)? == GIVEN_UP,
                "{file} has signed a resume of every shard, which cannot be given up"
            ),
        }
        proposal
            .add(Endorsement { signer: self.place, signature: self.key.sign(&proposal.digest()) });
        Ok(())
    }

    /// Writes one of a round's records, unless it exists. Returns what it says.
    fn commit_to(&self, round: &Fence, suffix: &str, text: &str) -> Result<String> {
        let Fence { network_id, number, round, .. } = round;
        let folder = self.file.with_added_extension("signed");
        let record =
            folder.join(format!("{:.16}-{number}-{round}{suffix}", network_id.to_string()));
        let keep = || {
            durable::create_folder(&folder)?;
            durable::create_if_missing(&record, text.as_bytes())?;
            fs::read_to_string(&record)
        };
        keep().with_context(|| format!("cannot record the signature in {}", folder.display()))
    }
}
