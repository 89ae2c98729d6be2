//! Payrolls at random: files that are edited, sorted, copied and run in both modes, on several machines
//! at once, with lost records, kills, wrong clocks and [faults](super::world). No payee is paid twice, no
//! decline hides an earlier request, and once the faults are over some file can be finished.
//!
//! Each payee has one line, which is the same in every file that has it. A seed's files have either
//! one name or the same lines, since a file with another name and other lines is another payroll.
//!
//! `PAYROLL_SEEDS=1000..6000 cargo test --workspace --bin tallyport payroll` runs other seeds.

use std::{env, ops::Range, time::Duration};

use futures::future::join_all;
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;
use tallyport_protocol::{AccountChange, AccountId, Amount, CooperativeId, ShardId};
use tokio::time::{sleep, timeout};

use super::{
    Office, Payment, plan,
    world::{COOPERATIVES, World},
};
use crate::payroll::{KEY_MARGIN_MS, plan::Plan};

const SEEDS: Range<u64> = 0..1_000;

const LINES: u32 = 5;
const RUNS: usize = 8;

#[test]
fn no_payee_is_paid_twice_whatever_is_done_to_the_file() {
    let seeds = env::var("PAYROLL_SEEDS").map_or(SEEDS, |text| {
        let (first, end) = text.split_once("..").expect("a range such as 0..100");
        first.parse().unwrap()..end.parse().unwrap()
    });
    let failures = Vec::from_iter(seeds.filter_map(|seed| {
        simulate(play(seed)).err().map(|failure| format!("seed {seed}: {failure}"))
    }));
    assert!(failures.is_empty(), "{} seeds failed:\n{}", failures.len(), failures.join("\n"));
}

/// Runs a future in a time of its own, which passes whenever all are waiting.
fn simulate<T>(future: impl Future<Output = T>) -> T {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_time().start_paused(true).build().unwrap().block_on(future)
}

async fn play(seed: u64) -> Result<(), String> {
    let (world, mut rng) = (World::new(seed), ChaCha8Rng::seed_from_u64(!seed));
    let payments = payments(&mut rng);
    let plans = plans(&mut rng, &payments);
    let has_key = plans[0].may_repeat && rng.random();
    let since_ms = has_key.then(|| world.now_ms() - KEY_MARGIN_MS);
    let office = Office { since_ms, ..Office::new(&world) };

    let mut start = Duration::ZERO;
    let runs = Vec::from_iter((0..RUNS).map(|number| {
        start += pick(&mut rng, &[50, 2_000, 30_000, 100_000]);
        // A machine of its own is the same as a record that was lost.
        let machine = if rng.random() { rng.random_range(0..2) } else { 2 + number };
        let skew_ms = if rng.random_bool(0.2) { rng.random_range(-25_000..25_000) } else { 0 };
        let run = office.run_with(plans.choose(&mut rng).unwrap(), machine, skew_ms, rng.random());
        let (start, life) = (start, pick(&mut rng, &[3_000, 20_000, 200_000, 200_000]));
        async move {
            sleep(start).await;
            _ = timeout(life, run).await;
        }
    }));
    // One file is also run on a new machine whenever a shard seems to be back.
    let watched = plans.choose(&mut rng).unwrap();
    let watch = async {
        for machine in 50.. {
            world.await_stutter().await;
            office.run(watched, machine).await;
        }
    };
    let story = async {
        let watch = timeout(start + Duration::from_secs(150), watch);
        _ = tokio::join!(join_all(runs), watch, meddle(&world, &mut rng, payments[0].1));
        world.end_faults();
        world.change(payments[0].1, AccountChange::Unfreeze);
        // By then all that was kept back has come.
        sleep(Duration::from_secs(200)).await;
        let mut finished = Vec::new();
        for (number, plan) in plans.iter().enumerate() {
            if office.run(plan, 100 + number).await {
                finished.push(plan);
            }
        }
        finished
    };
    let finished = world.during(story).await;

    for &(_, payee, _) in &payments {
        let credits = world.credits(payee);
        let is_due = finished.iter().flat_map(|it| &it.sheet.lines).any(|line| line.to == payee);
        if credits.len() > 1 || (is_due && credits.is_empty()) {
            return Err(format!("{payee} was paid {} times: {credits:?}", credits.len()));
        }
    }
    for &(payee, began) in office.declines.borrow().iter() {
        if world.was_on_its_way(payee, began) {
            return Err(format!("{payee} was called unpaid, and an earlier request paid it"));
        }
    }
    if finished.is_empty() { Err("no file could be finished".to_owned()) } else { Ok(()) }
}

/// The payers are of one, two or three cooperatives.
fn payments(rng: &mut ChaCha8Rng) -> Vec<Payment> {
    let payers = rng.random_range(1..=3);
    let payment = |line| {
        let mut account = |among, member| AccountId {
            cooperative: CooperativeId(rng.random_range(0..among)),
            member,
        };
        (account(payers, 0), account(COOPERATIVES, 1 + line), Amount(rng.random_range(1..=2)))
    };
    (0..LINES).map(payment).collect()
}

/// A file, and two more that are made of it.
fn plans(rng: &mut ChaCha8Rng, payments: &[Payment]) -> Vec<Plan> {
    let are_copies = rng.random_bool(0.4);
    let is_named = !are_copies && rng.random_bool(0.8);
    let (mut lines, mut by_line) = (payments[..rng.random_range(1..=4)].to_vec(), rng.random());
    let next = |number| {
        match rng.random_range(0..if are_copies { 3 } else { 6 }) {
            _ if number == 0 => {}
            0 => {}
            1 => by_line ^= true,
            2 => lines.shuffle(rng),
            3 if lines.len() > 1 => _ = lines.remove(rng.random_range(0..lines.len())),
            // The lowest cooperative is the one that submits them all.
            4 => {
                let payers = lines.iter().map(|line| line.0);
                if let (Some(lowest), true) =
                    (payers.clone().min(), payers.clone().min() != payers.max())
                {
                    lines.retain(|line| line.0 != lowest);
                }
            }
            _ => {
                if let Some(&new) = payments.iter().find(|it| !lines.contains(it)) {
                    lines.insert(rng.random_range(0..=lines.len()), new);
                }
            }
        }
        plan(&format!("pay-{}.csv", if are_copies { number } else { 0 }), is_named, &lines, by_line)
    };
    (0..3).map(next).collect()
}

/// For a while each, it may freeze a payee so that its line is declined, set every clock wrong, and
/// set one shard's back.
async fn meddle(world: &World, rng: &mut ChaCha8Rng, payee: AccountId) {
    if rng.random_bool(0.3) {
        world.change(payee, AccountChange::Freeze);
        sleep(pick(rng, &[10_000, 100_000])).await;
        world.change(payee, AccountChange::Unfreeze);
    }
    if rng.random_bool(0.3) {
        let error_ms = rng.random_range(-200_000..200_000);
        for step_ms in [error_ms, -error_ms] {
            _ = timeout(
                pick(rng, &[3_000, 100_000]),
                world.await_hold(ShardId(rng.random_range(0..2))),
            )
            .await;
            sleep(pick(rng, &[2_000])).await;
            world.set_clocks(step_ms);
            sleep(pick(rng, &[3_000, 200_000])).await;
        }
    }
    if rng.random_bool(0.3) {
        let shard = ShardId(rng.random_range(0..2));
        for lag_ms in [rng.random_range(0..200_000), 0] {
            sleep(pick(rng, &[3_000, 100_000])).await;
            world.lag(shard, lag_ms);
        }
    }
}

/// A time of up to one of these.
fn pick(rng: &mut ChaCha8Rng, longest_ms: &[u64]) -> Duration {
    let longest_ms = *longest_ms.choose(rng).unwrap();
    Duration::from_millis(rng.random_range(0..longest_ms))
}
