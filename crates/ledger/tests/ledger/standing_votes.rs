//! Standing votes: how they are given, used, renewed and withdrawn.

use tallyport_protocol::{Amount, Message, Opening, Outcome, Reason, Rules, ShardId};

use crate::harness::{World, action, request, with_standing_votes};

/// Shard 0 holds a fresh standing vote from each other shard.
pub const INTRODUCED: &str = "
    send hello 0:9=2 -> 1:9=1 2:9=1
    settle
";

pub fn introduced() -> World {
    let mut world = World::with(with_standing_votes);
    world.play(INTRODUCED);
    world
}

fn play(script: &str) {
    introduced().play(script).aftermath();
}

/// What shard 0 has sent shard 1, and has no acknowledgement of.
fn under_way(world: &World) -> Vec<&Message> {
    world.ledgers[0].unacknowledged_messages(ShardId(1)).collect()
}

#[test]
fn a_transfer_that_only_credits_other_shards_takes_two_blocks_and_holds_nothing() {
    let mut world = introduced();
    world.play(
        "
        send a 0:0=30 -> 1:0=10 4:0=5 2:0=15
        expect a committed
        expect 0:0 has 70
        expect 1:0 has 100
        ",
    );
    assert!(matches!(under_way(&world)[..], [Message::Credit(_)]));
    assert_eq!(world.audit().in_flight, 30);
    world.play(
        "
        restart 0 1 2
        deliver 0>1 0>2
        expect 1:0 has 110
        expect 4:0 has 105
        expect 2:0 has 115
        ",
    );
    assert!(world.ledgers[1].unacknowledged(ShardId(0)).is_empty(), "a credit has no answer");
    world.aftermath();
}

#[test]
fn whatever_is_not_covered_takes_the_full_vote() {
    play(
        "
        send stranger 1:0=1 -> 2:0=1          # shard 1 has never asked shard 2 anything
        send payers 0:0=1 1:0=1 -> 2:0=2
        send nobody 0:1=2 -> 1:0=1 2:10=1
        sign careful 0:2=1 -> 1:0=1
        insist careful
        submit careful
        expect stranger undecided
        expect payers undecided
        expect nobody undecided
        expect careful undecided
        settle
        expect stranger committed
        expect payers committed
        expect nobody unknown_account at leg 2
        expect careful committed
        ",
    );
}

#[test]
fn a_new_account_is_covered_once_its_shard_has_been_paid_again() {
    play(
        "
        send o open 1:20
        send a 0:0=1 -> 1:20=1
        expect a undecided
        settle
        send b 0:0=1 -> 1:20=1
        expect b committed
        ",
    );
}

#[test]
fn a_freeze_stops_debits_at_once_and_credits_when_home_has_heeded_it() {
    play(
        "
        send f freeze 1:0
        expect f committed
        send debit 1:0=1 -> 1:1=1
        expect debit account_frozen at leg 0
        send early 0:0=5 -> 1:0=5
        expect early committed
        deliver 1>0
        send late 0:0=7 -> 1:0=7
        send neighbour 0:0=9 -> 1:1=9
        expect neighbour committed
        settle
        expect late account_frozen at leg 1
        expect 1:0 has 105 frozen

        send u unfreeze 1:0
        send again 0:0=1 -> 1:0=1
        settle
        send quick 0:0=1 -> 1:0=1
        expect quick committed
        ",
    );
}

#[test]
fn a_close_waits_until_every_home_has_heeded_it() {
    play(
        "
        send other 2:9=1 -> 1:9=1
        settle
        send empty 1:0=100 -> 1:1=100
        send c close 1:0
        settle 0 1
        restart 1
        expect c undecided
        settle
        expect c committed
        send a 0:0=1 -> 1:0=1
        settle
        expect a account_closed at leg 1
        ",
    );
}

#[test]
fn a_credit_that_is_under_way_keeps_its_account_open() {
    play(
        "
        send empty 1:0=100 -> 1:1=100
        send a 0:0=5 -> 1:0=5
        send c close 1:0
        deliver 1>0
        expect c undecided
        settle
        expect c account_in_use at leg 0
        expect 1:0 has 5

        send b 0:0=1 -> 1:0=1       # the account is on offer again
        settle
        send d 0:0=1 -> 1:0=1
        expect d committed
        ",
    );
}

#[test]
fn a_close_that_waits_in_vain_names_the_shard_and_a_lapse_frees_nobody() {
    play(
        "
        send other 2:9=1 -> 1:9=1
        settle
        send empty 1:0=100 -> 1:1=100
        send a 2:0=5 -> 1:0=5       # and then shard 2 is cut off for an hour
        wait 3600000
        send c close 1:0
        settle 0 1
        wait 5000
        block 1 1 1
        expect c shard_unavailable at leg 2
        settle
        expect 1:0 has 5
        ",
    );
}

#[test]
fn an_account_gets_no_new_vote_while_its_close_waits() {
    play(
        "
        send other 2:9=1 -> 1:9=1
        settle
        send empty 1:0=100 -> 1:1=100
        send c close 1:0
        settle 0 1
        send u unfreeze 1:0
        send b 0:0=1 -> 1:1=1
        settle 0 1
        send a 0:0=5 -> 1:0=5
        expect a undecided
        deliver 1>2 2>1
        expect c committed
        settle
        expect a account_closed at leg 1
        ",
    );
}

#[test]
fn a_close_that_waits_ends_with_its_era() {
    let mut world = World::with(|manifest| {
        with_standing_votes(manifest);
        *manifest = manifest.clone().in_format(2);
    });
    world.play(INTRODUCED).play(
        "
        send empty 1:0=100 -> 1:1=100
        sign c close 1:0
        bind c 0
        submit c
        rewind 60000
        block 1
        expect c expired at leg 0
        ",
    );
    world.aftermath();
}

#[test]
fn a_transfer_sent_two_seconds_into_an_outage_aborts_and_moves_nothing() {
    let mut world = introduced();
    world.play(
        "
        wait 1400
        send caught 0:0=5 -> 1:0=5
        expect caught committed
        wait 100
        send spared 0:1=7 -> 1:0=7
        wait 5000
        block 0 0 0
        expect spared shard_unavailable at leg 1
        expect 0:1 has 100
        ",
    );
    assert_eq!(world.audit().in_flight, 5);
    world.play("settle \n expect 1:0 has 105").aftermath();
}

#[test]
fn heartbeats_keep_a_vote_fresh_through_a_pause_and_stop_soon_after_the_last_transfer() {
    let mut world = introduced();
    let beats = |world: &mut World, blocks| {
        let beat = |_: &_| {
            let is_sent = under_way(world.play("wait 100 \n block 0")) == [&Message::Heartbeat];
            world.play("settle");
            is_sent
        };
        (0..blocks).filter(beat).count()
    };
    assert_eq!(beats(&mut world.clone(), 25), 0, "a lone transfer's own lease outlasts its warmth");
    world.play("send second 0:0=1 -> 1:0=1 \n settle");
    assert_eq!(beats(&mut world, 25), 4);
    world.play("send a 0:0=1 -> 1:0=1 \n expect a committed \n settle");

    (0..20).for_each(|_| _ = world.play("send b 0:0=1 -> 1:0=1 \n settle"));
    assert_eq!(beats(&mut world, 60), 12);
    assert_eq!(beats(&mut world, 60), 0);
    world.play("send c 0:0=1 -> 1:0=1 \n expect c undecided").aftermath();
}

#[test]
fn a_home_that_is_away_is_told_once_however_many_accounts_are_frozen() {
    let mut world = introduced();
    (0..9).for_each(|member| _ = world.play(&format!("send f freeze 1:{member}")));
    assert_eq!(world.ledgers[1].unacknowledged_messages(ShardId(0)).count(), 1);
    world.play("settle \n send a 0:0=1 -> 1:8=1 \n settle \n expect a account_frozen at leg 1");
    world.aftermath();
}

/// Each home's window is 125, and cooperative 0 has just taken all the room in shard 0's stream to shard 1.
fn flooded() -> World {
    flooded_under(|rules| rules.block_weight = 2_000)
}

/// Cooperative 0 has just committed 2,048 legs to shard 1.
fn flooded_under(edit: fn(&mut Rules)) -> World {
    let mut world = World::with(|manifest| {
        with_standing_votes(manifest);
        edit(&mut manifest.rules);
        manifest.opening =
            Opening::Generated { accounts_per_cooperative: 64, balance: Amount(100) };
    });
    world.play(INTRODUCED);
    let payees = Vec::from_iter((0..64).map(|member| format!("1:{member}=1"))).join(" ");
    let waits = |payer| {
        let key = world.play(&format!("send p 0:{payer}=64 -> {payees}")).named["p"].request.key;
        world.outcome(key).is_none()
    };
    assert!((10..64).any(waits), "the stream is not full");
    world
}

#[test]
fn a_transfer_beyond_the_window_waits_for_room_and_holds_up_no_other_cooperative() {
    flooded()
        .play(
            "
            send a 0:0=1 -> 1:0=1
            expect a undecided
            expect 0:0 has 100
            send modest 3:0=1 -> 1:0=1
            expect modest committed
            restart 0
            settle
            submit a
            expect a committed
            ",
        )
        .aftermath();
}

#[test]
fn a_transfer_beyond_the_window_of_a_shard_that_is_out_waits_and_is_then_refused_and_sends_nothing()
{
    let mut world = flooded();
    world.play("wait 1500 \n send a 0:0=1 -> 1:0=1 \n expect a undecided");
    world.play(&"wait 1000 \n submit a \n".repeat(5));
    let refused = Outcome::Aborted { reason: Reason::ShardUnavailable, leg: 1 };
    assert_eq!(world.outcome(world.named["a"].request.key), Some(refused));
    assert!(
        under_way(&world)
            .iter()
            .all(|message| matches!(message, Message::Credit(_) | Message::Heartbeat))
    );
    world.aftermath();
}

/// A gateway withdraws no request that has all its signatures, and a payroll sends the same one until it is decided.
#[test]
fn a_transfer_that_has_expired_needs_no_room_to_be_aborted() {
    let mut world = flooded();
    let old = request(world.now_ms - 61_000, 0, action("0:0=1 1:1=1 -> 1:0=2"));
    world.named.insert("old".to_owned(), world.sign(old));
    world.play("submit old \n expect old expired at leg 0").aftermath();
}

#[test]
fn no_window_lets_a_stream_outgrow_its_weight() {
    let mut world = flooded_under(|rules| rules.stream_weight = 2_000);
    world.play("send a 0:0=1 -> 1:0=1 \n expect a undecided \n settle \n submit a").aftermath();
}

/// Home starts all that it has room for in each of `rounds` round trips, in each of which shard 1 takes at most
/// `speed`. Returns the weight that was under way in each. A window starts at 125, with room for 2,000 more in turns.
fn under_way_at(speed: u32, round_trip_ms: u64, rounds: usize) -> Vec<u32> {
    under_way_beside("", speed, round_trip_ms, rounds)
}

/// The same, with a `script` that is played in each round before shard 1 takes anything.
fn under_way_beside(script: &str, speed: u32, round_trip_ms: u64, rounds: usize) -> Vec<u32> {
    let mut world = World::with(|manifest| {
        (manifest.rules.standing_vote_ms, manifest.rules.block_weight) = (600_000, 2_000);
        manifest.opening =
            Opening::Generated { accounts_per_cooperative: 64, balance: Amount(1 << 30) };
    });
    let (home, giver) = (ShardId(0), ShardId(1));
    let payroll = format!("0:0=49 ->{}", String::from_iter((0..49).map(|it| format!(" 1:{it}=1"))));
    world.play(INTRODUCED);
    let round = |_| {
        let weight = |world: &World| world.ledgers[0].unacknowledged_weight(giver, usize::MAX);
        let mut before = None;
        while before.replace(weight(&world)) != before {
            let payrolls = [(); 10].map(|()| world.signed(&payroll));
            world.submit(&payrolls);
        }
        world.play(script);
        (0..speed / 2_000).for_each(|_| {
            let next = world.ledgers[1].settled().received(home);
            let slice = world.ledgers[0].slice(giver, u32::MAX, &world.tip(home).certificate);
            world.block(giver, &[], &[slice.trimmed(next, 2_000).unwrap()]);
        });
        world.play(&format!("wait {round_trip_ms} \n block 0 0 \n deliver 1>0"));
        before.unwrap()
    };
    (0..rounds).map(round).collect()
}

#[test]
fn a_window_grows_twentyfold_in_half_a_second_while_its_shard_keeps_up() {
    let weights = under_way_at(80_000, 100, 6);
    assert!(weights[5] >= 20 * weights[0], "{weights:?}");
}

#[test]
fn it_grows_too_if_each_round_trip_takes_seconds() {
    let weights = under_way_at(40_000, 2_000, 5);
    assert!(weights[4] >= 10 * weights[0], "{weights:?}");
}

/// Shard 1 takes 20,000 a second. The leaders fill the reserves and the turns too.
#[test]
fn it_settles_at_about_a_second_of_the_shards_real_speed() {
    let weights = under_way_at(2_000, 100, 50);
    assert!(weights[40..].iter().all(|it| (10_000..20_000).contains(it)), "{weights:?}");
}

#[test]
fn it_settles_there_too_if_acknowledgements_are_rare() {
    let weights = under_way_at(8_000, 400, 15);
    assert!(weights[10..].iter().all(|it| (10_000..20_000).contains(it)), "{weights:?}");
}

/// Shard 1 takes 5,000 a second.
#[test]
fn the_shards_own_messages_do_not_keep_it_from_fading() {
    let script = "block 1 1 \n send back 1:0=1 -> 0:1=1 \n deliver 1>0";
    let weights = under_way_beside(script, 2_000, 400, 15);
    assert!(weights[10..].iter().all(|it| (2_500..7_000).contains(it)), "{weights:?}");
}

#[test]
fn two_leaders_that_date_their_blocks_ahead_do_not_end_a_wait_for_the_window() {
    let lie = "wait 2500 \n submit a \n submit a \n rewind 2500";
    let mut world = flooded();
    world
        .play("send a 0:0=1 -> 1:0=1 \n expect a undecided")
        .play(lie)
        .play("settle \n submit a \n settle");
    world.play("expect a committed").aftermath();
}
