//! What a replica says of decisions that it jumped over, and that its peers drop or alter.

use std::{sync::Arc, time::Duration};

use tallyport_ledger::Ledger;
use tallyport_protocol::{
    AccountId, Amount, Batch, Block, BlockDecisions, CooperativeId, Delivery, Digest, Finality,
    Inputs, Memo, Message, Posting, RequestId, RequestKey, ShardId, Side, Ticket, Verified, encode,
    wire::{Chunk, ToClient, ToReplica},
};
use tallyport_replica::messages::PeerMessage;
use tallyport_store::{Log, LogConfig, MemoryDisk};

use crate::stage::Stage;

const BLOCK_TIME_MS: u64 = 1_000_000;

/// Another shard's prepare and commit of a transfer with this id.
fn committed_elsewhere(key: RequestKey) -> Inputs {
    let (ticket, account) = (Ticket(1), AccountId::new(0, 0));
    let postings = vec![Posting { leg: 1, side: Side::Credit, account, amount: Amount(1) }].into();
    let (request, memo) = (Digest::ZERO, Memo::default());
    let prepare = Message::Prepare { ticket, key, request, shards: 2, postings, other: None, memo };
    let batches =
        vec![Arc::new(Batch { messages: vec![prepare, Message::Commit(ticket)], paid: 1 })];
    let delivery = Delivery {
        epoch: 0,
        source: ShardId(1),
        first: 0,
        batches,
        acknowledged: 0,
        sent: 1,
        view: 0,
    };
    Inputs { deliveries: vec![delivery], ..Inputs::default() }
}

/// Has the replica take a snapshot from after the decision on an id of this date, and ask its peers
/// for what it missed. `answer` is given a peer, and the truth. Returns what it then says of the id.
async fn look_up(
    id_ms: u64,
    answer: impl Fn(u8, BlockDecisions) -> PeerMessage,
) -> (RequestKey, Vec<ToClient>) {
    let mut stage = Stage::new().await;
    let key =
        RequestKey { submitter: CooperativeId(1), id: RequestId::new(id_ms, &mut rand::rng()) };
    let (mut ledger, inputs) = (stage.genesis(), committed_elsewhere(key));
    let draft = ledger.settled().execute(1, BLOCK_TIME_MS, Verified::vouched_by_quorum(&inputs));
    let decided = ledger.finalize(draft);
    assert_eq!(decided.list.len(), 1);
    let certified = stage.certify(ledger.header().clone());
    let finality = Finality { ancestors: Vec::new(), certified };
    let missed = decided.with_finality(finality);
    (key, look_up_after_jump(&mut stage, &ledger, key, |peer| answer(peer, missed.clone())).await)
}

/// What the replica says of an id once it has jumped to this state. Asked for what it missed, each
/// peer answers by `history`.
async fn look_up_after_jump(
    stage: &mut Stage,
    ledger: &Ledger,
    key: RequestKey,
    history: impl Fn(u8) -> PeerMessage,
) -> Vec<ToClient> {
    let (certified, bytes) = (stage.certify(ledger.header().clone()), ledger.snapshot());
    let chunk = Box::new(Chunk { certified, total_bytes: bytes.len() as u64, offset: 0, bytes });
    let peers = |peer, question| match question {
        PeerMessage::WantChain(0) => Some(PeerMessage::Pruned),
        PeerMessage::WantChain(_) => Some(PeerMessage::Chain(Vec::new())),
        PeerMessage::WantChunk(_) => Some(PeerMessage::Chunk(Some(chunk.clone()))),
        PeerMessage::WantHistory(..) => Some(history(peer)),
        _ => None,
    };
    stage.play(Duration::from_secs(5), peers).await;
    stage.ask(&ToReplica::Lookup(vec![key]));
    stage.play(Duration::from_secs(1), peers).await
}

fn nothing(_: u8) -> PeerMessage {
    PeerMessage::History(Vec::new())
}

#[tokio::test(start_paused = true)]
async fn true_decisions_are_backfilled_only_with_their_true_entries() {
    for (added, is_kept) in [(0, true), (1, false)] {
        let altered = |_, mut block: BlockDecisions| {
            block.entries.extracts[0].movements[0].1.amount.0 += added;
            PeerMessage::History(vec![block])
        };
        let (_, said) = look_up(BLOCK_TIME_MS, altered).await;
        assert_eq!(matches!(said[..], [ToClient::Decisions { .. }, ..]), is_kept, "{said:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_id_is_not_too_old_just_because_no_peer_has_what_was_missed() {
    assert_eq!(look_up(BLOCK_TIME_MS, |peer, _| nothing(peer)).await.1, []);
}

/// Whether a replica jumps over a block in its log, which no peer vouches for. Its peers show it the
/// final block at this height, which has these inputs, after `forge` has had its way with it.
async fn jumps_on_landmark(height: u64, inputs: Inputs, forge: fn(&mut Block)) -> bool {
    let key = RequestKey { submitter: CooperativeId(1), id: RequestId::new(0, &mut rand::rng()) };
    let mut ledger = Stage::new().await.genesis();
    let mut add = |inputs: Inputs| {
        let (view, verified) = (ledger.header().view + 1, Verified::vouched_by_quorum(&inputs));
        ledger.finalize(ledger.settled().execute(view, BLOCK_TIME_MS, verified));
        Block { header: ledger.header().clone(), inputs }
    };
    let logged = add(committed_elsewhere(key));
    (2..height).for_each(|_| _ = add(Inputs::default()));
    let mut landmark = add(inputs);

    let disk = Arc::new(MemoryDisk::new());
    let (log, writer) = Log::create(disk.clone(), LogConfig::default()).await.unwrap();
    log.append(&encode(&(0_u8, logged)));
    tokio::select! {
        () = log.sync() => {}
        error = writer.run() => panic!("{error}"),
    }
    let mut stage = Stage::start(disk, 0, Duration::ZERO);
    let (certified, bytes) = (stage.certify(ledger.header().clone()), ledger.snapshot());
    forge(&mut landmark);
    let landmark = PeerMessage::Landmark(Arc::new(landmark), certified.certificate.clone());
    let chunk = Box::new(Chunk { certified, total_bytes: bytes.len() as u64, offset: 0, bytes });
    let mut has_jumped = false;
    let peers = |_, question| match question {
        PeerMessage::WantChain(0) => Some(PeerMessage::Pruned),
        PeerMessage::WantChunk(_) => Some(PeerMessage::Chunk(Some(chunk.clone()))),
        PeerMessage::WantCustody(_) => Some(landmark.clone()),
        question => {
            has_jumped |= matches!(question, PeerMessage::WantChain(_));
            None
        }
    };
    stage.play(Duration::from_secs(5), peers).await;
    has_jumped
}

#[tokio::test(start_paused = true)]
async fn only_a_true_landmark_beyond_the_working_depth_stands_in_for_custody() {
    let with_nonce = || Inputs { nonces: vec![[0; 16]], ..Inputs::default() };
    assert!(jumps_on_landmark(65, with_nonce(), |_| {}).await);
    assert!(!jumps_on_landmark(64, with_nonce(), |_| {}).await, "it is too near");
    assert!(!jumps_on_landmark(64, with_nonce(), |it| it.header.height = 65).await);
    assert!(!jumps_on_landmark(65, Inputs::default(), |_| {}).await, "it may top a pile");
    assert!(!jumps_on_landmark(65, Inputs::default(), |it| it.inputs.nonces.push([0; 16])).await);
}
