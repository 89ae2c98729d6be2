//! A replica that has its log, and not the snapshot that the log goes on from.

use std::{sync::Arc, time::Duration};

use rand::{SeedableRng, rngs::StdRng};
use tallyport_protocol::{
    Block, Certificate, Certified, Inputs, QUORUM, Signature, Verified, Vote, VoteKind, encode,
    wire::{Chunk, ToClient, ToReplica},
};
use tallyport_replica::messages::PeerMessage;
use tallyport_store::{Disk, Log, LogConfig, MAX_RECORD_BYTES, MemoryDisk};

use crate::stage::{ME, START_MS, Stage};

/// So many certificates do not fit in one record.
const VIEWS: u64 = (MAX_RECORD_BYTES / size_of::<Certificate>()) as u64;

/// The first bytes of a record that has a certificate of the engine's journal.
const JOURNAL: [u8; 2] = [6, 1];

async fn disk_with_a_long_journal() -> Arc<MemoryDisk> {
    let disk = Arc::new(MemoryDisk::new());
    let (log, writer) = Log::create(disk.clone(), LogConfig::default()).await.unwrap();
    for view in 1..=VIEWS {
        let vote = Vote { shard: ME.shard, zero: 0, view, kind: VoteKind::Nullify };
        let certificate =
            Certificate { signers: 0b1_1111, signatures: [Signature([0; 64]); QUORUM] };
        log.append(&encode(&(JOURNAL, vote, certificate)));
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

/// Peers that have the replica jump to a snapshot. If it is to `rejoin`, a block with its nonce follows.
async fn peers_ahead(
    stage: &mut Stage,
    rejoin: bool,
) -> impl Fn(u8, PeerMessage) -> Option<PeerMessage> + use<> {
    let nonce = |message| if let PeerMessage::Rejoin(nonce) = message { Some(nonce) } else { None };
    let (mut ledger, idle) = (stage.genesis(), Inputs::default());
    ledger.finalize(ledger.settled().execute(1, START_MS - 1, Verified::vouched_by_quorum(&idle)));
    let (certified, bytes) = (stage.certify(ledger.header().clone()), ledger.snapshot());
    let chunk = Box::new(Chunk { certified, total_bytes: bytes.len() as u64, offset: 0, bytes });

    let inputs = Inputs { nonces: vec![stage.hear(nonce).await], ..Inputs::default() };
    ledger.finalize(ledger.settled().execute(2, START_MS, Verified::vouched_by_quorum(&inputs)));
    let Certified { header, certificate } = stage.certify(ledger.header().clone());
    let next = vec![(Arc::new(Block { header, inputs }), Some(certificate))];
    move |_, question| match question {
        PeerMessage::WantChain(0) => Some(PeerMessage::Pruned),
        PeerMessage::WantChain(1) if rejoin => Some(PeerMessage::Chain(next.clone())),
        PeerMessage::WantChunk(_) => Some(PeerMessage::Chunk(Some(chunk.clone()))),
        _ => None,
    }
}

async fn catch_up(stage: &mut Stage, rejoin: bool) {
    let peers = peers_ahead(stage, rejoin).await;
    stage.play(Duration::from_secs(5), peers).await;
}

/// Whether the replica votes while four peers keep saying that there is nothing new.
async fn votes_in_a_still_shard(stage: &mut Stage) -> bool {
    let mut has_voted = false;
    let peers = |peer, message| {
        has_voted |= matches!(message, PeerMessage::Engine(..));
        (peer <= 4 && matches!(message, PeerMessage::WantChain(_)))
            .then_some(PeerMessage::Chain(Vec::new()))
    };
    stage.play(Duration::from_secs(30), peers).await;
    has_voted
}

async fn restart_without_the_snapshot(stage: &Stage) -> Stage {
    let disk = Arc::new(stage.disk.crash());
    let has = |file| disk.files().iter().any(|(name, _)| name == file);
    assert!(has("snapshot") && !has("amnesia"));
    disk.remove("snapshot").await.unwrap();
    Stage::start(disk, 0, Duration::ZERO)
}

/// Two liars, and two peers that are still at genesis, would make a quorum with it.
#[tokio::test(start_paused = true)]
async fn it_does_not_vote_again_in_the_views_that_it_forgot_with_an_earlier_log() {
    let mut stage = Stage::start(Arc::new(MemoryDisk::new()), 0, Duration::ZERO);
    catch_up(&mut stage, true).await;
    let mut stage = restart_without_the_snapshot(&stage).await;
    assert!(!votes_in_a_still_shard(&mut stage).await);
}

#[tokio::test(start_paused = true)]
async fn it_trusts_its_log_only_once_it_is_back_where_its_snapshot_was() {
    let mut stage = Stage::new().await;
    catch_up(&mut stage, false).await;
    let mut stage = restart_without_the_snapshot(&stage).await;
    assert!(!votes_in_a_still_shard(&mut stage).await);
    catch_up(&mut stage, false).await;
    assert!(votes_in_a_still_shard(&mut stage).await);
}

/// It counts as correct from then on, so two others may lose their disks, and the shard will need it.
#[tokio::test(start_paused = true)]
async fn a_wiped_replica_that_has_begun_to_vote_trusts_its_log_after_a_power_cut() {
    let mut stage = Stage::start(Arc::new(MemoryDisk::new()), 0, Duration::ZERO);
    let peers = peers_ahead(&mut stage, true).await;
    let is_voting = |answer: &_| matches!(answer, ToClient::Status(_, status) if status.voting);
    for serial in 0.. {
        assert!(serial < 5_000, "it never voted");
        stage.ask(&ToReplica::Status(serial));
        if stage.play(Duration::from_millis(1), &peers).await.iter().any(is_voting) {
            break;
        }
    }
    let mut stage = Stage::start(Arc::new(stage.disk.crash()), 0, Duration::ZERO);
    assert!(votes_in_a_still_shard(&mut stage).await);
}

/// Whether the replica votes, and the height of its tip. Nothing, while it reads its disk.
async fn standing(
    stage: &mut Stage,
    within: Duration,
    peers: impl FnMut(u8, PeerMessage) -> Option<PeerMessage>,
) -> Option<(bool, u64)> {
    stage.ask(&ToReplica::Status(0));
    let ToClient::Status(_, status) = stage.play(within, peers).await.pop()? else { return None };
    Some((status.voting, status.tip.map_or(0, |tip| tip.header.height)))
}

#[tokio::test(start_paused = true)]
async fn a_power_cut_at_any_step_of_a_rejoin_never_lets_it_vote_below_its_nonce() {
    const STEP: Duration = Duration::from_millis(10);
    const NONCE_HEIGHT: u64 = 2;
    let disk = Arc::new(MemoryDisk::new());
    disk.set_delay(|| tokio::time::sleep(STEP));
    let mut stage = Stage::start(disk, 0, Duration::ZERO);
    let peers = peers_ahead(&mut stage, true).await;
    let (mut cuts, mut was_voting, rng) = (Vec::new(), false, &mut StdRng::seed_from_u64(0));
    while !was_voting {
        assert!(cuts.len() < 500, "it never voted");
        // The nonce comes late, so that the peers' snapshot is saved first, which must cure nothing.
        let is_held =
            |question: &_| cuts.len() < 50 && matches!(question, PeerMessage::WantChain(1));
        let peers = |peer, question| if is_held(&question) { None } else { peers(peer, question) };
        was_voting = standing(&mut stage, STEP, peers).await.is_some_and(|(votes, _)| votes);
        cuts.push((stage.disk.copy().lose_power(rng), was_voting));
    }
    for (step, (disk, was_voting)) in cuts.into_iter().enumerate() {
        let mut stage = Stage::start(Arc::new(disk), 0, Duration::ZERO);
        let votes = votes_in_a_still_shard(&mut stage).await;
        let (_, height) = standing(&mut stage, STEP, |_, _| None).await.unwrap();
        assert!(!votes || height == NONCE_HEIGHT, "step {step}: it votes at height {height}");
        assert!(votes || !was_voting, "step {step}: its amnesia came back");
    }
}
