//! What is done to the disk of a replica that is not running.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::Path,
};

use crate::faults::Harm;

const DATA: &str = "data";
const OLD_DATA: &str = "data-old";

/// Where a file is garbled: early enough for the log to have been written there, and beyond.
const GARBLED_AT: u64 = 600;

/// Keeps a copy of the disk, for [`Harm::OldDisk`] to put back.
pub fn back_up(replica: &Path) -> io::Result<()> {
    let old = replica.join(OLD_DATA);
    _ = fs::remove_dir_all(&old);
    fs::create_dir(&old)?;
    for entry in fs::read_dir(replica.join(DATA))? {
        let entry = entry?;
        // The replica may have been in the middle of a rename or a removal.
        match fs::copy(entry.path(), old.join(entry.file_name())) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
    }
    Ok(())
}

/// Does what `harm` does to a disk, which may be nothing.
pub fn inflict(harm: Harm, replica: &Path) -> io::Result<()> {
    let data = replica.join(DATA);
    match harm {
        Harm::EmptyDisk => fs::remove_dir_all(data),
        Harm::OldDisk => {
            fs::remove_dir_all(&data)?;
            fs::rename(replica.join(OLD_DATA), data)
        }
        Harm::CorruptLog => fs::read_dir(data)?.try_for_each(|entry| {
            let entry = entry?;
            let is_segment = entry.file_name().as_encoded_bytes().starts_with(b"log-");
            if is_segment { garble(&entry.path()) } else { Ok(()) }
        }),
        Harm::CorruptSnapshot => garble(&data.join("snapshot")),
        _ => Ok(()),
    }
}

/// Does to the replica's marker what a reboot would. A marker is good only beside the `pid` file of its writer.
pub fn void_marker(replica: &Path) -> io::Result<()> {
    fs::remove_file(replica.join("pid"))
}

/// A file that does not exist yet is created, with nothing but garbage.
fn garble(path: &Path) -> io::Result<()> {
    let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
    let mut bytes = [0; 8];
    file.read_at(&mut bytes, GARBLED_AT)?;
    file.write_all_at(&bytes.map(|byte| !byte), GARBLED_AT)
}
