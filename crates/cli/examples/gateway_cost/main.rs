//! What a gateway adds to the Rust client.
//!
//! ```sh
//! cargo build --release --bin tallyport --example gateway_cost
//! target/release/examples/gateway_cost --rate 10000 --seconds 15 --seed 1 --ways http1,http2,batches
//! ```
//!
//! The same transfers of one cooperative go to a fresh network of four shards for each way: through
//! the client, or through `tallyport gateway` singly or in batches. The loop is open: each goes out when it
//! is due, and its latency counts from then. Every one must commit, and every balance come out right.
//! One that is refused is tried again, and the pause counts.

mod http;
mod probe;

use std::{collections::BTreeMap, env, path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};
use futures::future::try_join_all;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tallyport::{
    folder::{NetworkFolder, Size},
    local::LocalNetwork,
    ports::Ports,
};
use tallyport_client::{Client, Config, Error};
use tallyport_protocol::{AccountId, Action, Amount, CooperativeId, Leg, Outcome, Transfer};
use tokio::time::{Instant, sleep, sleep_until};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PAYER: CooperativeId = CooperativeId(1);

/// Transfers that are due before this are checked, and not timed.
const WARM_UP: Duration = Duration::from_secs(2);

/// What the gateway asks of a caller that it has no room for.
const REFUSAL_PAUSE: Duration = Duration::from_secs(1);

#[derive(Parser)]
struct Args {
    /// Transfers a second
    #[arg(long, default_value_t = 10_000.0)]
    rate: f64,
    #[arg(long, default_value_t = 15)]
    seconds: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, value_delimiter = ',', default_value = "client,http1,http2,batches")]
    ways: Vec<Way>,
}

#[derive(Clone, Copy)]
struct Payment {
    number: usize,
    due: Duration,
    from: AccountId,
    to: AccountId,
    amount: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Way {
    Client,
    /// A connection for each transfer under way
    Http1,
    /// A few connections
    Http2,
    /// Over HTTP/2, with all that has come due in 10 ms
    Batches,
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let args = Args::parse();
    let binary = env::current_exe()?.with_file_name("../tallyport");
    let payments = payments(&args);
    // Each finds the disk as the one before left it.
    let mut ways = args.ways.clone();
    ways.rotate_left(args.seed as usize % args.ways.len());
    for way in ways {
        println!("{way:?}");
        let mut latencies = measure(way, &binary, &payments).await?;
        latencies.sort_unstable();
        let at = |share: f64| latencies[((latencies.len() - 1) as f64 * share) as usize];
        let (rate, [p50, p99, p999, max]) =
            (latencies.len() as u64 / args.seconds, [0.5, 0.99, 0.999, 1.0].map(at));
        println!(
            "  {rate} committed/s, p50 {p50:.1?}, p99 {p99:.1?}, p99.9 {p999:.1?}, max {max:.1?}"
        );
    }
    Ok(())
}

/// Poisson arrivals. Seven in ten stay on the payer's shard.
fn payments(args: &Args) -> Vec<Payment> {
    let (mut rng, size) = (StdRng::seed_from_u64(args.seed), Size::default());
    let (mut payments, mut due) = (Vec::new(), Duration::ZERO);
    while due < WARM_UP + Duration::from_secs(args.seconds) {
        let payee = if rng.random_bool(0.7) { [1, 5, 9] } else { [2, 3, 4] };
        let mut member = || rng.random_range(0..size.accounts_per_cooperative);
        let (from, to) = (AccountId::new(PAYER.0, u64::from(member())), member());
        let to = AccountId::new(payee[rng.random_range(0..payee.len())], u64::from(to));
        if from != to {
            let (number, amount) = (payments.len(), rng.random_range(1..=100));
            payments.push(Payment { number, due, from, to, amount });
            due += Duration::from_secs_f64(-(1.0 - rng.random::<f64>()).ln() / args.rate);
        }
    }
    payments
}

async fn measure(way: Way, binary: &Path, payments: &[Payment]) -> Result<Vec<Duration>> {
    let (size, scratch) = (Size::default(), tempfile::tempdir_in(".")?);
    let ports = Ports::reserve(size.replicas())?;
    let folder = NetworkFolder::create(scratch.path(), &size, ports.first())?;
    let local = LocalNetwork::start(binary, &folder)?;
    local.wait_ready(Duration::from_secs(60), |_| ()).await?;
    let connect = |keys| Client::connect(folder.network().clone(), keys, Config::default());
    let probe = probe::Probe::start(scratch.path())?;
    let latencies = match way {
        Way::Client => {
            let client = connect(folder.credentials_of([PAYER])?)?;
            play(payments, |payment| pay(client.clone(), payment)).await?
        }
        Way::Http1 | Way::Http2 | Way::Batches => {
            let gateway = Arc::new(http::Gateway::start(binary, &folder, way).await?);
            let latencies = play(payments, |payment| gateway.clone().pay(payment)).await?;
            gateway.print_costs(payments.len()).await?;
            latencies
        }
    };
    probe.print()?;
    check_balances(&connect(folder.auditor_credentials()?)?, payments).await?;
    Ok(latencies)
}

async fn play<F>(payments: &[Payment], pay: impl Fn(Payment) -> F) -> Result<Vec<Duration>>
where
    F: Future<Output = Result<()>> + Send + 'static,
{
    let (began, mut calls) = (Instant::now(), Vec::with_capacity(payments.len()));
    for &payment in payments {
        let due = began + payment.due;
        if Instant::now() < due {
            sleep_until(due).await;
        }
        let paid = pay(payment);
        calls.push(tokio::spawn(async move { paid.await.map(|()| due.elapsed()) }));
    }
    let mut latencies = Vec::new();
    for (call, payment) in calls.into_iter().zip(payments) {
        let latency = call.await?.with_context(|| format!("transfer {}", payment.number))?;
        latencies.extend((payment.due >= WARM_UP).then_some(latency));
    }
    Ok(latencies)
}

async fn pay(client: Client, Payment { number, from, to, amount, .. }: Payment) -> Result<()> {
    let [debits, credits] = [from, to].map(|account| vec![Leg { account, amount: Amount(amount) }]);
    let transfer = Transfer {
        debits: debits.into(),
        credits: credits.into(),
        reference: format!("invoice {number}"),
        ..Default::default()
    };
    let signed = client.sign(Action::Transfer(transfer))?;
    let outcome = loop {
        match client.submit(signed.clone()).await {
            Err(Error::Refused | Error::Unknown { .. } | Error::InFlight { .. }) => {
                sleep(REFUSAL_PAUSE).await
            }
            decided => break decided?.outcome(),
        }
    };
    ensure!(outcome == Outcome::Committed, "{outcome:?}");
    Ok(())
}

async fn check_balances(auditor: &Client, payments: &[Payment]) -> Result<()> {
    let (mut expected, opening) = (BTreeMap::new(), Size::default().opening_balance);
    for Payment { from, to, amount, .. } in payments {
        *expected.entry(*from).or_insert(opening) -= amount;
        *expected.entry(*to).or_insert(opening) += amount;
    }
    // This client has seen none of the transfers, so give every replica time to have the last.
    sleep(Duration::from_secs(1)).await;
    for some in Vec::from_iter(expected).chunks(500) {
        let found = try_join_all(some.iter().map(|&(account, _)| auditor.balance(account))).await?;
        for ((account, expected), found) in some.iter().zip(found) {
            let found = found.account.balance.0;
            ensure!(found == *expected, "{account} has {found}, and should have {expected}");
        }
    }
    Ok(())
}
