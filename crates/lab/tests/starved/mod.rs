//! Real processes that are left one core, beside many busy threads.

use std::{
    hint::spin_loop,
    io::{BufRead, BufReader},
    process::{Child, Command, Stdio},
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread::{self, JoinHandle, sleep},
    time::{Duration, Instant},
};

use procfs::process::{Process, all_processes};
use rand::{RngExt, SeedableRng, seq::index::sample};
use rand_chacha::ChaCha8Rng;
use rustix::{
    process::{Pid, Signal, getpriority_process, kill_process, setpriority_process},
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};
use tallyport_known_issue::known_issue;
use tallyport_lab::{
    evidence::Evidence,
    history::{Outcome, Record},
    size::{Account, Size},
    trace::{Action, Operation, Trace, Transfer},
};
use tallyport_protocol::PROMISE;
use tempfile::TempDir;

/// A run of the lab, whose processes a test can starve. There is one at a time.
struct Run {
    lab: Child,
    began: Instant,
    replicas: Vec<Process>,
    gateways: Vec<Process>,
    folder: TempDir,
    _turn: MutexGuard<'static, ()>,
}

impl Run {
    /// Returns once it is playing.
    fn start(folder: TempDir, arguments: &str) -> Self {
        static TURN: Mutex<()> = Mutex::new(());
        let _turn = TURN.lock().unwrap_or_else(PoisonError::into_inner);
        let mut command = Command::new(env!("CARGO_BIN_EXE_tallyport-lab"));
        let usual = "run --out out --seed 1 --gateways --receipts 50";
        command.current_dir(&folder).args(usual.split(' ').chain(arguments.split(' ')));
        let mut lab = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(lab.stderr.take().unwrap()).lines().map_while(Result::ok);
        let is_playing = lines.any(|line| line.starts_with("playing"));
        thread::spawn(|| lines.for_each(drop));

        let is_child = |it: &Process| it.stat().is_ok_and(|it| it.ppid == lab.id() as i32);
        let is_gateway = |it: &Process| it.cmdline().is_ok_and(|it| it.contains(&"gateway".into()));
        let (gateways, replicas) =
            all_processes().unwrap().flatten().filter(is_child).partition(is_gateway);
        let run = Self { lab, began: Instant::now(), replicas, gateways, folder, _turn };
        assert!(is_playing, "the lab did not start");
        hold(&[Process::new(run.lab.id() as i32).unwrap()], &cores().1);
        run
    }

    fn until(&self, second: u64) {
        sleep(Duration::from_secs(second).saturating_sub(self.began.elapsed()));
    }

    /// Waits for the lab, and checks that each transfer which passes `counts` ended within 10 s.
    #[track_caller]
    fn assert_in_time(mut self, counts: impl Fn(&Record) -> bool) {
        while self.lab.try_wait().unwrap().is_none() {
            assert!(self.began.elapsed() < Duration::from_secs(60), "the run does not end");
            sleep(Duration::from_millis(100));
        }
        let Evidence { trace, mut history, .. } =
            Evidence::read(&self.folder.path().join("out")).unwrap();
        history.retain(|it| trace.transfer(it.op).is_some() && counts(it));
        let wait = |it: &Record| Duration::from_micros(it.done_us - it.sent_us);
        let is_late = |it: &&Record| it.outcome == Outcome::Unknown || wait(it) > PROMISE;
        let (late, all) = (history.iter().filter(is_late).count(), history.len());
        let longest = history.iter().map(wait).max().unwrap();
        println!("{late} of {all} were late, and the longest took {longest:.1?}");
        assert_eq!(late, 0);
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        if self.lab.try_wait().unwrap().is_none() {
            _ = kill_process(Pid::from_child(&self.lab), Signal::TERM);
            _ = self.lab.wait();
        }
    }
}

/// The core that is crowded, and the others, if there are any.
fn cores() -> (CpuSet, CpuSet) {
    let (mut crowded, mut others) = (CpuSet::new(), sched_getaffinity(None).unwrap());
    let first = (0..CpuSet::MAX_CPU).find(|&core| others.is_set(core)).unwrap();
    crowded.set(first);
    if others.count() > 1 {
        others.unset(first);
    }
    (crowded, others)
}

fn hold(processes: &[Process], cores: &CpuSet) {
    for thread in processes.iter().flat_map(Process::tasks).flatten().flatten() {
        _ = sched_setaffinity(Pid::from_raw(thread.tid), cores);
    }
}

/// Busy threads on the crowded core, with the priority of the lab's replicas, until this is dropped.
struct Crowd(Arc<AtomicBool>, Vec<JoinHandle<()>>);

impl Crowd {
    fn of(threads: usize) -> Self {
        let (is_over, (crowded, _)) = (Arc::<AtomicBool>::default(), cores());
        let spin = |_| {
            let is_over = is_over.clone();
            thread::spawn(move || {
                sched_setaffinity(None, &crowded).unwrap();
                setpriority_process(None, getpriority_process(None).unwrap() + 10).unwrap();
                while !is_over.load(Relaxed) {
                    spin_loop();
                }
            })
        };
        let threads = (0..threads).map(spin).collect();
        Self(is_over, threads)
    }
}

impl Drop for Crowd {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
        self.1.drain(..).for_each(|thread| _ = thread.join());
    }
}

fn was_sent(record: &Record) -> bool {
    record.outcome != Outcome::Refused
}

/// 1,000 transfers a second for 12 s. From 3 s to 11 s, also 800 payrolls a second of 250 payees.
fn payrolls() -> Trace {
    const HALF: u32 = 10_000;
    let size = Size {
        shards: 5,
        cooperatives: 10,
        accounts_per_cooperative: 2 * HALF,
        opening_balance: 1_000_000,
    };
    let (mut trace, mut rng) = (Trace::new(size).unwrap(), ChaCha8Rng::seed_from_u64(1));
    let singles = (0..12_000_000).step_by(1_000).map(|at_us| (at_us, 1));
    let payrolls = (3_000_000..11_000_000).step_by(1_250).map(|at_us| (at_us, 250));
    let mut due = Vec::from_iter(singles.chain(payrolls));
    due.sort_unstable();
    for (at_us, payees) in due {
        let home = rng.random_range(0..size.cooperatives);
        let payer = Account { cooperative: home, member: u64::from(rng.random_range(0..HALF)) };
        let credits = sample(&mut rng, HALF as usize, payees).into_iter().map(|member| {
            let stays = payees == 1 && rng.random();
            let cooperative = if stays { home } else { rng.random_range(0..size.cooperatives) };
            (Account { cooperative, member: u64::from(HALF + member as u32) }, 1)
        });
        let transfer =
            Transfer { debits: [(payer, payees as u64)].into(), credits: credits.collect() };
        trace.push(Operation { at_us, action: Action::Transfer(transfer) }).unwrap();
    }
    trace
}

#[test]
#[known_issue(T2)]
fn payrolls_that_were_admitted_are_decided_in_time_though_the_replicas_are_then_starved() {
    let folder = tempfile::tempdir().unwrap();
    payrolls().write(&folder.path().join("trace.jsonl")).unwrap();
    let run = Run::start(folder, "--trace trace.jsonl");
    hold(&run.gateways, &cores().1);
    run.until(7);
    hold(&run.replicas, &cores().0);
    let crowd = Crowd::of(100);
    run.until(24);
    drop(crowd);
    hold(&run.replicas, &cores().1);
    run.assert_in_time(was_sent);
}

#[test]
#[known_issue(T16)]
fn transfers_are_decided_in_time_by_starved_replicas_of_which_two_in_each_shard_collude() {
    let size = "--shards 5 --cooperatives 10 --accounts-per-cooperative 20000";
    let load = "--workload lopsided --rate 2000 --seconds 14";
    let trouble = "--faults colluders --set round_trip_ms=20";
    let run = Run::start(tempfile::tempdir().unwrap(), &format!("{size} {load} {trouble}"));
    hold(&run.gateways, &cores().1);
    run.until(2);
    hold(&run.replicas, &cores().0);
    let crowd = Crowd::of(80);
    run.until(25);
    drop(crowd);
    hold(&run.replicas, &cores().1);
    run.assert_in_time(was_sent);
}

/// Eight gateways take 500 calls a second each.
#[test]
#[known_issue(T17)]
fn a_gateway_that_is_starved_for_14_s_answers_or_refuses_every_call_in_time() {
    let size = "--shards 1 --cooperatives 8 --accounts-per-cooperative 20000";
    let load = "--workload uniform --rate 4000 --seconds 20";
    let run = Run::start(tempfile::tempdir().unwrap(), &format!("{size} {load}"));
    hold(&run.replicas, &cores().1);
    run.until(3);
    hold(&run.gateways, &cores().0);
    let crowd = Crowd::of(80);
    run.until(17);
    drop(crowd);
    hold(&run.gateways, &sched_getaffinity(None).unwrap());
    run.assert_in_time(|_| true);
}

#[test]
#[known_issue(T33)]
fn gateways_and_replicas_that_share_too_little_cpu_answer_or_refuse_every_call_in_time() {
    let size = "--shards 4 --cooperatives 40 --accounts-per-cooperative 2000";
    let load = "--workload clearing --rate 6000 --seconds 10";
    let run = Run::start(tempfile::tempdir().unwrap(), &format!("{size} {load}"));
    hold(&run.replicas, &cores().0);
    hold(&run.gateways, &cores().0);
    run.until(16);
    hold(&run.replicas, &cores().1);
    hold(&run.gateways, &cores().1);
    run.assert_in_time(|_| true);
}
