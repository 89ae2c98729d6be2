//! What `tallyport --version` says.
//!
//! A macro asks git, and no build script, so a commit has only this binary built again.

use std::{env, path::Path};

use tallyport_protocol::{Manifest, Program, trial};

const RELEASE: &str = env!("CARGO_PKG_VERSION");

/// `git archive` puts the commit here, as `.gitattributes` tells it to.
const EXPORTED: &str = "$Format:%h$";

const CHECKED_OUT: &str = git_version::git_version!(
    args = ["--always", "--abbrev=8", "--exclude=*", "--dirty=-modified"],
    fallback = "unknown"
);

fn commit() -> &'static str {
    if EXPORTED.starts_with('$') { CHECKED_OUT } else { EXPORTED }
}

/// Tells the libraries which program this is. A test installs the [trial] version by making the file that a variable names.
pub fn introduce() {
    let is_installed = |file| Path::new(&file).exists();
    if trial::IS_BUILT && env::var_os("TALLYPORT_TRIAL_FILE").is_some_and(is_installed) {
        trial::learn();
    }
    if trial::IS_BUILT && env::var_os("TALLYPORT_TRIAL_OLD").is_some() {
        trial::pose_as_old();
    }
    let suffix = if trial::is_known() { "-trial" } else { "" };
    Program::set_version(format!("{RELEASE}{suffix}+{}", commit()));
}

pub fn text() -> &'static str {
    let (commit, Program { formats, wires, .. }) = (commit(), Program::own());
    format!(
        "{RELEASE} (commit {commit}, data format {formats}, manifest version {}, wire format {wires})",
        Manifest::VERSION
    )
    .leak()
}
