//! Several cooperatives of shard 0 fill its stream to shard 1 together. Every shard is healthy.

use tallyport_known_issue::known_issue;
use tallyport_protocol::{Amount, Opening, Outcome, Rules, ShardId};

use crate::harness::World;

/// Shard 0 has these and the neighbour, which is cooperative 27.
const CARTEL: [u32; 9] = [0, 3, 6, 9, 12, 15, 18, 21, 24];

/// The rules of 40 shards, with ten cooperatives on each shard. Shard 1 has given no standing vote yet.
fn world() -> World {
    World::among(30, |manifest| {
        manifest.rules = Rules::new(40, 1_000);
        manifest.opening =
            Opening::Generated { accounts_per_cooperative: 1_000, balance: Amount(1_000_000) };
    })
}

fn payroll(payer: u32, payees: u32) -> String {
    let credits = String::from_iter((0..payees).map(|member| format!(" 1:{member}=1")));
    format!("{payer}:0={payees} ->{credits}")
}

/// Each member of the cartel sends these payrolls in turn, in one block. Returns how many were started.
fn flood(world: &mut World, payees: u32, rounds: usize) -> usize {
    let payers = CARTEL.into_iter().cycle().take(rounds * CARTEL.len());
    let payrolls = Vec::from_iter(payers.map(|payer| world.signed(&payroll(payer, payees))));
    world.submit(&payrolls);
    payrolls.iter().filter(|it| world.outcome(it.request.key).is_none()).count()
}

fn flooded() -> World {
    let mut world = world();
    assert!(flood(&mut world, 999, 2) < 2 * CARTEL.len(), "the stream is not full");
    world
}

#[test]
fn several_cooperatives_cannot_get_a_neighbours_transfers_aborted() {
    let mut world = flooded();
    let transfers = [(); 100].map(|()| world.signed("27:0=1 -> 1:0=1"));
    world.submit(&transfers);
    world.play("settle");
    let outcomes = transfers.map(|it| world.outcome(it.request.key));
    assert_eq!(outcomes, [Some(Outcome::Committed); 100]);
}

#[test]
fn nor_one_that_debits_the_other_shard() {
    flooded().play("send joint 27:0=1 1:0=1 -> 27:1=2 \n settle \n expect joint committed");
}

/// No reserve has room for it.
#[test]
#[known_issue(S14)]
fn nor_its_payroll() {
    let mut world = flooded();
    world.play(&format!("send wages {} \n settle \n expect wages committed", payroll(27, 999)));
}

/// Shard 2 refuses each transfer, and shard 1 takes nothing.
#[test]
fn the_reserves_bound_what_joins_a_full_stream() {
    let mut world = flooded();
    let weight = |world: &World| world.slice(ShardId(0), ShardId(1)).delivery.weight();
    let rounds = [(); 3].map(|()| {
        let transfers = [(); 120].map(|()| world.signed("27:0=2 -> 1:0=1 2:9999=1"));
        world.submit(&transfers);
        world.play("deliver 0>2 2>0");
        weight(&world)
    });
    assert_eq!(rounds, [rounds[0]; 3]);
}

/// A draw carries the whole transfer, and not only the legs of the shard that it asks.
#[test]
fn a_draw_counts_in_full_against_a_reserve() {
    let credits = String::from_iter((1..301).map(|member| format!(" 27:{member}=1")));
    let joint = format!("send joint 27:0=299 1:0=1 ->{credits}");
    flooded().play(&joint).play("expect joint shard_unavailable at leg 1");
}
