//! Snapshots, from replicas that may serve anything.

use std::time::Duration;

use tallyport_audit::{audit, state};
use tallyport_client::{Config, Error, Heights};
use tallyport_protocol::{
    ShardId,
    wire::{CHUNK_BYTES, Chunk, ChunkRequest, MAX_SNAPSHOT_BYTES, ToClient, ToReplica},
};

use crate::{
    shards::Shards,
    stage::{HOME, Stage},
};

const HEIGHT: u64 = 2;

/// Enough for a snapshot of two chunks.
const ACCOUNTS_PER_COOPERATIVE: u32 = 200_000;

/// What a faulty replica does to a true chunk. It sends it if this returns true.
type Fault = fn(&Shards, &mut Chunk) -> bool;

/// Serves every shard's snapshot. The first `faulty` downloads go through `fault`.
fn stage_serving(faulty: usize, fault: Fault) -> Stage {
    let shards = Shards::new(ACCOUNTS_PER_COOPERATIVE);
    let heights = Heights::from_iter([(HOME, HEIGHT)]);
    let config = Config { heights, deadline: Duration::from_secs(1), ..Config::default() };
    let stage = Stage::on(shards.clone(), config, 0);
    let ledgers = shards.network.shards().map(|shard| shards.ledger(shard, HEIGHT));
    let snapshots = ledgers.map(|it| (shards.certify(it.header().clone()), it.snapshot()));
    let (snapshots, mut downloads) = (Vec::from_iter(snapshots), 0);
    stage.script(move |replica, message| {
        let ToReplica::Snapshot(serial, request) = *message else { return None };
        let (certified, whole) = &snapshots[replica.shard.index()];
        let offset = match request {
            ChunkRequest::Start { .. } => 0,
            ChunkRequest::Continue { offset, .. } => offset,
        };
        downloads += usize::from(offset == 0);
        let bytes = whole.iter().skip(offset as usize).take(CHUNK_BYTES).copied().collect();
        let total_bytes = whole.len() as u64;
        let mut chunk = Chunk { certified: certified.clone(), total_bytes, offset, bytes };
        let sent = downloads > faulty || fault(&shards, &mut chunk);
        sent.then(|| ToClient::Snapshot(serial, Box::new(chunk)))
    });
    stage
}

/// Makes it part of a snapshot of 64 MiB.
fn inflate(chunk: &mut Chunk) -> bool {
    chunk.bytes.resize(CHUNK_BYTES, 0);
    chunk.total_bytes = 64 << 20;
    true
}

fn is_start(message: &ToReplica) -> bool {
    matches!(message, ToReplica::Snapshot(_, ChunkRequest::Start { .. }))
}

#[tokio::test(start_paused = true)]
async fn an_audit_adds_up_every_shard() {
    let stage = stage_serving(0, |_, _| true);
    let mut checked = Vec::new();
    let totals = audit(&stage.client, |it| checked.push(it.shard)).await.unwrap().unwrap();
    assert_eq!(checked, [0, 1, 2].map(ShardId));
    assert_eq!(totals.total, stage.shards.network.genesis().total.0.into());
    assert_eq!(totals.accounts, 6 * u64::from(ACCOUNTS_PER_COOPERATIVE));
}

#[tokio::test(start_paused = true)]
async fn a_download_moves_on_from_every_kind_of_bad_snapshot() {
    let faults: [(&str, Fault); 9] = [
        ("silence", |_, _| false),
        ("silence after one chunk", |_, chunk| chunk.offset == 0),
        ("a changed byte", |_, chunk| {
            chunk.bytes[100] ^= 1;
            true
        }),
        ("a forged header", |_, chunk| {
            chunk.certified.header.height += 1;
            true
        }),
        ("a true but older state", |shards, chunk| {
            chunk.certified = shards.block(HOME, HEIGHT - 1, &[]).finality.certified;
            true
        }),
        ("a trickle", |_, chunk| {
            chunk.bytes.truncate(1);
            true
        }),
        ("a size beyond the limit", |_, chunk| {
            chunk.bytes.resize(CHUNK_BYTES, 0);
            chunk.total_bytes = MAX_SNAPSHOT_BYTES + 1;
            true
        }),
        ("a size far beyond what the manifest makes likely", |_, chunk| inflate(chunk)),
        ("an end that recedes", |_, chunk| {
            chunk.bytes.resize(CHUNK_BYTES, 0);
            chunk.total_bytes = chunk.offset + 2 * CHUNK_BYTES as u64;
            true
        }),
    ];
    for (name, fault) in faults {
        let stage = stage_serving(2, fault);
        let ledger = state(&stage.client, HOME).await.unwrap();
        assert_eq!(ledger.header().height, HEIGHT, "{name}");
        let heard = stage.heard_after(0).await;
        assert_eq!(heard.by(is_start).len(), 3, "{name}");
        let chunks = heard.by(|message| !matches!(message, ToReplica::Witness(_))).len();
        assert!(chunks <= 6, "{name} went on for {chunks} chunks");
    }
}

#[tokio::test(start_paused = true)]
async fn an_unlikely_size_is_fetched_once_three_replicas_have_claimed_it() {
    let stage = stage_serving(3, |_, chunk| inflate(chunk));
    state(&stage.client, HOME).await.unwrap();
    let heard = stage.heard_after(0).await;
    let askings = heard.by(|message| matches!(message, ToReplica::Snapshot(..)));
    let chunks = Vec::from_iter(askings.chunk_by(|a, b| a == b).map(<[_]>::len));
    assert_eq!(chunks, [1, 1, 64, 2]);
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_serves_no_snapshot_fails_the_audit_without_hanging() {
    let stage = stage_serving(usize::MAX, |_, chunk| chunk.certified.header.shard != ShardId(1));
    let audit = tokio::spawn(async move { audit(&stage.client, |_| ()).await });
    assert!(matches!(audit.await.unwrap(), Err(Error::Unavailable(ShardId(1)))));
}
