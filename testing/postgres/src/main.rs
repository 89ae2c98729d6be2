//! Plays one of the lab's traces against PostgreSQL, and checks and measures the result.

mod batch;
mod books;
mod connection;
mod load;
mod report;
mod server;
mod standbys;
mod stripes;
mod trace;

use std::{path::PathBuf, sync::Arc};

use anyhow::Result;
use clap::{Parser, value_parser};
use futures_util::future::try_join_all;
use procfs::process::Process;

use crate::{
    connection::Connection, report::Report, server::Server, stripes::Stripes, trace::Trace,
};

/// Plays a trace against a PostgreSQL server of its own, with fsync on.
#[derive(Parser)]
struct Arguments {
    /// A `trace.jsonl` of the lab's
    trace: PathBuf,
    /// The folder of `initdb` and `postgres`, version 15 or later
    #[arg(long, value_name = "FOLDER")]
    binaries: PathBuf,
    /// Where the server keeps its data. The opening balances stay there, for the next run
    #[arg(long, value_name = "FOLDER")]
    data: PathBuf,
    /// How many transactions can be outstanding
    #[arg(long, value_name = "N", default_value_t = 128)]
    #[arg(value_parser = value_parser!(u16).range(1..=1_000))]
    connections: u16,
    /// The most calls in one transaction. A few connections are then enough
    #[arg(long, value_name = "N", default_value_t = 1)]
    #[arg(value_parser = value_parser!(u16).range(1..))]
    batch: u16,
    /// Spread each hot account over several rows
    #[arg(long)]
    stripes: bool,
    /// How many other servers, on this machine, must have a commit on disk before it is answered
    #[arg(long, value_name = "N", default_value_t = 0)]
    #[arg(value_parser = value_parser!(u8).range(..=6))]
    standbys: u8,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let Arguments { trace, binaries, data, connections, batch, stripes, standbys, json } =
        Arguments::parse();
    let trace = Arc::new(Trace::read(&trace)?);
    let stripes = if stripes { Stripes::for_hot_accounts(&trace) } else { Stripes::default() };
    let stripes = Arc::new(stripes);
    let primary = Server::start(&binaries, &data, standbys == 0).await?;
    let standbys = books::open(&primary, standbys, &trace, &stripes).await?;
    let servers = || standbys.iter().chain([&primary]);
    let connect = async |number| {
        let client = books::connect_warm(&primary, trace.size).await?;
        Connection::prepare(client, number, stripes.clone()).await
    };
    let pool = try_join_all((0..connections.into()).map(connect)).await?;

    let cpu_s = || {
        let servers_s = servers().map(Server::cpu_s).sum::<Result<f64>>()?;
        anyhow::Ok((servers_s, server::cpu_s(Process::myself()?.stat()?)))
    };
    let before = cpu_s()?;
    let (answers, pool) = tokio::spawn(load::play(trace.clone(), pool, batch.into())).await??;
    standbys::catch_up(&primary, &standbys).await?;
    let after = cpu_s()?;
    drop(pool);

    try_join_all(servers().map(|server| books::check(server, &trace, &answers))).await?;
    books::discard(&primary).await?;
    let report = Report::new(&trace, &answers, after.0 - before.0, after.1 - before.1);
    println!("{}", if json { serde_json::to_string(&report)? } else { report.to_string() });
    Ok(())
}
