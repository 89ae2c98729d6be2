//! What a store in a folder needs beyond the `object_store` crate.
//!
//! That crate writes `NAME#1`, renames it, and then syncs its folder. So a put that fails or is killed can leave a draft,
//! which it neither lists nor deletes. It can also leave an object, or a new folder, that everyone sees and a power cut takes back.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::Duration,
};

use parking_lot::Mutex;

/// A draft that its folder has outlived by so long was killed.
const ABANDONED_AFTER: Duration = Duration::from_secs(3_600);

/// Beyond so many, the folders that are known to be durable are forgotten, and synced again when they are next used.
const MAX_ROOTED: usize = 1_024;

/// Its calls block.
pub struct Folder {
    root: PathBuf,
    /// The folders whose own names, and those of all above them, have been synced.
    rooted: Mutex<BTreeSet<PathBuf>>,
}

impl Folder {
    /// `root` is absolute.
    pub fn new(root: PathBuf) -> Self {
        Self { root, rooted: Mutex::default() }
    }

    /// Syncs an object, and every name that leads to it. One that has been deleted meanwhile needs nothing.
    pub fn sync(&self, name: &str) -> io::Result<()> {
        let object = self.root.join(name);
        match File::open(&object) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            file => file?.sync_all()?,
        }
        File::open(self.folder_of(name))?.sync_all()?;
        self.root_folder_of(name)
    }

    /// Syncs the names that lead to an object's folder, unless that has been done.
    pub fn root_folder_of(&self, name: &str) -> io::Result<()> {
        let folder = self.folder_of(name);
        if self.rooted.lock().contains(&folder) {
            return Ok(());
        }
        let real = folder.canonicalize()?;
        let device = real.metadata()?.dev();
        // No put has made a mount point, or a name in a folder that is closed to it.
        let is_own = |it: &&Path| it.metadata().is_ok_and(|it| it.dev() == device);
        for above in real.ancestors().skip(1).take_while(is_own) {
            match File::open(above) {
                Err(error) if error.kind() == ErrorKind::PermissionDenied => break,
                above => above?.sync_all()?,
            }
        }
        let mut rooted = self.rooted.lock();
        if rooted.len() == MAX_ROOTED {
            rooted.clear();
        }
        rooted.insert(folder);
        Ok(())
    }

    /// A put that has failed may have made a folder anew.
    pub fn doubt(&self) {
        self.rooted.lock().clear();
    }

    /// Removes the drafts that killed writes have left beside an object, if it can. Their age is by the clock that dated them,
    /// which is the file system's, and not by this machine's.
    pub fn sweep(&self, name: &str) {
        let folder = self.folder_of(name);
        let Ok(changed) = folder.metadata().and_then(|it| it.modified()) else { return };
        let is_abandoned = |file: &fs::DirEntry| {
            file.file_name().to_str()?.split_once('#')?.1.parse::<u32>().ok()?;
            let written = file.metadata().ok()?.modified().ok()?;
            Some(changed.duration_since(written).ok()? > ABANDONED_AFTER)
        };
        let files = fs::read_dir(folder).into_iter().flatten().flatten();
        let abandoned = files.filter(|it| is_abandoned(it) == Some(true));
        abandoned.for_each(|it| _ = fs::remove_file(it.path()));
    }

    fn folder_of(&self, name: &str) -> PathBuf {
        self.root.join(name.rsplit_once('/').map_or("", |it| it.0))
    }
}
