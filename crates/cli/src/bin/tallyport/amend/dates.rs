//! Whether a change would start a [booked date](tallyport_protocol::booked) from a wrong one, which it would never leave.
//!
//! From format 4 on the ledger sees to that. Before, it is asked here: before anyone signs, and again before the shards are told.

use anyhow::{Result, bail, ensure};
use futures::future::join_all;
use tallyport_client::{Client, Pulse, WrongClock};
use tallyport_protocol::{Change, Jump, MAX_LIFETIME_MS, ShardId, booked::CATCH_UP};

use super::shards;
use crate::{layout::date, session::Session};

/// A longer leap is far more likely to come of wrong clocks than of an outage.
const DOUBTED_LEAP_MS: u64 = 366 * 86_400_000;

/// A shard's booked date starts from its date at the switch to format 3.
pub async fn check_switch(client: &Client, believes_leaps: bool) -> Result<()> {
    for (shard, pulse) in pulses(client).await {
        if let Some(wrong) = WrongClock::by(pulse.ahead_ms) {
            bail!(
                "this machine's {wrong}. Put that right first: shard {shard} would book by its date"
            );
        }
        let leaps = if believes_leaps { Vec::new() } else { client.leaps(shard, &pulse).await? };
        // This machine may share the shard's wrong clock. Format 3 would not have followed such a leap yet.
        for leap in leaps {
            let followed_ms = pulse.time_ms.saturating_sub(leap.end).saturating_mul(CATCH_UP);
            ensure!(
                leap.end - leap.start <= DOUBTED_LEAP_MS.max(followed_ms),
                "the date of shard {shard} has leapt from {} to {}, and format 3 would close every day until then. \
                 Put the clocks right first. If they are right, add --believe-leaps",
                date(leap.start),
                date(leap.end)
            );
        }
    }
    Ok(())
}

/// In format 3 an added shard books from its proposer's date, and a new cooperative from whatever its shard has booked.
pub async fn check_beginnings(session: &Session, changes: &[Change]) -> Result<()> {
    let network = session.network();
    let is_beginning = |it: &Change| matches!(it, Change::AddShard(_) | Change::Admit { .. });
    let Ok(after) = network.changed(changes) else { return Ok(()) };
    if !network.has_format_3() || after.has_format_4() || !changes.iter().any(is_beginning) {
        return Ok(());
    }
    // A folder without a key cannot ask.
    let Ok(client) = shards::connect(session) else { return Ok(()) };
    let pulses = pulses(&client).await;
    let in_use = pulses.iter().filter(|(it, _)| !network.residents(*it).is_empty());
    let Some(reached_ms) = in_use.map(|(_, it)| it.booked_ms.max(it.time_ms)).min() else {
        return Ok(());
    };
    let mut planned = Vec::new();
    for change in changes {
        match *change {
            Change::AddShard(ref added) => {
                ensure!(
                    added.planned_ms <= reached_ms + MAX_LIFETIME_MS,
                    "the new shard would close every day until {}, and the shards are at {}. The clock of the machine that proposed it was wrong",
                    date(added.planned_ms),
                    date(reached_ms)
                );
                planned.push(added.planned_ms);
            }
            Change::Admit { shard, .. } => {
                let heard = pulses.iter().find(|it| it.0 == shard).map(|it| it.1.booked_ms);
                let added = shard.index().checked_sub(network.shards().len());
                let booked_ms = match (heard, added.and_then(|it| planned.get(it))) {
                    (Some(booked_ms), _) => booked_ms,
                    (_, Some(&it)) if reached_ms.saturating_sub(it) <= Jump::LEAP_MS / 2 => {
                        continue;
                    }
                    (_, Some(&planned_ms)) => planned_ms,
                    _ if !network.residents(shard).is_empty() => continue,
                    _ => bail!(
                        "shard {shard} is empty and makes no blocks, so its booked date is unknown. Start it first"
                    ),
                };
                ensure!(
                    reached_ms <= booked_ms + MAX_LIFETIME_MS,
                    "shard {shard} has booked only up to {}, so a new cooperative's payments could count in closed days. \
                     Wait until `status` shows that it has caught up, or switch format 4 on",
                    date(booked_ms)
                );
            }
            _ => {}
        }
    }
    Ok(())
}

async fn pulses(client: &Client) -> Vec<(ShardId, Pulse)> {
    let each = client.network().shards().map(async |it| Some((it, client.pulse(it).await.ok()?)));
    join_all(each).await.into_iter().flatten().collect()
}
