//! `tallyport supervise`: this machine's replicas, in the foreground.

use std::{collections::BTreeSet, env, net::IpAddr, path::PathBuf};

use anyhow::Result;
use serde_json::json;
use tallyport::{
    deploy::{Setback, Supervisor},
    folder::NetworkFolder,
};
use tallyport_net::names;

use crate::{
    answer::{Answer, Format, Verdict, warn},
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
    tallyport::upgrade::ensure_upgraded(&folder).await?;
    let mut supervisor = Supervisor::start(&env::current_exe()?, &folder)?;
    let (held, network) = (folder.held(), folder.network().id());
    let text = format!(
        "Started {} of network {network}. Logs are in {}.",
        count(held.len(), "replica"),
        folder.logs_path().display()
    );
    let json = json!({ "event": "started", "network": network, "replicas": held });
    Answer::new(Verdict::Success, text, json).print(format);

    let hosts =
        held.iter().filter_map(|&id| folder.network().replica(id)?.address.rsplit_once(':'));
    for host in BTreeSet::from_iter(hosts.map(|(host, _)| host)) {
        if is_secretly_loopback(host).await {
            warn(format!(
                "{host} is the loopback on this machine, so no other can reach its replicas. Give the \
                 name its true address in /etc/hosts"
            ));
        }
    }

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

/// Debian's installer gives a machine's own name the address 127.0.1.1.
async fn is_secretly_loopback(host: &str) -> bool {
    let is_plain = host == "localhost" || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok();
    let addresses = names::resolve(&format!("{host}:0")).await;
    !is_plain && addresses.is_ok_and(|all| all.iter().all(|it| it.ip().is_loopback()))
}
