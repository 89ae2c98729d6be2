//! The backup that a replica keeps in its store.

use std::{collections::BTreeSet, iter::repeat_with, sync::Arc, time::Duration};

use rand::{SeedableRng, rngs::StdRng};
use tallyport_archive::Archive;
use tallyport_ledger::Ledger;
use tallyport_protocol::{Block, Inputs, RequestId, Verified};
use tallyport_replica::{Limits, backup::Findings, messages::PeerMessage};

use crate::{
    lookups::{nothing_new, payment},
    stage::{ME, START_MS, Stage},
};

/// Longer than a replica waits between two turns.
const ROUND: Duration = Duration::from_secs(8);

/// Gives the replica the next final block, with so many payments.
fn finalize(stage: &Stage, ledger: &mut Ledger, time_ms: u64, payments: usize, rng: &mut StdRng) {
    let ids = repeat_with(|| RequestId::new(time_ms, rng)).take(payments);
    let requests = (0..).zip(ids).map(|(number, id)| payment(number, id));
    let frames =
        stage.keyring.frames(&stage.network, ledger.settled().elapsed_ms(time_ms), requests);
    let (inputs, view) = (Inputs { frames, ..Inputs::default() }, ledger.header().view + 1);
    let draft = ledger.settled().execute(view, time_ms, Verified::vouched_by_quorum(&inputs));
    let certified = stage.certify(draft.header().clone());
    ledger.finalize(draft);
    let block = Arc::new(Block { header: certified.header, inputs });
    stage.say(1, &PeerMessage::Chain(vec![(block, Some(certified.certificate))]));
}

#[tokio::test(start_paused = true)]
async fn it_has_every_block_though_the_log_keeps_less_than_a_round_of_them() {
    let limits = Limits {
        snapshot_interval_bytes: 64 << 10,
        log_segment_bytes: 64 << 10,
        ..Limits::default()
    };
    let (mut stage, rng) = (Stage::limited(limits).await, &mut StdRng::seed_from_u64(0));
    let archives = [Archive::new(Arc::new(stage.store.clone()), stage.network.clone(), ME.shard)];
    let mut ledger = stage.genesis();
    for view in 1..=120 {
        finalize(&stage, &mut ledger, START_MS + view * 250, 50, rng);
        stage.play(Duration::from_millis(250), nothing_new).await;
    }
    stage.play(ROUND, nothing_new).await;
    let rebuilt = Findings::of(&archives, rng).await.unwrap().rebuilt.unwrap();
    assert_eq!(rebuilt.ledger.header(), ledger.header());
    assert_eq!(rebuilt.first_segment, 1, "only the first segment began before the backup did");
}

#[tokio::test(start_paused = true)]
async fn it_leads_to_the_latest_block_stays_bounded_and_outlives_a_spoiled_head() {
    let (mut stage, rng) = (Stage::new().await, &mut StdRng::seed_from_u64(0));
    let archives = [Archive::new(Arc::new(stage.store.clone()), stage.network.clone(), ME.shard)];
    let (mut ledger, mut ever) = (stage.genesis(), BTreeSet::new());
    for view in 1..=24 {
        finalize(&stage, &mut ledger, START_MS + view * ROUND.as_millis() as u64, 5_000, rng);
        if view == 3 {
            stage.store.objects().insert(archives[0].name("backup/head"), vec![0xff; 999].into());
        }
        stage.play(ROUND, nothing_new).await;

        let heights = |kind: &str| {
            let objects = stage.store.objects();
            let names = objects.keys().filter(|name| name.contains(kind));
            Vec::from_iter(names.map(|it| it.rsplit('-').next().unwrap().parse::<u64>().unwrap()))
        };
        let snapshots = heights("/snapshot-");
        assert!(snapshots.len() <= 2, "{snapshots:?}");
        assert!(heights("/blocks-").iter().all(|&last| last > snapshots[0]));
        ever.extend(snapshots);
        if view % 8 == 0 {
            let Findings { rebuilt, spoiled, .. } = Findings::of(&archives, rng).await.unwrap();
            assert_eq!((rebuilt.unwrap().ledger.header(), spoiled), (ledger.header(), vec![]));
        }
    }
    assert!((4..=6).contains(&ever.len()), "snapshots were saved at {ever:?}");
}

#[tokio::test(start_paused = true)]
async fn a_store_that_lists_far_more_than_any_backup_has_is_not_read() {
    let (stage, rng) = (Stage::new().await, &mut StdRng::seed_from_u64(0));
    let archives = [Archive::new(Arc::new(stage.store.clone()), stage.network.clone(), ME.shard)];
    let name = |height: u64| archives[0].name(&format!("backup/snapshot-{height:012}"));
    stage.store.objects().extend((0..300_000).map(|height| (name(height), Default::default())));
    assert!(Findings::of(&archives, rng).await.is_err());
}
