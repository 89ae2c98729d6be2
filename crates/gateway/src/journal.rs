//! What a store's journal needs after a failure, beyond what `fjall` does for it.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

const PIECE_BYTES: u64 = 64 << 10;

/// The least that the kernel writes, and the alignment that direct I/O needs.
const SECTOR_BYTES: usize = 4096;

/// Writes again what the disk lacks of the journals, and syncs them. The store must be open, and not yet written to.
///
/// After a failed sync the kernel still shows what was written, and no later sync writes it. A power
/// cut would leave a hole there, and the journal would end at that hole. What the disk has is left
/// alone, since a power cut can garble a sector that is being written. Only direct I/O tells which is which.
pub fn rewrite(store: &Path) -> io::Result<()> {
    rewrite_with(store, open_direct)
}

fn rewrite_with(store: &Path, open_direct: fn(&Path) -> Option<File>) -> io::Result<()> {
    for path in journals(store)? {
        let (file, length) = match open(&path) {
            // It has served its turn meanwhile.
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            opened => opened?,
        };
        let direct = open_direct(&path);
        for start in (0..length).step_by(PIECE_BYTES as usize) {
            let shown = piece(&file, start, length)?;
            let held = direct.as_ref().and_then(|it| piece_on_disk(it, start)).unwrap_or_default();
            for (at, sector) in (0..).step_by(SECTOR_BYTES).zip(shown.chunks(SECTOR_BYTES)) {
                if held.get(at..at + sector.len()) != Some(sector) {
                    file.write_all_at(sector, start + at as u64)?;
                }
            }
        }
        file.sync_data()?;
    }
    Ok(())
}

/// Runs `opening` with the last write to the journal cut short, which leaves that write out. If it fails
/// even so, the fault lies earlier, and the journal is left as it was.
///
/// A power cut can keep the end of a write and lose its middle. Nobody was answered for it, but
/// `fjall` takes that for damage, and refuses the whole store.
pub fn without_last_write<T>(store: &Path, opening: impl FnOnce() -> T) -> io::Result<T> {
    let (file, length) = open(&journals(store)?.pop().ok_or(ErrorKind::NotFound)?)?;
    let Some(last) = length.checked_sub(1) else { return Ok(opening()) };
    let byte = piece(&file, last, length)?;
    file.write_all_at(&[0], last)?;
    let opened = opening();
    if file.metadata()?.len() >= length {
        file.write_all_at(&byte, last)?;
    }
    Ok(opened)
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
    use tallyport_known_issue::known_issue;
    use tokio::runtime::Runtime;

    use super::*;
    use crate::store::{Keeping, Store, Transaction};

    fn open_store(path: &Path) -> Store {
        Store::open(path, Histogram::new([1.0])).unwrap()
    }

    /// Returns the journal, and its length afterwards.
    #[tokio::main(flavor = "current_thread")]
    async fn keep(store: &Store, path: &Path, key: &'static str, bytes: usize) -> (File, u64) {
        let table = store.table("table").unwrap();
        let value = Vec::from_iter((0..bytes).map(|_| rand::random::<u8>()));
        let put = move |transaction: &mut Transaction| {
            table.put(transaction, key, &value);
            Ok(())
        };
        store.write(Keeping::Durable, put).await.unwrap();
        open(&journals(path).unwrap()[0]).unwrap()
    }

    #[test]
    fn an_opening_writes_no_sector_that_the_disk_has() {
        if open_direct(tempfile::NamedTempFile::new().unwrap().path()).is_none() {
            _ = writeln!(io::stderr(), "NOT RUN: the test of a journal, which needs direct I/O.");
            return;
        }
        assert_writes_nothing(rewrite);
    }

    #[test]
    #[known_issue(L17)]
    fn an_opening_without_direct_io_writes_no_sector_that_the_disk_has() {
        assert_writes_nothing(|store| rewrite_with(store, |_| None));
    }

    fn assert_writes_nothing(rewrite: fn(&Path) -> io::Result<()>) {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path();
        keep(&open_store(path), path, "first", 200_000);
        let (_store, journal) = (open_store(path), &journals(path).unwrap()[0]);
        File::open(journal).unwrap().set_modified(UNIX_EPOCH).unwrap();
        rewrite(path).unwrap();
        assert_eq!(fs::metadata(journal).unwrap().modified().unwrap(), UNIX_EPOCH);
    }

    #[test]
    #[known_issue(L17)]
    fn a_power_cut_that_garbles_a_write_leaves_the_one_before_it() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path();
        let store = open_store(path);
        let (_, synced) = keep(&store, path, "first", 100);
        let (journal, end) = keep(&store, path, "second", 100);
        drop(store);
        let sector = SECTOR_BYTES as u64;
        let written = synced / sector * sector..end.next_multiple_of(sector);
        journal
            .write_all_at(&Vec::from_iter(written.clone().map(|_| 0xa5)), written.start)
            .unwrap();

        let store = open_store(path);
        let table = store.table::<Vec<u8>>("table").unwrap();
        let first = store.read(move |view| table.get(view, "first"));
        assert!(Runtime::new().unwrap().block_on(first).unwrap().is_some());
    }
}
