//! Returns of one credit race each other and the vote deadline.

use std::sync::Mutex;

use stateright::Property;
use tallyport_protocol::{Reason, SignedRequest};

use super::{Scenario, State, aborted, committed, explore, scenario, shards::Shards};
use crate::harness::{World, request};

const CREDIT: u64 = 30;

/// The amounts of requests 1 to 3.
const RETURNS: [u64; 3] = [20, 20, 10];

#[test]
fn three_returns_race_for_one_credit() {
    let texts = [
        (0, "0:0=30 -> 1:0=30"),
        (1, "1:0=20 -> 0:0=20"),
        (2, "1:0=20 -> 0:0=20"),
        (3, "1:0=10 -> 0:0=10"),
    ];
    let properties = vec![
        Property::always("no more is returned than was received", |_, s: &State| {
            let paid = RETURNS.into_iter().zip(1..).filter(|&(_, number)| committed(s, number));
            paid.map(|(amount, _)| amount).sum::<u64>() <= CREDIT
        }),
        Property::sometimes("two parts make the whole, and the third is refused", |_, s| {
            committed(s, 2) && committed(s, 3) && aborted(s, 1, Reason::NotReturnable)
        }),
        Property::sometimes("one times out and its rival takes its part", |_, s| {
            aborted(s, 1, Reason::ShardUnavailable) && committed(s, 2)
        }),
        Property::sometimes("one is refused for a rival that then fails", |_, s| {
            aborted(s, 1, Reason::NotReturnable) && aborted(s, 2, Reason::ShardUnavailable)
        }),
    ];
    let plain = scenario(2, |_| (), &texts, properties);

    // The model verifies no input, so evidence of the same credit in another world will do.
    let mut world = World::new();
    world.play(&format!("send 0 {} \n settle", texts[0].1));
    for (amount, number) in RETURNS.into_iter().zip(1..) {
        world.play(&format!("return {number} 0 1:0={amount}"));
    }
    let signed = texts.map(|(serial, _)| {
        let signed = world.named[&serial.to_string()].clone();
        SignedRequest { request: request(0, serial, signed.request.action), ..signed }
    });
    let shards = Mutex::new(Shards::new(plain.network.clone(), signed.into()));
    explore(Scenario { prelude: 1, shards, ..plain });
}
