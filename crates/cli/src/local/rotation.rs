//! Keeps the replicas' logs from filling the disk.
//!
//! A log that has passed [`LOG_BYTES`] has that much of its end copied to `NAME.log.1`, and is then
//! emptied. It is not renamed, because its replica holds it open as standard error. So a line that
//! is written between the copy and the emptying is lost.

use std::{
    fs::{self, File},
    io::{self, Read, Seek, SeekFrom},
    path::{Path, PathBuf},
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::Duration,
};

/// The size at which a log is rotated, and the most that is kept of its older lines.
const LOG_BYTES: u64 = 2 << 20;

/// How often the logs are measured.
const PERIOD: Duration = Duration::from_secs(1);

/// Rotates some logs until it is dropped.
#[derive(Debug)]
pub(crate) struct Rotation {
    /// Never sent on.
    _running: mpsc::Sender<()>,
}

impl Rotation {
    pub(crate) fn start(logs: Vec<PathBuf>) -> Self {
        let (_running, stopped) = mpsc::channel();
        thread::spawn(move || {
            while stopped.recv_timeout(PERIOD) == Err(RecvTimeoutError::Timeout) {
                // A log that cannot be rotated is no reason to stop a network.
                logs.iter().for_each(|log| _ = rotate_if_full(log));
            }
        });
        Self { _running }
    }
}

fn rotate_if_full(path: &Path) -> io::Result<()> {
    let length = fs::metadata(path)?.len();
    if length <= LOG_BYTES {
        return Ok(());
    }
    let mut log = File::options().read(true).write(true).open(path)?;
    log.seek(SeekFrom::Start(length - LOG_BYTES))?;
    let kept = File::create(path.with_added_extension("1"))
        .and_then(|mut old| io::copy(&mut Read::take(&log, LOG_BYTES), &mut old));
    // On a full disk the copy fails, and the emptying is needed all the more.
    log.set_len(0).and(kept.map(drop))
}
