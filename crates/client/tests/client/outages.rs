//! What has waited through an outage of home, or a change of key, goes at once to where it can start.

use std::collections::BTreeSet;

use tallyport_client::Credentials;
use tallyport_protocol::{FAULTS, Frame, Header, SecretKey};

use crate::stage::{HOME, Stage, frames_in};

/// While decisions come the client has no reason to ping, and its next regular ping may be 5 s off.
#[tokio::test(start_paused = true)]
async fn a_block_that_shows_a_leap_of_homes_clock_has_every_frame_dated_anew() {
    let stage = Stage::new();
    let [decided, waiting] = [(); 2].map(|()| stage.transfer(&[0]));
    let _calls = [&decided, &waiting].map(|it| stage.client.submit(it.clone()));
    stage.heard_after(50).await;

    stage.leap(60_000);
    let (mut block, time_ms) = (stage.shards.commit(HOME, 1, &decided), stage.elapsed_ms());
    block.finality.certified =
        stage.shards.certify(Header { time_ms, ..block.finality.certified.header });
    stage.say(HOME.replica(0), block);
    let heard = stage.heard_after(10).await;
    assert!(!heard.submitted(&waiting).is_empty());
    for frame in heard.0.iter().flat_map(|(_, message)| frames_in(message)) {
        assert!(frame.start_by_ms.abs_diff(time_ms + Frame::START_WITHIN_MS) <= 10);
    }
}

/// Correct replicas close the links of a retired key. Liars need not.
#[tokio::test(start_paused = true)]
async fn a_new_keys_frames_go_at_once_to_replicas_that_hung_up_on_the_old_key() {
    let stage = Stage::new();
    let request = stage.transfer(&[0]);
    let _call = stage.client.submit(request.clone());
    stage.heard_after(50).await;
    HOME.replicas().skip(FAULTS).for_each(|it| stage.kill(it));
    stage.heard_after(50).await;

    stage.revive_all();
    let (key, rights) = (SecretKey::generate(&mut rand::rng()), stage.client.rights());
    let cooperatives = rights.cooperatives.iter().map(|&it| (it, key.clone())).collect();
    stage.client.replace_keys(Credentials { cooperatives, auditor: Some(key) });
    let reached = BTreeSet::from_iter(stage.heard_after(200).await.submitted(&request));
    assert!(reached.len() > FAULTS, "{reached:?}");
}
