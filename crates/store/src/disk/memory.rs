//! A deterministic disk in memory, which fails in the ways that real ones do.

use std::{
    borrow::Cow,
    collections::BTreeMap,
    io::{self, ErrorKind},
    ops::Range,
    sync::Arc,
};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use parking_lot::{Mutex, MutexGuard};
use rand::{Rng, RngExt};
use rustix::io::Errno;

use super::{Disk, Io, SECTOR_BYTES};
use crate::StoreError;

type Delay = Arc<dyn Fn() -> BoxFuture<'static, ()> + Send + Sync>;

/// A [`Disk`] for tests and simulation. Clones are handles to one disk.
#[derive(Clone, Default)]
pub struct MemoryDisk {
    device: Arc<Mutex<Device>>,
    /// This handle works until the device's count of crashes passes this one.
    crashes: u64,
}

#[derive(Clone, Default)]
struct Device {
    files: BTreeMap<String, File>,
    crashes: u64,
    syncs: u64,
    syncs_fail: bool,
    capacity_bytes: Option<u64>,
    tells_room: bool,
    is_direct: bool,
    delay: Option<Delay>,
}

#[derive(Clone, Default)]
struct File {
    /// What a reader sees.
    bytes: Vec<u8>,
    /// Its length at its last sync. Until it has had one, even its name is not durable.
    synced_len: Option<usize>,
    has_bad_sector: bool,
    /// Where each write since then went, and what it overwrote.
    undo: Vec<(usize, Vec<u8>)>,
    /// The same for writes that no sync will save, unless they are made again.
    abandoned: Vec<(usize, Vec<u8>)>,
}

impl MemoryDisk {
    /// An empty disk with no limit, no delay and no faults.
    pub fn new() -> Self {
        Self::default()
    }

    /// Awaits `delay()` before each step of each operation. An operation that syncs has two steps,
    /// so that a crash can fall inside it.
    pub fn set_delay<F>(&self, delay: impl Fn() -> F + Send + Sync + 'static)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        self.device().delay = Some(Arc::new(move || delay().boxed()));
    }

    /// Kills the process but not the machine: every handle so far fails from now on, and unsynced
    /// writes stay visible and unsynced. Returns a handle for the next process.
    #[must_use]
    pub fn crash(&self) -> Self {
        let mut device = self.device();
        device.crashes += 1;
        Self { device: self.device.clone(), crashes: device.crashes }
    }

    /// Like [`Self::crash`], and each unsynced write is kept, dropped or torn at random.
    #[must_use]
    pub fn lose_power(&self, rng: &mut impl Rng) -> Self {
        let next = self.crash();
        self.device().files.retain(|_, file| file.lose_power(rng));
        next
    }

    /// Like [`Self::crash`], and each unsynced write leaves neither its bytes nor those that were there.
    #[must_use]
    pub fn lose_power_and_garble(&self) -> Self {
        let next = self.crash();
        for file in self.device().files.values_mut() {
            for (offset, old) in &file.undo {
                file.bytes[*offset..][..old.len()].fill(0xa5);
            }
            file.sync();
        }
        next
    }

    /// Makes it say that it [reads past any cache](Disk::is_direct).
    pub fn set_direct(&self) {
        self.device().is_direct = true;
    }

    /// A separate disk with the same contents and settings. To roll back, restart on it later.
    #[must_use]
    pub fn copy(&self) -> Self {
        let device = self.device().clone();
        Self { crashes: device.crashes, device: Arc::new(Mutex::new(device)) }
    }

    /// Every file's name and length, at once.
    pub fn files(&self) -> Vec<(String, u64)> {
        self.device().list()
    }

    /// Whether `test` holds of the part of any file that a power cut would be sure to leave.
    pub fn any_durable(&self, test: impl Fn(&[u8]) -> bool) -> bool {
        self.device().files.values().rev().any(|file| test(&file.durable()))
    }

    /// Inverts one byte of a file, and says whether there was such a byte.
    pub fn corrupt(&self, name: &str, offset: u64) -> bool {
        let mut device = self.device();
        let byte = device.files.get_mut(name).and_then(|file| file.bytes.get_mut(offset as usize));
        byte.map(|byte| *byte = !*byte).is_some()
    }

    /// Makes every read of a whole file fail until it is replaced, and says whether there is such a file.
    pub fn make_unreadable(&self, name: &str) -> bool {
        self.device().files.get_mut(name).map(|file| file.has_bad_sector = true).is_some()
    }

    /// Makes every file readable again.
    pub fn make_readable(&self) {
        self.device().files.values_mut().for_each(|file| file.has_bad_sector = false);
    }

    /// Makes every operation that syncs fail, or work again.
    pub fn fail_syncs(&self, fail: bool) {
        self.device().syncs_fail = fail;
    }

    /// Does what Linux does when a sync fails: the writes that are not durable stay visible, but later
    /// syncs pass them over, and a power cut takes them.
    pub fn fail_writeback(&self) {
        self.device().files.values_mut().for_each(|file| file.abandoned.append(&mut file.undo));
    }

    /// Refuses whatever would grow the files past this many bytes in all.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.device().capacity_bytes = bytes;
    }

    /// The same, on a disk that from now on [tells](Disk::free_bytes) how much room it has left.
    pub fn set_size(&self, bytes: u64) {
        let mut device = self.device();
        (device.capacity_bytes, device.tells_room) = (Some(bytes), true);
    }

    /// How many operations have synced.
    pub fn syncs(&self) -> u64 {
        self.device().syncs
    }

    fn device(&self) -> MutexGuard<'_, Device> {
        self.device.lock()
    }

    fn step<T: Send + 'static>(
        &self,
        action: &'static str,
        name: &str,
        operation: impl FnOnce(&mut Device, &str) -> io::Result<T> + Send + 'static,
    ) -> Io<T> {
        let (disk, operation) = (self.clone(), self.at_once(action, name, operation));
        Box::pin(async move {
            let delay = disk.device().delay.clone();
            if let Some(delay) = delay {
                delay().await;
            }
            operation.await
        })
    }

    /// An operation that does not wait for the device.
    fn at_once<T: Send + 'static>(
        &self,
        action: &'static str,
        name: &str,
        operation: impl FnOnce(&mut Device, &str) -> io::Result<T> + Send + 'static,
    ) -> Io<T> {
        let (disk, name) = (self.clone(), name.to_owned());
        Box::pin(async move {
            let mut device = disk.device();
            let result = if device.crashes == disk.crashes {
                operation(&mut device, &name)
            } else {
                Err(io::Error::other("this process has crashed"))
            };
            result.map_err(|cause| StoreError::io(action, name, cause))
        })
    }

    /// A change that is durable at once, though a crash may keep its caller from hearing so.
    fn atomically(
        &self,
        action: &'static str,
        name: &str,
        change: impl FnOnce(&mut Device, &str) -> io::Result<()> + Send + 'static,
    ) -> Io<()> {
        let change = self.step(action, name, |device, name| {
            device.sync()?;
            change(device, name)
        });
        in_turn(change, self.step(action, name, |_, _| Ok(())))
    }
}

fn in_turn(first: Io<()>, second: Io<()>) -> Io<()> {
    Box::pin(async {
        first.await?;
        second.await
    })
}

impl Disk for MemoryDisk {
    fn list(&self) -> Io<Vec<(String, u64)>> {
        self.step("list", "", |device, _| Ok(device.list()))
    }

    fn free_bytes(&self) -> Io<Option<u64>> {
        let disk = self.clone();
        Box::pin(async move {
            let device = disk.device();
            let capacity = device.capacity_bytes.filter(|_| device.tells_room);
            Ok(capacity.map(|capacity| capacity.saturating_sub(device.used_bytes())))
        })
    }

    fn read(&self, name: &str) -> Io<Option<Bytes>> {
        self.step("read", name, |device, name| match device.files.get(name) {
            Some(file) if file.has_bad_sector => Err(Errno::IO.into()),
            file => Ok(file.map(|file| file.bytes.clone().into())),
        })
    }

    fn replace(&self, name: &str, bytes: Bytes) -> Io<()> {
        self.atomically("write", name, |device, name| {
            device.check_room(bytes.len())?;
            let file =
                File { synced_len: Some(bytes.len()), bytes: bytes.into(), ..File::default() };
            device.files.insert(name.to_owned(), file);
            Ok(())
        })
    }

    fn remove(&self, name: &str) -> Io<()> {
        self.atomically("remove", name, |device, name| {
            device.files.remove(name);
            Ok(())
        })
    }

    fn read_at(&self, name: &str, range: Range<u64>) -> Io<Bytes> {
        self.step("read", name, move |device, name| {
            let bytes = device.files.get(name).map_or(&[][..], |file| &file.bytes);
            let available = range.start as usize..bytes.len().min(range.end as usize);
            Ok(Bytes::copy_from_slice(bytes.get(available).unwrap_or_default()))
        })
    }

    fn write_at(&self, name: &str, offset: u64, bytes: Bytes) -> Io<()> {
        self.step("write", name, move |device, name| {
            let len = device.files.get(name).map_or(0, |file| file.bytes.len());
            device.check_room((offset as usize + bytes.len()).saturating_sub(len))?;
            device.files.entry(name.to_owned()).or_default().write(offset as usize, &bytes);
            Ok(())
        })
    }

    fn jot(&self, name: &str, bytes: Bytes) -> Io<()> {
        self.at_once("write", name, move |device, name| {
            let len = device.files.get(name).map_or(0, |file| file.bytes.len());
            device.check_room(bytes.len().saturating_sub(len))?;
            let file = device.files.entry(name.to_owned()).or_default();
            // No sync ever ends the list, so a power cut finds only the first write and the last.
            file.undo.truncate(1);
            file.write(0, &bytes);
            Ok(())
        })
    }

    fn sync(&self, name: &str) -> Io<()> {
        self.step("sync", name, |device, name| {
            device.sync()?;
            device.files.get_mut(name).ok_or(ErrorKind::NotFound)?.sync();
            Ok(())
        })
    }

    fn allocate(&self, name: &str, bytes: u64) -> Io<()> {
        self.replace(name, vec![0; bytes as usize].into())
    }

    fn read_sectors(&self, name: &str, range: Range<u64>) -> Io<Bytes> {
        assert_aligned(&range);
        self.read_at(name, range)
    }

    fn is_direct(&self, _name: &str) -> Io<bool> {
        let is_direct = self.device().is_direct;
        Box::pin(async move { Ok(is_direct) })
    }

    fn renew(&self, name: &str, offset: u64, bytes: Bytes) -> Io<()> {
        self.atomically("copy", name, move |device, name| {
            device.check_room(device.files.get(name).map_or(0, |file| file.bytes.len()))?;
            let file = device.files.get_mut(name).ok_or(ErrorKind::NotFound)?;
            file.write(offset as usize, &bytes);
            file.abandoned.clear();
            file.sync();
            Ok(())
        })
    }

    fn write_sectors(&self, name: &str, offset: u64, bytes: Bytes) -> Io<()> {
        assert_aligned(&(offset..offset + bytes.len() as u64));
        in_turn(self.write_at(name, offset, bytes), self.sync(name))
    }
}

fn assert_aligned(range: &Range<u64>) {
    let aligned = |offset: u64| offset.is_multiple_of(SECTOR_BYTES as u64);
    assert!(aligned(range.start) && aligned(range.end), "{range:?} is not whole sectors");
}

impl Device {
    fn list(&self) -> Vec<(String, u64)> {
        self.files.iter().map(|(name, file)| (name.clone(), file.bytes.len() as u64)).collect()
    }

    fn check_room(&self, growth: usize) -> io::Result<()> {
        let Some(capacity) = self.capacity_bytes.filter(|_| growth > 0) else { return Ok(()) };
        let fits = self.used_bytes() + growth as u64 <= capacity;
        if fits { Ok(()) } else { Err(ErrorKind::StorageFull.into()) }
    }

    fn used_bytes(&self) -> u64 {
        self.files.values().map(|file| file.bytes.len() as u64).sum()
    }

    fn sync(&mut self) -> io::Result<()> {
        if self.syncs_fail {
            return Err(io::Error::other("the sync failed"));
        }
        self.syncs += 1;
        Ok(())
    }
}

impl File {
    fn write(&mut self, offset: usize, bytes: &[u8]) {
        let end = offset + bytes.len();
        self.bytes.resize(self.bytes.len().max(end), 0);
        self.abandoned.retain(|(at, old)| *at < offset || end < at + old.len());
        self.undo.push((offset, self.bytes[offset..end].to_vec()));
        self.bytes[offset..end].copy_from_slice(bytes);
    }

    fn sync(&mut self) {
        self.synced_len = Some(self.bytes.len());
        self.undo.clear();
    }

    fn durable(&self) -> Cow<'_, [u8]> {
        if self.undo.is_empty() {
            return Cow::Borrowed(&self.bytes);
        }
        let mut bytes = self.bytes.clone();
        for (offset, old) in self.undo.iter().rev() {
            bytes[*offset..][..old.len()].copy_from_slice(old);
        }
        bytes.truncate(self.synced_len.unwrap_or(0));
        Cow::Owned(bytes)
    }

    /// Returns whether the file still exists.
    fn lose_power(&mut self, rng: &mut impl Rng) -> bool {
        for (offset, old) in self.undo.iter().rev() {
            tear(&mut self.bytes[*offset..][..old.len()], old, rng);
        }
        for (offset, old) in self.abandoned.drain(..).rev() {
            self.bytes[offset..][..old.len()].copy_from_slice(&old);
        }
        let synced_len = self.synced_len.unwrap_or(0);
        if self.bytes.len() > synced_len && rng.random() {
            self.bytes.truncate(rng.random_range(synced_len..self.bytes.len()));
        }
        let exists = self.synced_len.is_some() || rng.random();
        self.sync();
        exists
    }
}

/// Keeps a write, drops it, or drops pieces of it that need not be whole sectors.
fn tear(written: &mut [u8], old: &[u8], rng: &mut impl Rng) {
    let piece_bytes = [100, 512, SECTOR_BYTES][rng.random_range(0..3)];
    let loss = [0.0, 0.05, 0.5, 1.0][rng.random_range(0..4)];
    for (written, old) in written.chunks_mut(piece_bytes).zip(old.chunks(piece_bytes)) {
        if rng.random_bool(loss) {
            written.copy_from_slice(old);
        }
    }
}
