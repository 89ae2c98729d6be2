//! A cooperative's old key costs its new key's frames nothing.

use std::time::Duration;

use rand::{SeedableRng, rngs::StdRng};
use tallyport_protocol::{
    Amendment, Change, CooperativeId, Frame, Outcome::Committed, SecretKey, wire::ToReplica,
};
use tokio::time::sleep;

use crate::{
    amendments::last_step,
    shard::{ALL, Shard},
};

/// Both name the same key number, so only its signature shows that one is stale.
#[tokio::test(start_paused = true)]
async fn a_frame_of_the_new_key_starts_though_one_of_the_old_key_came_just_before() {
    let mut shard = Shard::new(0).await;
    assert_eq!(shard.pay().await, Some(Committed));
    let founded = shard.next(&shard.wires.network, 100);
    shard.offer(last_step(&founded)).await;
    let [key, recovery] = [71, 72].map(|it| SecretKey::generate(&mut StdRng::seed_from_u64(it)));
    let (cooperative, recovery) = (CooperativeId(0), recovery.public());
    let changes = vec![Change::Keys { cooperative, key: key.public(), recovery }];
    let signed = shard.passed(&founded, Amendment::after(&founded, 0, changes));
    let network = founded.amended(signed.into()).unwrap();
    shard.offer(last_step(&network)).await;

    let request = shard.transfer(shard.wires.true_date_ms(), 1);
    let stale = shard.wires.frames([request.clone()]);
    let fresh = Frame::sign(&network, &key, None, stale[0].start_by_ms + 1, [request.clone()]);
    // No leader gets to the first before the second has come.
    shard.wires.state().cut_off = ALL.collect();
    sleep(Duration::from_secs(1)).await;
    shard.ask_all(&ToReplica::Frames(stale));
    shard.ask_all(&ToReplica::Frames(vec![fresh]));
    sleep(Duration::from_millis(100)).await;
    shard.wires.state().cut_off.clear();
    sleep(Duration::from_secs(4)).await;
    shard.ask_all(&ToReplica::Lookup(vec![request.request.key]));
    sleep(Duration::from_millis(100)).await;
    let decisions = &shard.wires.state().decisions;
    assert!(decisions.iter().any(|it| (it.key, it.outcome) == (request.request.key, Committed)));
}
