//! What a console asks for is proved like anything else.

use std::sync::Arc;

use tallyport_client::Error;
use tallyport_protocol::{
    Block, Inputs,
    wire::{Status, ToClient, ToReplica},
};

use crate::stage::{HOME, Stage};

#[tokio::test(start_paused = true)]
async fn stream_heads_are_returned_only_if_they_are_those_of_the_tip() {
    let stage = Stage::new();
    let ledger = stage.shards.ledger(HOME, 3);
    let tip = Some(stage.shards.certify(ledger.header().clone()));
    let truth = Status { tip, streams: ledger.stream_heads().collect(), ..Status::default() };
    let told = truth.clone();
    stage.script(move |replica, message| {
        let ToReplica::Status(serial) = *message else { return None };
        let mut status = Box::new(told.clone());
        match replica.index {
            1 => status.streams[1].sent += 1,
            2 => status.streams.truncate(2),
            3 => status.tip = None,
            _ => {}
        }
        Some(ToClient::Status(serial, status))
    });
    assert_eq!(stage.client.status(HOME.replica(0)).await.unwrap(), truth);
    for liar in 1..4 {
        assert!(stage.client.status(HOME.replica(liar)).await.is_err(), "{liar}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_block_is_returned_only_if_all_of_it_has_the_digest() {
    let stage = Stage::new();
    let header = stage.shards.ledger(HOME, 3).header().clone();
    let truth = Block { header, inputs: Inputs::default() };
    let digest = truth.header.digest();
    for honest in [None, Some(4)] {
        let told = truth.clone();
        stage.script(move |replica, message| {
            let ToReplica::Block(serial, 3) = *message else { return None };
            let mut block = told.clone();
            match replica.index {
                index if Some(index) == honest => {}
                0..3 => block.inputs.nonces.push([7; 16]),
                _ => block.header.time_ms += 1,
            }
            Some(ToClient::Block(serial, Arc::new(block)))
        });
        let answer = stage.client.block(HOME, 3, digest).await;
        match honest {
            Some(_) => assert_eq!(*answer.unwrap(), truth),
            None => assert!(matches!(answer, Err(Error::Unavailable(HOME)))),
        }
    }
}
