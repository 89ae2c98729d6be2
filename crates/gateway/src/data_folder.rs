//! The folder `gateways/COOP/data`. Whatever is synced in it survives a power cut only if those three names do.

use std::{fs, io, path::Path};

use rustix::fs::{Access, access};
use tallyport_durable::{folder_of, sync_folder_of};

/// Makes sure that it is there. It syncs the names even if it was, since whoever made them may have been killed before that step.
pub fn make(data: &Path) -> io::Result<()> {
    fs::create_dir_all(data)?;
    data.ancestors().take(3).try_for_each(|name| match sync_folder_of(name) {
        // No gateway made a name in a folder that it may not write to, such as a container's read-only one.
        Err(_) if access(folder_of(name), Access::WRITE_OK).is_err() => Ok(()),
        synced => synced.map_err(|cause| {
            let folder = folder_of(name).display();
            io::Error::new(cause.kind(), format!("cannot sync {folder}: {cause}"))
        }),
    })
}
