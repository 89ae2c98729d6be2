//! Synchronous standbys: servers that have each commit on their own disks before it is answered.

use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::{sleep, timeout};
use tokio_postgres::Client;

use crate::server::Server;

const PATIENCE: Duration = Duration::from_secs(300);
const POLL: Duration = Duration::from_millis(20);

/// Starts copies of the primary. From then on, its commits wait for all of them.
pub async fn start(primary: &Server, count: u8) -> Result<Vec<Server>> {
    let (admin, mut standbys) = (primary.connect("postgres").await?, Vec::new());
    for number in 1..=count {
        standbys.push(primary.start_standby(number).await?);
        primary.add_setting(&format!("synchronous_standby_names = 'FIRST {number} (*)'"))?;
        admin.batch_execute("SELECT pg_reload_conf()").await?;
        let synchronous = "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'sync'";
        until(&admin, &format!("({synchronous}) = {number}")).await?;
    }
    Ok(standbys)
}

/// Waits until the standbys have applied all that the primary has committed.
pub async fn catch_up(primary: &Server, standbys: &[Server]) -> Result<()> {
    let flushed = "SELECT pg_current_wal_flush_lsn()::text";
    let end: String = primary.connect("postgres").await?.query_one(flushed, &[]).await?.get(0);
    for standby in standbys {
        let replayed = format!("pg_last_wal_replay_lsn() >= '{end}'");
        until(&standby.connect("postgres").await?, &replayed).await?;
    }
    Ok(())
}

async fn until(client: &Client, condition: &str) -> Result<()> {
    let poll = async {
        while !client.query_one(&format!("SELECT {condition}"), &[]).await?.get::<_, bool>(0) {
            sleep(POLL).await;
        }
        Ok(())
    };
    timeout(PATIENCE, poll).await.with_context(|| format!("gave up waiting until {condition}"))?
}
