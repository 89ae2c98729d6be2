//! A change of format, with batches in flight between shards on either side of it.

use tallyport_ledger::{Admission, Ledger};
use tallyport_protocol::{Change, ProofError, ShardId, Stamp, term};

use crate::{amendments::chartered_in, harness::World};

const SWITCH: Change = Change::Format { format: 3 };
const EARLY: ShardId = ShardId(0);
const LATE: ShardId = ShardId(1);

/// A world in which every shard has switched.
pub fn switched() -> World {
    let mut world = chartered_in(2);
    world.amend(&[0, 1, 2], SWITCH);
    world
}

#[test]
fn batches_cross_a_change_of_format_exactly_once() {
    let mut world = chartered_in(2);
    // Each way, one batch is taken and not acknowledged, and one is not taken.
    world.play("send a 0:0=1 -> 1:0=1 \n send b 1:1=2 -> 0:1=2");
    let [there, back] = [world.slice(EARLY, LATE), world.slice(LATE, EARLY)];
    world.block(LATE, &[], &[there]);
    world.block(EARLY, &[], &[back]);
    world.play("send c 0:0=4 -> 1:0=4 \n send d 1:1=8 -> 0:1=8");
    let old = world.slice(EARLY, LATE);

    world.amend(&[0], SWITCH).restart(EARLY);
    let new = world.slice(EARLY, LATE);
    assert_eq!([EARLY, LATE].map(|it| world.tip(it).header.format()), [3, 2]);
    assert_eq!(new.delivery.first, old.delivery.first);
    assert!(new.delivery.batches.starts_with(&old.delivery.batches));
    // Neither takes the other's format.
    assert!(world.try_block(LATE, &[], &[new]).is_err());
    assert!(world.try_block(EARLY, &[], &[world.slice(LATE, EARLY)]).is_err());
    world.block(LATE, &[], std::slice::from_ref(&old));

    world.catch_up(&[1, 2]);
    assert!(world.try_block(LATE, &[], &[old]).is_err());
    world.play("settle \n expect 1:0 has 105 \n expect 0:1 has 110").aftermath();
}

#[test]
fn a_quorum_cannot_prove_a_slice_in_another_format_than_its_epochs() {
    let mut world = switched();
    world.play("send a 0:0=1 -> 1:0=1");
    let mut slice = world.slice(EARLY, LATE);
    let certified = &mut slice.proof.certified;
    certified.header.stamp = Stamp::new(1);
    certified.certificate = world.certify(EARLY, &certified.header.finalize_vote());
    assert_eq!(world.try_block(LATE, &[], &[slice]), Err(ProofError::Path.into()));
}

#[test]
fn the_converted_state_is_certified_and_begins_a_term() {
    let world = switched();
    for ledger in &world.ledgers {
        let (header, mut snapshot) = (ledger.header().clone(), ledger.snapshot());
        assert_eq!(header.parent_view, term::first_view(1));
        assert!(Ledger::restore(world.network.clone(), header.clone(), &snapshot).is_ok());
        *snapshot.last_mut().unwrap() ^= 1;
        assert!(Ledger::restore(world.network.clone(), header, &snapshot).is_err());
    }
}

#[test]
fn only_the_next_format_can_be_switched_on() {
    let network = chartered_in(2).network;
    for formats in [&[1][..], &[2], &[4], &[3, 4], &[u32::MAX]] {
        let changes = Vec::from_iter(formats.iter().map(|&format| Change::Format { format }));
        assert!(network.changed(&changes).is_err_and(|it| it.contains("cannot follow format 2")));
    }
}

/// What a payroll of format 2 has paid must be final at the switch.
#[test]
fn nothing_is_paid_under_an_id_that_is_bound_to_an_era_once_a_payers_shard_has_switched() {
    let mut world = chartered_in(2);
    world.play(
        "
        sign waiting 0:0=1 1:0=1 -> 2:0=2
        sign drawn 1:1=1 0:1=1 -> 2:1=2
        sign late 0:2=1 -> 0:3=1
        bind waiting 0
        bind drawn 0
        bind late 0
        permit waiting 1 0
        permit drawn 0 0
        submit waiting
        deliver 0>1
        submit drawn
        ",
    );
    world.amend(&[0], SWITCH).catch_up(&[1, 2]);
    world.play("settle \n expect waiting expired at leg 0 \n expect drawn expired at leg 0");
    for body in
        [world.named["late"].clone(), world.named["late"].request.clone().cancellation().into()]
    {
        world.submit(&[body]);
    }
    let (home, late) = (world.ledgers[0].settled(), world.named["late"].request.key);
    assert_eq!(home.admission(late, world.now_ms), Some(Admission::Forgotten));
    world.play("expect 0:3 has 100 \n expect 2:0 has 100 \n expect 2:1 has 100");
}
