//! A replica that is short of CPU.

use std::time::Duration;

use tallyport_net::{ClientId, Clock, Event, Rights};
use tallyport_protocol::{CooperativeId, VoteKind, leaders, wire::ToReplica};
use tallyport_replica::messages::{Channel, PeerMessage, read_vote};

use crate::{
    shard::Shard,
    stage::{ME, Stage},
};

const CLIENT: ClientId = ClientId(1);

const MS: Duration = Duration::from_millis(1);

/// A shard in which the replica has led twice, and is to lead after one more view. Cooperative 0 has a client there.
async fn warm_shard(send_takes: Duration) -> Shard {
    let mut shard = Shard::join(Stage::open(0, send_takes).await).await;
    let rights = Rights { cooperatives: [CooperativeId(0)].into(), ..Rights::default() };
    shard.stage.events.try_send(Event::Joined(CLIENT, rights)).unwrap();
    loop {
        let view = shard.play_view(Duration::ZERO).await.expect("nobody is late").view;
        if view > 14 && leaders::leader(ME.shard, view + 2) == ME.index {
            return shard;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_queue_never_empties_proposes_all_the_same() {
    let mut waits_ms = Vec::new();
    for questions in [0, 1_000] {
        let mut shard = warm_shard(2 * MS).await;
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

/// Its own timers are never late, but its peers may be too short of CPU to say anything.
#[tokio::test(start_paused = true)]
async fn a_replica_waits_for_a_slow_leader_while_its_peers_are_slow_too() {
    for (prompt_peers, waits) in [(4, false), (3, true)] {
        let Shard { mut stage, .. } = warm_shard(Duration::ZERO).await;
        let began = stage.clock.elapsed();
        let said = stage.hear(|message| match message {
            PeerMessage::Waiting(it) if it.is_out_of_time => Some(message),
            _ => None,
        });
        let said = said.await;
        (1..=prompt_peers).for_each(|peer| stage.say(peer, &said));
        let gives_up = |message| {
            let PeerMessage::Engine(Channel::Votes, bytes) = message else { return None };
            (read_vote(ME.shard, &bytes)?.1.kind == VoteKind::Nullify).then_some(())
        };
        stage.hear(gives_up).await;
        let waited = stage.clock.elapsed() - began;
        assert_eq!(waited > 1_000 * MS, waits, "{waited:?} with {prompt_peers}");
    }
}
