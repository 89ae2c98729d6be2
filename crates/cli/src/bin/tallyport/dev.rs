//! `tallyport dev`: a whole network on this machine, one process per replica.
//!
//! Scripts wait for a line with the word "ready", so nothing before that line may contain it:
//! neither the folder's name nor the word "already".

use std::{
    convert::Infallible,
    env,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::ArgMatches;
use console::style;
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::{Value, json};
use tallyport::{
    archive,
    folder::{Genesis, NetworkFolder, Size},
    local::{Exit, LocalNetwork},
    ports,
};
use tallyport_protocol::{
    Network, REPLICAS, ShardId,
    format::{FIRST, NEWEST},
};
use tallyport_replica::default_monitor;
use tokio::signal::unix::{SignalKind, signal};

use crate::{
    answer::{Answer, Format, Verdict, keyword, warn},
    console::Running,
    gateway::{self, Gateways},
    interrupt::Interrupt,
    layout::{count, program, quoted},
    new_network::{NewNetwork, is_given},
    session::{DEFAULT_DIR, dir_flag},
};

/// Ample for 20 million accounts on a small machine.
const START_TIMEOUT: Duration = Duration::from_secs(600);

/// How often the folder is searched for a replica's successor.
const SUCCESSOR_POLL: Duration = Duration::from_millis(200);

const USUAL_PORT: u16 = 7400;

#[derive(clap::Args)]
pub struct Args {
    /// The network's folder
    #[arg(long, default_value = DEFAULT_DIR)]
    dir: PathBuf,
    /// The first of the replicas' consecutive ports
    #[arg(long, value_name = "FIRST", default_value_t = USUAL_PORT)]
    port: u16,
    #[command(flatten)]
    network: NewNetwork,
    /// Where a new network keeps its history: a folder, s3://BUCKET/PREFIX, or a .toml file that
    /// describes a bucket [default: DIR/archive]
    #[arg(long, value_name = "LOCATION")]
    archive: Option<String>,
    /// Begin a new network in this format, to rehearse `amend format` [default: the newest]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(i64::from(FIRST)..=i64::from(NEWEST)))]
    in_format: Option<u32>,
    /// The console's port [default: 8300 if --port is 7400, or else any that is free]
    #[arg(long, value_name = "PORT")]
    console_port: Option<u16>,
    #[command(flatten)]
    gateways: gateway::DevArgs,
}

pub async fn run(args: Args, matches: &ArgMatches, format: Format) -> Result<Answer> {
    if args.network.dry_run {
        return dry_run(&args, matches);
    }
    let began = Instant::now();
    let mut interrupt = Interrupt::catch()?;
    let (folder, event, word) = if NetworkFolder::exists(&args.dir) {
        (reopen(&args, matches)?, "reopened", "Reopened")
    } else {
        (create(&args, matches).await?, "created", "Created")
    };
    tallyport::upgrade::ensure_upgraded(&folder).await?;
    let local = LocalNetwork::start(&env::current_exe()?, &folder)?;
    let is_usual = first_port(folder.network()) == Some(USUAL_PORT);
    let gateways = Gateways::start(&folder, &args.gateways, is_usual).await?;
    let console = Running::for_dev(&folder, args.console_port, is_usual)?;
    let json = json!({ "event": event, "network": folder.network().id() });
    say(format, format!("{word} a network of {}.", describe(&folder)), json);

    let failure = interrupt.unless_raised(serve(&local, &gateways, &console, began, format)).await;
    local.stop();
    Ok(match failure {
        Some(Err(error)) => Answer::error(Verdict::Negative, error),
        None => {
            let text = "\nStopped. The same command starts the network again, with nothing lost.";
            Answer::new(Verdict::Success, text, json!({ "event": "stopped" }))
        }
    })
}

fn dry_run(args: &Args, matches: &ArgMatches) -> Result<Answer> {
    let word = keyword(Verdict::Success, "Dry run");
    let answer = |text| Answer::new(Verdict::Success, text, json!({ "dry_run": true }));
    if NetworkFolder::exists(&args.dir) {
        let network = describe(&reopen(args, matches)?);
        return Ok(answer(format!("{word}  This would reopen a network of {network}.")));
    }
    let terms = args.network.terms(matches)?;
    let size = &args.network.size;
    let accounts = match args.network.opening.opening_csv {
        Some(_) => terms.listed,
        None => size.cooperatives as usize * size.accounts_per_cooperative as usize,
    };
    let exponent = terms.exponent;
    let total = Genesis::new(terms, args.port)?.network().genesis().total;
    let opens = count(accounts, "account");
    let text = format!(
        "{word}  This would open {opens}, with {} in all. Nothing was written.",
        exponent.show(total)
    );
    Ok(answer(text)
        .field("accounts", accounts)
        .field("total", total.0)
        .field("exponent", exponent.decimals()))
}

async fn create(args: &Args, matches: &ArgMatches) -> Result<NetworkFolder> {
    let genesis = Genesis::new(args.network.terms(matches)?, args.port)?;
    let genesis = genesis.in_format(args.in_format.unwrap_or(NEWEST))?;
    ports::check(genesis.network()).context("choose other ports with --port")?;
    if let Some(location) = &args.archive {
        archive::try_out(location).await?;
    }
    let progress = ProgressBar::new_spinner().with_message("Making keys and folders");
    progress.enable_steady_tick(Duration::from_millis(100));
    let folder = genesis.write_and(&args.dir, |folder| {
        args.archive.iter().try_for_each(|location| archive::choose(folder, location))
    });
    progress.finish_and_clear();
    folder
}

/// Opens the folder, provided that every flag given agrees with it.
fn reopen(args: &Args, matches: &ArgMatches) -> Result<NetworkFolder> {
    let folder = NetworkFolder::open(&args.dir)?;
    let (network, asked, size) = (folder.network(), &args.network.size, folder.size());
    let accounts = size.map(|size| size.accounts_per_cooperative.into());
    let cooperatives = network.first().manifest().cooperatives.len() as u64;
    let retention_days = args.network.retention_days.unwrap_or_default();
    let flags: [(&str, u64, Option<u64>); _] = [
        ("shards", asked.shards.into(), Some(network.first().shards().len() as u64)),
        ("cooperatives", asked.cooperatives.into(), Some(cooperatives)),
        ("accounts_per_cooperative", asked.accounts_per_cooperative.into(), accounts),
        ("opening_balance", asked.opening_balance, size.map(|size| size.opening_balance)),
        (
            "retention_days",
            retention_days.into(),
            Some(network.first().rules().retention_days.into()),
        ),
        ("port", args.port.into(), first_port(network).map(u64::from)),
    ];
    let dir = args.dir.display();
    let remedy = "leave the flag out, or choose another --dir";
    for (name, asked, actual) in flags {
        let flag = format!("--{}", name.replace('_', "-"));
        let made = actual.map_or("--opening-csv".to_owned(), |actual| format!("{flag} {actual}"));
        ensure!(
            !is_given(matches, name) || actual == Some(asked),
            "the network in {dir} was made with {made}, not {flag} {asked}: {remedy}"
        );
    }
    if let Some(location) = &args.archive {
        ensure!(
            archive::is_chosen(&folder, location)?,
            "the network in {dir} does not keep its history in {}: {remedy}",
            tallyport_archive::Location::of(location)
        );
    }
    ensure!(
        !args.network.successor || network.manifest().successor,
        "the network in {dir} was made without --successor: {remedy}"
    );
    ensure!(
        args.network.currency.is_none() || args.network.currency == network.bylaws().currency,
        "the network in {dir} does not have that currency: {remedy}"
    );
    ensure!(
        args.network.exponent.is_none_or(|it| it == network.exponent()),
        "the network in {dir} has {} decimals: {remedy}",
        network.exponent()
    );
    let opening = &network.genesis().opening;
    if let Some(books) = args.network.opening.read(network.exponent(), Some(opening))? {
        ensure!(
            books.balances.opening() == *opening,
            "the network in {dir} did not open with the balances in that file: {remedy}"
        );
    }
    Ok(folder)
}

/// Waits for the network, says so, and from then on reports each replica that ends, and runs each new one.
async fn serve(
    local: &LocalNetwork,
    gateways: &Gateways,
    console: &Running,
    began: Instant,
    format: Format,
) -> Result<Infallible> {
    let mut child_ended = signal(SignalKind::child())?;
    wait_ready(local, format).await?;
    let ready = announcement(local.folder(), began.elapsed());
    console.describe(gateways.describe(ready)).print(format);
    loop {
        while let Some(exit) = local.next_exit() {
            report(local.folder(), &exit, format);
        }
        for replica in local.tend_successors()? {
            say(
                format,
                format!("Replica {replica} has been replaced."),
                json!({ "event": "replaced", "replica": replica }),
            );
        }
        for shard in local.start_added()?.iter().filter(|it| it.index == 0).map(|it| it.shard) {
            let json = json!({ "event": "added", "shard": shard });
            say(format, format!("Shard {shard} has been added."), json);
        }
        _ = tokio::time::timeout(SUCCESSOR_POLL, child_ended.recv()).await;
    }
}

async fn wait_ready(local: &LocalNetwork, format: Format) -> Result<()> {
    let (shards, replicas) = (local.folder().network().shards().len(), local.folder().replicas());
    say(
        format,
        format!("Starting {}, each a process of its own.", count(replicas.len(), "replica")),
        json!({ "event": "starting", "replicas": replicas.len() }),
    );
    let template = ProgressStyle::with_template("{bar:28.green} {pos}/{len} voting, {msg}")?;
    let bar = ProgressBar::new(replicas.len() as u64).with_style(template);
    let ready = loop {
        let ready = local.wait_ready(START_TIMEOUT, |progress| {
            bar.set_position(progress.voting as u64);
            bar.set_message(format!("{}/{shards} shards serving", progress.serving));
        });
        // A shard can do without two of its replicas, so an exit need not be the end.
        match ready.await.map_err(anyhow::Error::downcast::<Exit>) {
            Ok(()) => break Ok(()),
            Err(Ok(exit)) => bar.suspend(|| report(local.folder(), &exit, format)),
            Err(Err(error)) => break Err(error),
        }
    };
    bar.finish_and_clear();
    ready
}

fn announcement(folder: &NetworkFolder, took: Duration) -> Answer {
    let headline = format!(
        "Tallyport is {} after {:.1} s, in {}. Ctrl-C stops it.",
        keyword(Verdict::Success, "ready"),
        took.as_secs_f64(),
        folder.path().display()
    );
    let suggestions = suggestions(folder).map(|(purpose, command)| {
        format!("  {}\n  {} {command}\n", style(format!("# {purpose}")).dim(), program())
    });
    let text =
        format!("{headline}\n\nTry these in another terminal:\n\n{}", suggestions.join("\n"));
    let dir = folder.path().to_string_lossy();
    let json = json!({ "event": "ready", "dir": dir, "network": folder.network().id() });
    let monitor = default_monitor(folder.network(), ShardId(0).replica(0));
    Answer::new(Verdict::Success, text.trim_end(), json).paragraph(format!(
        "Replica 0-0's metrics are at http://{monitor}/metrics, and the others' on the next ports."
    ))
}

fn suggestions(folder: &NetworkFolder) -> [(&'static str, String); 5] {
    let dir = dir_flag(folder.path());
    let manifest = if folder.path() == Path::new(DEFAULT_DIR) {
        String::new()
    } else {
        format!(" --network {}", quoted(&folder.manifest_path()))
    };
    let fits = |size: Size| size.cooperatives > 3 && size.accounts_per_cooperative > 9;
    let [payer, first, second] =
        if folder.size().is_some_and(fits) { ["1:7", "2:9", "3:4"] } else { ["COOP:MEMBER"; 3] };
    let [sum, less, more] = [3_000, 1_250, 1_750].map(|it| folder.network().exponent().show(it));
    let legs = format!("--from {payer}={sum} --to {first}={less} --to {second}={more}");
    [
        ("Pay two members at once", format!("transfer{dir} {legs} --receipt payroll.receipt")),
        ("Check the receipt offline", format!("verify{manifest} payroll.receipt")),
        ("Read a balance, with its proof", format!("balance{dir} {first}")),
        ("Prove that all the money is there", format!("audit{dir}")),
        ("See every shard and replica", format!("status{dir}")),
    ]
}

fn describe(folder: &NetworkFolder) -> String {
    let network = folder.network();
    let cooperatives = network.manifest().cooperatives.len();
    let accounts = match folder.size() {
        Some(size) => {
            let accounts = size.cooperatives as usize * size.accounts_per_cooperative as usize;
            format!(
                "{} that opened with {} each",
                count(accounts, "account"),
                network.exponent().show(size.opening_balance)
            )
        }
        None => format!(
            "imported accounts that hold {} in all",
            network.exponent().show(network.genesis().total)
        ),
    };
    let (shards, cooperatives) =
        (count(network.shards().len(), "shard"), count(cooperatives, "cooperative"));
    format!("{shards} of {REPLICAS} replicas, {cooperatives}, and {accounts}")
}

fn report(folder: &NetworkFolder, exit: &Exit, format: Format) {
    let Exit { replica, status, last_words } = exit;
    match format {
        Format::Text => {
            let path = quoted(&folder.replica_path(*replica));
            warn(format!("{exit}\n  To start it again: {} replica {path}", program()));
        }
        Format::Json => {
            let status = status.to_string();
            let json = json!({
                "event": "exited", "replica": replica, "status": status, "last_words": last_words
            });
            say(format, "", json);
        }
    }
}

fn say(format: Format, text: impl std::fmt::Display, json: Value) {
    Answer::new(Verdict::Success, text, json).print(format);
}

fn first_port(network: &Network) -> Option<u16> {
    network.first().manifest().replicas.get(0)?.address.rsplit_once(':')?.1.parse().ok()
}
