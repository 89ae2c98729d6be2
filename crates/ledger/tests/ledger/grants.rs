//! What a header says of the room that its shard has.

use tallyport_protocol::{Inputs, ShardId, Verified, leaders};

use crate::harness::World;

const HOME: ShardId = ShardId(0);

/// The spare part after each of these views, whose leaders find their blocks as full as `figure` says.
fn spare_after(views: impl Iterator<Item = u64>, figure: impl Fn(u8, u64) -> u8) -> Vec<u8> {
    let mut ledger = World::new().ledgers.swap_remove(0);
    let next = |view| {
        let fullness_percent = figure(leaders::leader(HOME, view), view);
        let inputs = Inputs { fullness_percent, ..Inputs::default() };
        ledger.finalize(ledger.settled().execute(view, 0, Verified::vouched_by_quorum(&inputs)));
        ledger.header().grant().spare_percent
    };
    views.map(next).collect()
}

#[test]
fn two_liars_can_neither_raise_nor_choke_a_grant_even_if_they_lead_every_later_block() {
    for lie in [0, 100, u8::MAX] {
        let is_liar = |leader| leader < 2;
        let only_theirs = (108..200).filter(|&view| is_liar(leaders::leader(HOME, view)));
        let figure = |leader, _| if is_liar(leader) { lie } else { 40 + leader };
        let spare = spare_after((101..108).chain(only_theirs), figure);
        assert!(spare[6..].iter().all(|spare| (54..=58).contains(spare)), "{spare:?}");
    }
}

#[test]
fn three_full_blocks_after_a_stall_leave_the_grant_alone_and_a_fourth_does_not() {
    let spare = spare_after(101..112, |_, view| if view < 108 { 10 } else { 100 });
    assert_eq!(spare[6..], [90, 90, 90, 90, 0]);
}

#[test]
fn a_shard_is_behind_from_a_second_of_silence_until_it_has_caught_up() {
    let mut world = World::new();
    let behind = |world: &World| {
        let grant = world.tip(HOME).header.grant();
        [1, 2].map(|shard| grant.is_behind(ShardId(shard)))
    };
    let request = world.signed("0:0=1 -> 1:0=1");
    world.submit(&[request]);
    for is_behind in [false, true] {
        world.now_ms += 600;
        world.block(HOME, &[], &[]);
        assert_eq!(behind(&world), [is_behind, false]);
    }
    world.settle(&[HOME, ShardId(1)]);
    assert_eq!(behind(&world), [false, false]);
}
