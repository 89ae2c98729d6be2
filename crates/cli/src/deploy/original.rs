//! Telling a replica's data from a copy of it.
//!
//! A copy may be older than the replica's last vote, and its log looks complete all the same. So a
//! file among the data, the *mark*, says when the file system created it, which no copy can reproduce.
//!
//! A copy that is made over the folder writes into the mark that is there. So the mark is a new file
//! each time that the replica starts and stops, and every second in between, and an older copy gives
//! it a date that is not its own.
//!
//! Data that was only away, as a disk is that did not mount, still has a true mark. So new data starts
//! a new *lineage*, which is named in its mark and in a file beside the data.
//!
//! An image of the whole disk goes unnoticed, as does a copy of only some of the files, and any copy
//! on a file system that keeps no such time.

use std::{
    fs::{self, File},
    io::{self, Read, Write},
    path::{Path, PathBuf},
    sync::mpsc::{self, RecvTimeoutError},
    thread::{self, JoinHandle},
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result, bail, ensure};
use tallyport_replica::LINEAGE;

use crate::{durable, folder::FolderLock};

pub(crate) const MARK: &str = "data/original";
const NEXT_MARK: &str = "data/original.new";

/// How often the marks of running replicas are renewed.
const PERIOD: Duration = Duration::from_secs(1);

/// Refuses a replica's data if it is of a later format, is a copy, or has had a successor. Data that has no mark gets one.
pub fn vouch(replica: &Path) -> Result<()> {
    let data = replica.join("data");
    tallyport_client::format_mark::check(&data).with_context(|| data.display().to_string())?;
    vouch_in_any_format(replica)
}

/// The same, for a replica that may be a later version than this program.
pub(super) fn vouch_in_any_format(replica: &Path) -> Result<()> {
    let (data, path) = (replica.join("data"), replica.join(MARK));
    ensure!(replica.is_dir(), "{} is not there", replica.display());
    let mut mark = fs::create_dir_all(&data)
        .and_then(|()| File::options().create(true).read(true).append(true).open(&path))
        .with_context(|| format!("cannot write {}", path.display()))?;
    if mark.metadata()?.len() == 0 {
        // The mark comes last, so that a start which is cut short begins again.
        let lineage = format!("{:016x}", rand::random::<u64>());
        durable::replace(&replica.join(LINEAGE), lineage.as_bytes())?;
        return Ok(date(&mut mark, &lineage)?);
    }
    let flaw = match (genuine_lineage(&mut mark)?, fs::read_to_string(replica.join(LINEAGE))) {
        (None, _) => "is a copy",
        (Some(own), Ok(latest)) if own != latest => {
            "is old: the replica has run with other data since"
        }
        _ => return Ok(()),
    };
    bail!(
        "{} {flaw}. It may lack votes that the replica has cast. Delete it, and the replica \
         will catch up before it votes. Only if it was moved while the replica was stopped, and \
         the replica has not run since, delete just {}",
        data.display(),
        path.display()
    )
}

/// Renews some replicas' marks: at once, every [`PERIOD`], and a last time when it is dropped.
pub struct Renewal(Option<(mpsc::Sender<()>, JoinHandle<()>)>);

impl Renewal {
    pub(super) fn start(replicas: Vec<PathBuf>) -> Self {
        // A full disk is no reason to stop a replica from here.
        let renew_all = move || replicas.iter().for_each(|replica| _ = renew(replica));
        renew_all();
        let (running, stopped) = mpsc::channel();
        let thread = thread::spawn(move || {
            while stopped.recv_timeout(PERIOD) == Err(RecvTimeoutError::Timeout) {
                renew_all();
            }
            renew_all();
        });
        Self(Some((running, thread)))
    }
}

impl Drop for Renewal {
    fn drop(&mut self) {
        if let Some((running, thread)) = self.0.take() {
            drop(running);
            _ = thread.join();
        }
    }
}

/// Replaces a genuine mark. Any other stays, so that the next start refuses it.
fn renew(replica: &Path) -> io::Result<()> {
    // A supervisor and a replica that was run by hand may both be at it.
    let Ok(_lock) = FolderLock::acquire(replica) else { return Ok(()) };
    let (path, next) = (replica.join(MARK), replica.join(NEXT_MARK));
    let lineage = || File::open(&path).and_then(|mut mark| genuine_lineage(&mut mark));
    let Some(own) = lineage()? else { return Ok(()) };
    _ = fs::remove_file(&next);
    date(&mut File::create_new(&next)?, &own)?;
    // A copy may have arrived during that sync.
    if lineage()? == Some(own) { durable::rename(&next, &path) } else { fs::remove_file(next) }
}

fn date(mark: &mut File, lineage: &str) -> io::Result<()> {
    mark.write_all(format!("{} {lineage}", created(mark)?.unwrap_or_default()).as_bytes())?;
    mark.sync_all()
}

/// The lineage that a mark names, unless the mark is a copy.
fn genuine_lineage(mark: &mut File) -> io::Result<Option<String>> {
    let mut found = Vec::new();
    mark.read_to_end(&mut found)?;
    let (found, created) = (String::from_utf8_lossy(&found), created(mark)?);
    let is_own = |date: &str| created.as_ref().is_none_or(|it| it == date);
    Ok(found.split_once(' ').filter(|(date, _)| is_own(date)).map(|(_, it)| it.to_owned()))
}

fn created(file: &File) -> io::Result<Option<String>> {
    let created = file.metadata()?.created().ok();
    Ok(created.map(|it| it.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos().to_string()))
}
