//! Halting a lost shard, and resuming it from what `archive rebuild` and `archive resume` have made.

use std::{array, path::PathBuf};

use anyhow::{Context, Result, bail, ensure};
use tallyport::folder::NetworkFolder;
use tallyport_client::PULSE_PATIENCE;
use tallyport_ledger::Ledger;
use tallyport_protocol::{Change, Header, QUORUM, REPLICAS, SecretKey, ShardId};

use super::shards;
use crate::{
    answer::warn,
    archive::{
        Running, contradiction, disowned,
        resume::{FreshKey, read_backup},
        undone,
    },
    session::Session,
};

/// The shards with these numbers, ascending, unless one of them is seen to make blocks.
pub async fn lost(session: &Session, numbers: &[u16]) -> Result<Vec<ShardId>> {
    let lost = crate::archive::existing_shards(session, numbers)?;
    for &shard in &lost {
        if let Ok(client) = shards::connect(session) {
            ensure!(
                client.pulse(shard).await.is_err(),
                "shard {shard} makes blocks, so it is not lost"
            );
        }
    }
    Ok(lost)
}

#[derive(clap::Args)]
pub struct Args {
    /// What `archive rebuild` wrote for each lost shard
    #[arg(value_name = "BACKUP", required = true)]
    files: Vec<PathBuf>,
    /// What `archive resume` printed for its replicas, of which five are needed. Those of DIR's own are added
    #[arg(long = "key", value_name = "KEY", num_args = 0..)]
    keys: Vec<FreshKey>,
    /// A later round than that of a resume of every shard which this one replaces
    #[arg(long)]
    pub round: Option<u32>,
}

impl Args {
    pub fn names_every_shard(&self, folder: &NetworkFolder) -> bool {
        self.files.len() == folder.network().shards().len()
    }

    pub fn changes(&self, folder: &NetworkFolder) -> Result<Vec<Change>> {
        let resume = |file: &PathBuf| self.after(folder, read_backup(folder, file)?.1.header());
        self.files.iter().map(resume).collect()
    }

    /// A file may be left from an earlier loss. Going on from it would make money, since its payers would have back what other shards were paid.
    pub async fn check_backups(&self, session: &Session) -> Result<()> {
        let read = |file: &PathBuf| Ok(read_backup(&session.folder, file)?.1);
        let backups = self.files.iter().map(read).collect::<Result<Vec<_>>>()?;
        // A resume of every shard would take that amendment's number, and no replica could follow it.
        for executed in backups.iter().map(|it| it.settled().next_network()) {
            ensure!(
                session.network().continues(executed),
                "a backup has executed amendment {}, which {} lacks. Propose from the folder that ran `archive rebuild`",
                executed.epoch(),
                session.folder.manifest_path().display()
            );
        }
        let check = |other: &Ledger| {
            for backup in &backups {
                if let Some(trace) = contradiction(backup, other) {
                    bail!("a backup is too old: run `archive rebuild` again. {trace}");
                } else if let Some(trace) = disowned(backup, other) {
                    bail!("a backup goes too far. {trace}");
                }
            }
            Ok(())
        };
        backups.iter().try_for_each(check)?;
        let network = session.network();
        if let Some(trace) = backups.iter().find_map(|it| undone(it, network)) {
            bail!("a backup goes too far. {trace}");
        }
        let is_lost =
            |shard| network.is_halted(shard) || backups.iter().any(|it| it.header().shard == shard);
        let others = Vec::from_iter(network.shards().filter(|&it| !is_lost(it)));
        // Without any, the auditor's key is not needed.
        if others.is_empty() {
            return Ok(());
        }
        let patience = session.timeout.max(PULSE_PATIENCE);
        let running = Running::ask(session, others.iter().copied(), patience).await?;
        for shard in others {
            check(&running.state(shard).await.with_context(|| {
                format!("shard {shard} makes no blocks, so nothing says what it was sent")
            })?)?;
        }
        Ok(())
    }

    fn after(&self, folder: &NetworkFolder, header: &Header) -> Result<Change> {
        let (&Header { shard, height, .. }, mut keys) = (header, [None; REPLICAS]);
        let at_hand =
            shard.replicas().filter_map(|seat| FreshKey::read(&folder.replica_path(seat)));
        let unused = at_hand.filter(|it| folder.network().last_entry_of(&it.key).is_none());
        for fresh in unused.chain(self.keys.iter().copied().filter(|it| it.seat.shard == shard)) {
            ensure!(
                fresh.height == height,
                "replica {} was given block {}, and the backup ends at block {height}",
                fresh.seat,
                fresh.height
            );
            keys[usize::from(fresh.seat.index)] = Some(fresh.key);
        }
        let given = keys.iter().flatten().count();
        ensure!(
            given >= QUORUM,
            "shard {shard} needs the fresh keys of {QUORUM} replicas to resume, and has {given}. Each \
             operator makes one with `archive resume`: give those with --key"
        );
        // An old key must not keep its seat, since its disk may turn up.
        let nobodys = |index: usize| {
            warn(format!(
                "seat {shard}-{index} stays empty, until a replica is nominated and seated"
            ));
            SecretKey::generate(&mut rand::rng()).public()
        };
        Ok(Change::resume(header, array::from_fn(|at| keys[at].unwrap_or_else(|| nobodys(at)))))
    }
}
