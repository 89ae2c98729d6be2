//! Nothing from before a resume is used after it.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::SeqCst},
};

use tallyport_client::{Config, Error};
use tallyport_protocol::{Header, Stamp, term};

use crate::{
    epochs::resume,
    shards::Shards,
    stage::{HOME, Stage, pass, still_waits},
};

#[tokio::test(start_paused = true)]
async fn what_is_remembered_is_made_anew() {
    let stage = Stage::new();
    let mut amounts = stage.client.remembered();
    amounts.get(Vec::new).push(500);
    assert_eq!(*amounts.get(Vec::new), [500]);
    resume(&stage, HOME).await;
    assert!(amounts.get(Vec::new).is_empty());
}

/// A webhook repeats its message in this way while its receiver is down.
#[tokio::test(start_paused = true)]
async fn work_that_is_under_way_takes_no_further_step() {
    let (stage, went_on) = (Stage::new(), Arc::new(AtomicBool::new(false)));
    let (client, step) = (stage.client.clone(), went_on.clone());
    let work = tokio::spawn(async move {
        let repeat = async {
            for _ in 0..1_000 {
                step.fetch_or(client.network().epoch() > 0, SeqCst);
                pass(1).await;
            }
        };
        client.unless_resumed(client.network(), repeat).await
    });
    assert!(still_waits(&work).await);
    resume(&stage, HOME).await;
    assert!(matches!(work.await.unwrap(), Err(Error::Resumed)) && !went_on.load(SeqCst));
}

#[tokio::test(start_paused = true)]
async fn a_transfer_whose_commit_is_undone_is_no_longer_in_flight() {
    let stage = Stage::new();
    let request = stage.transfer(&[1]);
    let call = tokio::spawn(stage.client.submit(request.clone()));
    stage.say(HOME.replica(0), stage.shards.commit(HOME, 10, &request));
    assert!(still_waits(&call).await && stage.client.in_flight_to(&request.request).is_some());
    resume(&stage, HOME).await;
    assert_eq!(stage.client.in_flight_to(&request.request), None);
    assert!(matches!(call.await.unwrap(), Err(Error::Unknown { .. })));
}

/// An earlier client could not save the amendments, so this one hears of the resume again.
#[tokio::test(start_paused = true)]
async fn a_header_from_after_a_resume_that_the_manifest_lacks_is_kept() {
    let shards = Shards::new(16);
    let header = shards.block(HOME, 9, &[]).finality.certified.header;
    let kept =
        shards.certify(Header { stamp: Stamp::new(3), view: term::first_view(3) + 9, ..header });
    let heights = [(HOME, 9)].into_iter().collect();
    let stage =
        Stage::on(shards, Config { heights, headers: vec![kept.clone()], ..Config::default() }, 0);
    resume(&stage, HOME).await;
    assert_eq!((stage.client.height(HOME), stage.client.latest(HOME)), (9, Some(kept)));
}
