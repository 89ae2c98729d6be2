//! Whether the replicas can run a new format, and their clients can follow it.
//!
//! No ledger can know that, so it is asked here: before anyone signs, and again before the shards are told.
//! A replica that lies about it only stops itself, or makes the council leave it behind.

use std::collections::BTreeSet;

use anyhow::{Context, Result, anyhow, ensure};
use tallyport_client::{Credentials, PULSE_PATIENCE, health::survey};
use tallyport_net::{Event, Links, Peer, Rights, tcp};
use tallyport_protocol::{
    Change, FAULTS, LiveNetwork, ReplicaId, Versions, encode,
    wire::{ToClient, ToReplica},
};
use tokio::time::timeout;

use super::dates;
use crate::{programs, session::Session};

#[derive(clap::Args)]
pub struct Readiness {
    /// Switch a format on although this replica is not ready. Its shard is without it until it is upgraded or replaced
    #[arg(long, value_name = "SHARD-INDEX", value_delimiter = ',')]
    leave_behind: Vec<ReplicaId>,

    /// Switch a format on although gateways or other clients are too old for it. They get no answer until they are upgraded
    #[arg(long)]
    cut_off_old_clients: bool,

    /// Switch format 3 on although a shard's date has lately leapt by over a year. Every day until then is closed for good
    #[arg(long)]
    believe_leaps: bool,
}

impl Readiness {
    /// Refuses a change of format, unless every replica says that it can run it or is left behind.
    pub async fn check(&self, session: &Session, changes: &[Change]) -> Result<()> {
        let (network, left) = (session.network(), &self.leave_behind);
        let Some(&Change::Format { format }) =
            changes.iter().find(|it| matches!(it, Change::Format { .. }))
        else {
            ensure!(left.is_empty(), "--leave-behind goes only with a change of format");
            ensure!(
                !self.cut_off_old_clients,
                "--cut-off-old-clients goes only with a change of format"
            );
            return Ok(());
        };
        network.check_format(changes).map_err(|flaw| anyhow!(flaw))?;
        for &seat @ ReplicaId { shard, .. } in left {
            ensure!(network.replica(seat).is_some(), "there is no replica {seat}");
            let is_spared = shard.replicas().filter(|it| left.contains(it)).count() <= FAULTS;
            ensure!(is_spared, "shard {shard} would stop: it can spare only {FAULTS} replicas");
        }

        let key = session.folder.each_key_at_hand().find(|it| it.check(network).is_ok());
        let key = key.context("asking the replicas needs a cooperative's key or the auditor's")?;
        let client = session.connect(key.clone())?;
        let shards = survey(&client).await;
        let unready = programs::grouped(&shards).into_iter().filter_map(|(program, mut ids)| {
            ids.retain(|it| !left.contains(it));
            let why = match program {
                _ if ids.is_empty() => return None,
                Some(program) if program.formats.has(format) => return None,
                Some(program) => format!("on {program}"),
                None => "not answering".to_owned(),
            };
            Some(format!("  {why}: {}\n", programs::names(&ids)))
        });
        let unready = String::from_iter(unready);
        ensure!(
            unready.is_empty(),
            "these replicas are not ready for format {format}:\n{unready}\
             Upgrade them first. Replace one that is dead, or name it with --leave-behind"
        );
        if format == 3 {
            dates::check_switch(&client, self.believe_leaps).await?;
        }
        if self.cut_off_old_clients {
            return Ok(());
        }
        let ready =
            network.manifest().replicas.iter().map(|it| it.id).filter(|it| !left.contains(it));
        let wire = Versions::of_clients_in(format).oldest;
        let older = older_clients(network, &key, ready.collect(), wire).await?;
        let cooperatives = older.cooperatives.iter().map(|it| format!("cooperative {it}"));
        let owners =
            Vec::from_iter(cooperatives.chain(older.auditor.then(|| "the auditor".into())));
        ensure!(
            owners.is_empty(),
            "a gateway, a console or a command that is too old for format {format} is running with the key of {}.\n\
             Upgrade those first, or add --cut-off-old-clients",
            owners.join(", ")
        );
        Ok(())
    }
}

/// Whose clients are linked to any of these replicas, and do not speak this wire.
async fn older_clients(
    network: &LiveNetwork,
    key: &Credentials,
    mut awaited: BTreeSet<ReplicaId>,
    wire: u8,
) -> Result<Rights> {
    let (links, mut events) = tcp::client(network.latest().clone(), key);
    for &replica in &awaited {
        links.send(Peer::Replica(replica), encode(&ToReplica::OlderClients(wire)).into());
    }
    let mut older = Rights::default();
    let hearing = async {
        while !awaited.is_empty()
            && let Some(event) = events.recv().await
        {
            if let Event::Frame(Peer::Replica(from), frame) = event
                && let Ok(ToClient::OlderClients(theirs, auditor)) = ToClient::from_frame(&frame)
                && awaited.remove(&from)
            {
                older
                    .cooperatives
                    .extend(theirs.into_iter().filter(|&it| network.cooperative(it).is_some()));
                older.auditor |= auditor;
            }
        }
    };
    _ = timeout(PULSE_PATIENCE, hearing).await;
    let silent = programs::names(&Vec::from_iter(awaited.iter().copied()));
    ensure!(awaited.is_empty(), "these replicas did not say which clients they have: {silent}");
    Ok(older)
}
