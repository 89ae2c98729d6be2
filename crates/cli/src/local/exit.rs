//! A replica that has ended, and why.

use std::{
    fmt,
    fs::File,
    io::{self, Read, Seek, SeekFrom},
    os::unix::process::ExitStatusExt,
    path::Path,
    process::ExitStatus,
};

use rustix::process::Signal;
use tallyport_protocol::ReplicaId;

/// How much of a log's end is searched for a replica's last words, and how many lines are kept.
const LAST_WORDS_BYTES: u64 = 4_096;
const LAST_WORDS_LINES: usize = 3;

/// A replica that ended without being asked to by its [`LocalNetwork`](super::LocalNetwork).
#[derive(Debug)]
pub struct Exit {
    /// Which.
    pub replica: ReplicaId,
    /// How.
    pub status: ExitStatus,
    /// The last lines that it logged, unless it was killed, which they could not explain.
    pub last_words: Vec<String>,
}

impl Exit {
    /// `offset` is where the run that has ended begins in the replica's log.
    pub(super) fn new(replica: ReplicaId, status: ExitStatus, log: &Path, offset: u64) -> Self {
        let last_words = if status.signal() == Some(Signal::KILL.as_raw()) {
            Vec::new()
        } else {
            last_words(log, offset).unwrap_or_default()
        };
        Self { replica, status, last_words }
    }
}

impl fmt::Display for Exit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "replica {} ended with {}", self.replica, self.status)?;
        self.last_words.iter().try_for_each(|line| write!(f, "\n    {line}"))
    }
}

impl std::error::Error for Exit {}

fn last_words(log: &Path, offset: u64) -> io::Result<Vec<String>> {
    let mut file = File::open(log)?;
    let length = file.metadata()?.len();
    // A log that is shorter than it was has been rotated.
    let start = if offset <= length { offset } else { 0 };
    file.seek(SeekFrom::Start(start.max(length.saturating_sub(LAST_WORDS_BYTES))))?;
    let mut bytes = Vec::new();
    file.take(LAST_WORDS_BYTES).read_to_end(&mut bytes)?;
    let text = String::from_utf8_lossy(&bytes);
    let mut lines = Vec::from_iter(text.lines().filter(|line| !line.is_empty()).map(str::to_owned));
    Ok(lines.split_off(lines.len().saturating_sub(LAST_WORDS_LINES)))
}
