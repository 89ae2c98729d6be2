//! A shard has a pulse only if more than f different leaders prove new final blocks.

use std::collections::BTreeSet;

use tallyport_client::{Error, PulseWatch};
use tallyport_protocol::{
    Finality, Header, ReplicaId,
    wire::{Serial, ToClient, ToReplica},
};
use tokio::{spawn, time::Instant};

use crate::stage::{HOME, Stage, pass};

/// A block of `HOME`, whose leader is the replica with the index `view % 7`.
fn block(stage: &Stage, height: u64, view: u64) -> Finality {
    let header = Header { height, view, ..stage.shards.ledger(HOME, 0).header().clone() };
    Finality { ancestors: Vec::new(), certified: stage.shards.certify(header) }
}

fn answer_with(stage: &Stage, blocks: Vec<Finality>) {
    answer_all_but(stage, BTreeSet::new(), blocks);
}

fn serial_of(message: &ToReplica) -> Option<Serial> {
    if let ToReplica::Lead(serial) = *message { Some(serial) } else { None }
}

fn answer_all_but(stage: &Stage, ignored: BTreeSet<Serial>, blocks: Vec<Finality>) {
    stage.script(move |ReplicaId { index, .. }, message| {
        let serial = serial_of(message).filter(|it| !ignored.contains(it))?;
        Some(ToClient::Led(serial, Box::new(blocks.get(usize::from(index))?.clone())))
    });
}

/// The height of the pulse, if there is one when the first replicas answer with these blocks.
async fn pulse(stage: &Stage, blocks: Vec<Finality>) -> Option<u64> {
    answer_with(stage, blocks);
    match stage.client.pulse(HOME).await {
        Ok(pulse) => Some(pulse.height),
        Err(Error::Unavailable(HOME)) => None,
        Err(other) => panic!("{other}"),
    }
}

#[tokio::test(start_paused = true)]
async fn two_old_blocks_do_not_hide_the_third_leaders_new_one() {
    let stage = Stage::new();
    let blocks = vec![block(&stage, 7, 7), block(&stage, 100, 701), block(&stage, 9, 9)];
    assert_eq!(pulse(&stage, blocks).await, Some(100));
    assert_eq!(stage.client.heights().get(HOME), 100);
}

#[tokio::test(start_paused = true)]
async fn two_leaders_are_not_enough_whatever_a_third_replica_shows() {
    let stage = Stage::new();
    let mut uncertified = block(&stage, 9, 9);
    uncertified.certified.header.height += 1;
    let unlinked =
        Finality { ancestors: vec![block(&stage, 9, 9).certified.header], ..block(&stage, 10, 14) };
    for third in [None, Some(block(&stage, 9, 15)), Some(uncertified), Some(unlinked)] {
        let stage = Stage::new();
        let blocks = [block(&stage, 7, 7), block(&stage, 8, 8)].into_iter().chain(third);
        assert_eq!(pulse(&stage, blocks.collect()).await, None);
    }
}

#[tokio::test(start_paused = true)]
async fn the_same_blocks_are_no_second_pulse() {
    let stage = Stage::new();
    let blocks = Vec::from_iter((7..10).map(|view| block(&stage, view, view)));
    assert_eq!(pulse(&stage, blocks.clone()).await, Some(9));
    assert_eq!(pulse(&stage, blocks).await, None);
}

#[tokio::test(start_paused = true)]
async fn a_watch_answers_at_once_while_it_is_read_often_and_never_from_long_ago() {
    for (pause_ms, is_prompt) in [(1_000, true), (15_000, false)] {
        let (stage, mut watch) = (Stage::new(), PulseWatch::default());
        answer_with(&stage, Vec::from_iter((7..10).map(|view| block(&stage, view, view))));
        assert!(watch.read(&stage.client, HOME).await.is_some());
        stage.script(|_, _| None);
        for read in 1..20 {
            pass(pause_ms).await;
            let began = Instant::now();
            let is_alive = watch.read(&stage.client, HOME).await.is_some();
            assert!(!is_alive || read * pause_ms <= 7_000, "{read}");
            assert_eq!(began.elapsed().is_zero(), is_prompt, "{read}");
        }
    }
}

/// A replica keeps eight questions of one client.
#[tokio::test(start_paused = true)]
async fn a_crowd_of_callers_displaces_no_question_and_none_takes_a_pulse_from_before_it_came() {
    let stage = Stage::new();
    let call = || {
        let client = stage.client.clone();
        spawn(async move { client.pulse(HOME).await.map(|pulse| pulse.height).ok() })
    };
    let first = call();
    for _ in 0..450 {
        pass(10).await;
        call();
    }
    let heard = stage.heard_after(0).await.0.into_iter().filter(|it| it.0.index == 0);
    let questions = BTreeSet::from_iter(heard.filter_map(|it| serial_of(&it.1)));
    assert!(questions.len() <= 8, "{questions:?}");

    // Only questions that are first sent from now on are answered.
    answer_all_but(
        &stage,
        questions,
        Vec::from_iter((7..10).map(|view| block(&stage, view, view))),
    );
    assert_eq!(call().await.unwrap(), Some(9));
    assert_eq!(first.await.unwrap(), None);
}

#[tokio::test(start_paused = true)]
async fn a_pulse_whose_questions_were_lost_takes_only_a_second_longer() {
    let (stage, began) = (Stage::new(), Instant::now());
    let heal = async {
        pass(100).await;
        answer_with(&stage, Vec::from_iter((7..10).map(|view| block(&stage, view, view))));
    };
    assert_eq!(tokio::join!(stage.client.pulse(HOME), heal).0.unwrap().height, 9);
    assert!(began.elapsed().as_millis() < 1_100);
}
