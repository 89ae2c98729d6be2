//! How much one gateway carries, and what that costs it.
//!
//! ```sh
//! cargo build --release --bin tallyport --example gateway_cost
//! target/release/examples/gateway_cost --rates 30000,60000 --ways http1,http2,batches
//! ```
//!
//! For each way and rate, one cooperative pays through its gateway into a fresh network of four shards. The loop
//! is open: each transfer goes out when it is due, and its latency counts from then. One that is refused is not
//! repeated. Every other must commit, and every balance must come out right.
//!
//! It uses only commands and routes, so `--binary` may be of another version.

mod caller;
mod network;

use std::{collections::BTreeMap, env, path::PathBuf, rc::Rc, thread, time::Duration};

use anyhow::{Result, ensure};
use clap::{Parser, ValueEnum};
use futures::future::try_join_all;
use procfs::{Current, LoadAverage};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tallyport_protocol::AccountId;
use tokio::{
    runtime,
    task::{LocalSet, spawn_local},
    time::{Instant, sleep_until},
};

use self::{
    caller::Caller,
    network::{Gateway, MEMBERS, Network, OPENING_BALANCE},
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PAYER: u32 = 1;

/// Transfers that are due before this are checked, and not timed.
const WARM_UP: Duration = Duration::from_secs(2);

/// What one thread of callers sends in a second.
const RATE_PER_THREAD: u32 = 10_000;

#[derive(Parser)]
struct Args {
    /// Transfers a second
    #[arg(long, value_delimiter = ',', default_value = "10000")]
    rates: Vec<u32>,
    #[arg(long, value_delimiter = ',', default_value = "http1,http2,batches")]
    ways: Vec<Way>,
    #[arg(long, default_value_t = 15)]
    seconds: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The `tallyport` to test [default: this build's]
    #[arg(long)]
    binary: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Way {
    /// A connection for each transfer under way
    Http1,
    /// A few connections
    Http2,
    /// Over HTTP/2, with all that has come due at a thread in 10 ms
    Batches,
}

#[derive(Clone, Copy)]
struct Payment {
    number: usize,
    due: Duration,
    from: AccountId,
    to: AccountId,
    amount: u64,
}

fn main() -> Result<()> {
    let Args { rates, ways, seconds, seed, binary } = Args::parse();
    let binary = binary.unwrap_or(env::current_exe()?.with_file_name("../tallyport"));
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    for (way, rate) in ways.into_iter().flat_map(|way| rates.iter().map(move |&it| (way, it))) {
        let (network, payments) = (Network::start(&binary)?, payments(rate, seconds, seed));
        let gateway = network.gateway(PAYER)?;
        let committed = play(&gateway, way, rate.div_ceil(RATE_PER_THREAD) as usize, &payments)?;
        let (costs, load) = (gateway.costs(committed.len())?, LoadAverage::current()?.one);
        check_balances(&network, gateway, &payments, &committed)?;

        let offered = payments.iter().filter(|it| it.due >= WARM_UP).count();
        let timed = committed.iter().filter(|(payment, _)| payment.due >= WARM_UP);
        let mut waits = Vec::from_iter(timed.map(|&(_, wait)| wait));
        waits.sort_unstable();
        let at = |share| waits.get(waits.len().saturating_sub(1) * share / 100).copied();
        let [p50, p99, max] = [50, 99, 100].map(|share| at(share).unwrap_or_default().as_millis());
        println!(
            "{way:?} {rate}: {}/s committed within 1 s, refused {:.2}%, commits' ms {p50}/{p99}/{max}, {costs}, load {load}",
            waits.partition_point(|wait| wait.as_secs() < 1) as u64 / seconds,
            100.0 - 100.0 * waits.len() as f64 / offered as f64,
        );
    }
    Ok(())
}

/// Poisson arrivals. Seven in ten stay on the payer's shard, and a tenth of each side is one account.
fn payments(rate: u32, seconds: u64, seed: u64) -> Vec<Payment> {
    let mut rng = StdRng::seed_from_u64(seed);
    let (mut payments, mut due) = (Vec::new(), Duration::ZERO);
    while due < WARM_UP + Duration::from_secs(seconds) {
        let payee = if rng.random_bool(0.7) { [1, 5, 9] } else { [2, 3, 4] };
        let mut member = || (rng.random::<f64>().powi(3) * f64::from(MEMBERS)) as _;
        let (from, to) = (AccountId::new(PAYER, member()), member());
        let to = AccountId::new(payee[rng.random_range(0..payee.len())], to);
        if from != to {
            let (number, amount) = (payments.len(), rng.random_range(1..=100));
            payments.push(Payment { number, due, from, to, amount });
            due += Duration::from_secs_f64(-(1.0 - rng.random::<f64>()).ln() / f64::from(rate));
        }
    }
    payments
}

/// Returns the payments that committed, with their waits.
fn play(
    gateway: &Gateway,
    way: Way,
    threads: usize,
    payments: &[Payment],
) -> Result<Vec<(Payment, Duration)>> {
    block_on(Caller::connect(gateway, Way::Http1, 1))?;
    let began = Instant::now() + Duration::from_millis(500);
    let play_share = async |share| {
        let (caller, mut calls) = (Caller::connect(gateway, way, threads).await?, Vec::new());
        for &payment in payments.iter().skip(share).step_by(threads) {
            let due = began + payment.due;
            if Instant::now() < due {
                sleep_until(due).await;
            }
            // A task keeps the room of its future until it is joined, and a box is small.
            let paid = Box::pin(Rc::clone(&caller).pay(payment));
            let timed = move |is_paid: bool| is_paid.then(|| (payment, due.elapsed()));
            calls.push(spawn_local(async move { paid.await.map(timed) }));
        }
        let mut committed = Vec::new();
        for call in calls {
            committed.extend(call.await??);
        }
        Ok(committed)
    };
    thread::scope(|scope| {
        let start = |share| scope.spawn(move || block_on(play_share(share)));
        let shares = Vec::from_iter((0..threads).map(start)).into_iter();
        let shares = shares.map(|share| share.join().expect("it does not panic"));
        Ok(shares.collect::<Result<Vec<_>>>()?.concat())
    })
}

fn check_balances(
    network: &Network,
    payer: Gateway,
    offered: &[Payment],
    committed: &[(Payment, Duration)],
) -> Result<()> {
    let mut expected = BTreeMap::new();
    expected.extend(offered.iter().flat_map(|it| [it.from, it.to]).map(|it| (it, OPENING_BALANCE)));
    for (Payment { from, to, amount, .. }, _) in committed {
        expected.entry(*from).and_modify(|balance| *balance -= amount);
        expected.entry(*to).and_modify(|balance| *balance += amount);
    }
    drop(payer);
    for own in Vec::from_iter(expected).chunk_by(|a, b| a.0.cooperative == b.0.cooperative) {
        let gateway = network.gateway(own[0].0.cooperative.0)?;
        block_on(async {
            let caller = Caller::connect(&gateway, Way::Http1, 1).await?;
            for some in own.chunks(100) {
                let found = try_join_all(some.iter().map(|it| caller.balance(it.0))).await?;
                for ((account, due), found) in some.iter().zip(found) {
                    ensure!(found == *due, "{account} has {found}, and should have {due}");
                }
            }
            Ok(())
        })?;
    }
    Ok(())
}

fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    LocalSet::new().block_on(&runtime::Builder::new_current_thread().enable_all().build()?, work)
}
