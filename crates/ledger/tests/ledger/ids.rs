//! One id has one outcome, however often and however late it is sent.

use std::ops::Range;

use rand::RngExt;
use tallyport_ledger::Admission;
use tallyport_protocol::{Inputs, ShardId, SignedRequest, Verified};

use crate::harness::{World, action, play, request, rng};

/// A world whose shards remember two ids per cooperative, and at most four.
fn forgetful() -> World {
    World::with(|manifest| (manifest.rules.remembered_ids, manifest.rules.id_limit) = (2, 4))
}

pub fn admission(world: &World, name: &str) -> Admission {
    let key = world.named[name].request.key;
    world.ledgers[world.home(key).index()].settled().admission(key, world.now_ms).unwrap()
}

#[test]
fn a_retry_has_no_effect_in_the_same_block_while_undecided_or_afterwards() {
    play(
        "
        sign a 0:0=10 -> 1:0=10
        submit a a
        submit a
        expect 0:0 has 100 held 10
        settle
        submit a
        wait 3600000
        submit a
        expect 0:0 has 90
        ",
    );
}

#[test]
fn an_abort_is_final_even_once_its_cause_has_gone() {
    play(
        "
        send a 0:0=150 -> 1:0=150
        send - 0:1=50 -> 0:0=50
        submit a
        expect a insufficient_funds at leg 0
        expect 0:0 has 150
        ",
    );
}

#[test]
fn a_request_expires_only_if_it_has_not_started() {
    play(
        "
        sign in_time 0:0=1 -> 1:0=1
        sign late 0:0=1 -> 1:0=1
        sign change freeze 0:0
        wait 60000
        submit in_time
        wait 1
        submit late change
        settle
        expect in_time committed
        expect late expired at leg 0
        expect change expired at leg 0
        ",
    );
}

#[test]
fn a_forgotten_commit_is_neither_applied_again_nor_called_expired() {
    let mut world = forgetful();
    world.play("send a 0:0=1 -> 0:1=1 \n send b 0:0=1 -> 0:1=1 \n send c 0:0=1 -> 0:1=1");
    assert_eq!(admission(world.play("wait 60000 \n block 0"), "a"), Admission::Used);
    assert_eq!(admission(world.play("wait 1 \n block 0"), "a"), Admission::Forgotten);
    assert_eq!(admission(&world, "b"), Admission::Used);
    world.play("submit a b c \n expect 0:0 has 97").aftermath();
}

#[test]
fn an_id_forgotten_while_undecided_still_gets_its_one_outcome() {
    let mut world = forgetful();
    world.play("sign a 0:0=1 -> 1:0=1 \n wait 60000 \n submit a \n wait 1");
    world.play(&"send - 0:2=1 -> 0:3=1\n".repeat(2));
    assert_eq!(admission(&world, "a"), Admission::Forgotten);
    world.play("submit a \n settle \n expect a committed").aftermath();
}

#[test]
fn an_id_stays_forgotten_when_an_older_one_is_forgotten_after_it() {
    let mut world = forgetful();
    world.play(
        "
        sign older 0:0=1 -> 0:1=1
        sign newer 0:0=1 -> 0:1=1
        submit newer older
        wait 60001
        send - 0:0=1 -> 0:1=1
        send - 0:0=1 -> 0:1=1
        submit newer older
        ",
    );
    assert_eq!(admission(&world, "newer"), Admission::Forgotten);
    world.aftermath();
}

#[test]
fn only_a_cooperatives_own_volume_makes_home_forget_its_ids() {
    let mut world = forgetful();
    world.play("sign waiting 0:0=1 -> 1:0=1");
    world.play(&"wait 3600000 \n send - 3:0=1 -> 3:1=1 \n".repeat(8));
    world.play("submit waiting \n expect waiting expired at leg 0").aftermath();
}

#[test]
fn new_requests_do_not_push_out_one_that_an_outage_held_up() {
    let mut world = World::with(|manifest| {
        (manifest.rules.remembered_ids, manifest.rules.outage_grace_ms) = (2, 20_000);
    });
    world.play("sign held_up 0:0=1 -> 0:1=1 \n wait 1 \n send next 0:2=1 -> 0:3=1 \n wait 3600000");
    world.play(&"send - 0:2=1 -> 0:3=1 \n wait 4000 \n".repeat(4));
    world.play("submit held_up \n expect held_up expired at leg 0");
    assert_eq!(admission(&world, "next"), Admission::Used);
    assert_eq!(admission(world.play("wait 4000 \n block 0"), "next"), Admission::Forgotten);
    world.aftermath();
}

#[test]
fn an_unused_id_among_forgotten_ones_gets_no_outcome_and_never_applies() {
    let mut world = forgetful();
    world.play("send - 0:2=1 -> 0:3=1 \n sign lost 0:0=50 -> 0:1=50");
    world.play(&"send - 0:2=1 -> 0:3=1 \n wait 60001 \n".repeat(3));
    assert_eq!(admission(&world, "lost"), Admission::Forgotten);
    world.play("submit lost \n expect lost undecided \n expect 0:0 has 100").aftermath();
}

#[test]
fn a_cooperative_at_its_limit_waits_and_its_neighbour_does_not() {
    let mut world = forgetful();
    world.play(&"send - 0:0=1 -> 0:1=1\n".repeat(4)).play(
        "
        wait 30000
        send a 0:0=1 -> 0:1=1
        send neighbour 3:0=1 -> 0:1=1
        expect a undecided
        expect neighbour committed
        wait 30001
        block 0
        submit a
        expect a committed
        ",
    );
    world.aftermath();
}

#[test]
fn an_id_from_the_future_waits_for_its_time() {
    waits_beyond(World::new(), 60_000);
    waits_beyond(crate::amendments::chartered_in(2), 10_000);
}

fn waits_beyond(mut world: World, lead_ms: u64) {
    let ahead = world.sign(request(world.now_ms + lead_ms + 1, 0, action("0:0=1 -> 0:1=1")));
    world.named.insert("a".to_owned(), ahead);
    assert_eq!(admission(&world, "a"), Admission::Premature);
    world.play("submit a \n expect a undecided \n wait 1 \n submit a \n expect a committed");
    world.aftermath();
}

/// Cooperatives 0 and 3 have a pile each, which the grace after an outage has kept.
#[test]
fn piles_share_one_allowance_for_each_block_and_no_flood_outruns_it() {
    const PILE: u64 = 600;
    const SPARE: usize = 250;
    let mut world = World::with(|manifest| {
        let rules = &mut manifest.rules;
        (rules.remembered_ids, rules.outage_grace_ms) = (2, 1_000);
        rules.block_weight = 8 * SPARE as u32;
    });
    let ancient = |payer, n| request(n, 0, action(&format!("freeze {payer}:0"))).cancellation();
    let submit = |world: &mut World, payer, range: Range<u64>| {
        world.submit(&Vec::from_iter(range.map(|n| world.sign(ancient(payer, n)))));
    };
    let forgotten = |world: &World| {
        let (state, now_ms) = (world.ledgers[0].settled(), world.now_ms);
        let admission = |payer, n| state.admission(ancient(payer, n).key, now_ms).unwrap();
        [0, 3].map(|payer| {
            (0..2 * PILE).filter(|&n| admission(payer, n) == Admission::Forgotten).count()
        })
    };
    [0, 3].into_iter().for_each(|payer| submit(&mut world, payer, 0..PILE));
    assert_eq!(forgotten(&world), [0, 0]);
    assert_eq!(forgotten(world.play("wait 1000 \n block 0")), [SPARE / 2; 2]);

    submit(&mut world, 0, PILE..PILE + 300);
    assert_eq!(forgotten(&world), [SPARE + 300, SPARE]);
    assert_eq!(forgotten(world.play(&"block 0 \n".repeat(3))), [898, 598]);
}

/// That is over four times `remembered_ids`. The newest go first, and home forgets ids all the while.
#[test]
fn all_that_a_full_gateway_had_open_in_an_outage_gets_its_outcome() {
    const OPEN: u64 = 65_536 + 4_096;
    let mut world = World::with(|manifest| manifest.rules.outage_grace_ms = 0);
    let payment = action("0:0=1 -> 1:0=1");
    let open = (0..OPEN).map(|it| request(world.now_ms - it / 60, it, payment.clone()));
    let open = Vec::from_iter(open.map(SignedRequest::from));
    world.play("wait 3600000");
    for some in open.chunks(2_048) {
        world.block(ShardId(0), some, &[]);
    }
    let first = world.ledgers[0].settled().admission(open[0].request.key, world.now_ms);
    assert_eq!(first, Some(Admission::Forgotten));
    assert_eq!(world.decisions(ShardId(0)).count(), open.len());
}

/// The ids come in order, in clumps and scattered, and are three times as many as leave a trace.
#[test]
fn an_id_that_was_once_forgotten_stays_so_as_traces_give_way_to_spans() {
    const TRACES: u32 = 20_000;
    let mut world = World::with(|manifest| {
        (manifest.rules.remembered_ids, manifest.rules.id_limit) = (2, 64 + TRACES);
    });
    let (rng, mut signed) = (&mut rng(), world.signed("freeze 0:0"));
    let (mut refused, mut most_fresh) = (Vec::new(), 0);
    for block in 0..30 {
        let from_ms = if block % 8 == 7 { 0 } else { block * 1_000 };
        let mut ancient = || {
            let time_ms = rng.random_range(from_ms..(block + 1) * 1_000);
            request(time_ms, rng.random(), action("freeze 0:0")).cancellation()
        };
        let unused = Vec::from_iter((0..500).map(|_| ancient().key));
        let requests = (0..2_000).map(|_| {
            signed.request = ancient();
            signed.clone()
        });
        let requests = Vec::from_iter(requests);
        let inputs = Inputs { frames: world.frames(&requests), ..Inputs::default() };
        let tip = world.ledgers[0].settled();
        let verified = Verified::vouched_by_quorum(&inputs);
        world.finalize(tip.execute(tip.header().view + 1, world.now_ms, verified));
        world.play("restart 0");

        let is_fresh = |key| {
            world.ledgers[0].settled().admission(key, 0) != Some(Admission::Forgotten)
                && world.ledgers[0].settled().admission(key, 0) != Some(Admission::Used)
        };
        let (fresh, forgotten): (Vec<_>, Vec<_>) = unused.iter().partition(|&&key| is_fresh(key));
        most_fresh = most_fresh.max(fresh.len());
        refused.extend(inputs.requests().map(|it| it.request.key).chain(forgotten));
        assert!(!refused.iter().any(|&key| is_fresh(key)), "after block {block}");
    }
    assert_eq!(most_fresh, 500, "traces refuse hardly any other id");
}
