//! The [mark](format::mark) of its format on a folder that a gateway or a command keeps.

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
///
/// It gets no later mark than that of the format `in_force`, so that an earlier release can use it until the switch.
pub fn put(folder: &Path, in_force: u32) {
    for format in format::FIRST..=in_force.min(format::NEWEST) {
        _ = File::create_new(folder.join(format::mark(format)));
    }
}
