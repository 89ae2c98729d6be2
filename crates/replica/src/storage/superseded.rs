//! The copy of a branch that a replica is about to give up for a later term's.
//!
//! A retired key may have made that branch, or it may have true commits that no other disk has. The replica cannot
//! tell, so it keeps the state, the disk's history and the proof, each as `superseded-VIEW-NAME`. Without that prefix they
//! are the folder of a replica that has halted for the fork. Nothing reads or removes them but an operator.

use std::time::Duration;

use bytes::Bytes;
use tallyport_protocol::Certified;

use super::{
    Storage,
    recovery::{SNAPSHOT, save_snapshot_aside},
};
use crate::{Error, chain::Chain, host::Host};

/// How often a disk that has no room for the copy is measured.
const ROOM_PAUSE: Duration = Duration::from_secs(10);

impl Storage {
    /// Returns the work of making that copy, unless it is there. It waits for room, and ends with the proof's file.
    pub fn keep_branch(
        &self,
        host: &Host,
        chain: &Chain,
        tip: Certified,
        (last_name, proof): (&'static str, Bytes),
    ) -> impl Future<Output = Result<(), Error>> + use<> {
        let (view, disk, clock) = (tip.header.view, self.disk.clone(), host.clock.clone());
        let snapshot = save_snapshot_aside(&host.aside, tip, chain.ledger());
        let recorded = self.history.sync();
        let kept = move |name: &str| format!("superseded-{view}-{name}");
        async move {
            let (files, prefix) = (disk.list().await?, kept(""));
            if files.iter().any(|(name, _)| *name == kept(last_name)) {
                return Ok(());
            }
            for (unfinished, _) in files.iter().filter(|(name, _)| name.starts_with(&prefix)) {
                disk.remove(unfinished).await?;
            }
            let snapshot = snapshot.await;
            recorded.await;
            let history = loop {
                let mut files = disk.list().await?;
                files.retain(|(name, _)| name.starts_with("history"));
                // The later term's snapshot needs room too.
                let bytes = 2 * snapshot.len() as u64 + files.iter().map(|it| it.1).sum::<u64>();
                if disk.free_bytes().await?.is_none_or(|free| bytes <= free) {
                    break files;
                }
                tracing::warn!(bytes, "not voting until there is room for a copy of this branch");
                clock.sleep_until(clock.elapsed() + ROOM_PAUSE).await;
            };
            for (name, _) in history {
                // As it is on the disk, since a segment is read in parts.
                match disk.read_at(&name, 0..u64::MAX).await {
                    Err(error) if error.is_of_the_medium() => tracing::warn!("{error}"),
                    bytes => {
                        disk.write_at(&kept(&name), 0, bytes?).await?;
                        disk.sync(&kept(&name)).await?;
                    }
                }
            }
            disk.replace(&kept(SNAPSHOT), snapshot).await?;
            Ok(disk.replace(&kept(last_name), proof).await?)
        }
    }
}
