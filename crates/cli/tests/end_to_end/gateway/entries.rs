//! The feed and the statements.

use std::{
    fs,
    io::{BufRead, BufReader, Lines},
    process::{Child, ChildStdout, Command, Stdio},
};

use serde_json::{Value, json};
use tallyport::ports::Ports;
use tallyport_client::unix_ms;

use super::caller::{Caller, Process, alias, leg};
use crate::harness::{ONE_SHARD, OPENING, Scratch, TWO_SHARDS, eventually, replica};

/// An open connection to the feed.
pub struct Feed(Child, Lines<BufReader<ChildStdout>>);

impl Feed {
    pub fn after(caller: &Caller, cursor: usize) -> Self {
        // As a browser reconnects: the header overrides the address that it began with.
        let mut curl = caller.curl("/v1/feed?after=0");
        curl.args(["--no-buffer", "--header", &format!("Last-Event-ID: {cursor}")]);
        Self::open(curl)
    }

    /// Returns once the gateway has said where that is.
    pub fn from_now(caller: &Caller) -> Self {
        let mut curl = caller.curl("/v1/feed?start=now");
        curl.arg("--no-buffer");
        let mut feed = Self::open(curl);
        assert!(feed.1.next().unwrap().unwrap().starts_with("id: "));
        feed
    }

    fn open(mut curl: Command) -> Self {
        let mut child = curl.stdout(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines();
        Self(child, lines)
    }
}

impl Iterator for Feed {
    type Item = Value;

    fn next(&mut self) -> Option<Value> {
        let mut field =
            |name| self.1.find_map(|line| Some(line.ok()?.strip_prefix(name)?.to_owned()));
        let (id, entry) = (field("id: ")?, serde_json::from_str::<Value>(&field("data: ")?).ok()?);
        assert_eq!(entry["cursor"].to_string(), id);
        Some(entry)
    }
}

impl Drop for Feed {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

#[test]
fn the_feed_resumes_across_restarts_with_no_gap_or_repeat() {
    let scratch = Scratch::new();
    let mut dev = scratch.dev(&format!("{TWO_SHARDS} --gateways 1"));
    let mut gateway = Process::start(&scratch, "--as 2");
    let payee = Caller::reading(&scratch, 2);
    let (mut paid, mut seen) = (Vec::new(), Vec::new());
    let mut pay = |count| {
        for amount in (paid.len() as u64 + 1..).take(count) {
            let made = Caller::spending(&scratch, 1).pay(&amount.to_string(), "1:1", "2:1", amount);
            paid.push((json!(amount), json!(amount), alias(1, &made.is(200)["id"])));
        }
    };
    for round in 0..3 {
        // Some arrive while it listens, some are left unread, and some come while it is dead.
        let feed = Feed::after(&payee, seen.len());
        pay(4);
        seen.extend(feed.take(3));
        gateway.kill();
        pay(2);
        if round == 1 {
            drop(dev);
            dev = scratch.dev("--gateways 1");
        }
        gateway.restart();
    }
    let mut feed = Feed::after(&payee, seen.len());
    seen.extend(feed.by_ref().take(9));
    pay(1);
    seen.extend(feed.next());

    let gist = |e: &Value| (e["cursor"].clone(), e["amount"].clone(), e["transfer"].clone());
    assert_eq!(Vec::from_iter(seen.iter().map(gist)), paid);
    assert_eq!(seen.last().unwrap()["balance"], payee.balance("2:1"));
    payee.get("/v1/feed?after=20").is_problem(400, "invalid_request");
}

#[test]
fn a_statement_has_an_accounts_entries_in_pages_or_as_csv() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let caller = Caller::spending(&scratch, 1);
    for amount in 1..=4 {
        caller.pay(&format!("in-{amount}"), "1:2", "1:1", amount).is(200);
    }
    let reference = "=SUM(A1, \"x\")";
    let out =
        json!({ "debits": [leg("1:1", 5)], "credits": [leg("2:1", 5)], "reference": reference });
    let out = caller.post("/v1/transfers", "out", &out).is(200);

    let page =
        |after: &Value| caller.get(&format!("/v1/accounts/1:1/statement?limit=2&after={after}"));
    let first = page(&json!(0)).is(200);
    let second = page(&first["next"]).is(200);
    let pages = [page(&second["next"]).is(200), second, first];
    assert_eq!(pages.each_ref().map(|page| page["has_more"] == true), [false, true, true]);
    let entries = pages.iter().rev().flat_map(|page| page["data"].as_array().unwrap());
    let balances =
        Vec::from_iter(entries.map(|entry| entry["balance"].as_u64().unwrap() - OPENING));
    assert_eq!(balances, [1, 3, 6, 10, 5]);
    assert_eq!(pages[0]["data"][0]["reference"], reference);

    for query in ["from_ms=2&before_ms=1", "from_ms=9007199254740992", "after=10"] {
        caller.get(&format!("/v1/statement?{query}")).is_problem(400, "invalid_request");
    }

    let csv = caller.get("/v1/accounts/1:1/statement.csv").text();
    let lines = Vec::from_iter(csv.lines());
    assert_eq!(lines.len(), 6);
    assert!(
        lines[0].starts_with("cursor,account,side,amount,balance,transfer,submitter,reference,")
    );
    let id = out["id"].as_str().unwrap();
    assert!(
        lines[5].starts_with(&format!(r#"9,1:1,debit,5,1000005,{id},1,"'=SUM(A1, ""x"")","#)),
        "{csv}"
    );
}

#[test]
fn the_feed_goes_on_beyond_one_page() {
    let scratch = Scratch::new();
    let _dev = scratch.dev("--shards 1 --cooperatives 4");
    let caller = Caller::spending(&scratch, 1);
    pay_everyone(&caller, 1, 3);
    let cursors =
        Feed::after(&caller, 0).take(3_000).map(|entry| entry["cursor"].as_u64().unwrap());
    assert!(cursors.eq(1..=3_000));
}

/// For all that the gateway can tell, the replicas that answer have been cut off from the others.
#[test]
fn no_period_is_called_whole_while_the_shard_shows_no_new_block() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let (caller, replicas) = (Caller::spending(&scratch, 1), scratch.replicas());
    caller.pay("rent", "1:1", "2:1", 100).is(200);
    ["0-0", "0-1", "0-2"].iter().for_each(|name| replicas.kill(replica(name)).unwrap());
    for path in ["/v1/statement", "/v1/statement.csv"] {
        caller.get(&format!("{path}?before_ms={}", unix_ms())).is_problem(503, "unavailable");
    }
}

/// As above. A page names its block, but a file cannot.
#[test]
fn no_file_is_served_while_the_shard_shows_no_new_block() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let (caller, replicas) = (Caller::spending(&scratch, 1), scratch.replicas());
    caller.pay("rent", "1:1", "2:1", 100).is(200);
    ["0-0", "0-1", "0-2"].iter().for_each(|name| replicas.kill(replica(name)).unwrap());
    for path in ["/v1/statement", "/v1/accounts/1:1/statement"] {
        caller.get(&format!("{path}.csv?from_ms=1")).is_problem(503, "unavailable");
    }
}

/// As above.
#[test]
fn no_cursor_is_called_now_while_the_shard_shows_no_new_block() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    scratch.json("transfer --from 1:1=1.00 --to 2:1=1.00", 0);
    let (replicas, out) = (scratch.replicas(), ["0-0", "0-1", "0-2"].map(replica));
    out.iter().for_each(|&id| replicas.kill(id).unwrap());
    let _gateway = Process::start(&scratch, "--as 1");
    let caller = Caller::spending(&scratch, 1);
    for path in ["/v1/entries/progress", "/v1/feed?start=now"] {
        caller.get(path).is_problem(503, "unavailable");
    }

    out.iter().for_each(|&id| replicas.restart(id).unwrap());
    eventually("it is ready", || caller.get("/readyz").status == 200);
    let mut feed = Feed::from_now(&caller);
    let paid = caller.pay("rent", "1:1", "2:1", 7).is(200);
    assert_eq!(feed.next().unwrap()["transfer"], paid["id"]);
}

/// Any proxy on the way may speak HTTP/1.0, in which a connection's end is no sign of anything.
#[test]
fn a_file_says_its_length_first_so_that_a_killed_gateway_cannot_pass_for_its_end() {
    let scratch = Scratch::new();
    let _dev = scratch.dev("--shards 1 --cooperatives 4 --no-gateways");
    let mut gateway = Process::start(&scratch, "--as 1");
    let caller = Caller::spending(&scratch, 1);
    pay_more_than_sockets_hold(&caller);
    let whole = caller.get("/v1/statement.csv");
    let length = format!("content-length: {}", whole.body.len());
    assert!(whole.head.lines().any(|line| line == length), "{}", whole.head);

    let old = Caller { flags: vec!["--http1.0".to_owned()], ..caller.clone() };
    let [(mut first, lines), (mut second, cut_lines)] = [(); 2].map(|()| begin_download(&old));
    caller.pay("later", "1:1", "1:2", 1).is(200);
    assert!(lines.eq(whole.text().lines().skip(1)) && first.wait().unwrap().success());
    gateway.kill();
    assert!(cut_lines.count() < 70_000 && !second.wait().unwrap().success());
}

#[test]
fn a_file_that_cannot_be_finished_says_so_in_its_last_line_and_breaks_its_connection() {
    let scratch = Scratch::new();
    let _dev = scratch.dev("--shards 1 --cooperatives 4 --no-gateways");
    // A gateway that has the entries on its disk or in memory finishes the file without the shard.
    let mut gateway = Process::start(&scratch, "--as 1 --cached-entries 0");
    let caller = Caller::spending(&scratch, 1);
    pay_more_than_sockets_hold(&caller);
    gateway.restart();
    eventually("it is ready", || caller.get("/readyz").status == 200);
    let (mut curl, lines) = begin_download(&caller);
    let replicas = scratch.replicas();
    replicas.folder().replicas().for_each(|id| replicas.kill(id).unwrap());
    assert_eq!(lines.last().unwrap(), "\"THIS STATEMENT IS CUT SHORT");
    assert!(!curl.wait().unwrap().success());
}

/// Makes 70,000 entries. Sockets and pipes hold far less than their 25 MB, so the file waits for its reader.
fn pay_more_than_sockets_hold(caller: &Caller) {
    let credits = Vec::from_iter((1..1_000).map(|member| leg(&format!("1:{member}"), 1)));
    let reference = "\"".repeat(140);
    let payroll =
        json!({ "debits": [leg("1:0", 999)], "credits": credits, "reference": reference });
    (0..70)
        .for_each(|time| drop(caller.post("/v1/transfers", &time.to_string(), &payroll).is(200)));
}

/// A download of the cooperative's file, and its lines after the first.
fn begin_download(caller: &Caller) -> (Child, impl Iterator<Item = String> + use<>) {
    let mut curl = caller.curl("/v1/statement.csv").stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(curl.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.next().unwrap().starts_with("cursor,"));
    (curl, lines)
}

/// Pays 999 members of a cooperative from 1:0, so many times.
pub fn pay_everyone(caller: &Caller, cooperative: u32, times: u32) {
    let credits =
        Vec::from_iter((1..1_000).map(|member| leg(&format!("{cooperative}:{member}"), 1)));
    let payroll = json!({ "debits": [leg("1:0", 999)], "credits": credits });
    (0..times)
        .for_each(|time| drop(caller.post("/v1/transfers", &time.to_string(), &payroll).is(200)));
}

/// Creates a network whose replicas remember only a few of those.
pub fn create_with_short_history(scratch: &Scratch) {
    let folder = scratch.create_with_rules(|rules| rules.segment_bytes = 16 << 10);
    for replica in folder.replicas() {
        let settings = folder.replica_path(replica).join("replica.toml");
        let mut table: toml::Table = fs::read_to_string(&settings).unwrap().parse().unwrap();
        table["limits"]["history_bytes"] = 65_536.into();
        fs::write(settings, table.to_string()).unwrap();
    }
}

/// The four that are left can still prove that they have no new entry.
#[test]
fn a_webhook_reports_a_stalled_shard_for_as_long_as_it_is_stalled() {
    let (scratch, receiver) = (Scratch::new(), Ports::reserve(1).unwrap());
    let _dev = scratch.dev(&format!("{ONE_SHARD} --gateways 1"));
    scratch.json(&format!("webhook set http://127.0.0.1:{}/ --as 1", receiver.first()), 0);
    let (caller, lost) = (Caller::reading(&scratch, 1), ["0-0", "0-1", "0-2"].map(replica));
    let lag_ms = || {
        let reply = Some(caller.get("/v1/webhook")).filter(|it| it.status == 200)?;
        reply.is(200)["entries"]["lag_ms"].as_u64()
    };
    lost.iter().for_each(|&id| scratch.replicas().kill(id).unwrap());
    eventually("the trouble lasts", || lag_ms() > Some(8_000));
    lost.iter().for_each(|&id| scratch.replicas().restart(id).unwrap());
    eventually("it ends", || lag_ms() == Some(0));
}
