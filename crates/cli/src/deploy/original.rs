//! Telling a replica's data from a copy of it.
//!
//! A copy may be older than the replica's last vote, and its log looks complete all the same. So a
//! file among the data says when the file system created it, which no copy can reproduce. An image
//! of the whole disk goes unnoticed, as does any copy on a file system that keeps no such time.

use std::{fs, io::Write, path::Path, time::UNIX_EPOCH};

use anyhow::{Context, Result, ensure};

/// Refuses a replica's data if it is a copy. Data that has no mark gets one.
pub fn vouch(replica: &Path) -> Result<()> {
    let data = replica.join("data");
    let path = data.join("original");
    let mut mark = fs::create_dir_all(&data)
        .and_then(|()| fs::File::options().create(true).append(true).open(&path))
        .with_context(|| format!("cannot write {}", path.display()))?;
    let Ok(created) = mark.metadata()?.created() else { return Ok(()) };
    let created = created.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos().to_string();
    let found = fs::read(&path)?;
    if found.is_empty() {
        mark.write_all(created.as_bytes())?;
        return Ok(mark.sync_all()?);
    }
    ensure!(
        found == created.as_bytes(),
        "{} is a copy, and may lack votes that the replica has cast. Delete it, and the replica \
         will catch up before it votes. Only if it was moved while the replica was stopped, and \
         the replica has not run since, delete just {}",
        data.display(),
        path.display()
    );
    Ok(())
}
