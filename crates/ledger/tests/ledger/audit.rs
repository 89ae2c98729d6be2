//! The audit adds up at any heights, and only when no money was made or lost.

use tallyport_ledger::audit::{AuditError, Position, reconcile};
use tallyport_protocol::ShardId;

use crate::harness::World;

const CROSSINGS: &str = "
    send a 0:0=30 1:0=5 -> 2:0=35
    send b 2:1=7 -> 0:1=3 1:1=4
    send c 1:2=9 2:2=9 -> 0:10=18
    deliver 0>1
    deliver 0>2
    deliver 2>1
    deliver 1>0
    deliver 2>0
    deliver 0>2
    deliver 1>2
    settle";

fn positions(world: &World) -> Vec<Position> {
    world.ledgers.iter().map(|ledger| ledger.position().unwrap()).collect()
}

#[test]
fn the_audit_shows_what_is_held_and_what_is_in_flight() {
    let mut world = World::new();
    let mut after = |script| {
        let totals = world.play(script).audit();
        (totals.balances, totals.held, totals.in_flight)
    };
    assert_eq!(after("send a 0:0=30 1:0=5 -> 2:0=35"), (6_000, 30, 0));
    assert_eq!(after("deliver 0>1 0>2"), (6_000, 35, 0));
    assert_eq!(after("deliver 1>0 2>0"), (5_970, 5, 30));
    assert_eq!(after("deliver 0>2"), (6_005, 5, -5));
    assert_eq!(after("deliver 0>1"), (6_000, 0, 0));
}

#[test]
fn the_audit_adds_up_for_every_choice_of_heights() {
    let mut world = World::new();
    let moments = Vec::from_iter(CROSSINGS.lines().map(|line| positions(world.play(line))));
    let mut in_flight = Vec::new();
    for a in &moments {
        for (b, c) in moments.iter().flat_map(|b| moments.iter().map(move |c| (b, c))) {
            let mixed = [c[2].clone(), a[0].clone(), b[1].clone()];
            in_flight.push(reconcile(&world.network, &mixed).unwrap().in_flight);
        }
    }
    assert!(in_flight.iter().any(|&net| net < 0) && in_flight.iter().any(|&net| net > 0));
}

#[test]
fn the_audit_notices_one_unit_too_many_and_a_shard_missing_or_repeated() {
    let world = World::new();
    let mut all = positions(&world);
    let repeated = [all[0].clone(), all[1].clone(), all[1].clone()];
    assert_eq!(reconcile(&world.network, &all[..2]), Err(AuditError::Incomplete));
    assert_eq!(reconcile(&world.network, &repeated), Err(AuditError::Incomplete));
    all[1].balances += 1;
    let unbalanced = AuditError::Unbalanced { found: 6_001, expected: 6_000 };
    assert_eq!(reconcile(&world.network, &all), Err(unbalanced));
}

#[test]
fn a_shard_can_go_on_from_any_older_state_that_no_other_has_seen_beyond() {
    let lines = Vec::from_iter(CROSSINGS.lines());
    let after = |steps: usize| {
        let mut world = World::new();
        world.play(&lines[..steps].join("\n"));
        world
    };
    let (mut refused, mut undone) = (0, 0);
    for (now, lost) in (0..=lines.len()).flat_map(|now| (0..3).map(move |lost| (now, lost))) {
        for then in 0..now {
            let (mut world, mut old) = (after(now), after(then));
            let (ledger, history) = (old.ledgers.remove(lost), old.history.remove(lost));
            if world.ledgers.iter().any(|other| other.has_seen_beyond(&ledger)) {
                refused += 1;
                continue;
            }
            undone += usize::from(ledger.header() != world.ledgers[lost].header());
            let shard = ledger.header().shard;
            (world.ledgers[lost], world.history[lost]) = (ledger, history);
            world.block(shard, &[], &[]);
            let totals = world.play("settle").audit();
            assert_eq!((totals.balances, totals.held, totals.in_flight), (6_000, 0, 0));
            assert!(totals.positions.iter().all(|position| position.undecided == 0));
        }
    }
    assert!(refused > 0 && undone > 0);
}

#[test]
fn a_later_block_is_seen_if_its_proof_has_brought_news_and_only_then() {
    let (source, receiver) = (ShardId(0), ShardId(1));
    for is_news in [true, false] {
        let mut world = World::new();
        world.play("send a 0:0=1 -> 1:0=1");
        let (backup, early) = (world.ledgers[0].clone(), world.slice(source, receiver));
        world.block(source, &[], &[]);
        let late = world.slice(source, receiver);
        for slice in if is_news { [late, early] } else { [early, late] } {
            world.block(receiver, &[], &[slice]);
        }
        assert_eq!(world.ledgers[1].has_seen_beyond(&backup), is_news);
    }
}
