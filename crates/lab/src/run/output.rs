//! The folder that a run writes to.

use std::{fs, path::Path};

use anyhow::{Context, Result};
use serde::Serialize;

const REPORT: &str = "report.json";
const PAGE: &str = "report.html";

/// Creates the folder. An earlier run's report must not pass for this one's, should this one be cut
/// short, so it is removed.
pub fn prepare(out: &Path) -> Result<()> {
    fs::create_dir_all(out).with_context(|| format!("cannot create {}", out.display()))?;
    for name in [REPORT, PAGE] {
        let _ = fs::remove_file(out.join(name));
    }
    Ok(())
}

pub fn write_report(out: &Path, report: &impl Serialize, page: String) -> Result<()> {
    let json = serde_json::to_string_pretty(report)? + "\n";
    [(REPORT, json), (PAGE, page)].into_iter().try_for_each(|(name, text)| {
        let path = out.join(name);
        fs::write(&path, text).with_context(|| format!("cannot write {}", path.display()))
    })
}
