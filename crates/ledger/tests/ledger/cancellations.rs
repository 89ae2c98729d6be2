//! A cancellation for want of signatures says so, and moves nothing.

use tallyport_protocol::{Request, ShardId, SignedRequest};

use crate::{amendments::chartered_in, harness::World};

const JOINT: &str = "sign a 0:0=1 1:0=1 -> 0:1=2";

fn cancellation(world: &mut World) -> Request {
    let request =
        world.play(JOINT).named["a"].request.clone().cancellation_for_want_of_signatures();
    world.named.insert("w".to_owned(), request.clone().into());
    request
}

#[test]
fn home_aborts_it_as_not_signed_and_the_complete_transfer_then_has_no_effect() {
    let mut world = World::new();
    cancellation(&mut world);
    world.play("submit w \n submit a \n expect a not_signed at leg 0 \n expect 0:1 has 100");
    world.aftermath();
}

#[test]
fn it_changes_nothing_once_the_complete_transfer_has_started() {
    let mut world = World::new();
    cancellation(&mut world);
    world.play("submit a \n submit w \n settle \n expect a committed").aftermath();
}

/// At such a date its expiry of 1 ms has not passed, and it needs nobody's signature.
#[test]
fn it_holds_no_co_payers_money_even_at_the_first_instant_of_1970() {
    let mut world = World::new();
    world.now_ms = 0;
    world.play("block 0 1");
    let signed = SignedRequest::from(cancellation(&mut world));
    assert!(!world.ledgers[1].settled().wants_preview(&signed, 0));
    world.play("submit w \n expect w not_signed at leg 0 \n expect 1:0 has 100").aftermath();
}

#[test]
fn in_format_2_it_is_a_request_that_needs_its_signatures_and_has_expired() {
    let mut world = chartered_in(2);
    let request = cancellation(&mut world);
    assert!(world.try_block(ShardId(0), &[request.clone().into()], &[]).is_err());
    world.named.insert("w".to_owned(), world.sign(request));
    world.play("submit w \n expect w expired at leg 0").aftermath();
}
