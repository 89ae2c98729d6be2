//! Liars' proposals, which nobody will vote for.

use std::{sync::Arc, time::Duration};

use tallyport_protocol::{
    Batch, Block, Delivery, Digest, Header, Inputs, Message, ShardId, Ticket, VoteKind, leaders,
};
use tallyport_replica::messages::{Channel, PeerMessage, read_vote};

use crate::stage::{ME, Stage};

/// So many short messages take a mebibyte of memory, and far less in a frame.
const MEBIBYTE: usize = (1 << 20) / size_of::<Message>();

/// Has a leader propose a block of so many messages, for its turn with this number.
fn propose(stage: &Stage, leader: u8, turn: usize, messages: usize) -> Digest {
    let view = (100..).filter(|&view| leaders::leader(ME.shard, view) == leader).nth(turn).unwrap();
    propose_in(stage, view, messages)
}

/// Its parent is unknown, so it is found neither valid nor invalid.
fn propose_in(stage: &Stage, view: u64, messages: usize) -> Digest {
    let batches =
        vec![Arc::new(Batch { messages: vec![Message::Abort(Ticket(1)); messages], paid: 0 })];
    let delivery = Delivery {
        epoch: 0,
        source: ShardId(1),
        first: 0,
        batches,
        acknowledged: 0,
        sent: 1,
        view: 0,
    };
    let inputs = Inputs { deliveries: vec![delivery], ..Inputs::default() };
    let genesis = stage.genesis().header().clone();
    let header = Header { height: view, view, inputs: inputs.digest(), ..genesis };
    let digest = header.digest();
    for part in PeerMessage::proposal(Block { header, inputs }, Vec::new()) {
        stage.say(leaders::leader(ME.shard, view), &part);
    }
    digest
}

/// Those of the blocks that the replica still has.
async fn kept(stage: &mut Stage, blocks: &[Digest]) -> Vec<Digest> {
    let mut kept = Vec::new();
    blocks.iter().for_each(|&block| stage.say(6, &PeerMessage::WantBlock(block)));
    let note = |_, answer| {
        if let PeerMessage::Block(block) = answer {
            kept.push(block.header.digest());
        }
        None
    };
    stage.play(Duration::from_secs(1), note).await;
    kept
}

#[tokio::test(start_paused = true)]
async fn two_liars_share_32_mebibytes_and_do_not_crowd_out_a_correct_leader() {
    let mut stage = Stage::new().await;
    let correct = [propose(&stage, 1, 0, 3 * MEBIBYTE)];
    let turns = (0..20).flat_map(|turn| [(2, turn), (3, turn)]);
    let junk = Vec::from_iter(turns.map(|(liar, turn)| propose(&stage, liar, turn, 2 * MEBIBYTE)));
    let count = kept(&mut stage, &junk).await.len();
    assert!((10..=14).contains(&count), "{count} blocks of 2 MiB");
    assert_eq!(kept(&mut stage, &correct).await, correct);
}

#[tokio::test(start_paused = true)]
async fn only_the_latest_32_of_a_leaders_small_proposals_are_kept() {
    let mut stage = Stage::new().await;
    let junk = Vec::from_iter((0..50).map(|turn| propose(&stage, 2, turn, 1)));
    assert_eq!(kept(&mut stage, &junk).await, junk[18..]);
}

/// Each large proposal for a far view pushes out the one for the present view, which then comes anew.
#[tokio::test(start_paused = true)]
async fn attack_17_a_leader_keeps_its_view_open_by_proposing_again_and_again() {
    let (mut stage, liar) = (Stage::new().await, leaders::leader(ME.shard, 1));
    let mut has_given_up = false;
    for turn in 0..50 {
        propose(&stage, liar, turn, 11 * MEBIBYTE);
        propose_in(&stage, 1, 1);
        let peers = |_, message| match message {
            PeerMessage::WantChain(_) => Some(PeerMessage::Chain(Vec::new())),
            PeerMessage::Engine(Channel::Votes, bytes) => {
                let (_, vote, _) = read_vote(ME.shard, &bytes).unwrap();
                has_given_up |= (vote.view, vote.kind) == (1, VoteKind::Nullify);
                None
            }
            _ => None,
        };
        stage.play(Duration::from_millis(100), peers).await;
    }
    assert!(has_given_up);
}
