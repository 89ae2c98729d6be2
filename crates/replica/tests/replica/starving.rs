//! A replica that is short of CPU.

use std::time::Duration;

use tallyport_net::{ClientId, Clock, Event, Peer, Rights};
use tallyport_protocol::{
    AccountId, Action, Amount, CooperativeId, Leg, Request, RequestId, SignedRequest, Transfer,
    VoteKind, encode, leaders, wire::ToReplica,
};
use tallyport_replica::messages::{Channel, PeerMessage, read_vote};

use crate::{
    shard::Shard,
    stage::{ME, START_MS, Stage},
};

const CLIENT: ClientId = ClientId(1);

/// So many busy threads on its core leave a replica busy, and so many starve it.
const FEW: u32 = 10;
const MANY: u32 = 80;

const MS: Duration = Duration::from_millis(1);

/// A shard in which the replica has led twice, and is to lead after one more view. Cooperative 0 has a client there.
async fn warm_shard(rivals: u32, send_takes: Duration) -> Shard {
    let mut shard = Shard::join(Stage::crowded(rivals, send_takes).await).await;
    let rights = Rights { cooperatives: [CooperativeId(0)].into(), ..Rights::default() };
    shard.stage.events.try_send(Event::Joined(CLIENT, rights)).unwrap();
    loop {
        let view = shard.play_view(Duration::ZERO).await.expect("nobody is late").view;
        if view > 14 && leaders::leader(ME.shard, view + 2) == ME.index {
            return shard;
        }
    }
}

fn payroll(stage: &Stage, payees: u32) -> SignedRequest {
    let leg = |member, amount| Leg { account: AccountId::new(0, member), amount: Amount(amount) };
    let debits = vec![leg(0, payees.into())].into();
    let credits = (1..=payees).map(|member| leg(u64::from(member), 1)).collect();
    let transfer = Transfer { debits, credits, ..Default::default() };
    let id = RequestId((u128::from(START_MS) << 80).to_be_bytes());
    let request = Request::new(CooperativeId(0), id, 60_000, Action::Transfer(transfer));
    request.sign(&stage.network, |_| stage.keyring.cooperatives.first()).unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_queue_never_empties_proposes_all_the_same() {
    let mut waits_ms = Vec::new();
    for questions in [0, 1_000] {
        let mut shard = warm_shard(0, 2 * MS).await;
        let parent = shard.play_view(Duration::ZERO).await.expect("nobody is late");
        (0..questions).for_each(|serial| shard.stage.ask(&ToReplica::Ping(serial)));
        let plan = shard.stage.hear(|message| match message {
            PeerMessage::Plan(plan) => Some(plan),
            _ => None,
        });
        waits_ms.push(plan.await.time_ms - parent.time_ms);
    }
    assert!(waits_ms[1] < waits_ms[0] + 25, "{waits_ms:?}");
}

#[tokio::test(start_paused = true)]
async fn a_starved_replica_waits_for_a_slow_leader_though_its_own_timers_were_never_late() {
    for (rivals, waits) in [(FEW, false), (MANY, true)] {
        let Shard { mut stage, .. } = warm_shard(rivals, Duration::ZERO).await;
        let began = stage.clock.elapsed();
        let gives_up = |message| {
            let PeerMessage::Engine(Channel::Votes, bytes) = message else { return None };
            (read_vote(ME.shard, &bytes)?.1.kind == VoteKind::Nullify).then_some(())
        };
        stage.hear(gives_up).await;
        let waited = stage.clock.elapsed() - began;
        assert_eq!(waited > 1_000 * MS, waits, "{waited:?} beside {rivals}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_starved_leader_sends_a_heavy_plan_only_with_its_vote() {
    for (rivals, goes_ahead) in [(FEW, true), (MANY, false)] {
        let mut shard = warm_shard(rivals, Duration::ZERO).await;
        let submit = shard.stage.submission(payroll(&shard.stage, 900));
        shard.stage.deliver(Peer::Client(CLIENT), encode(&submit));
        shard.play_view(Duration::ZERO).await.expect("nobody is late");
        // A reading of the clock is the first of what leaves with the vote.
        let is_plan_first = shard.stage.hear(|message| match message {
            PeerMessage::Plan(_) => Some(true),
            PeerMessage::Clock(_) => Some(false),
            _ => None,
        });
        assert_eq!(is_plan_first.await, goes_ahead, "beside {rivals}");
    }
}
