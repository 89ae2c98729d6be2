//! How often the replicas' own histories turn over.
//!
//! A replica's history has turned over when every file that it had is gone. The count then starts again
//! with the files that it has at that time. So it is what really left the disk, whatever the cap says.

use std::{
    collections::BTreeSet,
    ffi::OsString,
    path::{Path, PathBuf},
};

use crate::run::census;

pub struct Turnover(Vec<Replica>);

struct Replica {
    folder: PathBuf,
    /// The files that it had when it last turned over.
    files: BTreeSet<OsString>,
    turnovers: u32,
}

impl Turnover {
    /// Starts to count, for every replica in a network's folder.
    pub fn watch(network: &Path) -> Self {
        let replica = |folder: PathBuf| Replica { files: history(&folder), folder, turnovers: 0 };
        Self(census::replica_folders(network).into_iter().map(replica).collect())
    }

    /// Looks again, and returns the lowest count of any replica that is running.
    pub fn count(&mut self) -> u32 {
        for Replica { folder, files, turnovers } in &mut self.0 {
            let now = history(folder);
            if now.is_disjoint(files) {
                *turnovers += u32::from(!files.is_empty());
                *files = now;
            }
        }
        self.0.sort_by_key(|replica| replica.turnovers);
        let mut running = self.0.iter().filter(|it| census::process(&it.folder).is_some());
        running.next().map_or(0, |replica| replica.turnovers)
    }
}

/// A file with no number in its name is used again and again, and so never goes.
fn history(replica: &Path) -> BTreeSet<OsString> {
    let files = census::files(replica).filter(|(kind, _)| *kind == census::Kind::History);
    let is_numbered = |name: &OsString| name.as_encoded_bytes().iter().any(u8::is_ascii_digit);
    files.map(|(_, entry)| entry.file_name()).filter(is_numbered).collect()
}
