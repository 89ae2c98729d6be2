//! What a replica says of ids that only its history remembers.

use std::{collections::BTreeSet, iter::repeat_with, sync::Arc, time::Duration};

use rand::{SeedableRng, rngs::StdRng};
use tallyport_archive::history::MAX_SEGMENTS_PER_LOOKUP;
use tallyport_net::{ClientId, Clock, Event, Peer, Rights};
use tallyport_protocol::{
    AccountId, Action, Amount, Block, CooperativeId, Inputs, Leg, MAX_LIFETIME_MS,
    MAX_REFERENCE_BYTES, Request, RequestId, RequestKey, SignedRequest, Transfer, Verified, encode,
    wire::{ToClient, ToReplica},
};
use tallyport_replica::{Limits, messages::PeerMessage};

use crate::stage::{START_MS, Stage};

const SUBMITTER: CooperativeId = CooperativeId(0);

/// Blocks of so many transfers are 9 s apart, so three of them end a segment.
const BLOCK_TRANSFERS: usize = 1_100;
const SEGMENT_BLOCKS: usize = 3;

const YEAR_MS: u64 = 366 * 86_400_000;

/// After so many more blocks the ledger has forgotten a block's ids.
const REMEMBERED_BLOCKS: usize = 15;

/// A payment with the longest reference. The number says which way it goes.
pub fn payment(number: u32, id: RequestId) -> SignedRequest {
    let leg = |member| vec![Leg { account: AccountId::new(0, member), amount: Amount(1) }].into();
    let (debits, credits) = (leg(u64::from(number % 2)), leg(u64::from(1 - number % 2)));
    let transfer = Transfer {
        debits,
        credits,
        reference: "x".repeat(MAX_REFERENCE_BYTES),
        ..Default::default()
    };
    let request = Request::new(SUBMITTER, id, MAX_LIFETIME_MS, Action::Transfer(transfer));
    request.into()
}

/// Gives the replica final blocks of payments, and returns an id from each.
async fn catch_up(stage: &mut Stage, blocks: usize, rng: &mut StdRng) -> Vec<RequestKey> {
    let (mut ledger, mut keys) = (stage.genesis(), Vec::new());
    for view in 1..=blocks as u64 {
        let time_ms = START_MS - YEAR_MS + view * 9_000;
        let ids = repeat_with(|| RequestId::new(time_ms, rng)).take(BLOCK_TRANSFERS);
        let requests = (0..).zip(ids).map(|(number, id)| payment(number, id));
        let frames =
            stage.keyring.frames(&stage.network, ledger.settled().elapsed_ms(time_ms), requests);
        let inputs = Inputs { frames, ..Inputs::default() };
        keys.push(inputs.requests().next().unwrap().request.key);
        let draft = ledger.settled().execute(view, time_ms, Verified::vouched_by_quorum(&inputs));
        let certified = stage.certify(draft.header().clone());
        ledger.finalize(draft);
        let block = Arc::new(Block { header: certified.header, inputs });
        stage.say(1, &PeerMessage::Chain(vec![(block, Some(certified.certificate))]));
        stage.play(Duration::from_millis(1), |_, _| None).await;
    }
    stage.play(Duration::from_secs(5), nothing_new).await;
    keys
}

pub fn nothing_new(_: u8, question: PeerMessage) -> Option<PeerMessage> {
    matches!(question, PeerMessage::WantChain(_)).then(|| PeerMessage::Chain(Vec::new()))
}

/// The ids whose decisions and requests the replica gives, and those that it says were never decided.
async fn look_up(stage: &mut Stage, keys: Vec<RequestKey>) -> [BTreeSet<RequestKey>; 2] {
    stage.ask(&ToReplica::Lookup(keys));
    let [mut proved, mut bodies, mut never] = [(); 3].map(|()| BTreeSet::new());
    for answer in stage.play(Duration::from_secs(1), nothing_new).await {
        match answer {
            ToClient::Decisions { proofs, .. } => {
                proved.extend(proofs.iter().map(|proof| proof.decision.key));
            }
            ToClient::Requests(requests) => bodies.extend(requests.iter().map(|it| it.request.key)),
            ToClient::Never(keys) => never.extend(keys),
            other => panic!("{other:?}"),
        }
    }
    assert_eq!(bodies, proved);
    [proved, never]
}

/// A replica that keeps on its disk nothing that its archive has.
async fn forgetful() -> Stage {
    Stage::limited(Limits { history_bytes: 0, ..Limits::default() }).await
}

#[tokio::test(start_paused = true)]
async fn an_id_is_not_undecided_just_because_one_lookup_did_not_reach_its_segment() {
    let (mut stage, rng) = (forgetful().await, &mut StdRng::seed_from_u64(0));
    let forgotten = (3 * MAX_SEGMENTS_PER_LOOKUP + 2) * SEGMENT_BLOCKS / 2;
    let mut keys = catch_up(&mut stage, forgotten + REMEMBERED_BLOCKS, rng).await;
    assert!(stage.disk.files().iter().all(|(name, _)| !name.starts_with("history-0")));
    keys.truncate(forgotten);
    let unused = RequestKey { id: RequestId::new(keys[1].id.time_ms(), rng), ..keys[0] };
    let fresh = RequestKey { id: RequestId::new(START_MS, rng), ..keys[0] };

    let [proved, never] = look_up(&mut stage, [&keys[..], &[unused, fresh]].concat()).await;
    assert_eq!(never, [unused].into());
    assert!(keys.len() > MAX_SEGMENTS_PER_LOOKUP * SEGMENT_BLOCKS, "one lookup reaches them all");
    assert_eq!(proved, BTreeSet::from_iter(keys));
}

#[tokio::test(start_paused = true)]
async fn a_replica_signs_the_absence_of_no_id_that_was_decided_or_may_yet_be() {
    let (mut stage, rng) = (forgetful().await, &mut StdRng::seed_from_u64(0));
    let keys = catch_up(&mut stage, SEGMENT_BLOCKS + REMEMBERED_BLOCKS, rng).await;
    let mut dated = |time_ms| RequestKey { id: RequestId::new(time_ms, rng), ..keys[0] };
    let (unused, fresh) = (dated(keys[0].id.time_ms()), dated(START_MS));
    let foreign = RequestKey { submitter: CooperativeId(1), ..unused };
    for (serial, key) in (0..).zip([unused, fresh, foreign].into_iter().chain(keys)) {
        stage.ask(&ToReplica::AttestAbsence(serial, key));
    }
    let answers = stage.play(Duration::from_secs(1), nothing_new).await.into_iter();
    let signed = answers.filter(|answer| matches!(answer, ToClient::Absent(..)));
    assert!(matches!(Vec::from_iter(signed)[..], [ToClient::Absent(0, _)]));
}

#[tokio::test(start_paused = true)]
async fn lookups_that_come_faster_than_the_disk_answers_wait_their_turn() {
    let (mut stage, rng) = (forgetful().await, &mut StdRng::seed_from_u64(0));
    let keys = catch_up(&mut stage, SEGMENT_BLOCKS + REMEMBERED_BLOCKS, rng).await;
    let unused = || RequestKey { id: RequestId::new(keys[0].id.time_ms(), rng), ..keys[0] };
    let unused = BTreeSet::from_iter(repeat_with(unused).take(100));
    unused.iter().for_each(|&key| stage.ask(&ToReplica::Lookup(vec![key])));
    assert_eq!(look_up(&mut stage, vec![keys[0]]).await, [[keys[0]].into(), unused]);
}

#[tokio::test(start_paused = true)]
async fn an_id_is_not_undecided_just_because_its_segment_is_damaged_or_gone() {
    for is_gone in [false, true] {
        let (mut stage, rng) = (forgetful().await, &mut StdRng::seed_from_u64(0));
        let keys = catch_up(&mut stage, 3 * SEGMENT_BLOCKS + REMEMBERED_BLOCKS, rng).await;
        let [spoiled, sound] = [keys[1], keys[SEGMENT_BLOCKS]]
            .map(|key| vec![key, RequestKey { id: RequestId::new(key.id.time_ms(), rng), ..key }]);
        {
            let mut objects = stage.store.objects();
            let first = objects.keys().find(|name| name.ends_with("segments/000000/000/000"));
            let name = first.unwrap().clone();
            let bytes = objects.remove(&name).unwrap();
            objects.extend((!is_gone).then(|| (name, bytes.slice(..100_000))));
        }
        let said = look_up(&mut stage, [&spoiled[..], &sound].concat()).await;
        assert_eq!(said, [[sound[0]].into(), [sound[1]].into()]);
    }
}

/// How long a cooperative's ping waits, after it has asked this more often than the replica can answer.
async fn wait_behind_a_flood(question: impl Fn(RequestKey) -> ToReplica) -> Duration {
    const SEND_TAKES: Duration = Duration::from_millis(5);
    let (mut stage, rng) = (Stage::open(0, SEND_TAKES).await, &mut StdRng::seed_from_u64(0));
    let keys = catch_up(&mut stage, SEGMENT_BLOCKS + REMEMBERED_BLOCKS, rng).await;
    let (client, rights) =
        (ClientId(1), Rights { cooperatives: [SUBMITTER].into(), ..Rights::default() });
    stage.events.try_send(Event::Joined(client, rights)).unwrap();
    let mut answers = 0;
    for _ in 0..500 {
        (0..4).for_each(|_| stage.deliver(Peer::Client(client), encode(&question(keys[0]))));
        answers += stage.play(SEND_TAKES, nothing_new).await.len();
    }
    assert!(answers > 100, "the flood got {answers} answers");
    let asked = stage.clock.elapsed();
    stage.deliver(Peer::Client(client), encode(&ToReplica::Ping(0)));
    while !stage
        .play(SEND_TAKES, nothing_new)
        .await
        .iter()
        .any(|it| matches!(it, ToClient::Pong(..)))
    {}
    stage.clock.elapsed() - asked
}

/// H89. A ping has the queue and the account that transfers have.
#[tokio::test(start_paused = true)]
async fn a_cooperatives_lookups_of_old_ids_do_not_hold_its_payments_back() {
    let wait = wait_behind_a_flood(|key| ToReplica::Lookup(vec![key])).await;
    assert!(wait < Duration::from_millis(200), "{wait:?}");
}

#[tokio::test(start_paused = true)]
async fn nor_do_its_reads_of_balances() {
    let account = AccountId::new(0, 1);
    let wait = wait_behind_a_flood(|_| ToReplica::Read { serial: 1, account, min_height: 0 }).await;
    assert!(wait < Duration::from_millis(200), "{wait:?}");
}
