//! Keeping what is written from the machine's other users.
//!
//! Nearly every file has keys, balances or entries in it, and some are made by libraries that take
//! no mode. So the rule is the process's, and a file that is public has to say so.

use rustix::{fs::Mode, process::umask};

/// From now on, whatever this process or its children create is for its owner only. What is there
/// already stays as it is, and a folder's default ACL still decides who shares that folder.
pub fn keep_new_files_private() {
    let others = Mode::RWXG | Mode::RWXO;
    umask(umask(others) | others);
}
