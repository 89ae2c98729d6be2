//! Child processes that end with the lab, however it ends.
//!
//! Only a process itself can ask the kernel for that. So the lab starts a copy of itself, which asks
//! and then becomes the program.

use std::{
    convert::Infallible,
    env,
    ffi::OsString,
    io,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use anyhow::{Context, Result};
use rustix::process::{Signal, nice, set_parent_process_death_signal};

/// The arguments of `tallyport-lab tethered`.
#[derive(clap::Args)]
pub struct Tethered {
    /// How much lower than the lab's its priority is
    niceness: i32,
    program: PathBuf,
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    arguments: Vec<OsString>,
}

impl Tethered {
    /// Becomes the program.
    pub fn run(self) -> Result<Infallible> {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        nice(self.niceness)?;
        let error = Command::new(&self.program).args(self.arguments).exec();
        Err(error).with_context(|| format!("cannot start {}", self.program.display()))
    }
}

/// A command for `program`. The kernel ties a child to the thread that spawns it, so that must be the
/// main one. In a group of its own, the child does not hear the terminal's Ctrl-C before the lab does.
pub fn command(program: &Path, niceness: i32) -> io::Result<Command> {
    let mut command = Command::new(env::current_exe()?);
    command.args(["tethered", &niceness.to_string()]).arg(program);
    command.stdin(Stdio::null()).process_group(0);
    Ok(command)
}
