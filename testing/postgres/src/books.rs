//! The database that a run plays in: how it is opened, and whether it adds up afterwards.

use std::collections::HashSet;

use anyhow::{Result, ensure};
use tokio_postgres::Client;

use crate::{
    connection::Outcome,
    load::Answer,
    server::Server,
    standbys,
    stripes::{ACCOUNT_BITS, Stripes},
    trace::{Call, Size, Trace},
};

const DATABASE: &str = "run";

const LEDGER: &str = include_str!("ledger.sql");

/// At least.
const ACCOUNTS_PER_PAGE: u32 = 128;

/// Generous guesses at the log that a run writes: its records, and an image of each page.
const WAL_BYTES_PER_CALL: u64 = 600;
const WAL_BYTES_PER_ACCOUNT: u64 = 60;
const WAL_SEGMENT_BYTES: u64 = 16 << 20;

/// No more are kept than `min_wal_size`.
const MAX_WAL_SEGMENTS: u64 = 512;

/// Makes [`DATABASE`] afresh, as it would be on servers that had long been running. Returns the standbys.
pub async fn open(
    primary: &Server,
    standbys: u8,
    trace: &Trace,
    stripes: &Stripes,
) -> Result<Vec<Server>> {
    let admin = primary.connect("postgres").await?;
    let template = template(primary, &admin, trace.size).await?;
    discard(primary).await?;
    let standbys = standbys::start(primary, standbys).await?;
    for server in standbys.iter().chain([primary]) {
        make_wal_segments(&admin, server, trace).await?;
    }
    let copy = format!("CREATE DATABASE {DATABASE} TEMPLATE {template} STRATEGY file_copy");
    admin.batch_execute(&copy).await?;
    // The copy ended with a checkpoint. With one of its own, a standby frees its segments for reuse too.
    standbys::catch_up(primary, &standbys).await?;
    for standby in &standbys {
        standby.connect("postgres").await?.batch_execute("CHECKPOINT").await?;
    }
    // The first change to a page after a checkpoint logs all of it. A run is not to pay for that.
    let warm = format!(
        "SELECT pg_prewarm('accounts'), pg_prewarm('accounts_pkey');
         UPDATE accounts SET balance = balance WHERE id % {ACCOUNTS_PER_PAGE} = 0"
    );
    let database = primary.connect(DATABASE).await?;
    database.batch_execute(&warm).await?;
    let add = "INSERT INTO accounts SELECT unnest($1::bigint[]), 0";
    database.execute(add, &[&stripes.all()]).await?;
    standbys::catch_up(primary, &standbys).await?;
    Ok(standbys)
}

/// A connection whose process has touched every page. A new one would fault on each.
pub async fn connect_warm(server: &Server, size: Size) -> Result<Client> {
    let Size { cooperatives, accounts_per_cooperative: members, .. } = size;
    let touch = format!(
        "SELECT count((SELECT balance FROM accounts WHERE id = cooperative::bigint << 32 | member))
         FROM generate_series(0, {cooperatives} - 1) cooperative,
             generate_series(0, {members} - 1, {ACCOUNTS_PER_PAGE}) member"
    );
    let client = server.connect(DATABASE).await?;
    client.batch_execute(&touch).await?;
    Ok(client)
}

pub async fn discard(server: &Server) -> Result<()> {
    let drop = format!("DROP DATABASE IF EXISTS {DATABASE} WITH (FORCE)");
    Ok(server.connect("postgres").await?.batch_execute(&drop).await?)
}

/// The name of a database with every account at its opening balance. It is kept for later runs.
async fn template(server: &Server, admin: &Client, size: Size) -> Result<String> {
    let Size { cooperatives, accounts_per_cooperative: members, opening_balance } = size;
    let name = format!("opening_{cooperatives}_{members}_{opening_balance}");
    if admin.query_opt("SELECT FROM pg_database WHERE datname = $1", &[&name]).await?.is_some() {
        return Ok(name);
    }
    admin.batch_execute("DROP DATABASE IF EXISTS unfinished WITH (FORCE)").await?;
    admin.batch_execute("CREATE DATABASE unfinished").await?;
    let database = server.connect("unfinished").await?;
    let fill = format!(
        "CREATE EXTENSION pg_prewarm;
         {LEDGER}
         INSERT INTO accounts SELECT cooperative::bigint << 32 | member, {opening_balance}
         FROM generate_series(0, {cooperatives} - 1) cooperative,
             LATERAL (SELECT generate_series(0 * cooperative, {members} - 1) member) members;
         ALTER TABLE accounts ADD PRIMARY KEY (id);"
    );
    database.batch_execute(&fill).await?;
    database.batch_execute("VACUUM (FREEZE, ANALYZE) accounts").await?;
    drop(database);
    admin.batch_execute(&format!("ALTER DATABASE unfinished RENAME TO {name}")).await?;
    Ok(name)
}

/// A server in use writes its log over old segments. A new one would stall to make each.
async fn make_wal_segments(primary: &Client, server: &Server, trace: &Trace) -> Result<()> {
    let bytes = trace.calls.len() as u64 * WAL_BYTES_PER_CALL
        + trace.size.accounts() * WAL_BYTES_PER_ACCOUNT;
    let needed = bytes.div_ceil(WAL_SEGMENT_BYTES).min(MAX_WAL_SEGMENTS) as i64;
    let (admin, count) = (server.connect("postgres").await?, "SELECT count(*) FROM pg_ls_waldir()");
    while admin.query_one(count, &[]).await?.get::<_, i64>(0) < needed {
        let switch = "SELECT pg_logical_emit_message(true, '', ''), pg_switch_wal()";
        primary.batch_execute(switch).await?;
    }
    Ok(())
}

/// Checks that all the money is there, and is where the commits that clients saw have put it: each
/// balance's change, times its account's id, must add up to what their legs do.
pub async fn check(server: &Server, trace: &Trace, answers: &[Answer]) -> Result<()> {
    let (mut committed, mut moved) = (HashSet::new(), 0);
    for answer in answers.iter().filter(|answer| answer.outcome == Outcome::Committed) {
        if let (_, Call::Transfer(transfer)) = &trace.calls[answer.op]
            && committed.insert(transfer.id)
        {
            let legs = transfer.legs.iter();
            moved += legs.map(|leg| i128::from(leg.account) * i128::from(leg.change)).sum::<i128>();
        }
    }
    let (accounts, opening) = (trace.size.accounts(), trace.size.opening_balance);
    // The rows of one account are added up only where there are stripes, as 20 million groups take long.
    let query = format!(
        "WITH stripes AS (
             SELECT id % (1::bigint << {ACCOUNT_BITS}) id, sum(balance)::bigint striped FROM accounts
             WHERE id >= 1::bigint << {ACCOUNT_BITS} GROUP BY 1)
         SELECT count(*) = {accounts} AND sum(whole - {opening}) = 0 AND min(whole) >= 0,
             sum(id::numeric * (whole - {opening})) = {moved},
             (SELECT count(*) FROM outcomes WHERE committed) = {}
         FROM (SELECT id, balance + coalesce(striped, 0) whole
             FROM accounts LEFT JOIN stripes USING (id) WHERE id < 1::bigint << {ACCOUNT_BITS}) wholes",
        committed.len()
    );
    let row = server.connect(DATABASE).await?.query_one(&query, &[]).await?;
    let [conserved, placed, counted]: [bool; 3] = [0, 1, 2].map(|column| row.get(column));
    ensure!(conserved, "money was made or lost, or an account is overdrawn");
    ensure!(placed, "the balances are not those that the commits make");
    ensure!(counted, "the commits on record are not those that clients saw");
    Ok(())
}
