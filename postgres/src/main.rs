//! Plays one of the lab's traces against one PostgreSQL server, and checks and measures the result.

mod books;
mod load;
mod report;
mod server;
mod trace;

use std::{path::PathBuf, sync::Arc};

use anyhow::Result;
use clap::{Parser, value_parser};
use futures_util::future::try_join_all;
use procfs::process::Process;

use crate::{load::Connection, report::Report, server::Server, trace::Trace};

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
    /// How many calls can be outstanding
    #[arg(long, value_name = "N", default_value_t = 128)]
    #[arg(value_parser = value_parser!(u16).range(1..=1_000))]
    connections: u16,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let Arguments { trace, binaries, data, connections, json } = Arguments::parse();
    let trace = Arc::new(Trace::read(&trace)?);
    let server = Server::start(&binaries, &data).await?;
    books::open(&server, &trace).await?;
    let connect = async |_| {
        let client = books::connect_warm(&server, trace.size).await?;
        Connection::prepare(client).await.map(Arc::new)
    };
    let pool = try_join_all((0..connections).map(connect)).await?;

    let cpu_s = || anyhow::Ok((server.cpu_s()?, server::cpu_s(Process::myself()?.stat()?)));
    let before = cpu_s()?;
    let answers = load::play(&trace, &pool).await?;
    let after = cpu_s()?;
    drop(pool);

    books::check(&server, &trace, &answers).await?;
    books::discard(&server).await?;
    let report = Report::new(&trace, &answers, after.0 - before.0, after.1 - before.1);
    println!("{}", if json { serde_json::to_string(&report)? } else { report.to_string() });
    Ok(())
}
