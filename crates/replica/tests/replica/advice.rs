//! What a replica tells its clients of each other.

use std::time::Duration;

use tallyport_net::{ClientId, Event, Peer, Rights};
use tallyport_protocol::{CooperativeId, allowance::Advice, wire::ToClient};

use crate::stage::Stage;

fn join(stage: &Stage, client: u64) {
    let rights = Rights { cooperatives: [CooperativeId(0)].into(), auditor: false };
    stage.events.try_send(Event::Joined(ClientId(client), rights)).unwrap();
}

/// The advice that any client is sent in so many seconds.
async fn advice(stage: &mut Stage, seconds: u64) -> Vec<Advice> {
    let sent = stage.play(Duration::from_secs(seconds), |_, _| None).await;
    let pick = |it| if let ToClient::Advice(advice) = it { Some(advice) } else { None };
    sent.into_iter().filter_map(pick).collect()
}

/// A link whose queue is full drops a frame and stays open, so neither end knows of the loss.
#[tokio::test(start_paused = true)]
async fn advice_that_may_have_been_dropped_is_given_again() {
    let mut stage = Stage::new().await;
    (1..=3).for_each(|client| join(&stage, client));
    let crowded = [Advice::default().among(3); 3];
    assert_eq!(advice(&mut stage, 1).await, crowded);
    assert_eq!(advice(&mut stage, 2).await, crowded);

    stage.events.try_send(Event::Left(Peer::Client(ClientId(3)))).unwrap();
    advice(&mut stage, 2).await;
    assert_eq!(advice(&mut stage, 2).await, [Advice::default(); 2]);
}

#[tokio::test(start_paused = true)]
async fn a_client_that_never_needed_advice_is_given_none() {
    let mut stage = Stage::new().await;
    join(&stage, 1);
    assert_eq!(advice(&mut stage, 10).await, []);
}
