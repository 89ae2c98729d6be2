//! The auditor's view: whole shards, checked against certified headers and added up.
//!
//! This joins the client and the ledger, so that neither the client nor the gateway depends on the ledger.

#![warn(clippy::disallowed_methods)]

use futures::{StreamExt, stream};
use tallyport_client::{Client, Error, Snapshot, Unrestored};
use tallyport_ledger::{
    Ledger, SnapshotError,
    audit::{AuditError, Position, Totals, reconcile, straddled},
};
use tallyport_protocol::ShardId;

/// How many shards an audit holds in memory.
const SHARDS_AT_ONCE: usize = 4;

/// A shard's whole state, as [`Client::snapshot`] downloads it.
pub async fn state(client: &Client, shard: ShardId) -> Result<Ledger, Error> {
    client.snapshot(shard, restore).await
}

/// Proves from every shard's certified state that all the money is there, while traffic runs.
/// The outer error says that it came to no finding, and the inner that the states do not add up.
///
/// Calls `progress` with each shard's position when it has been checked. One shard's outage
/// fails the audit, but only after the others have shown what is in flight to it.
///
/// A cooperative that moves would count twice or not at all, so its homes are read again until it counts once.
pub async fn audit(
    client: &Client,
    mut progress: impl FnMut(&Position),
) -> Result<Result<Totals, AuditError>, Error> {
    let (mut positions, mut patience) = (Vec::<Position>::new(), None);
    // A shard that is added meanwhile may hold money that the others have paid it.
    loop {
        let network = client.network();
        if positions.len() == network.shards().len() {
            let totals = reconcile(network, &positions);
            let Some(moving) = straddled(network, &positions).filter(|_| totals.is_ok()) else {
                return Ok(totals);
            };
            if !patience.get_or_insert_with(|| client.patience()).awaits_another_try().await {
                return Err(Error::Moving(moving));
            }
            positions.retain(|it| !network.has_lived_on(it.shard, moving));
        }
        let is_unread = |shard: &ShardId| positions.iter().all(|it| it.shard != *shard);
        let shards = Vec::from_iter(network.shards().filter(is_unread));
        match read_positions(client, shards, &mut progress).await? {
            Ok(more) => positions.extend(more),
            Err(violation) => return Ok(Err(violation)),
        }
    }
}

async fn read_positions(
    client: &Client,
    shards: Vec<ShardId>,
    mut progress: impl FnMut(&Position),
) -> Result<Result<Vec<Position>, AuditError>, Error> {
    let mut checks = stream::iter(shards)
        .map(|shard| client.snapshot(shard, |snapshot| Ok(restore(snapshot)?.position())))
        .buffer_unordered(SHARDS_AT_ONCE);
    let (mut positions, mut outage) = (Vec::new(), None);
    while let Some(checked) = checks.next().await {
        match checked {
            Ok(Ok(position)) => {
                progress(&position);
                positions.push(position);
            }
            Ok(Err(violation)) => return Ok(Err(violation)),
            Err(error @ Error::Unavailable(_)) => match outage.replace(error) {
                Some(first) => return Err(first),
                None => continue,
            },
            Err(error) => return Err(error),
        }
    }
    outage.map_or(Ok(Ok(positions)), Err)
}

fn restore(
    Snapshot { network, header, bytes, room_bytes }: Snapshot,
) -> Result<Ledger, Unrestored> {
    Ledger::restore_within(network, header, &bytes, room_bytes).map_err(|error| match error {
        SnapshotError::Decode(error) if error.is_out_of_room() => Unrestored::OutOfRoom,
        _ => Unrestored::False,
    })
}
