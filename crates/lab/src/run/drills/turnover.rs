//! How often the replicas' own histories turn over.
//!
//! A replica's history has turned over when its oldest file is newer than the newest that it had. The
//! count then starts again from its newest file at that time. So it is what really left the disk,
//! whatever the cap says.

use std::path::{Path, PathBuf};

use crate::run::census::{self, Kind};

pub struct Turnover(Vec<Replica>);

struct Replica {
    folder: PathBuf,
    /// The number of the newest file that it had when it last turned over.
    newest: Option<u64>,
    turnovers: u32,
}

impl Turnover {
    /// Starts to count, for every replica in a network's folder.
    pub fn watch(network: &Path) -> Self {
        let replica = |folder| Replica { folder, newest: None, turnovers: 0 };
        let mut turnover =
            Self(census::replica_folders(network).into_iter().map(replica).collect());
        turnover.count();
        turnover
    }

    /// Looks again, and returns the lowest count of any replica that is running.
    pub fn count(&mut self) -> u32 {
        for Replica { folder, newest, turnovers } in &mut self.0 {
            let numbers = file_numbers(folder);
            if numbers.iter().min().copied() > *newest {
                *turnovers += u32::from(newest.is_some());
                *newest = numbers.into_iter().max();
            }
        }
        self.0.sort_by_key(|replica| replica.turnovers);
        let mut running = self.0.iter().filter(|it| census::process(&it.folder).is_some());
        running.next().map_or(0, |replica| replica.turnovers)
    }
}

fn file_numbers(replica: &Path) -> Vec<u64> {
    let files = census::files(replica).filter(|(kind, _)| *kind == Kind::History);
    files
        .filter_map(|(_, file)| file.file_name().to_str()?.split_once('-')?.1.parse().ok())
        .collect()
}
