//! Starting this process again, under the same process id.

use std::{
    env, io,
    os::unix::process::CommandExt,
    process::{self, Command},
};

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
