//! What a store's journal needs after a failure, beyond what `fjall` does for it.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

const PIECE_BYTES: u64 = 64 << 10;

/// Writes the journals again where they are, and syncs them. The store must be open, and not yet written to.
///
/// After a failed sync the kernel still shows what was written, and no later sync writes it. A power
/// cut would leave a hole there, and the journal would end at that hole.
pub fn rewrite(store: &Path) -> io::Result<()> {
    for path in journals(store)? {
        let (file, length) = match open(&path) {
            // It has served its turn meanwhile.
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            opened => opened?,
        };
        for start in (0..length).step_by(PIECE_BYTES as usize) {
            file.write_all_at(&piece(&file, start, length)?, start)?;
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
