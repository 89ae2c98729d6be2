//! Catching up from peers whose answers take seconds to arrive.

use std::{sync::Arc, time::Duration};

use tallyport_net::{Event, Peer};
use tallyport_protocol::{
    Block, Certified, Inputs, Verified, encode,
    wire::{CHUNK_BYTES, Chunk, ChunkRequest, ToClient, ToReplica},
};
use tallyport_replica::{Limits, messages::PeerMessage};
use tokio::time::{Instant, sleep_until};

use crate::stage::{ME, START_MS, Stage};

/// How long one answer takes of the line.
const ANSWER_TIME: Duration = Duration::from_secs(3);

/// The first block, and the snapshot after it.
fn first_block(stage: &Stage) -> (Certified, Vec<u8>) {
    let (mut ledger, inputs) = (stage.genesis(), Inputs::default());
    ledger.finalize(ledger.settled().execute(1, START_MS, Verified::vouched_by_quorum(&inputs)));
    (stage.certify(ledger.header().clone()), ledger.snapshot())
}

fn chain_of(Certified { header, certificate }: Certified) -> PeerMessage {
    let block = Arc::new(Block { header, inputs: Inputs::default() });
    PeerMessage::Chain(vec![(block, Some(certificate))])
}

async fn tip(stage: &mut Stage) -> Option<Certified> {
    stage.ask(&ToReplica::Status(Default::default()));
    let said = stage.play(Duration::from_millis(10), |_, _| None).await;
    let [ToClient::Status(_, status)] = &said[..] else { panic!("{said:?}") };
    status.tip.clone()
}

/// Sends peers' answers over the replica's one line, which each takes for [`ANSWER_TIME`].
fn line(stage: &Stage) -> impl FnMut(u8, PeerMessage) + use<> {
    let (events, arrivals, mut free) =
        (stage.events.clone(), stage.arrivals.clone(), Instant::now());
    move |peer, answer| {
        free = free.max(Instant::now()) + ANSWER_TIME;
        arrivals.lock().unwrap()[usize::from(peer)] = Some(free);
        let (arrival, events) = (sleep_until(free), events.clone());
        let frame = Event::Frame(Peer::Replica(ME.shard.replica(peer)), encode(&answer).into());
        tokio::spawn(async move {
            arrival.await;
            events.try_send(frame).unwrap();
        });
    }
}

#[tokio::test(start_paused = true)]
async fn blocks_that_are_arriving_are_asked_of_no_more_than_three_peers() {
    let mut stage = Stage::new().await;
    let ((certified, _), mut send, mut copies) = (first_block(&stage), line(&stage), 0);
    let peers = |peer, question| {
        if matches!(question, PeerMessage::WantChain(0)) {
            copies += 1;
            send(peer, chain_of(certified.clone()));
        }
        None
    };
    stage.play(2 * ANSWER_TIME, peers).await;
    assert!(copies <= 3, "{copies} copies");
    assert_eq!(tip(&mut stage).await, Some(certified));
}

#[tokio::test(start_paused = true)]
async fn two_peers_that_trickle_for_ever_delay_blocks_by_little_over_a_second() {
    let mut stage = Stage::new().await;
    let ((certified, _), arrivals) = (first_block(&stage), stage.arrivals.clone());
    let mut liars = Vec::new();
    let peers = |peer, question| {
        matches!(question, PeerMessage::WantChain(0)).then_some(())?;
        if liars.len() < 2 {
            liars.push(peer);
            arrivals.lock().unwrap()[usize::from(peer)] = Some(Instant::now() + 100 * ANSWER_TIME);
        }
        (!liars.contains(&peer)).then(|| chain_of(certified.clone()))
    };
    stage.play(Duration::from_millis(1_300), peers).await;
    assert_eq!(tip(&mut stage).await, Some(certified));
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_whose_chunks_each_outlast_the_budget_is_fetched_at_the_first_try() {
    const CHUNKS: usize = 8;
    let mut stage = Stage::new().await;
    let ((certified, whole), mut send) = (first_block(&stage), line(&stage));
    let peers = |peer, question| {
        let offset = match question {
            PeerMessage::WantChain(0) => return Some(PeerMessage::Pruned),
            PeerMessage::WantChunk(ChunkRequest::Start { .. }) => 0,
            PeerMessage::WantChunk(ChunkRequest::Continue { offset, .. }) => offset,
            _ => return None,
        };
        let bytes = whole.iter().skip(offset as usize).take(whole.len().div_ceil(CHUNKS));
        let (bytes, total_bytes) = (bytes.copied().collect(), whole.len() as u64);
        let chunk = Chunk { certified: certified.clone(), total_bytes, offset, bytes };
        send(peer, PeerMessage::Chunk(Some(Box::new(chunk))));
        None
    };
    // Three tries share the line.
    stage.play(ANSWER_TIME * 3 * CHUNKS as u32, peers).await;
    assert_eq!(tip(&mut stage).await, Some(certified));
}

/// Has every peer offer a snapshot of whole chunks, which never ends, over the one line. Returns how many each is asked for.
async fn chunks_asked(time: Duration, is_stalled: impl Fn(u64) -> bool) -> Vec<usize> {
    let mut stage = Stage::new().await;
    let ((certified, _), mut send) = (first_block(&stage), line(&stage));
    let (mut asked, arrivals, mut stalled) = (vec![0; 7], stage.arrivals.clone(), None);
    let peers = |peer: u8, question| {
        let offset = match question {
            PeerMessage::WantChain(0) => return Some(PeerMessage::Pruned),
            PeerMessage::WantChunk(ChunkRequest::Start { .. }) => 0,
            PeerMessage::WantChunk(ChunkRequest::Continue { offset, .. }) => offset,
            _ => return None,
        };
        asked[usize::from(peer)] += 1;
        if is_stalled(offset / CHUNK_BYTES as u64) && *stalled.get_or_insert(peer) == peer {
            arrivals.lock().unwrap()[usize::from(peer)] = Some(Instant::now() + time);
            return None;
        }
        let (certified, bytes) = (certified.clone(), vec![0; CHUNK_BYTES]);
        let chunk = Chunk { certified, total_bytes: 60 << 20, offset, bytes };
        send(peer, PeerMessage::Chunk(Some(Box::new(chunk))));
        None
    };
    stage.play(time, peers).await;
    asked.sort_unstable_by(|a, b| b.cmp(a));
    asked
}

#[tokio::test(start_paused = true)]
async fn only_one_try_at_a_snapshot_goes_on_while_it_is_as_quick_as_the_others() {
    let asked = chunks_asked(ANSWER_TIME * 30, |_| false).await;
    assert!(asked[0] >= 26, "{asked:?}");
}

#[tokio::test(start_paused = true)]
async fn another_takes_over_when_that_one_begins_to_trickle() {
    let asked = chunks_asked(ANSWER_TIME * 30, |chunk| chunk == 5).await;
    assert!(asked[0] >= 12, "{asked:?}");
}

#[tokio::test(start_paused = true)]
async fn a_whole_chunk_is_sent_again_only_after_a_pause() {
    let mut stage = Stage::large(800_000, Limits::default()).await;
    let (certified, _) = first_block(&stage);
    let answer =
        |_, it| matches!(it, PeerMessage::WantChain(0)).then(|| chain_of(certified.clone()));
    stage.play(Duration::from_secs(1), answer).await;
    let mut copies = 0;
    for _ in 0..8 {
        stage.say(1, &PeerMessage::WantChunk(ChunkRequest::Start { min_height: 1 }));
        let sent = stage.sent_to_replicas(Duration::from_millis(250)).await;
        copies += sent.iter().filter(|it| matches!(it.1, PeerMessage::Chunk(Some(_)))).count();
    }
    assert_eq!(copies, 2);
}
