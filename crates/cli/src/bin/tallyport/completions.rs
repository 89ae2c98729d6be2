//! `tallyport completions`: a script that teaches a shell the commands and their flags.

use anyhow::Result;
use clap::Command;
use clap_complete::Shell;
use serde_json::json;

use crate::answer::{Answer, Verdict};

#[derive(clap::Args)]
#[command(after_help = "For this shell only: source <(tallyport completions bash)")]
pub struct Args {
    shell: Shell,
}

pub fn run(Args { shell }: &Args, mut command: Command) -> Result<Answer> {
    let (name, mut script) = (command.get_name().to_owned(), Vec::new());
    clap_complete::generate(*shell, &mut command, name, &mut script);
    let script = String::from_utf8(script)?;
    Ok(Answer::new(Verdict::Success, script.trim_end(), json!({ "script": script })))
}
