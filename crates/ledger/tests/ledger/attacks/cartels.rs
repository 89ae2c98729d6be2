//! Several cooperatives of shard 0 fill its stream to shard 1 together. Every shard is healthy.

use tallyport_protocol::{Amount, Inputs, Opening, Outcome, Rules, ShardId, SignedRequest};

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

/// Adds the block of a correct leader that has these requests, in this order. Returns how many it started.
fn lead(world: &mut World, requests: &[SignedRequest]) -> usize {
    let home = world.ledgers[0].settled();
    let mut forecast = home.forecast(home.header().view + 1, world.now_ms, &Inputs::default());
    let (mut taken, mut claims): (Vec<_>, Vec<_>) =
        requests.iter().cloned().partition(|it| forecast.take(it));
    claims.sort_by_key(|it| forecast.place_in_line(it.request.key.submitter));
    taken.extend(claims.into_iter().filter(|it| forecast.take_in_turn(it)));
    world.block(ShardId(0), &taken, &[]);
    taken.iter().filter(|it| !world.ledgers[0].settled().is_unused(it.request.key)).count()
}

/// Two of the longest payrolls from each member of the cartel.
fn flood(world: &mut World) -> Vec<SignedRequest> {
    CARTEL.repeat(2).into_iter().map(|payer| world.signed(&payroll(payer, 999))).collect()
}

/// The leader is in league with them, and starts all that the ledger lets it.
fn flooded() -> World {
    let mut world = world();
    let payrolls = flood(&mut world);
    world.submit(&payrolls);
    assert!(
        world.ledgers[0].settled().undecided().count() < payrolls.len(),
        "the stream is not full"
    );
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

/// No reserve has room for it. The cartel's payrolls come first in every block, and shard 1 takes two at a time.
#[test]
fn nor_its_payroll() {
    let mut world = flooded();
    for _ in 0..3 {
        let wages = world.signed(&payroll(27, 999));
        let is_started = |_| {
            let slice = world.slice(ShardId(0), ShardId(1));
            world.block(ShardId(1), &[], &[slice.trimmed(slice.delivery.first, 2_100).unwrap()]);
            world.play("wait 100 \n deliver 1>0");
            let requests = [flood(&mut world), vec![wages.clone()]].concat();
            assert!(lead(&mut world, &requests) < CARTEL.len(), "there is room for all");
            !world.ledgers[0].settled().is_unused(wages.request.key)
        };
        assert!((0..=CARTEL.len()).any(is_started), "a member of the cartel has had two turns");
        world.named.insert("wages".to_owned(), wages);
    }
    world.play("settle \n expect wages committed");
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
    flooded().play(&joint).play("expect joint undecided \n expect 27:0 has 1000000");
}
