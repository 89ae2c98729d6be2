//! What a command waits for before it sends, counted in its shard's blocks.

use crate::harness::{ONE_SHARD, Scratch};

/// To wait for a pulse would put three blocks between any two transfers. A busy machine can put
/// idle ones there too, so one pair that is closer is enough.
#[test]
fn a_transfer_without_a_key_waits_for_no_block_before_it_is_sent() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let pay = || {
        let paid = scratch.json("transfer --from 0:1=0.01 --to 1:1=0.01", 0);
        paid["heights"]["0"].as_u64().unwrap_or_else(|| panic!("{paid}"))
    };
    let heights = Vec::from_iter((0..20).map(|_| pay()));
    assert!(heights.windows(2).any(|pair| pair[1] <= pair[0] + 3), "{heights:?}");
}
