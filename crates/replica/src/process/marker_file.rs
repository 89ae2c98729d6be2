//! A process's [marker](crate::storage::marker), as a file in memory that only its user can write.
//!
//! The file is named for the network and the key, so two folders with one key share it, and it names the log of
//! whichever voted last. Its checksum also covers a *seal*, without which it reads as missing:
//!
//! | The seal has | Which voids the marker after |
//! |---|---|
//! | The boot id, and the namespace of the clocks | A reboot |
//! | Which `pid` file the folder has, and when that last changed | Any start that did not take the marker over, as by an older program or another user |
//! | Which folder the data is in | A copy |
//!
//! A void marker can still show that a log has been rolled back. For that it is followed by its *owner*, which names the
//! key if the folder has a [`LINEAGE`]. A folder of `dev` begins with none, and may be put back whole.
//!
//! Votes belong to a key, whichever user runs it. So a marker with an owner has a second name, in a folder that other
//! users can enter but not list. That name is made from the secret key, so only who has the key can read the marker or
//! offer one. A start takes over the latest that any user has.
//!
//! The file ends with a [`Stamp`], which alone says how old it is. A wrong date must not take away what finds out an old disk.

use std::{
    fs::{self, DirBuilder, File, Permissions},
    io,
    os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf},
    sync::LazyLock,
    time::{Duration, UNIX_EPOCH},
};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use rustix::{
    fs::{Mode, OFlags, fstat, openat},
    process::geteuid,
    time::{ClockId, clock_gettime},
};
use tallyport_protocol::{Digest, Domain, Network, SecretKey, decode_first, encode};

use crate::{
    MarkerStore,
    storage::marker::{LIFETIME, written_at},
};

const NAME: Domain = Domain::new("tallyport marker's name");
const SECRET_NAME: Domain = Domain::new("tallyport marker's secret name");
const CONTENTS: Domain = Domain::new("tallyport marker");

const MEMORY: &str = "/dev/shm";

/// The extension of the folder that has the second names of a user's markers.
const SHARED: &str = "shared";

/// The file beside a deployed replica's data that names the data it last ran with.
pub const LINEAGE: &str = "lineage";

/// How long a marker with an owner is kept. Restoring a disk can take days.
const KEPT: Duration = Duration::from_secs(7 * 24 * 3_600);

/// What `statfs` calls a file system that is in memory.
const TMPFS: u64 = 0x0102_1994;

/// One page, which a kill cannot tear. It is written whole at the start, so no later write needs more memory.
const FILE_BYTES: usize = 4_096;

/// A reading of the machine's uptime.
#[derive(Clone, Copy, BorshSerialize, BorshDeserializeBounded)]
struct Stamp {
    /// Names the offsets that the reader's namespace adds to the clocks.
    clocks: Digest,
    uptime_s: u64,
}

impl Stamp {
    fn now() -> Self {
        static CLOCKS: LazyLock<Digest> = LazyLock::new(|| {
            CONTENTS.hash(&fs::read("/proc/self/timens_offsets").unwrap_or_default())
        });
        Self { clocks: *CLOCKS, uptime_s: uptime().as_secs() }
    }
}

/// What a marker's file holds.
#[derive(BorshSerialize)]
struct Page {
    checksum: Digest,
    contents: Vec<u8>,
    owner: Option<Digest>,
    /// When it was last written. Earlier releases did not say.
    written: Option<Stamp>,
}

impl Page {
    fn read(file: &File) -> Option<Self> {
        let mut page = [0; FILE_BYTES];
        file.read_exact_at(&mut page, 0).ok()?;
        let rest = &mut &page[..];
        let (checksum, contents) = decode_first(rest).ok()?;
        let owner = decode_first(rest).unwrap_or(None);
        Some(Self { checksum, contents, owner, written: decode_first(rest).unwrap_or(None) })
    }

    /// Whether it is known to be too old to be of use.
    fn has_expired(&self, now: Stamp) -> bool {
        let life = if self.owner.is_some() { KEPT } else { LIFETIME };
        self.written.is_some_and(|then| {
            then.clocks == now.clocks && now.uptime_s.saturating_sub(then.uptime_s) > life.as_secs()
        })
    }
}

pub(super) struct MarkerFile {
    path: PathBuf,
    /// Its name for other users.
    shared: PathBuf,
    /// Its shared lock says that the file is in use.
    file: File,
    seal: Digest,
    owner: Option<Digest>,
}

impl MarkerFile {
    /// Takes over the marker of the replica in `folder`, and has `announce` write the `pid` file meanwhile.
    /// Fails only if that does. `None` if this machine has no place for a marker.
    pub fn open(
        folder: &Path,
        network: &Network,
        key: &SecretKey,
        announce: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<Option<Self>> {
        Self::open_in(markers(), folder, network, key, announce)
    }

    fn open_in(
        markers: io::Result<PathBuf>,
        folder: &Path,
        network: &Network,
        secret: &SecretKey,
        announce: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<Option<Self>> {
        let key = &secret.public();
        let name_in = |shared: &Path| {
            let shared = shared.as_os_str().as_encoded_bytes();
            SECRET_NAME.hash(&(secret.reveal(), network.id(), shared)).to_string()
        };
        let opened = markers.and_then(|markers| {
            let path = markers.join(NAME.hash(&(network.id(), key)).to_string());
            let mut options = File::options();
            let file = options.read(true).write(true).create(true).mode(0o600).open(&path)?;
            file.try_lock_shared()?;
            _ = remove_leftovers(&markers, Stamp::now());
            let owner = folder.join(LINEAGE).exists().then(|| NAME.hash(key));
            let shared = markers.with_extension(SHARED);
            let shared = shared.join(name_in(&shared));
            Ok(Self { path, shared, file, seal: seal(folder).unwrap_or_default(), owner })
        });
        let later = opened.as_ref().ok().and_then(|it| it.later_of_another_user(name_in));
        let found = opened.as_ref().ok().and_then(Self::read).filter(|_| later.is_none());
        announce()?;
        let resealed = opened.and_then(|opened| {
            let marker = Self { seal: seal(folder)?, ..opened };
            let void = || {
                let contents = later.or_else(|| marker.read_for_any_disk());
                let owner = contents.as_ref().and(marker.owner);
                page(Digest::default(), contents.unwrap_or_default(), owner)
            };
            let mut page = found.map_or_else(void, |bytes| marker.sealed(&bytes));
            page.resize(FILE_BYTES, 0);
            marker.file.write_all_at(&page, 0)?;
            if marker.owner.is_some()
                && let Err(error) = marker.share()
            {
                tracing::warn!(%error, "the marker cannot find out an old disk that another user starts");
            }
            Ok(marker)
        });
        let warn = |error: &_| tracing::warn!(%error, "no marker, so every restart will be slow");
        Ok(resealed.inspect_err(warn).ok())
    }

    /// Gives it its second name.
    fn share(&self) -> io::Result<()> {
        let folder = self.shared.parent().expect("it was joined to one");
        own_folder(folder, 0o011)?;
        fs::set_permissions(folder, Permissions::from_mode(0o711))?;
        _ = remove_leftovers(folder, Stamp::now());
        self.file.set_permissions(Permissions::from_mode(0o644))?;
        let own = self.file.metadata()?.ino();
        if fs::metadata(&self.shared).is_ok_and(|it| it.ino() == own) {
            return Ok(());
        }
        _ = fs::remove_file(&self.shared);
        fs::hard_link(&self.path, &self.shared)
    }

    /// The contents of the latest marker that another user has for this key, if it is later than this one.
    fn later_of_another_user(&self, name_in: impl Fn(&Path) -> String) -> Option<Vec<u8>> {
        let (owner, memory) = (self.owner?, fstat(&self.file).ok()?.st_dev);
        let read = |path: PathBuf| {
            // A file system that a stranger has mounted, or linked to, would tell it the name.
            let flags = OFlags::NOFOLLOW | OFlags::CLOEXEC;
            let folder = rustix::fs::open(&path, flags | OFlags::PATH, Mode::empty()).ok()?;
            (fstat(&folder).ok()?.st_dev == memory).then_some(())?;
            let file = File::from(openat(folder, name_in(&path), flags, Mode::empty()).ok()?);
            let page = Page::read(&file)?;
            (page.owner? == owner && !page.has_expired(Stamp::now())).then_some(page.contents)
        };
        let folders = fs::read_dir(MEMORY).ok()?.flatten().map(|it| it.path());
        let is_anothers = |it: &PathBuf| {
            it.extension().is_some_and(|it| it == SHARED) && !self.shared.starts_with(it)
        };
        let latest =
            folders.filter(is_anothers).filter_map(read).max_by_key(|it| written_at(it))?;
        let own = self.read_for_any_disk();
        own.is_none_or(|it| written_at(&it) < written_at(&latest)).then_some(latest)
    }

    fn sealed(&self, bytes: &[u8]) -> Vec<u8> {
        page(CONTENTS.hash(&(self.seal, bytes)), bytes.to_vec(), self.owner)
    }
}

fn page(checksum: Digest, contents: Vec<u8>, owner: Option<Digest>) -> Vec<u8> {
    encode(&Page { checksum, contents, owner, written: Some(Stamp::now()) })
}

fn uptime() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().unwrap_or_default()
}

impl MarkerStore for MarkerFile {
    fn uptime(&self) -> Duration {
        uptime()
    }

    fn read(&self) -> Option<Vec<u8>> {
        let Page { checksum, contents, .. } = Page::read(&self.file)?;
        (CONTENTS.hash(&(self.seal, &contents)) == checksum).then_some(contents)
    }

    fn read_for_any_disk(&self) -> Option<Vec<u8>> {
        let Page { owner, contents, .. } = Page::read(&self.file)?;
        (owner? == self.owner?).then_some(contents)
    }

    fn write(&self, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(&self.sealed(bytes), 0).or_else(|error| {
            _ = fs::remove_file(&self.shared);
            match fs::remove_file(&self.path) {
                Err(gone) if gone.kind() == io::ErrorKind::NotFound => Ok(()),
                removed => removed.map(|()| tracing::warn!(%error, "the marker was given up")),
            }
        })
    }
}

/// This user's folder of markers.
fn markers() -> io::Result<PathBuf> {
    let path = Path::new(MEMORY).join(format!("tallyport-{}", geteuid().as_raw()));
    own_folder(&path, 0).map(|()| path)
}

/// Makes a folder in which others have at most these rights. Anyone can make a folder of that name, so it is checked.
fn own_folder(path: &Path, others: u32) -> io::Result<()> {
    let user = geteuid().as_raw();
    _ = DirBuilder::new().mode(0o700).create(path);
    let is_fit = fs::symlink_metadata(path)
        .is_ok_and(|it| it.is_dir() && it.uid() == user && it.mode() & 0o077 & !others == 0)
        && rustix::fs::statfs(path)?.f_type as u64 == TMPFS;
    let problem = format!("{} is not a folder in memory for this user alone", path.display());
    if is_fit { Ok(()) } else { Err(io::Error::other(problem)) }
}

fn seal(folder: &Path) -> io::Result<Digest> {
    let boot = fs::read("/proc/sys/kernel/random/boot_id")?;
    let clocks = fs::metadata("/proc/self/ns/time").map(|it| it.ino()).ok();
    let (pid, data) = (fs::metadata(folder.join("pid"))?, fs::metadata(folder.join("data"))?);
    let made = data.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    Ok(CONTENTS.hash(&(
        (boot, clocks),
        (fs::read(folder.join("pid"))?, pid.ino(), pid.ctime(), pid.ctime_nsec()),
        (data.dev(), data.ino(), made.map(|it| it.as_nanos())),
    )))
}

/// Removes the markers that have expired and that no process has open, such as those of deleted networks.
fn remove_leftovers(markers: &Path, now: Stamp) -> io::Result<()> {
    for entry in fs::read_dir(markers)?.flatten() {
        if let Ok(file) = File::open(entry.path())
            && Page::read(&file).is_some_and(|page| page.has_expired(now))
            && file.try_lock().is_ok()
        {
            _ = fs::remove_file(entry.path());
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::StdRng};
    use tallyport_protocol::{Amount, Manifest, Opening, Rules};

    use super::*;

    fn network(rng: &mut StdRng) -> Network {
        let opening = Opening::Generated { accounts_per_cooperative: 1, balance: Amount(1) };
        let (manifest, _) = Manifest::generate(1, 1, opening, Rules::new(1, 1), 20_000, rng);
        Network::new(manifest).unwrap()
    }

    #[test]
    fn a_marker_in_another_users_folder_speaks_too_if_it_is_the_latest_and_its_writer_had_the_key()
    {
        let rng = &mut StdRng::seed_from_u64((!std::process::id()).into());
        let (network, key) = (network(rng), SecretKey::generate(rng));
        let folder = tempfile::tempdir().unwrap();
        fs::create_dir(folder.path().join("data")).unwrap();
        ["pid", LINEAGE].iter().for_each(|it| fs::write(folder.path().join(it), "").unwrap());
        let users = [(); 3].map(|()| tempfile::tempdir_in(MEMORY).unwrap());
        let open = |user: usize| {
            let markers = Ok(users[user].path().into());
            MarkerFile::open_in(markers, folder.path(), &network, &key, || Ok(())).unwrap().unwrap()
        };
        for uptime_us in [255_u64, 256, 257] {
            let (user, votes) = (uptime_us as usize % 2, encode(&uptime_us));
            open(user).write(&votes).unwrap();
            let other = open(1 - user);
            assert_eq!((other.read(), other.read_for_any_disk()), (None, Some(votes.clone())));
            assert_eq!(open(user).read(), Some(votes));
        }

        // A stranger cannot list the names, and even those of other folders are of no use to it.
        let (own, stranger) = (open(1), open(2));
        assert_eq!(own.shared.parent().unwrap().metadata().unwrap().mode() & 0o777, 0o711);
        stranger.write(&encode(&u64::MAX)).unwrap();
        for name in [&own.path, &own.shared].map(|it| it.file_name().unwrap()) {
            fs::hard_link(&stranger.path, stranger.shared.with_file_name(name)).unwrap();
        }
        fs::remove_file(stranger.shared).unwrap();
        assert_eq!(open(1).read(), Some(encode(&257_u64)));
        users.iter().for_each(|it| fs::remove_dir_all(it.path().with_extension(SHARED)).unwrap());
    }

    #[test]
    fn only_the_uptime_says_when_a_marker_has_expired() {
        let rng = &mut StdRng::seed_from_u64(70);
        let network = network(rng);
        let (key, other) = (SecretKey::generate(rng), SecretKey::generate(rng));
        let (folder, markers) =
            (tempfile::tempdir().unwrap(), tempfile::tempdir_in(MEMORY).unwrap());
        fs::create_dir(folder.path().join("data")).unwrap();
        fs::write(folder.path().join("pid"), "").unwrap();
        let open = |key| {
            let markers = Ok(markers.path().into());
            MarkerFile::open_in(markers, folder.path(), &network, key, || Ok(())).unwrap().unwrap()
        };
        for life in [LIFETIME, KEPT] {
            let marker = open(&key);
            marker.write(b"votes").unwrap();
            marker.file.set_modified(UNIX_EPOCH).unwrap();
            let (path, written) = (marker.path.clone(), Page::read(&marker.file).unwrap().written);
            let after =
                |seconds| Stamp { uptime_s: written.unwrap().uptime_s + seconds, ..Stamp::now() };
            let outlasts = |now| remove_leftovers(markers.path(), now).is_ok() && path.exists();
            let too_late = after(life.as_secs() + 1);
            assert!(outlasts(too_late), "it is in use");
            drop(marker);
            open(&other);
            assert!(path.exists(), "a start has gone by the date");
            assert!(outlasts(after(life.as_secs())));
            assert!(outlasts(Stamp { clocks: Digest::default(), ..too_late }));
            assert!(!outlasts(too_late));
            fs::write(folder.path().join(LINEAGE), "").unwrap();
        }
        fs::remove_dir_all(markers.path().with_extension(SHARED)).unwrap();
    }

    #[test]
    fn a_deployed_replicas_marker_outlasts_a_change_of_disk_but_no_longer_vouches() {
        let rng = &mut StdRng::seed_from_u64(std::process::id().into());
        let network = network(rng);
        let (key, other) = (SecretKey::generate(rng), SecretKey::generate(rng));
        let folder = tempfile::tempdir().unwrap();
        let path = |name| folder.path().join(name);
        let open = |key| {
            let announce = || fs::write(path("pid"), "1");
            MarkerFile::open(folder.path(), &network, key, announce).unwrap().unwrap()
        };
        fs::create_dir(path("data")).unwrap();
        for (aside, kept) in [("of dev", None), ("deployed", Some(b"votes".to_vec()))] {
            let marker = open(&key);
            marker.write(b"votes").unwrap();
            let mut page = Page::read(&marker.file).unwrap();
            let written = page.written.as_mut().unwrap();
            written.uptime_s = written.uptime_s.saturating_sub(2 * LIFETIME.as_secs());
            marker.file.write_all_at(&encode(&page), 0).unwrap();
            drop(marker);
            fs::rename(path("data"), path(aside)).unwrap();
            fs::create_dir(path("data")).unwrap();
            open(&other);
            for _ in 0..2 {
                let marker = open(&key);
                assert_eq!((marker.read(), &marker.read_for_any_disk()), (None, &kept));
            }
            fs::write(path(LINEAGE), "").unwrap();
        }
        let elsewhere = tempfile::tempdir().unwrap();
        fs::rename(folder.path(), elsewhere.path()).unwrap();
        let marker =
            MarkerFile::open(elsewhere.path(), &network, &key, || Ok(())).unwrap().unwrap();
        assert_eq!(marker.read_for_any_disk(), Some(b"votes".to_vec()));
        fs::remove_file(marker.path).and(fs::remove_file(marker.shared)).unwrap();
    }
}
