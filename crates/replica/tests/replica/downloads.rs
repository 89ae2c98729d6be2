//! Snapshots between peers whose answers are slow to arrive, or bulky.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use tallyport_ledger::{Ledger, SnapshotError};
use tallyport_net::{Event, Peer};
use tallyport_protocol::{
    AccountId, Amount, Batch, Block, Certified, Delivery, Digest, Inputs, Memo, Message, Posting,
    REPLICAS, ShardId, Side, Ticket, Verified, decode_first, encode,
    wire::{Chunk, ChunkRequest, ToClient, ToReplica},
};
use tallyport_replica::{Limits, messages::PeerMessage};
use tokio::time::{Instant, sleep_until};

use crate::stage::{ME, START_MS, Stage};

/// How long a chunk takes at 14 Mbit/s.
const CHUNK_TIME: Duration = Duration::from_millis(600);

/// A link drops what does not fit its queues.
const QUEUED_CHUNKS: u32 = 48;

fn finalize_empty_block(stage: &Stage, ledger: &mut Ledger) -> Certified {
    let (view, inputs) = (ledger.header().view + 1, Inputs::default());
    ledger.finalize(ledger.settled().execute(view, START_MS, Verified::vouched_by_quorum(&inputs)));
    stage.certify(ledger.header().clone())
}

async fn tip(stage: &mut Stage) -> Option<Certified> {
    stage.ask(&ToReplica::Status(Default::default()));
    let said = stage.play(CHUNK_TIME, |_, _| None).await;
    let [ToClient::Status(_, status)] = &said[..] else { panic!("{said:?}") };
    status.tip.clone()
}

/// The height of the snapshot that the replica sends a chunk of.
async fn served(stage: &mut Stage, request: ChunkRequest) -> Option<u64> {
    stage.say(1, &PeerMessage::WantChunk(request));
    let chunk = stage.hear(|message| match message {
        PeerMessage::Chunk(chunk) => Some(chunk),
        _ => None,
    });
    chunk.await.map(|chunk| chunk.certified.header.height)
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_asks_again_for_the_first_chunk_keeps_its_snapshot() {
    let mut stage = Stage::new().await;
    let mut ledger = stage.genesis();
    for _ in 0..2 {
        let Certified { header, certificate } = finalize_empty_block(&stage, &mut ledger);
        let block = Arc::new(Block { header, inputs: Inputs::default() });
        stage.say(2, &PeerMessage::Chain(vec![(block, Some(certificate))]));
        stage.play(CHUNK_TIME, |_, _| None).await;
        served(&mut stage, ChunkRequest::Start { min_height: 1 }).await.unwrap();
    }
    assert_eq!(served(&mut stage, ChunkRequest::Continue { height: 1, offset: 1 }).await, Some(1));
    assert_eq!(served(&mut stage, ChunkRequest::Start { min_height: 2 }).await, Some(2));
}

#[tokio::test(start_paused = true)]
async fn a_replica_does_not_choke_a_slow_link_with_repeats_of_the_same_chunks() {
    let mut stage = Stage::new().await;
    let mut ledger = stage.genesis();
    let (certified, whole) = (finalize_empty_block(&stage, &mut ledger), ledger.snapshot());
    let chunk = |offset: u64| {
        let bytes = whole.iter().skip(offset as usize).take(whole.len() / 16).copied().collect();
        let total_bytes = whole.len() as u64;
        let chunk = Chunk { certified: certified.clone(), total_bytes, offset, bytes };
        PeerMessage::Chunk(Some(Box::new(chunk)))
    };
    let (events, mut busy_until) = (stage.events.clone(), [Instant::now(); REPLICAS]);
    let peers = |peer: u8, question| {
        let offset = match question {
            PeerMessage::WantChain(0) => return Some(PeerMessage::Pruned),
            PeerMessage::WantChunk(ChunkRequest::Start { .. }) => 0,
            PeerMessage::WantChunk(ChunkRequest::Continue { offset, .. }) => offset,
            _ => return None,
        };
        let (link, now) = (&mut busy_until[usize::from(peer)], Instant::now());
        if *link < now + CHUNK_TIME * QUEUED_CHUNKS {
            *link = now.max(*link) + CHUNK_TIME;
            let (arrival, events) = (sleep_until(*link), events.clone());
            let (from, frame) = (Peer::Replica(ME.shard.replica(peer)), encode(&chunk(offset)));
            tokio::spawn(async move {
                arrival.await;
                events.try_send(Event::Frame(from, frame.into())).unwrap();
            });
        }
        None
    };
    // Time for three peers to be tried with the largest budget.
    stage.play(Duration::from_secs(800), peers).await;
    assert_eq!(tip(&mut stage).await, Some(certified));
}

#[tokio::test(start_paused = true)]
async fn a_true_snapshot_that_outgrows_the_usual_room_is_installed_in_a_later_round() {
    let mut stage = Stage::new().await;
    let (key, account) = (decode_first(&mut &[0; 20][..]).unwrap(), AccountId::new(0, 100));
    let postings = vec![Posting { leg: 1, side: Side::Credit, account, amount: Amount(1) }];
    let prepares = (0..400_000).map(|ticket| Message::Prepare {
        ticket: Ticket(ticket),
        key,
        request: Digest::ZERO,
        shards: 2,
        postings: postings.clone().into(),
        other: None,
        memo: Memo::default(),
    });
    let batches = vec![Arc::new(Batch { messages: prepares.collect(), paid: 0 })];
    let delivery = Delivery {
        epoch: 0,
        source: ShardId(1),
        first: 0,
        batches,
        acknowledged: 0,
        sent: 1,
        view: 0,
    };
    let (inputs, mut ledger) =
        (Inputs { deliveries: vec![delivery], ..Inputs::default() }, stage.genesis());
    ledger.finalize(ledger.settled().execute(1, START_MS, Verified::vouched_by_quorum(&inputs)));
    let (certified, bytes) = (stage.certify(ledger.header().clone()), ledger.snapshot());
    let cramped = Ledger::restore(stage.network.clone(), certified.header.clone(), &bytes);
    assert!(matches!(cramped, Err(SnapshotError::Decode(error)) if error.is_out_of_room()));
    // What a store's snapshot gets is enough at once.
    let (network, room_bytes) = (&stage.network, Ledger::ample_room(&stage.network, bytes.len()));
    Ledger::restore_within(network.clone(), certified.header.clone(), &bytes, room_bytes).unwrap();

    let total_bytes = bytes.len() as u64;
    let chunk = Box::new(Chunk { certified: certified.clone(), total_bytes, offset: 0, bytes });
    let peers = |_, question| match question {
        PeerMessage::WantChain(0) => Some(PeerMessage::Pruned),
        PeerMessage::WantChunk(_) => Some(PeerMessage::Chunk(Some(chunk.clone()))),
        _ => None,
    };
    stage.play(Duration::from_secs(10), peers).await;
    assert_eq!(tip(&mut stage).await, Some(certified));
}

#[tokio::test(start_paused = true)]
async fn a_large_replica_lets_its_first_peer_send_a_large_snapshot() {
    let mut stage = Stage::large(6_000_000, Limits::default()).await;
    let certified = finalize_empty_block(&stage, &mut stage.genesis());
    let chunk = Chunk { certified, total_bytes: 100 << 20, offset: 0, bytes: vec![0] };
    let (mut makers, mut is_continued) = (BTreeSet::new(), false);
    let peers = |peer, question| match question {
        PeerMessage::WantChain(0) => Some(PeerMessage::Pruned),
        PeerMessage::WantChunk(ChunkRequest::Start { .. }) => {
            makers.insert(peer);
            Some(PeerMessage::Chunk(Some(Box::new(chunk.clone()))))
        }
        PeerMessage::WantChunk(_) => {
            is_continued = true;
            None
        }
        _ => None,
    };
    stage.play(Duration::from_millis(1_900), peers).await;
    assert_eq!((makers.len(), is_continued), (1, true));
}
