//! Whether the replicas can run a new format.
//!
//! No ledger can know that, so it is asked here: before anyone signs, and again before the shards are told.
//! A replica that lies about it only stops itself, or makes the council leave it behind.

use anyhow::{Context, Result, anyhow, ensure};
use tallyport_client::health::survey;
use tallyport_protocol::{Change, FAULTS, ReplicaId};

use crate::{programs, session::Session};

#[derive(clap::Args)]
pub struct Readiness {
    /// Switch a format on although this replica is not ready. Its shard is without it until it is upgraded or replaced
    #[arg(long, value_name = "SHARD-INDEX", value_delimiter = ',')]
    leave_behind: Vec<ReplicaId>,
}

impl Readiness {
    /// Refuses a change of format, unless every replica says that it can run it or is left behind.
    pub async fn check(&self, session: &Session, changes: &[Change]) -> Result<()> {
        let (network, left) = (session.network(), &self.leave_behind);
        let Some(&Change::Format { format }) =
            changes.iter().find(|it| matches!(it, Change::Format { .. }))
        else {
            ensure!(left.is_empty(), "--leave-behind goes only with a change of format");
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
        let shards = survey(&session.connect(key)?).await;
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
        Ok(())
    }
}
