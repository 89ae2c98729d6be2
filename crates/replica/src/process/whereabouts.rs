//! Where a replica listens. It must know that before it reads its disk, and its manifest may lack the amendment
//! that moved it. So it notes each move in its folder, as soon as it hears of it.
//!
//! Only the address is taken from a later network. An amendment itself must pass the shard's fence.

use std::{
    fs,
    path::{Path, PathBuf},
};

use tallyport_protocol::{Network, PublicKey};

/// The file that has the epoch in which a replica was last known to be moved, and its address.
const MOVED: &str = "moved";

/// A replica's address, by the latest epoch that is known.
pub struct Whereabouts {
    /// `HOST:PORT`.
    pub address: String,
    epoch: u32,
    key: PublicKey,
    file: PathBuf,
}

impl Whereabouts {
    /// Those of the replica in `folder`, by its manifest or a later note. A key that is not listed has an empty address.
    pub fn read(folder: &Path, network: &Network, key: PublicKey) -> Self {
        let file = folder.join(MOVED);
        let note = fs::read_to_string(&file).unwrap_or_default();
        let noted = note.trim().split_once(' ').and_then(|(at, to)| Some((at.parse().ok()?, to)));
        let listed = (network.epoch(), network.last_entry_of(&key).map_or("", |it| &it.address));
        let (epoch, address) = noted.filter(|&(epoch, _)| listed.0 < epoch).unwrap_or(listed);
        Self { address: address.to_owned(), epoch, key, file }
    }

    /// Goes by this network from now on, if it is a later one.
    pub fn follow(&mut self, network: &Network) {
        if network.epoch() <= self.epoch {
            return;
        }
        self.epoch = network.epoch();
        if let Some(entry) =
            network.last_entry_of(&self.key).filter(|it| it.address != self.address)
        {
            self.address.clone_from(&entry.address);
            let note = format!("{} {}\n", self.epoch, self.address);
            if let Err(error) = tallyport_durable::replace(&self.file, note.as_bytes()) {
                tracing::warn!(%error, "cannot note the new address, so a peer must tell it at the next start");
            }
        }
    }
}
