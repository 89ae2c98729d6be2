//! Telling a replica's data from a copy of it.
//!
//! A copy may be older than the replica's last vote, and its log looks complete all the same. So a
//! file among the data, the *mark*, says when the file system created it, which no copy can reproduce.
//!
//! A copy that is made over the folder writes into the mark that is there. So the mark is a new file
//! each time that the replica starts and stops, and every second in between, and an older copy gives
//! it a date that is not its own.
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

use anyhow::{Context, Result, ensure};

const MARK: &str = "data/original";
const NEXT_MARK: &str = "data/original.new";

/// How often the marks of running replicas are renewed.
const PERIOD: Duration = Duration::from_secs(1);

/// Refuses a replica's data if it is a copy. Data that has no mark gets one.
pub fn vouch(replica: &Path) -> Result<()> {
    let (data, path) = (replica.join("data"), replica.join(MARK));
    let mut mark = fs::create_dir_all(&data)
        .and_then(|()| File::options().create(true).read(true).append(true).open(&path))
        .with_context(|| format!("cannot write {}", path.display()))?;
    if mark.metadata()?.len() == 0 {
        return Ok(date(&mut mark)?);
    }
    ensure!(
        is_genuine(&mut mark)?,
        "{} is a copy, and may lack votes that the replica has cast. Delete it, and the replica \
         will catch up before it votes. Only if it was moved while the replica was stopped, and \
         the replica has not run since, delete just {}",
        data.display(),
        path.display()
    );
    Ok(())
}

/// Renews some replicas' marks: at once, every [`PERIOD`], and a last time when it is dropped.
pub(super) struct Renewal(Option<(mpsc::Sender<()>, JoinHandle<()>)>);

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
    let (path, next) = (replica.join(MARK), replica.join(NEXT_MARK));
    _ = fs::remove_file(&next);
    date(&mut File::create_new(&next)?)?;
    if File::open(&path).and_then(|mut mark| is_genuine(&mut mark)).unwrap_or(false) {
        fs::rename(next, path)?;
        File::open(replica.join("data"))?.sync_all()
    } else {
        fs::remove_file(next)
    }
}

fn date(mark: &mut File) -> io::Result<()> {
    mark.write_all(created(mark)?.unwrap_or_default().as_bytes())?;
    mark.sync_all()
}

fn is_genuine(mark: &mut File) -> io::Result<bool> {
    let mut found = Vec::new();
    mark.read_to_end(&mut found)?;
    Ok(created(mark)?.is_none_or(|created| found == created.as_bytes()))
}

fn created(file: &File) -> io::Result<Option<String>> {
    let created = file.metadata()?.created().ok();
    Ok(created.map(|it| it.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos().to_string()))
}
