//! One process that serves several cooperatives.

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    net::TcpStream,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    thread,
};

use serde_json::json;

use super::{
    caller::{Caller, Process, payment},
    http2::Connection,
    keys::uuid,
};
use crate::{
    amendments::party,
    harness::{ONE_SHARD, OPENING, Scratch, TWO_SHARDS, eventually},
};

#[test]
fn a_token_acts_for_its_own_cooperative_and_sees_nothing_of_another() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --no-gateways"));
    let _gateway = Process::start(&scratch, "--as 1,2,3");
    let [first, second, third] = [1, 2, 3].map(|number| Caller::spending(&scratch, number));
    assert_eq!(first.url, third.url);

    let key = uuid(0);
    first.pay(&key, "1:1", "0:1", 100).is(200);
    second.pay(&key, "2:1", "0:1", 7).is(200);
    assert_eq!([first.balance("1:1"), second.balance("2:1")], [OPENING - 100, OPENING - 7]);

    third.pay("theft", "1:1", "3:1", 1).is_problem(403, "foreign_account");
    third.get("/v1/accounts/1:1").is_problem(403, "foreign_account");
    third.get(&format!("/v1/transfers/{key}")).is_problem(404, "not_found");
    assert_eq!(third.get("/v1/statement").is(200)["data"], json!([]));
    Caller::reading(&scratch, 3).pay("rent", "3:1", "0:1", 1).is_problem(403, "read_only_token");

    let has_commits = |caller: &Caller| caller.get("/metrics").text().contains("committed");
    assert_eq!([&first, &third].map(has_commits), [true, false]);
    let stranger = Caller { token: None, ..first };
    assert_eq!(stranger.get("/healthz").text(), "ok\n");
    let routes = &third.get("/openapi.json").is(200)["paths"];
    for path in ["/metrics", "/readyz", "/v1/network"] {
        stranger.get(path).is_problem(401, "unauthorized");
        assert_eq!(routes[path]["get"]["security"][0], json!({ "token": [] }), "{path}");
    }
}

#[test]
fn a_payee_reads_what_the_same_process_has_confirmed_to_its_payer() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let mut gateway = Process::start(&scratch, "--as 1,3");
    let [payer, payee] = [1, 3].map(|number| Caller::spending(&scratch, number));
    let (mut paid, mut read) = (0, 0);
    for round in 1..=120 {
        // Each start picks other replicas to ask.
        if round % 20 == 0 {
            gateway.restart();
        }
        // One process makes both calls, so that no replica has time to catch up between them.
        let (mut curl, body) = (payer.curl("/v1/transfers"), payment("1:1", "3:1", 1).to_string());
        curl.args([
            "--header",
            &format!("Idempotency-Key: {}", uuid(0)),
            "--data",
            &body,
            "--next",
        ]);
        let said = curl.args(payee.curl("/v1/accounts/3:1").get_args()).output().unwrap().stdout;
        let said = String::from_utf8(said).unwrap();
        paid += u64::from(said.contains(r#""status":"committed""#));
        if let Some((_, rest)) = said.split_once(r#""balance":"#) {
            read += 1;
            assert!(
                rest.split(',').next().unwrap().parse::<u64>().unwrap() >= OPENING + paid,
                "{said}"
            );
        }
    }
    assert!(paid > 60 && read > 60, "{paid} payments and {read} reads were answered");
}

#[tokio::test]
async fn one_connection_carries_the_calls_of_several_cooperatives() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let _gateway = Process::start(&scratch, "--as 1,2");
    let [first, second] = [1, 2].map(|number| Caller::spending(&scratch, number));
    let (shared, mut plain) = (Connection::to(&first).await, connect(&first));
    for (caller, status) in [(&second, 403), (&first, 200), (&second, 403)] {
        assert_eq!(shared.pay(caller).await, status);
        assert_eq!(status_of(&mut plain, "HEAD /v1/accounts/1:1", caller), status);
    }
    assert_eq!(first.balance("1:1"), OPENING - 1);
}

#[test]
fn what_a_shared_gateway_accepted_goes_on_at_the_cooperatives_own() {
    let scratch = Scratch::new();
    scratch.create();
    let shared = Process::start(&scratch, "--as 1,2");
    let body = payment("2:1", "1:1", 100);
    Caller::spending(&scratch, 2).post("/v1/transfers?wait=0", "rent", &body).is(202);
    drop(shared);

    let _dev = scratch.dev("--no-gateways");
    let _own = Process::start(&scratch, "--as 2");
    eventually("it has paid", || scratch.balance("2:1") == (OPENING - 100, 0));
}

#[test]
fn two_cooperatives_may_not_share_a_token() {
    let scratch = Scratch::new();
    let folder = scratch.create().path().join("gateways");
    drop(Process::start(&scratch, "--as 1,2"));
    fs::copy(folder.join("1/read.token"), folder.join("2/spend.token")).unwrap();
    scratch.run("gateway --as 1,2 --listen 127.0.0.1:0").exits(2).says("the same token");
    scratch.run("gateway --as 1,1 --listen 127.0.0.1:0").exits(2).says("twice");
}

#[test]
fn a_cooperative_that_holds_all_the_connections_it_can_keeps_no_other_out() {
    const FILES: u32 = 1_024;
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let _gateway = Process::start_with_files(&scratch, "--as 1,2", FILES);
    let held = [Caller::spending(&scratch, 2), Caller::reading(&scratch, 2)].map(|greedy| {
        let hold = |_| {
            let mut connection = connect(&greedy);
            (status_of(&mut connection, "HEAD /v1/network", &greedy), connection)
        };
        Vec::from_iter((0..FILES / 4).map(hold))
    });
    assert!(held.iter().all(|held| held[0].0 == 200 && held.last().unwrap().0 == 429));
    Caller::spending(&scratch, 1).pay("rent", "1:1", "2:1", 100).is(200);
    assert_eq!(Caller::reading(&scratch, 1).balance("1:1"), OPENING - 100);
}

/// They are on different shards, so that only the gateway is shared.
#[test]
fn a_cooperative_that_sends_more_than_is_taken_gets_no_others_payment_refused() {
    pay_beside_a_flood(TWO_SHARDS);
}

#[test]
fn nor_does_it_where_they_share_a_thread_and_a_client() {
    pay_beside_a_flood(ONE_SHARD);
}

fn pay_beside_a_flood(size: &str) {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{size} --no-gateways"));
    let _gateway = Process::start(&scratch, "--as 1,2");
    let [quiet, greedy] = [1, 2].map(|number| Caller::spending(&scratch, number));
    quiet.pay("before", "1:1", "1:2", 1).is(200);

    let (is_refused, is_over) = (AtomicBool::new(false), AtomicBool::new(false));
    let flood = async {
        let connection = Connection::to(&greedy).await;
        let send = async |_| {
            while !is_over.load(SeqCst) {
                let transfers = Vec::from_iter((0..1_000).map(|_| {
                    let mut transfer = payment("2:1", "2:2", 1);
                    transfer["idempotency_key"] = json!(uuid(0));
                    transfer
                }));
                let body = json!({ "transfers": transfers }).to_string();
                let answer =
                    connection.call(&greedy, "/v1/transfers/batch", "", body).await.unwrap();
                is_refused.fetch_or(answer.status() == 429, SeqCst);
                http_body_util::BodyExt::collect(answer).await.unwrap();
            }
        };
        futures::future::join_all((0..40).map(send)).await;
    };
    thread::scope(|scope| {
        scope.spawn(|| tokio::runtime::Runtime::new().unwrap().block_on(flood));
        let payer = scope.spawn(|| {
            eventually("the flood is refused", || is_refused.load(SeqCst));
            (0..10).for_each(|number| _ = quiet.pay(&number.to_string(), "1:1", "1:2", 1).is(200));
        });
        let paid = payer.join();
        is_over.store(true, SeqCst);
        paid.unwrap();
    });
}

fn connect(caller: &Caller) -> TcpStream {
    TcpStream::connect(caller.url.trim_start_matches("http://")).unwrap()
}

fn status_of(connection: &mut TcpStream, start: &str, caller: &Caller) -> u16 {
    let token = caller.token.as_ref().unwrap();
    let call = format!("{start} HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n");
    connection.write_all(call.as_bytes()).unwrap();
    let head = BufReader::new(connection).lines().map(Result::unwrap);
    let head = Vec::from_iter(head.take_while(|line| !line.is_empty()));
    head[0].split(' ').nth(1).unwrap().parse().unwrap()
}

#[test]
fn a_gateway_of_several_starts_after_one_of_them_has_replaced_its_key_elsewhere() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    [1, 3].into_iter().for_each(|it| party(&scratch, "provider", it));
    scratch.json("amend rekey 3", 0);
    scratch.shell("cp tallyport-dev/network.toml provider").exits(0);
    let _gateway = Process::start(&scratch, "--dir provider --as 1,3");
    Caller::with(&scratch, "provider", 1, "spend.token").pay("rent", "1:1", "2:1", 1).is(200);
}

#[test]
fn a_cooperative_that_started_with_a_replaced_key_is_served_once_the_new_one_is_there() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    [1, 3].into_iter().for_each(|it| party(&scratch, "provider", it));
    scratch.json("amend rekey 3", 0);
    scratch.shell("cp tallyport-dev/network.toml provider").exits(0);
    scratch.run("gateway --dir provider --as 3").exits(2).says("wrong key");
    let _gateway = Process::start(&scratch, "--dir provider --as 1,3");
    scratch.shell("cp tallyport-dev/cooperatives/3.key provider/cooperatives").exits(0);
    Caller::with(&scratch, "provider", 3, "spend.token").pay("rent", "3:1", "2:1", 1).is(200);
}

#[test]
fn only_the_cooperative_whose_key_is_replaced_is_not_ready_and_only_until_the_new_one_is_there() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    [1, 3].into_iter().for_each(|it| party(&scratch, "provider", it));
    let mut gateway = Process::start(&scratch, "--dir provider --as 1,3");
    let [sound, stale] = [1, 3].map(|it| Caller::with(&scratch, "provider", it, "spend.token"));
    let is_ready = |caller: &Caller| caller.get("/readyz").status == 200;
    eventually("both are ready", || is_ready(&sound) && is_ready(&stale));

    scratch.json("amend rekey 3", 0);
    eventually("it names the key", || stale.get("/readyz").text().contains("cooperatives/3.key"));
    eventually("its neighbour is ready", || is_ready(&sound));
    stale.get("/readyz").is_problem(503, "unavailable");
    gateway.restart();
    eventually("its neighbour is ready after a start", || is_ready(&sound));
    stale.get("/readyz").is_problem(503, "unavailable");

    scratch.shell("cp tallyport-dev/cooperatives/3.key provider/cooperatives").exits(0);
    eventually("it is ready again", || is_ready(&stale));
    stale.pay("rent", "3:1", "2:1", 1).is(200);
}
