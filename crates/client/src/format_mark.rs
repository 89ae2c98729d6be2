//! The [mark](format::MARK) of its format on a folder that a gateway or a command keeps.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    path::Path,
};

use tallyport_protocol::format;

/// Refuses a folder of a later format. One that is not there is of none.
pub fn check(folder: &Path) -> io::Result<()> {
    let mut files = match fs::read_dir(folder) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            return Ok(());
        }
        files => files?,
    };
    files.try_for_each(|file| {
        format::check_name(&file?.file_name().to_string_lossy()).map_err(io::Error::other)
    })
}

/// Marks a folder that has been [checked](check), if it can. One with no mark is of format 1 all the same.
pub fn put(folder: &Path) {
    _ = File::create_new(folder.join(format::MARK));
}
