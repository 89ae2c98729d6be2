//! Which of the requests that ask for a turn are given one.

use std::time::Duration;

use tallyport_known_issue::known_issue;
use tallyport_net::{ClientId, Event, Peer, Rights};
use tallyport_protocol::{
    CooperativeId, RequestId, RequestKey,
    allowance::ceiling,
    encode,
    wire::{ToClient, ToReplica},
};

use crate::stage::Stage;

/// The client has the number of its cooperative. The request's number is also its date.
fn ask(stage: &Stage, cooperative: u32, number: u8, weight: u32) {
    let key = RequestKey { submitter: CooperativeId(cooperative), id: RequestId([number; 16]) };
    let frame = encode(&ToReplica::WantTurn { key, weight, abroad: 0, asked_ms: number.into() });
    let client = Peer::Client(ClientId(1 + u64::from(cooperative)));
    stage.events.try_send(Event::Frame(client, frame.into())).unwrap();
}

async fn joined() -> Stage {
    joined_by(4).await
}

/// The even ones of these cooperatives are residents.
async fn joined_by(cooperatives: u32) -> Stage {
    let stage = Stage::among(cooperatives).await;
    for cooperative in 0..cooperatives {
        let rights = Rights { cooperatives: [CooperativeId(cooperative)].into(), auditor: false };
        let client = ClientId(1 + u64::from(cooperative));
        stage.events.try_send(Event::Joined(client, rights)).unwrap();
    }
    stage
}

/// The numbers of the requests that are told in the next second that it is their turn.
async fn given(stage: &mut Stage) -> Vec<u8> {
    let sent = stage.play(Duration::from_secs(1), |_, _| None).await;
    let pick = |it| if let ToClient::Turn(key) = it { Some(key.id.0[0]) } else { None };
    sent.into_iter().filter_map(pick).collect()
}

#[tokio::test(start_paused = true)]
async fn a_cooperative_of_another_shard_gets_no_turn_and_takes_none() {
    let mut stage = joined().await;
    ask(&stage, 1, 0, u32::MAX);
    assert_eq!(given(&mut stage).await, [0_u8; 0]);
    let tenth = ceiling(&stage.network) / 10;
    (1..=12).for_each(|number| ask(&stage, 0, number, tenth));
    assert_eq!(given(&mut stage).await, Vec::from_iter(1..=10));
}

#[tokio::test(start_paused = true)]
async fn a_neighbour_that_claims_the_earliest_date_and_any_weight_takes_only_half_of_the_turns() {
    let mut stage = joined().await;
    (0..10).for_each(|number| ask(&stage, 2, number, u32::MAX));
    assert_eq!(given(&mut stage).await, [0]);
    let tenth = ceiling(&stage.network) / 10;
    (11..=20).for_each(|number| ask(&stage, 0, number, tenth));
    assert_eq!(given(&mut stage).await, Vec::from_iter(11..=15));
}

/// They send nothing, so the shard is idle. What gets no turn in 2 s is refused.
#[tokio::test(start_paused = true)]
#[known_issue(S14)]
async fn two_such_neighbours_leave_a_cooperative_more_than_one_turn() {
    let mut stage = joined_by(6).await;
    [2, 4].into_iter().for_each(|neighbour| ask(&stage, neighbour, 0, u32::MAX));
    given(&mut stage).await;
    let tenth = ceiling(&stage.network) / 10;
    (11..=20).for_each(|number| ask(&stage, 0, number, tenth));
    let given = given(&mut stage).await;
    assert!(given.len() > 1, "only {given:?} has a turn");
}

#[tokio::test(start_paused = true)]
async fn a_request_that_asks_again_is_told_again() {
    let mut stage = joined().await;
    for _ in 0..2 {
        ask(&stage, 0, 1, 1_000);
        assert_eq!(given(&mut stage).await, [1]);
    }
}

#[tokio::test(start_paused = true)]
async fn asking_again_costs_no_other_request_its_turn() {
    let mut stage = joined().await;
    ask(&stage, 0, 1, u32::MAX);
    assert_eq!(given(&mut stage).await, [1]);
    (2..=16).chain([16]).for_each(|number| ask(&stage, 0, number, 1_000));
    assert_eq!(given(&mut stage).await, [0_u8; 0]);
}
