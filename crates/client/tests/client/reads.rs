//! Balances and status questions.

use std::time::Duration;

use tallyport_client::{Config, Error, Heights};
use tallyport_protocol::{
    AccountId, AccountStatus, Amount, BalanceProof, Digest, Equivocation, FAULTS, REPLICAS,
    ShardId, SignedVote, Vote, VoteKind,
    wire::{Status, ToClient, ToReplica},
};
use tokio::{spawn, time::Instant};

use crate::{
    shards::OPENING_BALANCE,
    stage::{HOME, Stage, still_waits},
};

const ACCOUNT: AccountId = AccountId::new(0, 3);

fn is_read(message: &ToReplica) -> bool {
    matches!(message, ToReplica::Read { .. })
}

/// Answers the first reads with these proofs, one each.
fn answer_reads(stage: &Stage, proofs: impl IntoIterator<Item = Box<BalanceProof>>) {
    let mut proofs = Vec::from_iter(proofs).into_iter();
    stage.script(move |_, message| match message {
        ToReplica::Read { serial, .. } => Some(ToClient::Balance(*serial, proofs.next()?)),
        _ => None,
    });
}

#[tokio::test(start_paused = true)]
async fn a_balance_is_proved_and_so_is_the_lack_of_an_account() {
    let stage = Stage::new();
    let nobody = AccountId::new(0, u64::MAX);
    answer_reads(&stage, [stage.shards.balance(ACCOUNT, 2), stage.shards.balance(nobody, 3)]);
    let balance = stage.client.balance(ACCOUNT).await.unwrap();
    assert_eq!((balance.account.balance, balance.height), (OPENING_BALANCE, 2));
    assert_eq!(stage.client.balance(nobody).await.unwrap().account.status, AccountStatus::Unknown);
    assert_eq!(stage.client.heights().get(HOME), 3);
}

#[tokio::test(start_paused = true)]
async fn a_true_balance_from_before_a_commit_that_the_client_has_seen_is_refused() {
    let stage = Stage::new();
    let request = stage.transfer(&[0]);
    let call = stage.client.submit(request.clone());
    stage.say(HOME.replica(0), stage.shards.commit(HOME, 5, &request));
    call.await.unwrap();
    answer_reads(&stage, [4, 5].map(|height| stage.shards.balance(ACCOUNT, height)));
    assert_eq!(stage.client.balance(ACCOUNT).await.unwrap().height, 5);
}

#[tokio::test(start_paused = true)]
async fn what_an_earlier_client_saw_binds_a_later_one() {
    let mut heights = Heights::from_iter([(HOME, 5)]);
    heights.merge(&Heights::from_iter([(HOME, 2), (ShardId(1), 9)]));
    let kept = serde_json::to_string(&heights).unwrap();
    assert_eq!(kept, r#"{"0":5,"1":9}"#);
    let heights = serde_json::from_str(&kept).unwrap();
    let stage = Stage::with(Config { heights, ..Config::default() });
    answer_reads(&stage, [4, 6].map(|height| stage.shards.balance(ACCOUNT, height)));
    assert_eq!(stage.client.balance(ACCOUNT).await.unwrap().height, 6);
}

#[tokio::test(start_paused = true)]
async fn a_block_seen_after_a_read_began_does_not_make_its_answer_stale() {
    let stage = Stage::new();
    let request = stage.transfer(&[0]);
    let (read, call) = (stage.client.balance(ACCOUNT), stage.client.submit(request.clone()));
    stage.say(HOME.replica(0), stage.shards.commit(HOME, 5, &request));
    call.await.unwrap();
    answer_reads(&stage, [stage.shards.balance(ACCOUNT, 4)]);
    assert_eq!(read.await.unwrap().height, 4);
    assert_eq!(stage.client.heights().get(HOME), 5);
}

#[tokio::test(start_paused = true)]
async fn no_forged_balance_is_believed() {
    let stage = Stage::new();
    let [mut inflated, mut uncertified] = [1, 2].map(|at| stage.shards.balance(ACCOUNT, at));
    inflated.page.as_mut().unwrap().0.0[3].balance = Amount(1_000_000);
    uncertified.certified.certificate.signatures.swap(0, 1);
    let other_page = stage.shards.balance(AccountId::new(0, 5_003), 3);
    let other_shard = stage.shards.balance(AccountId::new(1, 3), 4);
    let genuine = stage.shards.balance(ACCOUNT, 5);
    answer_reads(&stage, [inflated, uncertified, other_page, other_shard, genuine]);
    assert_eq!(stage.client.balance(ACCOUNT).await.unwrap().height, 5);
}

#[tokio::test(start_paused = true)]
async fn a_slow_read_is_hedged_and_the_late_answer_still_counts() {
    let stage = Stage::new();
    let read = stage.client.balance(ACCOUNT);
    let [(first, ToReplica::Read { serial, .. })] = stage.heard_after(50).await.0[..] else {
        panic!("one replica is asked at first")
    };
    assert!(matches!(stage.heard_after(100).await.by(is_read)[..], [second] if second != first));
    stage.say(first, ToClient::Balance(serial, stage.shards.balance(ACCOUNT, 1)));
    read.await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_read_that_more_than_f_leave_unanswered_goes_to_the_rest_only_slowly() {
    let stage = Stage::new();
    let _read = stage.client.balance(ACCOUNT);
    assert_eq!(stage.heard_after(250).await.by(is_read).len(), FAULTS + 1);
    assert_eq!(stage.heard_after(1_500).await.by(is_read), []);
    assert_eq!(stage.heard_after(7_000).await.by(is_read).len(), REPLICAS - FAULTS - 1);
}

#[tokio::test(start_paused = true)]
async fn a_read_moves_on_at_once_from_a_replica_that_declines_or_leaves() {
    let stage = Stage::new();
    let read = spawn(stage.client.balance(ACCOUNT));
    let [(first, ToReplica::Read { serial, .. })] = stage.heard_after(1).await.0[..] else {
        panic!("one replica is asked at first")
    };
    stage.say(first, ToClient::Unavailable(serial));
    let second = stage.heard_after(1).await.by(is_read)[0];
    answer_reads(&stage, [stage.shards.balance(ACCOUNT, 1)]);
    stage.kill(second);
    assert!(!still_waits(&read).await);
    read.await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_read_that_all_decline_is_repeated_calmly_until_the_deadline() {
    let stage = Stage::with(Config { deadline: Duration::from_secs(2), ..Config::default() });
    stage.script(|_, message| match message {
        ToReplica::Read { serial, .. } => Some(ToClient::Unavailable(*serial)),
        _ => None,
    });
    let start = Instant::now();
    assert!(matches!(stage.client.balance(ACCOUNT).await, Err(Error::Unavailable(HOME))));
    assert_eq!(start.elapsed().as_secs(), 2);
    let asked = stage.heard_after(0).await.by(is_read).len();
    assert!((2 * REPLICAS..=5 * REPLICAS).contains(&asked), "{asked} reads");
}

#[tokio::test(start_paused = true)]
async fn a_status_is_returned_only_with_a_true_tip() {
    let stage = Stage::new();
    let shards = stage.shards.clone();
    stage.script(move |replica, message| {
        let mut tip = shards.block(HOME, 7, &[]).finality.certified;
        tip.header.height += u64::from(replica.index);
        let status =
            Box::new(Status { tip: Some(tip), view: 8, voting: true, ..Status::default() });
        match message {
            ToReplica::Status(serial) if replica.index < 2 => {
                Some(ToClient::Status(*serial, status))
            }
            _ => None,
        }
    });
    let [honest, inflated, silent] =
        [0, 1, 2].map(|index| stage.client.status(HOME.replica(index)));
    assert_eq!(honest.await.unwrap().tip.unwrap().header.height, 7);
    assert!(matches!(inflated.await, Err(Error::Unavailable(HOME))));
    assert!(matches!(silent.await, Err(Error::Unavailable(HOME))));
}

#[tokio::test(start_paused = true)]
async fn an_accusation_is_returned_only_with_its_proof() {
    let stage = Stage::new();
    let shards = stage.shards.clone();
    let accused = HOME.replica(6);
    stage.script(move |replica, message| {
        let ToReplica::Status(serial) = message else { return None };
        let sign = |signer: usize, view, kind| {
            let vote = Vote { shard: HOME, zero: 0, view, kind };
            let key = &shards.keyring.replicas[HOME.index() * REPLICAS + signer];
            SignedVote { vote, signature: key.sign(&vote.digest(&shards.network)) }
        };
        let notarize = |byte| VoteKind::Notarize { parent_view: 0, block: Digest([byte; 32]) };
        let second = match replica.index {
            0 => sign(6, 1, notarize(2)),
            1 => sign(6, 1, notarize(1)),
            2 => sign(6, 2, notarize(2)),
            3 => sign(5, 1, notarize(2)),
            4 => sign(6, 1, VoteKind::Nullify),
            _ => sign(6, 1, VoteKind::Finalize { parent_view: 0, block: Digest([2; 32]) }),
        };
        let proof = Equivocation { replica: accused, votes: [sign(6, 1, notarize(1)), second] };
        let status = Status { equivocations: vec![proof], ..Status::default() };
        Some(ToClient::Status(*serial, Box::new(status)))
    });
    let status = stage.client.status(HOME.replica(0)).await.unwrap();
    assert_eq!(status.equivocations[0].replica, accused);
    for slanderer in 1..6 {
        assert!(stage.client.status(HOME.replica(slanderer)).await.is_err(), "{slanderer}");
    }
}
