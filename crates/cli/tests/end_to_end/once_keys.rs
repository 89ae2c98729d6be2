//! Once-keys on real replicas, through the Rust client.

use std::fs;

use futures::future::join_all;
use serde_json::json;
use tallyport_client::{Client, Config, Error, unix_ms};
use tallyport_protocol::{
    AccountId, Action, Amount, CooperativeId, Once, OnceName, OnceState, OnceTable, Outcome,
    Purpose, ShardId, Transfer, Void,
};

use crate::{
    gateway::caller::Caller,
    harness::{OPENING, Scratch, TWO_SHARDS, eventually, replica},
};

const OWN: CooperativeId = CooperativeId(1);

/// A client that has seen nothing yet.
fn client(scratch: &Scratch) -> Client {
    let replicas = scratch.replicas();
    let (network, credentials) =
        (replicas.folder().network(), replicas.folder().credentials_of([OWN]));
    Client::connect(network.clone(), credentials.unwrap(), Config::default()).unwrap()
}

/// One minor unit to another shard.
fn payment() -> Action {
    let (payer, payee) = (AccountId::new(1, 1), AccountId::new(2, 1));
    Action::Transfer(Transfer::between(payer, payee, Amount(1), Purpose::Payment))
}

fn once(table: OnceTable, name: &str) -> Once {
    Once::new(table, OnceName::of(&name), 7, unix_ms() + 3_600_000)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_pays_once_from_rival_clients_and_across_a_restart_of_every_replica() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(TWO_SHARDS);
    let rent = once(OnceTable::Payments, "rent");
    let pay = async |client: Client| {
        client.decide_once(client.sign_once(payment(), rent).unwrap()).await.unwrap().decision()
    };
    let answers = join_all([(); 4].map(|()| pay(client(&scratch)))).await;
    assert!(answers.iter().all(|it| *it == answers[0] && it.outcome == Outcome::Committed));
    let holder = answers[0].key.id;

    let replicas = scratch.replicas();
    ShardId(1).replicas().for_each(|id| replicas.kill(id).unwrap());
    fs::remove_dir_all(scratch.path("tallyport-dev/replicas/1-4/data")).unwrap();
    ShardId(1).replicas().for_each(|id| replicas.restart(id).unwrap());
    eventually("the shard answers", || {
        scratch.command("balance 1:1").output().unwrap().status.success()
    });
    replicas.kill(replica("1-0")).unwrap();

    let late = client(&scratch);
    let void = late.settle(late.sign_once(payment(), rent).unwrap()).await.unwrap();
    assert_eq!(void.claimed_outcome(), Some(Outcome::Void(Void::Held { holder })));
    let record = late.once_record(OWN, rent.table, rent.key()).await.unwrap().records[&rent.key()];
    assert_eq!((record.holder, record.state, record.tag), (holder, OnceState::Committed, 7));
    assert_eq!(scratch.balance("1:1"), (OPENING - 1, 0));
    let foreign = late.once_record(CooperativeId(3), rent.table, rent.key()).await;
    assert!(matches!(foreign, Err(Error::NoKey(_))));

    // Nothing shows a void request as paid, or as a final "no".
    fs::write(scratch.path("receipt"), void.to_file()).unwrap();
    let lookup = format!("lookup {}", void.request.key.name());
    for command in ["verify receipt", &lookup] {
        let told = scratch.json(command, 3);
        assert_eq!([&told["outcome"], &told["holder"]], [&json!("void"), &json!(holder)]);
    }
    let shown = Caller::reading(&scratch, 1).get(&format!("/v1/transfers/{}", void.request.key.id));
    assert!(shown.text().contains(r#""status":"unknown""#), "{}", shown.text());
    scratch.json("audit", 0);
    scratch.json("archive export --live --out out", 0);
    scratch.json("archive verify --archive tallyport-dev/archive", 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_table_shows_in_the_metrics_and_the_council_raises_its_limit() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(TWO_SHARDS);
    scratch.run("amend limits 1 --keys 22500001").exits(2).says("over 30000000 once-keys");
    scratch.run("amend limits 1 --keys 1").exits(0).says("at most 1 once-keys of payments");
    let client = client(&scratch);
    let pay = async |once| {
        client.decide(client.sign_once(payment(), once).unwrap()).await.unwrap().outcome()
    };
    assert_eq!(pay(once(OnceTable::Payments, "first")).await, Outcome::Committed);
    assert_eq!(pay(once(OnceTable::Payments, "second")).await, Outcome::Void(Void::Full));

    let wages = once(OnceTable::Payrolls, "wages");
    for lines in Vec::from_iter(0..1_100).chunks(100) {
        let outcomes = join_all(lines.iter().map(|&line| pay(Once { line, ..wages }))).await;
        assert!(outcomes.iter().all(|it| !matches!(it, Outcome::Void(_))));
    }
    let listed = client.once_records(OWN, wages.table, wages.name).await.unwrap();
    assert!(listed.records.keys().map(|it| it.line).eq(0..1_100));
    assert_eq!((listed.count, listed.limit, listed.floor_ms), (1_100, 3_750_000, 0));

    let gauges = [
        r#"once_keys{table="payments"} 1"#,
        r#"once_keys_limit{table="payments"} 1"#,
        r#"once_keys{table="payrolls"} 1100"#,
    ];
    eventually("the gateway shows both tables", || {
        let metrics = Caller::reading(&scratch, 1).get("/metrics").text();
        gauges.iter().all(|it| metrics.contains(&format!("tallyport_gateway_{it}\n")))
    });
    scratch.json("amend limits 1 --keys 2", 0);
    assert_eq!(pay(once(OnceTable::Payments, "second")).await, Outcome::Committed);
}
