//! A replica that has its log, and not the snapshot that the log goes on from.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use tallyport_protocol::{Inputs, Verified, encode, wire::Chunk};
use tallyport_replica::messages::PeerMessage;
use tallyport_store::{Log, LogConfig, MAX_RECORD_BYTES, MemoryDisk};

use crate::stage::{START_MS, Stage};

/// What a view leaves in the engine's journal.
const VIEW_BYTES: usize = 1_024;

/// A quiet shard has so many in 256 MiB of log, which is what goes with a snapshot of 64 MiB.
const VIEWS: u64 = (MAX_RECORD_BYTES / VIEW_BYTES) as u64;

/// The first byte of a journal's record in the log.
const JOURNAL: u8 = 2;

async fn disk_with_a_long_journal() -> Arc<MemoryDisk> {
    let disk = Arc::new(MemoryDisk::new());
    let (log, writer) = Log::create(disk.clone(), LogConfig::default()).await.unwrap();
    for view in 1..=VIEWS {
        let sections = BTreeMap::from([(view.to_be_bytes().to_vec(), vec![0_u8; VIEW_BYTES])]);
        log.append(&encode(&(JOURNAL, sections)));
    }
    tokio::select! {
        error = writer.run() => panic!("{error}"),
        () = log.sync() => disk,
    }
}

#[tokio::test(start_paused = true)]
async fn it_saves_a_peers_snapshot_however_many_views_its_log_has() {
    let mut stage = Stage::start(disk_with_a_long_journal().await, 0, Duration::ZERO);
    let (mut ledger, inputs) = (stage.genesis(), Inputs::default());
    let draft = ledger.settled().execute(VIEWS + 1, START_MS, Verified::vouched_by_quorum(&inputs));
    ledger.finalize(draft);
    let (certified, bytes) = (stage.certify(ledger.header().clone()), ledger.snapshot());
    let chunk = Box::new(Chunk { certified, total_bytes: bytes.len() as u64, offset: 0, bytes });
    let peers = |_, question| match question {
        PeerMessage::WantChain(0) => Some(PeerMessage::Pruned),
        PeerMessage::WantChunk(_) => Some(PeerMessage::Chunk(Some(chunk.clone()))),
        _ => None,
    };
    stage.play(Duration::from_secs(1), peers).await;
    assert!(stage.disk.files().iter().any(|(name, _)| name == "snapshot"));
}
