//! The replicas in a network's folder, found by their files alone, so that any build's can be metered.

use std::{
    fs::{self, DirEntry},
    path::{Path, PathBuf},
};

use procfs::process::Process;

/// What a file in a replica's `data/` is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Log,
    Snapshot,
    History,
}

/// The folder of each replica that is on this machine.
pub fn replica_folders(network: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(network.join("replicas")).into_iter().flatten().flatten();
    entries.map(|entry| entry.path()).collect()
}

/// Those of a replica's files that grow with its work.
pub fn files(replica: &Path) -> impl Iterator<Item = (Kind, DirEntry)> + use<> {
    let entries = fs::read_dir(replica.join("data")).into_iter().flatten().flatten();
    entries.filter_map(|entry| {
        let kind = match entry.file_name().to_str()?.split(['-', '.']).next()? {
            "log" => Kind::Log,
            "snapshot" => Kind::Snapshot,
            "history" => Kind::History,
            _ => return None,
        };
        Some((kind, entry))
    })
}

/// The bytes in a network's archive, if that is its usual folder.
#[derive(Clone, Copy, Debug, Default)]
pub struct Archived {
    /// Those of its segments of history.
    pub segment_bytes: u64,
    /// The rest, which are backups of the shards' states.
    pub other_bytes: u64,
}

impl Archived {
    pub fn in_folder(network: &Path) -> Self {
        let (mut total, mut folders) = (Self::default(), vec![(network.join("archive"), false)]);
        while let Some((folder, is_within_segments)) = folders.pop() {
            let is_segments = is_within_segments || folder.ends_with("segments");
            let bytes = if is_segments { &mut total.segment_bytes } else { &mut total.other_bytes };
            for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
                match entry.metadata() {
                    Ok(found) if found.is_dir() => folders.push((entry.path(), is_segments)),
                    found => *bytes += found.map_or(0, |file| file.len()),
                }
            }
        }
        total
    }
}

/// The process that runs a replica. A `pid` file outlives a killed replica and pids are used again,
/// so the process counts only if its command line names the replica.
pub fn process(replica: &Path) -> Option<Process> {
    let pid = fs::read_to_string(replica.join("pid")).ok()?.trim().parse().ok()?;
    let (process, name) = (Process::new(pid).ok()?, replica.file_name()?);
    let names_it = |argument: &String| Path::new(argument).ends_with(name);
    process.cmdline().ok()?.iter().any(names_it).then_some(process)
}

/// The process id of each replica that is running or paused.
pub fn pids(network: &Path) -> Vec<u32> {
    let folders = replica_folders(network);
    folders.iter().filter_map(|folder| Some(process(folder)?.pid.unsigned_abs())).collect()
}
