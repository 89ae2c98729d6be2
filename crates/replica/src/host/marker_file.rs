//! A process's [marker](crate::storage::marker), as a file in memory that only its user can reach.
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

use std::{
    fs::{self, DirBuilder, File},
    io,
    os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};

use rustix::{
    process::geteuid,
    time::{ClockId, clock_gettime},
};
use tallyport_protocol::{Digest, Domain, Network, PublicKey, decode_first, encode};

use crate::{MarkerStore, storage::marker::LIFETIME};

const NAME: Domain = Domain::new("tallyport marker's name");
const CONTENTS: Domain = Domain::new("tallyport marker");

/// The file beside a deployed replica's data that names the data it last ran with.
pub const LINEAGE: &str = "lineage";

/// How long a marker with an owner is kept. Restoring a disk can take days.
const KEPT: Duration = Duration::from_secs(7 * 24 * 3_600);

/// What `statfs` calls a file system that is in memory.
const TMPFS: u64 = 0x0102_1994;

/// One page, which a kill cannot tear. It is written whole at the start, so no later write needs more memory.
const FILE_BYTES: usize = 4_096;

pub(super) struct MarkerFile {
    path: PathBuf,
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
        key: &PublicKey,
        announce: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<Option<Self>> {
        let opened = markers().and_then(|markers| {
            let path = markers.join(NAME.hash(&(network.id(), key)).to_string());
            let mut options = File::options();
            let file = options.read(true).write(true).create(true).mode(0o600).open(&path)?;
            file.try_lock_shared()?;
            _ = remove_leftovers(&markers);
            let owner = folder.join(LINEAGE).exists().then(|| NAME.hash(key));
            Ok(Self { path, file, seal: seal(folder).unwrap_or_default(), owner })
        });
        let found = opened.as_ref().ok().and_then(Self::read);
        announce()?;
        let resealed = opened.and_then(|opened| {
            let marker = Self { seal: seal(folder)?, ..opened };
            let void =
                || Some(encode(&(Digest::default(), marker.read_for_any_disk()?, marker.owner)));
            let mut page =
                found.map(|bytes| marker.sealed(&bytes)).or_else(void).unwrap_or_default();
            page.resize(FILE_BYTES, 0);
            marker.file.write_all_at(&page, 0).map(|()| marker)
        });
        let warn = |error: &_| tracing::warn!(%error, "no marker, so every restart will be slow");
        Ok(resealed.inspect_err(warn).ok())
    }

    fn sealed(&self, bytes: &[u8]) -> Vec<u8> {
        encode(&(CONTENTS.hash(&(self.seal, bytes)), bytes, self.owner))
    }
}

/// A marker's checksum, its contents and any owner.
fn parse(file: &File) -> Option<(Digest, Vec<u8>, Option<Digest>)> {
    let mut page = [0; FILE_BYTES];
    file.read_exact_at(&mut page, 0).ok()?;
    let rest = &mut &page[..];
    let (checksum, bytes) = decode_first(rest).ok()?;
    Some((checksum, bytes, decode_first(rest).unwrap_or(None)))
}

impl MarkerStore for MarkerFile {
    fn uptime(&self) -> Duration {
        clock_gettime(ClockId::Boottime).try_into().unwrap_or_default()
    }

    fn read(&self) -> Option<Vec<u8>> {
        let (checksum, bytes, _) = parse(&self.file)?;
        (CONTENTS.hash(&(self.seal, &bytes)) == checksum).then_some(bytes)
    }

    fn read_for_any_disk(&self) -> Option<Vec<u8>> {
        let (_, bytes, owner) = parse(&self.file)?;
        (owner? == self.owner?).then_some(bytes)
    }

    fn write(&self, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(&self.sealed(bytes), 0).or_else(|error| {
            match fs::remove_file(&self.path) {
                Err(gone) if gone.kind() == io::ErrorKind::NotFound => Ok(()),
                removed => removed.map(|()| tracing::warn!(%error, "the marker was given up")),
            }
        })
    }
}

/// This user's folder of markers. Anyone can make a folder of that name, so it is checked.
fn markers() -> io::Result<PathBuf> {
    let user = geteuid().as_raw();
    let path = PathBuf::from(format!("/dev/shm/tallyport-{user}"));
    _ = DirBuilder::new().mode(0o700).create(&path);
    let is_fit = fs::symlink_metadata(&path)
        .is_ok_and(|it| it.is_dir() && it.uid() == user && it.mode() & 0o077 == 0)
        && rustix::fs::statfs(&path)?.f_type as u64 == TMPFS;
    let problem = format!("{} is not a folder in memory for this user alone", path.display());
    if is_fit { Ok(path) } else { Err(io::Error::other(problem)) }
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
#[expect(clippy::disallowed_methods, reason = "a file's age is by the system's date")]
fn remove_leftovers(markers: &Path) -> io::Result<()> {
    for entry in fs::read_dir(markers)?.flatten() {
        let written = entry.metadata().and_then(|it| it.modified());
        let age = written.ok().and_then(|it| it.elapsed().ok()).unwrap_or_default();
        if age > LIFETIME
            && let Ok(file) = File::open(entry.path())
            && (age > KEPT || !matches!(parse(&file), Some((.., Some(_)))))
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
    use tallyport_known_issue::known_issue;
    use tallyport_protocol::{Amount, Manifest, Opening, Rules, SecretKey};

    use super::*;

    fn network(rng: &mut StdRng) -> Network {
        let opening = Opening::Generated { accounts_per_cooperative: 1, balance: Amount(1) };
        let (manifest, _) = Manifest::generate(1, 1, opening, Rules::new(1, 1), 20_000, rng);
        Network::new(manifest).unwrap()
    }

    #[test]
    #[known_issue(L50)]
    fn a_marker_in_another_users_folder_speaks_too() {
        let user = !std::process::id();
        let rng = &mut StdRng::seed_from_u64(user.into());
        let (network, key) = (network(rng), SecretKey::generate(rng).public());
        let folder = tempfile::tempdir().unwrap();
        fs::create_dir(folder.path().join("data")).unwrap();
        ["pid", LINEAGE].iter().for_each(|it| fs::write(folder.path().join(it), "").unwrap());
        let open = || MarkerFile::open(folder.path(), &network, &key, || Ok(())).unwrap().unwrap();
        let first = open();
        first.write(b"votes").unwrap();
        let theirs = PathBuf::from(format!("/dev/shm/tallyport-{user}"));
        fs::create_dir_all(&theirs).unwrap();
        fs::rename(&first.path, theirs.join(first.path.file_name().unwrap())).unwrap();
        let found = open().read_for_any_disk();
        fs::remove_dir_all(theirs).and(fs::remove_file(first.path)).unwrap();
        assert_eq!(found, Some(b"votes".to_vec()));
    }

    #[test]
    fn a_deployed_replicas_marker_outlasts_a_change_of_disk_but_no_longer_vouches() {
        let rng = &mut StdRng::seed_from_u64(std::process::id().into());
        let network = network(rng);
        let (key, other) = (SecretKey::generate(rng).public(), SecretKey::generate(rng).public());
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
            let written = marker.file.metadata().unwrap().modified().unwrap();
            marker.file.set_modified(written - LIFETIME * 2).unwrap();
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
        fs::remove_file(marker.path).unwrap();
    }
}
