//! Payrolls at random: files that are edited, sorted, copied and run in both modes, on several machines
//! at once, with lost records, kills, wrong clocks and [faults](super::world). No payee is paid twice, no
//! decline hides an earlier request or is tried again unasked, and once the faults are over some file can be finished.
//!
//! Each payee has one line, which is the same in every file that has it. A seed's files have one name.
//! A second test has a bad line that is corrected, a line that is due twice, and two employers with one name.
//! In a third, each file has other payers, of any cooperative.
//!
//! `PAYROLL_SEEDS=1000..6000 cargo test --workspace --bin tallyport payroll` runs other seeds.

use std::{env, ops::Range, time::Duration};

use futures::future::join_all;
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;
use tallyport_known_issue::known_issue;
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
    assert_every_seed_holds(edits, |_| {});
}

#[test]
fn a_corrected_file_and_another_employers_are_each_paid_in_full_and_once() {
    assert_every_seed_holds(corrections, |_| {});
}

#[test]
fn no_payee_is_paid_twice_though_what_a_killed_run_sent_lapses() {
    assert_every_seed_holds(edits, |world| world.has_lapses = true);
}

#[test]
fn nor_does_that_keep_a_corrected_file_from_being_paid_in_full() {
    assert_every_seed_holds(corrections, |world| world.has_lapses = true);
}

#[test]
fn no_payee_of_two_employers_is_paid_twice_where_a_machine_has_only_its_payers_keys() {
    let draw =
        |rng: &mut ChaCha8Rng| Files { complete: 0, has_all_keys: false, ..corrections(rng) };
    assert_every_seed_holds(draw, |_| {});
    assert_every_seed_holds(draw, |world| world.has_lapses = true);
}

#[test]
#[known_issue(U23)]
fn such_machines_can_finish_the_files_of_both_employers() {
    let draw = |rng: &mut ChaCha8Rng| Files { has_all_keys: false, ..corrections(rng) };
    assert_every_seed_holds(draw, |_| {});
    assert_every_seed_holds(draw, |world| world.has_lapses = true);
}

#[test]
fn no_payee_is_paid_twice_whoever_pays() {
    assert_every_seed_holds(other_payers, |world| world.has_lapses = true);
}

#[test]
fn each_payee_is_paid_once_though_clients_withdraw_attempts() {
    for draw in [edits, corrections, other_payers] {
        assert_every_seed_holds(draw, |world| {
            (world.has_lapses, world.has_withdrawals) = (true, true)
        });
    }
}

/// Three files that differ in their order and their payers.
fn other_payers(rng: &mut ChaCha8Rng) -> Files {
    let (mut payments, by_line) = (payments(rng), rng.random_bool(0.7));
    payments.extend(payments.choose(rng).copied().filter(|_| by_line));
    let file = |_| {
        let mut lines = payments.clone();
        lines.shuffle(rng);
        let payers = [(); 2].map(|()| CooperativeId(rng.random_range(0..COOPERATIVES)));
        lines.iter_mut().for_each(|line| line.0.cooperative = *payers.choose(rng).unwrap());
        plan("may", &lines, by_line)
    };
    let plans = (0..3).map(file).collect();
    Files { payments, plans, complete: 3, may_have_key: true, has_all_keys: true }
}

fn edits(rng: &mut ChaCha8Rng) -> Files {
    let payments = payments(rng);
    let are_copies = rng.random_bool(0.4);
    let may_have_key = !are_copies && rng.random_bool(0.8);
    Files {
        plans: plans(rng, &payments, are_copies),
        payments,
        complete: 0,
        may_have_key,
        has_all_keys: false,
    }
}

struct Files {
    payments: Vec<Payment>,
    plans: Vec<Plan>,
    /// So many of the first plans lack nothing that another can pay, and so can always be finished.
    complete: usize,
    may_have_key: bool,
    /// Whether a machine has every cooperative's key, and not only its file's payers'.
    has_all_keys: bool,
}

fn assert_every_seed_holds(draw: fn(&mut ChaCha8Rng) -> Files, prepare: fn(&mut World)) {
    let seeds = env::var("PAYROLL_SEEDS").map_or(SEEDS, |text| {
        let (first, end) = text.split_once("..").expect("a range such as 0..100");
        first.parse().unwrap()..end.parse().unwrap()
    });
    let failures = Vec::from_iter(seeds.filter_map(|seed| {
        simulate(play(seed, draw, prepare)).err().map(|failure| format!("seed {seed}: {failure}"))
    }));
    assert!(failures.is_empty(), "{} seeds failed:\n{}", failures.len(), failures.join("\n"));
}

/// Runs a future in a time of its own, which passes whenever all are waiting.
fn simulate<T>(future: impl Future<Output = T>) -> T {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_time().start_paused(true).build().unwrap().block_on(future)
}

async fn play(
    seed: u64,
    draw: fn(&mut ChaCha8Rng) -> Files,
    prepare: fn(&mut World),
) -> Result<(), String> {
    let (mut world, mut rng) = (World::new(seed), ChaCha8Rng::seed_from_u64(!seed));
    prepare(&mut world);
    let Files { payments, plans, complete, may_have_key, has_all_keys } = draw(&mut rng);
    let has_key = may_have_key && rng.random();
    let since_ms = has_key.then(|| world.now_ms() - KEY_MARGIN_MS);
    let office = Office { since_ms, has_all_keys, takes_advice: true, ..Office::new(&world) };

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
            } else if number < complete {
                return Err(format!("file {number} could not be finished"));
            }
        }
        Ok(finished)
    };
    let finished = world.during(story).await?;

    for &(_, payee, _) in &payments {
        let credits = world.credits(payee);
        let times = |plan: &Plan| plan.sheet.lines.iter().filter(|line| line.to == payee).count();
        let least = finished.iter().copied().map(times).max().unwrap_or(0);
        let most = payments.iter().filter(|it| it.1 == payee).count();
        if !(least..=most).contains(&credits.len()) {
            return Err(format!("{payee} was paid {} times: {credits:?}", credits.len()));
        }
    }
    for &(payee, began) in office.declines.borrow().iter() {
        // Of a line that is due twice, one may be paid and the other declined.
        let is_single = payments.iter().filter(|it| it.1 == payee).count() == 1;
        if is_single && world.was_on_its_way(payee, began) {
            return Err(format!("{payee} was called unpaid, and an earlier request paid it"));
        }
    }
    if world.has_paid_a_barred_transfer() {
        return Err("a decline was reported, and a later run paid it unasked".to_owned());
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
        (
            account(payers, 0),
            account(COOPERATIVES, u64::from(1 + line)),
            Amount(rng.random_range(1..=2)),
        )
    };
    (0..LINES).map(payment).collect()
}

/// A file, and two more that are made of it.
fn plans(rng: &mut ChaCha8Rng, payments: &[Payment], are_copies: bool) -> Vec<Plan> {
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
        plan("pay-0.csv", &lines, by_line)
    };
    (0..3).map(next).collect()
}

/// A whole file, another employer's of that name, and two drafts of the first, in other orders.
fn corrections(rng: &mut ChaCha8Rng) -> Files {
    let mut own = payments(rng);
    let (may_have_key, by_line) = (rng.random(), rng.random_bool(0.7));
    // One transfer would make one credit of the two.
    own.extend(own.choose(rng).copied().filter(|_| by_line));
    let other = |&(from, to, amount): &Payment| {
        (
            AccountId { member: 15, ..from },
            AccountId { member: to.member + u64::from(LINES), ..to },
            amount,
        )
    };
    let others = Vec::from_iter(own[..2].iter().map(other));
    let mut plans = vec![plan("pay.csv", &own, by_line), plan("pay.csv", &others, rng.random())];
    for _ in 0..2 {
        let mut draft = own.clone();
        draft.shuffle(rng);
        draft.truncate(rng.random_range(2..=draft.len()));
        let bad = rng.random_range(0..draft.len());
        draft[bad].1.member = 63;
        plans.push(plan("pay.csv", &draft, by_line));
    }
    Files { payments: [own, others].concat(), plans, complete: 2, may_have_key, has_all_keys: true }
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
