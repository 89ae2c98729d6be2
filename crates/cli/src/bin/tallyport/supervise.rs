//! `tallyport supervise`: this machine's replicas, in the foreground.

use std::{env, path::PathBuf};

use anyhow::Result;
use serde_json::json;
use tallyport::{
    deploy::{Setback, Supervisor},
    folder::NetworkFolder,
};

use crate::{
    answer::{Answer, Format, Verdict},
    interrupt::Interrupt,
    layout::count,
};

#[derive(clap::Args)]
pub struct Args {
    /// This machine's folder
    #[arg(long)]
    dir: PathBuf,
}

pub async fn run(args: Args, format: Format) -> Result<Answer> {
    let mut interrupt = Interrupt::catch()?;
    let folder = NetworkFolder::open(&args.dir)?;
    let mut supervisor = Supervisor::start(&env::current_exe()?, &folder)?;
    let (held, network) = (folder.held(), folder.network().id());
    let text = format!(
        "Started {} of network {network}. Logs are in {}.",
        count(held.len(), "replica"),
        folder.logs_path().display()
    );
    let json = json!({ "event": "started", "network": network, "replicas": held });
    Answer::new(Verdict::Success, text, json).print(format);

    while let Some(setback) = interrupt.unless_raised(supervisor.next_setback()).await {
        let Setback { replica, cause, pause } = setback;
        let text = format!("{cause:#}\n  Starting replica {replica} again in {pause:?}.");
        let (cause, pause_ms) = (format!("{cause:#}"), pause.as_millis());
        let json =
            json!({ "event": "exited", "replica": replica, "cause": cause, "pause_ms": pause_ms });
        Answer::new(Verdict::Success, text, json).print(format);
    }
    Ok(Answer::stopped())
}
