//! Which clients a replica has its links read more slowly.

use std::time::Duration;

use rand::{SeedableRng, rngs::StdRng};
use tallyport_net::{ClientId, Clock, Event, Peer, Rights};
use tallyport_protocol::{
    AccountId, Action, Amount, CooperativeId, Leg, Request, RequestId, Transfer, encode,
    wire::{Hindrance, ToClient, ToReplica},
};
use tallyport_replica::Limits;

use crate::{shard::Shard, stage::Stage};

const CLIENT: ClientId = ClientId(77);
const OWN: CooperativeId = CooperativeId(0);

async fn stage_with_client(limits: Limits) -> Stage {
    let mut shard = Shard::join(Stage::limited(limits).await).await;
    shard.play_view(Duration::ZERO).await.expect("nobody is late");
    let rights = Rights { cooperatives: [OWN].into(), ..Rights::default() };
    shard.stage.events.try_send(Event::Joined(CLIENT, rights)).unwrap();
    shard.stage
}

async fn is_slowed_for(stage: &mut Stage, message: &ToReplica, times: usize) -> bool {
    (0..times).for_each(|_| stage.deliver(Peer::Client(CLIENT), encode(message)));
    stage.play(Duration::from_millis(1), |_, _| None).await;
    stage.slowed.try_recv() == Ok(CLIENT)
}

fn account(member: u32) -> AccountId {
    AccountId { cooperative: OWN, member: member.into() }
}

fn submission(stage: &Stage) -> ToReplica {
    let [debits, credits] = [0, 1]
        .map(|member| [Leg { account: account(member), amount: Amount(1) }].into_iter().collect());
    let id = RequestId::new(stage.clock.unix_ms(), &mut StdRng::seed_from_u64(0));
    let request = Request::new(
        OWN,
        id,
        5_000,
        Action::Transfer(Transfer { debits, credits, ..Default::default() }),
    );
    let signed = request.sign(&stage.network, |_| stage.keyring.cooperatives.first()).unwrap();
    stage.submission(signed)
}

#[tokio::test(start_paused = true)]
async fn a_client_is_charged_for_repeating_a_request_and_not_for_sending_it() {
    let mut stage = stage_with_client(Limits::default()).await;
    let submit = submission(&stage);
    assert!(!is_slowed_for(&mut stage, &submit, 1).await);
    assert!(is_slowed_for(&mut stage, &submit, 1).await);
}

#[tokio::test(start_paused = true)]
async fn a_client_is_charged_only_for_the_reads_beyond_its_limits() {
    let mut stage = stage_with_client(Limits::default()).await;
    let read = ToReplica::Read { serial: 0, account: account(0), min_height: u64::MAX };
    assert!(!is_slowed_for(&mut stage, &read, 1_000).await);
    assert!(is_slowed_for(&mut stage, &read, 1_000).await);
}

#[tokio::test(start_paused = true)]
async fn a_request_that_is_heavier_than_its_whole_queue_is_not_turned_away() {
    let mut stage = stage_with_client(Limits { queue_weight: 1, ..Limits::default() }).await;
    let submit = submission(&stage);
    assert!(!is_slowed_for(&mut stage, &submit, 1).await);
    stage.deliver(Peer::Client(CLIENT), encode(&ToReplica::Status(0)));
    let told = stage.play(Duration::from_millis(1), |_, _| None).await;
    let is_queued = |it: &ToClient| matches!(it, ToClient::Status(_, it) if it.held_back == [(OWN, Hindrance::QueueFull)]);
    assert!(told.iter().any(is_queued));
}
