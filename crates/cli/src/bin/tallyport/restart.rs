//! Starting this process again, under the same process id.

use std::{
    env, io,
    os::unix::process::CommandExt,
    process::{self, Command},
};

use tallyport::local::PURGE_DELAY;

use crate::answer::{Verdict, warn};

/// The command that this process was started with.
pub fn this_process() -> io::Result<Command> {
    let mut command = Command::new(env::current_exe()?);
    command.args(env::args_os().skip(1));
    Ok(command)
}

/// For a server that has followed an abandoned amendment. It must survive a kill at any moment, and so survives this.
pub fn start_again() {
    warn("the council has abandoned an amendment that this program followed, so it starts again");
    _ = this_process().map(|mut it| it.exec());
    process::exit(Verdict::Negative as i32)
}

/// Starts this process again with [`PURGE_DELAY`] set, unless it is. The allocator reads that before
/// `main`, and has no safe way to change it afterwards. If this fails, it runs without it.
pub fn keep_freed_memory() {
    let (name, delay_ms) = PURGE_DELAY;
    if env::var_os(name).is_none() {
        _ = this_process().map(|mut it| it.env(name, delay_ms).exec());
    }
}
