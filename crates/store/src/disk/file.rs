//! A real folder. Each operation is one hop to tokio's blocking pool, but for one.
//!
//! The log's writes are small, and the caller has nothing better to do until they are done. The hop
//! there and back would cost more than the write, so while the disk is [quick](super::stalls) they block the caller.

use std::{
    fs::{self, File, OpenOptions, TryLockError},
    io::{self, ErrorKind, IoSlice, Write},
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Instant,
};

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::{
    fs::FallocateFlags,
    io::{Errno, pwritev, retry_on_intr},
    process::{Resource, getrlimit},
};

use super::{
    Disk, Io, SECTOR_BYTES, aligned_buffer,
    stalls::{Stalls, Stopwatch},
    zeros::Filled,
};
use crate::StoreError;

/// Ends the name of a file that [`Disk::replace`] has not finished.
const PARTIAL: &str = ".partial";

/// A write larger than this never blocks the caller.
const SMALL_WRITE_BYTES: usize = 256 << 10;

/// What [`Disk::replace`] is given is kept compressed if it is more than this, as a snapshot is.
const LARGE_FILE_BYTES: usize = 1 << 20;

/// A [`Disk`] in a folder that no other process may use.
#[derive(Clone, Debug)]
pub struct FileDisk(Arc<Folder>);

#[derive(Debug)]
struct Folder {
    path: PathBuf,
    /// Holds the lock, until the last handle and the last operation are gone.
    handle: File,
    /// The file that last had sectors written, kept open because the next write is likely its too.
    sector_file: Mutex<Option<(PathBuf, Arc<File>, Filled)>>,
    /// How long such writes have taken.
    stalls: Mutex<Stalls>,
    /// The file that was last [jotted](Disk::jot) in, kept open likewise.
    jotted_file: Mutex<Option<(PathBuf, File)>>,
}

impl FileDisk {
    /// Creates the folder if need be, and locks it. Blocks, and needs no runtime.
    pub fn open(folder: impl AsRef<Path>) -> Result<Self, StoreError> {
        let path = folder.as_ref();
        let failed = |cause| StoreError::io("open", path, cause);
        create_folder(&std::path::absolute(path).map_err(failed)?).map_err(failed)?;
        let handle = File::open(path).map_err(failed)?;
        handle.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => StoreError::Locked { folder: path.to_owned() },
            TryLockError::Error(cause) => failed(cause),
        })?;
        let folder = Folder {
            path: path.to_owned(),
            handle,
            sector_file: Mutex::default(),
            stalls: Mutex::default(),
            jotted_file: Mutex::default(),
        };
        folder.recover().map_err(failed)?;
        Ok(Self(Arc::new(folder)))
    }

    fn run<T: Send + 'static>(
        &self,
        action: &'static str,
        name: &str,
        operation: impl FnOnce(&Folder, &Path) -> io::Result<T> + Send + 'static,
    ) -> Io<T> {
        let folder = self.0.clone();
        let path = folder.path.join(name);
        Box::pin(async move {
            let file = path.clone();
            let result = tokio::task::spawn_blocking(move || operation(&folder, &path)).await;
            let result = result.unwrap_or_else(|stopped| Err(stopped.into()));
            result.map_err(|cause| StoreError::io(action, file, cause))
        })
    }

    /// The same, but on the caller's thread while the disk is quick.
    fn run_briefly(
        &self,
        name: &str,
        write: impl FnOnce(&Folder, &Path) -> io::Result<()> + Send + 'static,
    ) -> Io<()> {
        if !self.0.stalls.lock().is_quick() {
            return self.run("write", name, write);
        }
        let (folder, path) = (self.0.clone(), self.0.path.join(name));
        Box::pin(async move {
            write(&folder, &path).map_err(|cause| StoreError::io("write", path, cause))
        })
    }
}

impl Folder {
    /// Settles what a killed process left half done, so that every name now visible is durable.
    fn recover(&self) -> io::Result<()> {
        for (name, _) in self.list()? {
            if name.ends_with(PARTIAL) {
                fs::remove_file(self.path.join(name))?;
            }
        }
        self.handle.sync_all()
    }

    fn replace(&self, path: &Path, partial: &Path, bytes: &[u8]) -> io::Result<()> {
        let mut file = File::create(partial)?;
        file.write_all(bytes)?;
        file.sync_all()?;
        self.close(path);
        fs::rename(partial, path)?;
        self.handle.sync_all()
    }

    fn write_sectors(&self, path: &Path, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if !bytes.is_empty() && !bytes.as_ptr().addr().is_multiple_of(SECTOR_BYTES) {
            let mut aligned = aligned_buffer(bytes.len());
            aligned.extend_from_slice(bytes);
            return self.write_sectors(path, offset, &aligned);
        }
        let (file, zeros) = self.open_for_sectors(path, offset..offset + bytes.len() as u64)?;
        let (end, stopwatch) = (offset + (bytes.len() + zeros.len()) as u64, Stopwatch::start());
        write_all_at(&file, &mut [bytes, zeros].map(IoSlice::new), offset).map_err(|error| {
            // The kernel shortens a direct write to fit the size limit, then calls it misaligned.
            let limit = getrlimit(Resource::Fsize).current.unwrap_or(u64::MAX);
            if end > limit { Errno::FBIG.into() } else { error }
        })?;
        file.sync_data()?;
        let took = stopwatch.read();
        self.stalls.lock().note(took, Instant::now());
        Ok(())
    }

    /// Also returns the [zeros](super::zeros) that are to follow a write of these sectors.
    fn open_for_sectors(
        &self,
        path: &Path,
        sectors: Range<u64>,
    ) -> io::Result<(Arc<File>, &'static [u8])> {
        let mut last = self.sector_file.lock();
        let (_, file, filled) = match &mut *last {
            Some(open) if open.0 == path => open,
            other => {
                let file = open_direct(File::options().write(true), path)?;
                other.insert((path.to_owned(), Arc::new(file), Filled::default()))
            }
        };
        Ok((file.clone(), filled.zeros_after(file, sectors)))
    }

    fn jot(&self, path: &Path, bytes: &[u8]) -> io::Result<()> {
        let mut last = self.jotted_file.lock();
        let (_, file) = match &mut *last {
            Some(open) if open.0 == path => open,
            other => {
                let file = File::options().write(true).create(true).truncate(false).open(path)?;
                file.set_len(bytes.len() as u64)?;
                other.insert((path.to_owned(), file))
            }
        };
        file.write_all_at(bytes, 0)
    }

    /// Must precede whatever gives this name to another file, or to none.
    fn close(&self, path: &Path) {
        self.sector_file.lock().take_if(|(last, ..)| last == path);
        self.jotted_file.lock().take_if(|(last, _)| last == path);
    }

    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        let mut files = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            let metadata = if_exists(entry.metadata())?.filter(fs::Metadata::is_file);
            if let (Ok(name), Some(metadata)) = (entry.file_name().into_string(), metadata) {
                files.push((name, metadata.len()));
            }
        }
        files.sort();
        Ok(files)
    }
}

impl Disk for FileDisk {
    fn list(&self) -> Io<Vec<(String, u64)>> {
        self.run("list", "", |folder, _| folder.list())
    }

    fn free_bytes(&self) -> Io<Option<u64>> {
        self.run("measure", "", |folder, _| {
            let measured = rustix::fs::fstatvfs(&folder.handle).ok().filter(|it| it.f_blocks > 0);
            Ok(measured.map(|it| it.f_bavail.saturating_mul(it.f_frsize)))
        })
    }

    fn read(&self, name: &str) -> Io<Option<Bytes>> {
        self.run("read", name, |_, path| if_exists(fs::read(path).map(expand)))
    }

    fn replace(&self, name: &str, bytes: Bytes) -> Io<()> {
        let partial = self.0.path.join(format!("{name}{PARTIAL}"));
        self.run("write", name, move |folder, path| {
            folder.replace(path, &partial, &compress(bytes)?)
        })
    }

    fn remove(&self, name: &str) -> Io<()> {
        self.run("remove", name, |folder, path| {
            folder.close(path);
            if_exists(fs::remove_file(path))?;
            folder.handle.sync_all()
        })
    }

    fn read_at(&self, name: &str, range: Range<u64>) -> Io<Bytes> {
        self.run("read", name, |_, path| read_range(File::open(path), range))
    }

    fn write_at(&self, name: &str, offset: u64, bytes: Bytes) -> Io<()> {
        self.run("write", name, move |_, path| {
            let file = File::options().write(true).create(true).truncate(false).open(path)?;
            file.write_all_at(&bytes, offset)
        })
    }

    fn sync(&self, name: &str) -> Io<()> {
        self.run("sync", name, |folder, path| {
            File::open(path)?.sync_data()?;
            folder.handle.sync_all()
        })
    }

    fn allocate(&self, name: &str, bytes: u64) -> Io<()> {
        self.run("allocate", name, move |folder, path| {
            let file = File::create(path)?;
            match rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, bytes) {
                Err(Errno::OPNOTSUPP) => file.set_len(bytes)?,
                result => result?,
            }
            file.sync_all()?;
            folder.handle.sync_all()
        })
    }

    fn read_sectors(&self, name: &str, range: Range<u64>) -> Io<Bytes> {
        self.run("read", name, move |_, path| {
            // Direct I/O refuses the part of a sector that a truncated file ends with.
            let length = if_exists(fs::metadata(path))?.map_or(0, |metadata| metadata.len());
            let end = range.end.min(length - length % SECTOR_BYTES as u64);
            read_range(open_direct(File::options().read(true), path), range.start..end)
        })
    }

    #[cfg(target_os = "linux")]
    fn is_direct(&self, name: &str) -> Io<bool> {
        self.run("read", name, |_, path| {
            let file = open_direct(File::options().read(true), path)?;
            Ok(rustix::fs::fcntl_getfl(file)?.contains(rustix::fs::OFlags::DIRECT))
        })
    }

    fn renew(&self, name: &str, offset: u64, bytes: Bytes) -> Io<()> {
        let partial = self.0.path.join(format!("{name}{PARTIAL}"));
        self.run("copy", name, move |folder, path| {
            let mut copy = fs::read(path)?;
            let place = copy.get_mut(offset as usize..offset as usize + bytes.len());
            place.ok_or(ErrorKind::UnexpectedEof)?.copy_from_slice(&bytes);
            folder.replace(path, &partial, &copy).inspect_err(|_| _ = fs::remove_file(&partial))
        })
    }

    fn write_sectors(&self, name: &str, offset: u64, bytes: Bytes) -> Io<()> {
        let is_large = bytes.len() > SMALL_WRITE_BYTES;
        let write = move |folder: &Folder, path: &Path| folder.write_sectors(path, offset, &bytes);
        if is_large { self.run("write", name, write) } else { self.run_briefly(name, write) }
    }

    fn jot(&self, name: &str, bytes: Bytes) -> Io<()> {
        self.run_briefly(name, move |folder, path| folder.jot(path, &bytes))
    }
}

fn compress(bytes: Bytes) -> io::Result<Bytes> {
    if bytes.len() <= LARGE_FILE_BYTES {
        return Ok(bytes);
    }
    let compressed = zstd::bulk::compress(&bytes, 1)?;
    Ok(if bytes.len() <= most_expanded_bytes(&compressed) { compressed.into() } else { bytes })
}

/// A few kilobytes could expand to gigabytes. Contents that would shrink so far are kept plain.
fn most_expanded_bytes(compressed: &[u8]) -> usize {
    (256 << 20) + 64 * compressed.len()
}

/// What is not compressed, or is damaged, is left for the caller to judge.
fn expand(bytes: Vec<u8>) -> Bytes {
    let size = zstd::zstd_safe::get_frame_content_size(&bytes).ok().flatten();
    let size = size.map(|size| size as usize).filter(|&size| size <= most_expanded_bytes(&bytes));
    size.and_then(|size| zstd::bulk::decompress(&bytes, size).ok()).unwrap_or(bytes).into()
}

/// Durably creates the folder at an absolute path, and those above it.
fn create_folder(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent() else { return Ok(()) };
    if !parent.is_dir() {
        create_folder(parent)?;
    }
    fs::create_dir_all(path)?;
    // Even if it was there: whoever made it may have failed at this step, or been killed before it.
    File::open(parent)?.sync_all()
}

/// Opens a file past the page cache, unless its file system refuses.
fn open_direct(options: &OpenOptions, path: &Path) -> io::Result<File> {
    #[cfg(target_os = "linux")]
    {
        use std::os::unix::fs::OpenOptionsExt;
        let direct = rustix::fs::OFlags::DIRECT.bits().cast_signed();
        match options.clone().custom_flags(direct).open(path) {
            Err(error) if error.kind() == ErrorKind::InvalidInput => {}
            result => return result,
        }
    }
    options.open(path)
}

fn write_all_at(file: &File, mut parts: &mut [IoSlice<'_>], mut offset: u64) -> io::Result<()> {
    IoSlice::advance_slices(&mut parts, 0);
    while !parts.is_empty() {
        let written = retry_on_intr(|| pwritev(file, parts, offset))?;
        if written == 0 {
            return Err(ErrorKind::WriteZero.into());
        }
        IoSlice::advance_slices(&mut parts, written);
        offset += written as u64;
    }
    Ok(())
}

fn read_range(file: io::Result<File>, range: Range<u64>) -> io::Result<Bytes> {
    let Some(file) = if_exists(file)? else { return Ok(Bytes::new()) };
    let available = range.end.min(file.metadata()?.len()).saturating_sub(range.start) as usize;
    let mut buffer = aligned_buffer(available);
    buffer.resize(available, 0);
    file.read_exact_at(&mut buffer, range.start)?;
    Ok(buffer.freeze())
}

fn if_exists<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
