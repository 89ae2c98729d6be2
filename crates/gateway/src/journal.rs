//! What a durable store's journal needs to outlast a failure, beyond what `fjall` does for it.
//!
//! A power cut can garble any sector that is being written, so no sector that the disk has is written again.
//! Each write is [padded](padding) to whole sectors, and synced before the next. An opening cuts off a write that
//! is not whole, and a new journal is empty, so every write also starts where a sector does.

use std::{
    fs::{self, File, TryLockError},
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use fjall::JournalRecoveryError;

use crate::Error;

const PIECE_BYTES: u64 = 64 << 10;

/// The least that the kernel writes, and the alignment that direct I/O needs.
const SECTOR_BYTES: usize = 4096;

/// What `fjall` puts around a write, and before each key in it. A test holds it to these.
const WRITE_FRAME_BYTES: usize = 26;
const ITEM_FRAME_BYTES: usize = 21;

/// What `fjall` ends each write with.
const TRAILER: &[u8] = b"FJL\x03";

/// How long the last owner of a store may take to let go of it, as `fjall` allows.
const LOCK_PATIENCE: Duration = Duration::from_millis(200);

/// What to add to one value, so that a write is whole sectors. `items` has the length of each key with its value.
pub fn padding(items: impl Iterator<Item = usize>) -> Vec<u8> {
    let bytes = WRITE_FRAME_BYTES + items.map(|bytes| ITEM_FRAME_BYTES + bytes).sum::<usize>();
    vec![0xff; bytes.next_multiple_of(SECTOR_BYTES) - bytes]
}

/// Makes durable all that the journals show. The store must be closed, and is locked meanwhile.
///
/// After a failed sync the kernel still shows what was written, and no later sync writes it. A power
/// cut would leave a hole there, and the journal would end at that hole. This comes before `fjall` reads
/// the journals, since the kernel may drop such a page at any time.
pub fn rewrite(store: &Path) -> Result<(), Error> {
    rewrite_with(store, open_direct)
}

fn rewrite_with(store: &Path, open_direct: fn(&Path) -> Option<File>) -> Result<(), Error> {
    let _lock = lock(store)?;
    for path in journals(store).map_err(stopped)? {
        let (file, length) = open(&path).map_err(stopped)?;
        if let Some(direct) = open_direct(&path)
            && mend(&file, length, &direct).map_err(stopped)?
        {
            continue;
        }
        replace_with_copy(&path, &file, length).map_err(|cause| match cause.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => {
                Error::NoRoomForCopy { path, bytes: length }
            }
            _ => stopped(cause),
        })?;
    }
    // Whoever made or renamed one may have been killed before this step.
    File::open(store).and_then(|folder| folder.sync_all()).map_err(stopped)
}

fn stopped(error: io::Error) -> Error {
    tracing::error!(%error, "cannot write");
    Error::Stopped
}

/// Takes the lock that `fjall` holds while a store is open.
fn lock(store: &Path) -> Result<File, Error> {
    let failure = |cause| Error::file(store, cause);
    let file = File::options().append(true).create(true).open(store.join("lock"));
    let file = file.map_err(failure)?;
    let once_more = |_| {
        thread::sleep(LOCK_PATIENCE);
        file.try_lock()
    };
    match file.try_lock().or_else(once_more) {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => Err(Error::Locked(store.to_owned())),
        Err(TryLockError::Error(cause)) => Err(failure(cause)),
    }
}

/// Writes again only the sectors that the disk lacks, which needs no room. Says whether the disk told which those are.
fn mend(file: &File, length: u64, direct: &File) -> io::Result<bool> {
    for start in (0..length).step_by(PIECE_BYTES as usize) {
        let shown = piece(file, start, length)?;
        let Some(held) = piece_on_disk(direct, start) else { return Ok(false) };
        for (at, sector) in (0..).step_by(SECTOR_BYTES).zip(shown.chunks(SECTOR_BYTES)) {
            if held.get(at..at + sector.len()) != Some(sector) {
                file.write_all_at(sector, start + at as u64)?;
            }
        }
    }
    file.sync_data().map(|()| true)
}

/// The bytes pass through memory, since a file system's own copy may share the old sectors.
fn replace_with_copy(path: &Path, file: &File, length: u64) -> io::Result<()> {
    let draft = path.with_file_name("journal.new");
    let copy = File::create(&draft)?;
    let replace = || {
        // A copy that is bound to fail would fill the disk for others too, at every try.
        let disk = rustix::fs::fstatvfs(&copy).ok().filter(|disk| disk.f_blocks > 0);
        if disk.is_some_and(|disk| disk.f_bavail.saturating_mul(disk.f_frsize) < length) {
            return Err(ErrorKind::StorageFull.into());
        }
        for start in (0..length).step_by(PIECE_BYTES as usize) {
            copy.write_all_at(&piece(file, start, length)?, start)?;
        }
        copy.sync_all()?;
        tallyport_durable::rename(&draft, path)
    };
    replace().inspect_err(|_| _ = fs::remove_file(&draft))
}

/// Runs `opening` until the journal ends with a whole write, at the end of a sector.
pub fn recover<T>(store: &Path, opening: impl Fn() -> Result<T, Error>) -> Result<T, Error> {
    let failure = |cause| Error::file(store, cause);
    let mut opened = opening();
    if is_damaged(&opened) {
        opened = without_last_write(store, &opening).map_err(failure)?;
    }
    if is_damaged(&opened) {
        return Err(Error::Lost(store.to_owned()));
    }
    let opened = opened?;
    let length = latest(store).and_then(fs::metadata).map_err(failure)?.len();
    if length.is_multiple_of(SECTOR_BYTES as u64) {
        return Ok(opened);
    }
    // It is from before writes were padded.
    drop(opened);
    begin_next(store).map_err(failure)?;
    opening()
}

fn is_damaged<T>(opened: &Result<T, Error>) -> bool {
    let Err(Error::Store(fjall::Error::JournalRecovery(cause))) = opened else { return false };
    !matches!(cause, JournalRecoveryError::InvalidFileName)
}

/// Runs `opening` with the last write cut off. If it fails even so, the journal is put back as it was.
///
/// A power cut can spoil any part of a write. Nobody was answered for it, but `fjall` takes some
/// such writes for damage, and refuses the whole store.
fn without_last_write<T>(
    store: &Path,
    opening: impl FnOnce() -> Result<T, Error>,
) -> io::Result<Result<T, Error>> {
    let (file, length) = open(&latest(store)?)?;
    let mut bytes = vec![0; length as usize];
    file.read_exact_at(&mut bytes, 0)?;
    let mut ends = bytes[..bytes.len().saturating_sub(1)].windows(TRAILER.len());
    let start = ends.rposition(|end| end == TRAILER).map_or(0, |at| at + TRAILER.len());
    file.set_len(start as u64)?;
    let opened = opening();
    if opened.is_err() {
        file.write_all_at(&bytes[start..], start as u64)?;
    }
    Ok(opened)
}

/// Makes an empty journal, in which `fjall` goes on.
fn begin_next(store: &Path) -> io::Result<()> {
    let number = latest(store)?.file_stem().and_then(|stem| stem.to_str()?.parse::<u64>().ok());
    let next = number.ok_or(ErrorKind::InvalidFilename)? + 1;
    File::create_new(store.join(format!("{next}.jnl")))?.sync_all()?;
    File::open(store)?.sync_all()
}

fn latest(store: &Path) -> io::Result<PathBuf> {
    Ok(journals(store)?.pop().ok_or(ErrorKind::NotFound)?)
}

/// Oldest first.
fn journals(store: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths: Vec<_> =
        fs::read_dir(store)?.map(|it| Ok(it?.path())).collect::<io::Result<_>>()?;
    paths.retain(|path| path.extension().is_some_and(|it| it == "jnl"));
    paths.sort_by_key(|path| (path.as_os_str().len(), path.clone()));
    Ok(paths)
}

/// A journal, and its length without the zeros that it was made with. No write ends with a zero.
fn open(path: &Path) -> io::Result<(File, u64)> {
    let file = File::options().read(true).write(true).open(path)?;
    let mut end = file.metadata()?.len();
    while end > 0 {
        let start = end.saturating_sub(PIECE_BYTES);
        if let Some(last) = piece(&file, start, end)?.iter().rposition(|&byte| byte != 0) {
            return Ok((file, start + last as u64 + 1));
        }
        end = start;
    }
    Ok((file, 0))
}

fn piece(file: &File, start: u64, end: u64) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; (end - start).min(PIECE_BYTES) as usize];
    file.read_exact_at(&mut bytes, start)?;
    Ok(bytes)
}

/// Opens a file for reading past the kernel's cache, unless its file system refuses.
fn open_direct(path: &Path) -> Option<File> {
    #[cfg(target_os = "linux")]
    {
        use std::os::unix::fs::OpenOptionsExt;
        let direct = rustix::fs::OFlags::DIRECT.bits().cast_signed();
        File::options().read(true).custom_flags(direct).open(path).ok()
    }
    #[cfg(not(target_os = "linux"))]
    {
        _ = path;
        None
    }
}

/// As much of a piece as the disk gives.
fn piece_on_disk(direct: &File, start: u64) -> Option<Vec<u8>> {
    let mut buffer = vec![0; PIECE_BYTES as usize + SECTOR_BYTES];
    let padding = buffer.as_ptr().addr().wrapping_neg() % SECTOR_BYTES;
    let aligned = &mut buffer[padding..][..PIECE_BYTES as usize];
    let count = direct.read_at(aligned, start).ok()?;
    Some(aligned[..count].to_vec())
}

#[cfg(test)]
mod tests {
    use std::{io::Write, time::UNIX_EPOCH};

    use prometheus_client::metrics::histogram::Histogram;

    use super::*;
    use crate::store::{Keeping, Store, Transaction};

    const SECTOR: u64 = SECTOR_BYTES as u64;

    fn open_store(path: &Path) -> Store {
        Store::open(path, Keeping::Durable, Histogram::new([1.0])).unwrap()
    }

    /// A store whose journal has lost the 64 MiB of zeros that it was made with, which are slow to search.
    fn reopened_store(path: &Path) -> Store {
        drop(open_store(path));
        open_store(path)
    }

    /// Returns the journal, and its length afterwards.
    #[tokio::main(flavor = "current_thread")]
    async fn keep(store: &Store, path: &Path, key: &'static str, bytes: usize) -> (File, u64) {
        let table = store.table("table").unwrap();
        let value = Vec::from_iter((0..bytes).map(|at| (at % 251) as u8));
        let put = move |transaction: &mut Transaction| {
            table.put(transaction, key, &value);
            Ok(())
        };
        store.write(put).await.unwrap();
        open(&latest(path).unwrap()).unwrap()
    }

    #[tokio::main(flavor = "current_thread")]
    async fn has(store: &Store, key: &'static str) -> bool {
        let table = store.table::<Vec<u8>>("table").unwrap();
        store.read(move |view| table.get(view, key)).await.unwrap().is_some()
    }

    #[test]
    fn an_opening_writes_no_sector_that_the_disk_has() {
        if open_direct(tempfile::NamedTempFile::new().unwrap().path()).is_none() {
            _ = writeln!(io::stderr(), "NOT RUN: the test of a journal, which needs direct I/O.");
            return;
        }
        assert!(!assert_leaves_old_sectors(rewrite), "it needs no copy");
    }

    #[test]
    fn an_opening_without_direct_io_writes_no_sector_that_the_disk_has() {
        assert!(assert_leaves_old_sectors(|store| rewrite_with(store, |_| None)));
    }

    #[test]
    fn an_opening_whose_direct_reads_fail_writes_no_sector_that_the_disk_has() {
        let unreadable = |path: &Path| File::options().write(true).open(path).ok();
        assert!(assert_leaves_old_sectors(|store| rewrite_with(store, unreadable)));
    }

    /// Returns whether another file has taken the journal's place.
    fn assert_leaves_old_sectors(rewrite: impl Fn(&Path) -> Result<(), Error>) -> bool {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path();
        let (old, _) = keep(&reopened_store(path), path, "first", 200_000);
        old.set_modified(UNIX_EPOCH).unwrap();
        rewrite(path).unwrap();
        assert_eq!(old.metadata().unwrap().modified().unwrap(), UNIX_EPOCH);
        let is_replaced =
            latest(path).and_then(fs::metadata).unwrap().modified().unwrap() != UNIX_EPOCH;
        assert!(has(&open_store(path), "first"));
        is_replaced
    }

    /// The first copy goes to a device that is always full.
    #[cfg(target_os = "linux")]
    #[test]
    fn an_opening_without_direct_io_or_room_says_so_and_succeeds_once_there_is_room() {
        assert_leaves_old_sectors(|store| {
            std::os::unix::fs::symlink("/dev/full", store.join("journal.new")).unwrap();
            let refusal = rewrite_with(store, |_| None).unwrap_err();
            assert!(refusal.is_a_refused_write() && refusal.to_string().contains("disk is full"));
            rewrite_with(store, |_| None)
        });
    }

    #[test]
    fn the_journal_of_a_store_that_is_open_is_not_replaced() {
        let folder = tempfile::tempdir().unwrap();
        let _store = open_store(folder.path());
        assert!(matches!(rewrite_with(folder.path(), |_| None), Err(Error::Locked(_))));
    }

    #[test]
    fn a_power_cut_that_garbles_a_write_leaves_the_one_before_it() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path();
        let store = open_store(path);
        let (_, synced) = keep(&store, path, "first", 100);
        let (journal, end) = keep(&store, path, "second", 100);
        drop(store);
        let written = synced / SECTOR * SECTOR..end.next_multiple_of(SECTOR);
        journal
            .write_all_at(&Vec::from_iter(written.clone().map(|_| 0xa5)), written.start)
            .unwrap();

        assert!(has(&open_store(path), "first"));
    }

    /// The bytes from 1 to 4 are those that start the parts of a write. No byte means that the write ends there.
    #[test]
    fn a_store_opens_and_goes_on_at_a_sector_whatever_became_of_its_last_write() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path();
        let mut store = reopened_store(path);
        let (_, synced) = keep(&store, path, "first", 100);
        let parts = [0..512, 512..1_024, 4_096..8_192, 11_776..12_288, 12_275..12_288];
        for part in parts {
            for byte in [None, Some(0), Some(1), Some(2), Some(3), Some(4)] {
                let (journal, end) = keep(&store, path, "second", 10_000);
                assert_eq!(end, synced + 3 * SECTOR);
                drop(store);
                let at = synced + part.start as u64;
                match byte {
                    Some(byte) => journal.write_all_at(&vec![byte; part.len()], at).unwrap(),
                    None => journal.set_len(at).unwrap(),
                }
                store = open_store(path);
                assert!(has(&store, "first") && !has(&store, "second"), "{byte:?} at {part:?}");
            }
        }
    }

    /// The sizes are those at which the padding is least and most, and `fjall` would compress.
    #[test]
    fn every_write_is_whole_sectors() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path();
        let (store, runtime) = (reopened_store(path), tokio::runtime::Runtime::new().unwrap());
        let mut lengths = vec![0];
        for bytes in (3_955..3_967).chain([0, 100_000]) {
            let [one, other] = ["one", "other"].map(|name| store.table(name).unwrap());
            let change = move |transaction: &mut Transaction| {
                one.put(transaction, "twice", &vec![1_u8; 77]);
                one.put(transaction, "twice", &vec![1_u8; bytes]);
                other.put(transaction, "twice", &vec![1; 5]);
                other.remove(transaction, "twice");
                other.remove(transaction, "x");
                Ok(())
            };
            runtime.block_on(store.write(change)).unwrap();
            lengths.push(open(&latest(path).unwrap()).unwrap().1);
        }
        let mut written = Vec::from_iter(lengths.windows(2).map(|it| it[1] - it[0]));
        written.dedup();
        assert_eq!(written, [1, 2, 1, 25].map(|sectors| sectors * SECTOR));
    }

    #[test]
    fn a_journal_that_was_written_without_padding_is_not_added_to() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path();
        let unpadded = Store::open(path, Keeping::Unsynced, Histogram::new([1.0])).unwrap();
        let (old, length) = keep(&unpadded, path, "first", 100);
        drop(unpadded);

        let store = open_store(path);
        assert_eq!(keep(&store, path, "second", 100).1, SECTOR);
        assert_eq!(old.metadata().unwrap().len(), length);
        drop(store);
        let store = open_store(path);
        assert!(has(&store, "first") && has(&store, "second"));
    }
}
