//! What `tallyport --version` says.
//!
//! A macro asks git, and no build script, so a commit has only this binary built again.

use tallyport_protocol::{VERSION, WIRE_VERSION, format::FORMAT};

/// `git archive` puts the commit here, as `.gitattributes` tells it to.
const EXPORTED: &str = "$Format:%h$";

const CHECKED_OUT: &str = git_version::git_version!(
    args = ["--always", "--abbrev=8", "--exclude=*", "--dirty=-modified"],
    fallback = "unknown"
);

pub fn text() -> &'static str {
    let commit = if EXPORTED.starts_with('$') { CHECKED_OUT } else { EXPORTED };
    let release = env!("CARGO_PKG_VERSION");
    format!(
        "{release} (commit {commit}, data format {FORMAT}, manifest version {VERSION}, wire format {WIRE_VERSION})"
    )
    .leak()
}
