//! A prune keeps the notices of open reservations, however long outages have made them last.

use tallyport::folder::NetworkFolder;
use tallyport_protocol::{Action, Purpose, Transfer};

use super::past::{DAY_MS, Past, days_ago, transfer};
use crate::harness::Scratch;

#[test]
fn the_notice_of_a_reservation_that_outages_have_prolonged_is_not_pruned() {
    let scratch = Scratch::new();
    let mut past = Past::new(&scratch);
    let Action::Transfer(plain) = transfer("1:7", &["2:9"], 100, "") else { unreachable!() };
    let reserve = Transfer { purpose: Purpose::Reserve { seconds: 30 * 86_400 }, ..plain };
    past.pay_within([4_100, 4_090].map(days_ago));
    let reserved_ms = days_ago(4_080);
    past.block(reserved_ms, [Action::Transfer(reserve)]);
    let its_segment = past.blocks.len() as u64 - 1;
    past.pay_within((1..4_070).rev().step_by(20).map(days_ago));
    past.snapshot();

    let cut = &scratch.json("archive prune --network-ended --yes", 0)["shards"][0];
    assert!(cut["latest_ms"].as_u64().unwrap() < reserved_ms - DAY_MS, "{cut}");
    assert!(!past.segment_path(0).exists() && past.segment_path(its_segment).exists());
}

/// Shard 0's cooperative reserves for shard 1's, 4,080 days ago, and shard 0 is then down for 40 days. Returns the
/// payee's shard, and the segment that has its notice.
fn across_shards(scratch: &Scratch, seconds: u32) -> (Past, u64) {
    let mut payer = Past::of(scratch.create_shards(2, |_| ()), 0);
    let mut payee = Past::of(NetworkFolder::open(&scratch.path("tallyport-dev")).unwrap(), 1);
    let Action::Transfer(plain) = transfer("0:7", &["1:9"], 100, "") else { unreachable!() };
    let reserve = Transfer { purpose: Purpose::Reserve { seconds }, ..plain };
    payer.pay_within([days_ago(4_090)]);
    payer.snapshot();
    payee.pay_within([4_100, 4_090].map(days_ago));
    let reserved_ms = days_ago(4_080);
    payer.block(reserved_ms - 1_000, []);
    payer.send(reserved_ms, Action::Transfer(reserve));
    payee.receive(reserved_ms, &payer);
    let its_segment = payee.blocks.len() as u64 - 1;
    payer.receive(reserved_ms, &payee);
    payee.receive(reserved_ms, &payer);
    for step in 0..20 {
        payer.receive(days_ago(4_040) + step * 5_000, &payee);
    }
    // The end, if there is one, is in history that is too young to be pruned.
    payee.pay_within((100..4_070).rev().step_by(20).map(days_ago));
    payee.receive(days_ago(90), &payer);
    payee.pay_within([80, 60, 40, 20, 1].map(days_ago));
    payee.snapshot();
    (payee, its_segment)
}

#[test]
fn nor_is_it_by_a_prune_that_lacks_the_payers_shard_or_has_only_an_earlier_state_of_it() {
    for shards in ["--shard 1", ""] {
        let scratch = Scratch::new();
        let (payee, its_segment) = across_shards(&scratch, 30 * 86_400);
        let pruned = scratch.run(&format!("archive prune --network-ended --yes {shards}"));
        assert!(!payee.segment_path(0).exists() && payee.segment_path(its_segment).exists());
        pruned.exits(0).says("may be open");
    }
}

#[test]
fn the_notice_of_its_end_lets_such_a_prune_go_on() {
    let scratch = Scratch::new();
    let (payee, its_segment) = across_shards(&scratch, 60);
    scratch.json("archive prune --network-ended --yes --shard 1", 0);
    assert!(!payee.segment_path(its_segment + 1).exists());
}
