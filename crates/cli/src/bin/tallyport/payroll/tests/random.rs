//! Payrolls at random: files that are edited, sorted, copied and run in both modes, on several machines
//! at once, with kills, wrong clocks and [faults](super::world). No payee is paid twice, what is paid fits one
//! file, no decline hides an earlier request or is tried again unasked, every report agrees with the ledger, and once the
//! faults are over some file can be finished.
//!
//! | Files | Have |
//! |---|---|
//! | `edits` | One line for each payee, which is the same in every file that has it |
//! | `corrections` | A bad line that is corrected, a line that is due twice, and two employers with one name |
//! | `other_payers` | Other payers in each, of any cooperative |
//! | `rivals` | Their own payees for some lines |
//! | `equal_lines` | Some of one payee's equal lines, which differ in their payers or end-to-end ids |
//!
//! `PAYROLL_SEEDS=1000..6000 cargo test --workspace --bin tallyport payroll` runs other seeds.

use std::{cell::Cell, env, ops::Range, time::Duration};

use futures::future::join_all;
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;
use tallyport_protocol::{AccountChange, AccountId, Amount, CooperativeId, ShardId};
use tokio::time::{sleep, timeout};

use super::{
    File, Office, Payment, correction,
    world::{COOPERATIVES, World},
};
use crate::payroll::plan::LIFETIME_MS;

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
fn what_is_paid_fits_one_file_though_each_has_its_own_version_of_a_line() {
    assert_every_seed_holds(rivals, |_| {});
    assert_every_seed_holds(rivals, |world| world.has_lapses = true);
}

#[test]
fn no_payee_is_paid_twice_while_the_ledger_drops_the_payrolls_keys() {
    for draw in [edits, rivals] {
        let sweeps = assert_every_seed_holds(|rng| Files { is_old: true, ..draw(rng) }, |_| {});
        assert!(sweeps > 0, "no key was ever dropped");
    }
}

#[test]
fn no_payee_is_paid_twice_whoever_pays() {
    assert_every_seed_holds(other_payers, |world| world.has_lapses = true);
}

#[test]
fn each_payee_is_paid_once_though_clients_cancel_attempts() {
    for draw in [edits, corrections, other_payers, rivals] {
        assert_every_seed_holds(draw, |world| {
            (world.has_lapses, world.has_cancellations) = (true, true)
        });
    }
}

#[test]
fn each_of_several_equal_lines_is_paid_once_by_its_own_payer_and_with_its_own_id() {
    assert_every_seed_holds(equal_lines, |_| {});
    assert_every_seed_holds(equal_lines, |world| {
        (world.has_lapses, world.has_cancellations) = (true, true)
    });
}

#[test]
fn a_run_reports_nothing_that_a_resume_has_undone() {
    for draw in [corrections, equal_lines] {
        assert_every_seed_holds(|rng| Files { resumes: 3, ..draw(rng) }, |_| {});
    }
}

/// A file with four equal lines and one other, and two that have some of them.
fn equal_lines(rng: &mut ChaCha8Rng) -> Files {
    let (_, payee, amount) = payments(rng)[0];
    let (has_ids, first) = (rng.random_bool(0.6), rng.random_range(6..12));
    let mut all = Vec::from_iter((0..4).map(|it| {
        let payer = AccountId::new(0, first + if has_ids { rng.random_range(0..2) } else { it });
        let id = if has_ids { rng.random::<u32>().to_string() } else { String::new() };
        ((payer, payee, amount), id)
    }));
    all.push((
        (all[0].0.0, AccountId::new(rng.random_range(0..COOPERATIVES), 2), amount),
        String::new(),
    ));
    let payments = Vec::from_iter(all.iter().map(|it| it.0));
    let version = |size| {
        all.shuffle(rng);
        let (lines, ids): (Vec<_>, _) = all[..size].iter().cloned().unzip();
        File { ids, ..file(payments[0].0, &lines, true) }
    };
    let files = [5, 3, 2].map(version).into();
    Files { payments, files, complete: 1, are_distinct: true, ..Files::default() }
}

/// Three files that differ in their order and their payers.
fn other_payers(rng: &mut ChaCha8Rng) -> Files {
    let (mut payments, by_line) = (payments(rng), rng.random_bool(0.7));
    payments.extend(payments.choose(rng).copied().filter(|_| by_line));
    let version = |_| {
        let mut lines = payments.clone();
        lines.shuffle(rng);
        let payers = [(); 2].map(|()| CooperativeId(rng.random_range(0..COOPERATIVES)));
        lines.iter_mut().for_each(|line| line.0.cooperative = *payers.choose(rng).unwrap());
        file(payments[0].0, &lines, by_line)
    };
    let files = (0..3).map(version).collect();
    Files { payments, files, complete: 3, ..Files::default() }
}

fn edits(rng: &mut ChaCha8Rng) -> Files {
    let (payments, are_copies) = (payments(rng), rng.random_bool(0.4));
    Files { files: versions(rng, &payments, are_copies), payments, complete: 0, ..Files::default() }
}

/// Three files, each of which has the first line as the others do, and may have its own payee in any other.
fn rivals(rng: &mut ChaCha8Rng) -> Files {
    let (first, by_line) = (payments(rng), rng.random_bool(0.8));
    let version = |number: u64| {
        let mut lines = first[..3].to_vec();
        for line in lines[1..].iter_mut().filter(|_| rng.random()) {
            line.1.member += 3 * number;
        }
        file(first[0].0, &lines, by_line)
    };
    let files = Vec::from_iter((0..3).map(version));
    let mut payments = Vec::from_iter(files.iter().flat_map(|it| it.lines.clone()));
    payments.sort_by_key(|it| it.1);
    payments.dedup_by_key(|it| it.1);
    Files { payments, files, complete: 0, ..Files::default() }
}

#[derive(Default)]
struct Files {
    payments: Vec<Payment>,
    files: Vec<File>,
    /// So many of the first files lack nothing that another can pay, and so can always be finished.
    complete: usize,
    /// Whether the payroll's time runs out during the story.
    is_old: bool,
    /// Whether each of the first file's transfers is due once, and no file has any other. Runs then overlap more,
    /// and some payers' requests are slow.
    are_distinct: bool,
    /// How often the shards are resumed from a backup.
    resumes: usize,
}

/// Every transfer needs a payer at the employer's cooperative. So where one has none, its first payer
/// is given an account there.
fn file(employer: AccountId, lines: &[Payment], by_line: bool) -> File {
    let (mut lines, own) = (lines.to_vec(), employer.cooperative);
    let size = if by_line { 1 } else { lines.len() };
    for transfer in lines.chunks_mut(size) {
        if transfer.iter().all(|it| it.0.cooperative != own) {
            let AccountId { cooperative, member } = transfer[0].0;
            let member = if member == 0 { 11 + u64::from(cooperative.0) } else { member };
            transfer[0].0 = AccountId { cooperative: own, member };
        }
    }
    File { employer, lines, ids: Vec::new(), by_line, unpaid: None }
}

/// Returns in how many seeds the ledger has dropped keys.
fn assert_every_seed_holds(
    draw: impl Fn(&mut ChaCha8Rng) -> Files,
    prepare: fn(&mut World),
) -> usize {
    let seeds = env::var("PAYROLL_SEEDS").map_or(SEEDS, |text| {
        let (first, end) = text.split_once("..").expect("a range such as 0..100");
        first.parse().unwrap()..end.parse().unwrap()
    });
    let sweeps = Cell::new(0);
    let failures = Vec::from_iter(seeds.filter_map(|seed| {
        let played = simulate(play(seed, &draw, prepare, &sweeps));
        played.err().map(|failure| format!("seed {seed}: {failure}"))
    }));
    assert!(failures.is_empty(), "{} seeds failed:\n{}", failures.len(), failures.join("\n"));
    sweeps.get()
}

/// Runs a future in a time of its own, which passes whenever all are waiting.
fn simulate<T>(future: impl Future<Output = T>) -> T {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_time().start_paused(true).build().unwrap().block_on(future)
}

async fn play(
    seed: u64,
    draw: impl Fn(&mut ChaCha8Rng) -> Files,
    prepare: fn(&mut World),
    sweeps: &Cell<usize>,
) -> Result<(), String> {
    let (mut world, mut rng) = (World::new(seed), ChaCha8Rng::seed_from_u64(!seed));
    prepare(&mut world);
    let Files { payments, files, complete, is_old, are_distinct, resumes } = draw(&mut rng);
    let mut office = Office { takes_advice: true, ..Office::new(&world) };
    if is_old {
        office.date_ms -= LIFETIME_MS - rng.random_range(0..100_000);
        world.network.shards().for_each(|it| world.stir(it, Duration::from_secs(130)));
    }

    let mut start = Duration::ZERO;
    let gaps_ms: &[u64] =
        if are_distinct { &[3_000, 6_000] } else { &[50, 2_000, 30_000, 100_000] };
    for line in payments.iter().filter(|_| are_distinct) {
        world.delays.borrow_mut().insert(line.0, pick(&mut rng, &[1_000, 12_000]));
    }
    let runs = Vec::from_iter((0..RUNS).map(|_| {
        start += pick(&mut rng, gaps_ms);
        let skew_ms = if rng.random_bool(0.2) { rng.random_range(-25_000..25_000) } else { 0 };
        let run = office.run_with(files.choose(&mut rng).unwrap(), skew_ms, rng.random());
        let (start, life) = (start, pick(&mut rng, &[3_000, 20_000, 200_000, 200_000]));
        async move {
            sleep(start).await;
            _ = timeout(life, run).await;
        }
    }));
    // One file is also run whenever a shard seems to be back.
    let watched = files.choose(&mut rng).unwrap();
    let watch = async {
        loop {
            world.await_stutter().await;
            office.run(watched).await;
        }
    };
    let spells =
        Vec::from_iter((0..resumes).map(|_| {
            [&[30_000][..], &[10_000], &[1_000, 5_000, 50_000]].map(|it| pick(&mut rng, it))
        }));
    let losses = async {
        for [patience, late, lost] in spells {
            // Most backups are made while a run is paying, and waits for one line.
            _ = timeout(patience, world.keep_back_a_transfer(late)).await;
            let backup = world.back_up();
            sleep(lost).await;
            world.resume(backup);
            // Those may be undone too.
            drop((office.declines.take(), office.standing.take()));
        }
    };
    let story = async {
        let watch = timeout(start + Duration::from_secs(150), watch);
        _ = tokio::join!(join_all(runs), watch, losses, meddle(&world, &mut rng, payments[0].1));
        world.end_faults();
        world.delays.take();
        world.change(payments[0].1, AccountChange::Unfreeze);
        // By then all that was kept back has come.
        sleep(Duration::from_secs(200)).await;
        let mut finished = Vec::new();
        for (number, file) in files.iter().enumerate() {
            if office.run(file).await {
                finished.push(file);
                let too_much = correction(file, 1_000).plan(office.date_ms);
                if office.admits(&too_much).await {
                    return Err(format!("file {number} took a figure that was never owed"));
                }
            } else if number < complete {
                return Err(format!("file {number} could not be finished"));
            }
        }
        Ok(finished)
    };
    let finished = world.during(story).await?;

    if let Some(lie) = office.lies.borrow().first() {
        return Err((*lie).to_owned());
    }
    for line in files[0].plan(0).lines.iter().filter(|_| are_distinct) {
        let made = world.transfers_to(line.transfer.credits[0].account);
        let times = made.iter().filter(|&it| *it == line.transfer).count();
        if times != 1 {
            return Err(format!("one of several equal lines was paid {times} times"));
        }
    }
    for &(_, payee, _) in &payments {
        let credits = world.credits(payee);
        let times = |file: &File| file.times(payee);
        let least = finished.iter().copied().map(times).max().unwrap_or(0);
        let most = payments.iter().filter(|it| it.1 == payee).count();
        if !(least..=most).contains(&credits.len()) {
            return Err(format!("{payee} was paid {} times: {credits:?}", credits.len()));
        }
    }
    for employer in files.iter().map(|it| it.employer) {
        let own = || files.iter().filter(|it| it.employer == employer);
        let payees = || own().flat_map(|it| &it.lines).map(|it| it.1);
        if !own().any(|file| payees().all(|it| world.credits(it).len() <= file.times(it))) {
            return Err(format!("what {employer} has paid fits none of its files"));
        }
    }
    sweeps.update(|it| it + usize::from(world.has_swept(files[0].employer.cooperative)));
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
    if finished.is_empty() && !is_old {
        Err("no file could be finished".to_owned())
    } else {
        Ok(())
    }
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
fn versions(rng: &mut ChaCha8Rng, payments: &[Payment], are_copies: bool) -> Vec<File> {
    let (mut lines, mut by_line) = (payments[..rng.random_range(1..=4)].to_vec(), rng.random());
    let next = |number| {
        match rng.random_range(0..if are_copies { 3 } else { 6 }) {
            _ if number == 0 => {}
            0 => {}
            1 => by_line ^= true,
            2 => lines.shuffle(rng),
            3 if lines.len() > 1 => _ = lines.remove(rng.random_range(0..lines.len())),
            // One cooperative's lines go.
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
        file(payments[0].0, &lines, by_line)
    };
    (0..3).map(next).collect()
}

/// A whole file, another employer's of that name, and two drafts of the first, in other orders.
fn corrections(rng: &mut ChaCha8Rng) -> Files {
    let mut own = payments(rng);
    let by_line = rng.random_bool(0.7);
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
    let mut files = vec![file(own[0].0, &own, by_line), file(others[0].0, &others, rng.random())];
    for _ in 0..2 {
        let mut draft = own.clone();
        draft.shuffle(rng);
        draft.truncate(rng.random_range(2..=draft.len()));
        let bad = rng.random_range(0..draft.len());
        draft[bad].1.member = 63;
        files.push(file(own[0].0, &draft, by_line));
    }
    Files { payments: [own, others].concat(), files, complete: 2, ..Files::default() }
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
