//! A prune keeps the notices of open reservations, however long outages have made them last.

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
