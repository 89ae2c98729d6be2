//! History stays on the shard that made it, and every reader finds it there after a cooperative has moved.

use serde_json::{Value, json};
use tallyport_client::unix_ms;
use tallyport_protocol::ShardId;

use crate::{
    gateway::{
        caller::Caller,
        keys::{new_gateway, uuid},
    },
    harness::{OPENING, Scratch, TWO_SHARDS, eventually},
};

/// Cooperative 1 lives on shards 1, 2, 0 and 1 again. Its homes remember four ids, so they forget some.
#[test]
fn keys_absences_and_entries_of_every_earlier_home_are_found() {
    let scratch = Scratch::new();
    scratch.create_shards(3, |rules| {
        (rules.remembered_ids, rules.id_limit, rules.outage_grace_ms) = (4, 128, 0);
    });
    let _dev = scratch.dev("--gateways 1");
    let caller = Caller::spending(&scratch, 1);
    let [before, unused, after] = [-102, -101, -100].map(uuid);
    let expired = caller.pay(&before, "1:1", "2:1", 100).is_problem(402, "expired");
    caller.pay(&after, "1:1", "2:1", 100).is_problem(402, "expired");

    // The destination takes part in one payment of each stay, and knows nothing of the others.
    let mut paid = Vec::new();
    for to in [2, 0, 1] {
        for payee in ["1:2", "0:1", "2:1"] {
            for key in [uuid(0), format!("undated-{}", paid.len())] {
                let answer = caller.pay(&key, "1:1", payee, 1).is(200);
                paid.push((key, payee, answer));
            }
        }
        scratch.json(&format!("amend --timeout 100 move 1 --to {to}"), 0);

        let (_process, fresh) = new_gateway(&scratch, &format!("after-{to}"));
        for (key, payee, answer) in &paid {
            assert_eq!(&fresh.pay(key, "1:1", payee, 1).is(200), answer, "{key}");
            let id = answer["id"].as_str().unwrap();
            scratch.run(&format!("lookup {id} --as 1 --receipt paid")).exits(0);
            scratch.json("verify paid", 0);
        }
        assert_eq!(fresh.balance("1:1"), OPENING - paid.len() as u64);
        assert_eq!(fresh.pay(&before, "1:1", "2:1", 100).is(402), expired);
        fresh.pay(&unused, "1:1", "2:1", 100).is_problem(402, "too_late");
        scratch.run(&format!("lookup {unused} --as 1 --receipt absent")).exits(1);
        let proved = scratch.run("verify absent --json").exits(1).json();
        assert_eq!((&proved["valid"], &proved["reason"]), (&json!(true), &json!("too_late")));

        let ids = Vec::from_iter(paid.iter().map(|it| it.2["id"].clone()));
        let debits = |page: Value| {
            Vec::from_iter(page["entries"].as_array().unwrap().iter().map(|it| it["id"].clone()))
        };
        assert_eq!(debits(scratch.json("statement 1:1", 0)), ids);
        assert_eq!(debits(scratch.json("statement 1:1 --from 2020-01-01", 0)), ids);
        let entries = fresh.get("/v1/statement").is(200)["data"].take();
        let cursors = entries.as_array().unwrap().iter().map(|it| it["cursor"].as_u64().unwrap());
        assert!(cursors.clone().count() > 0 && cursors.clone().eq(1..=cursors.count() as u64));
    }

    let total = paid.len() * 4 / 3;
    eventually("every home's entries are exported", || {
        caller.pay(&uuid(0), "1:3", "0:3", OPENING + 1).is(402);
        let exported = scratch.run("archive export --live --cooperative 1 --out out --json");
        exported.code == Some(0) && exported.json()["entries"] == total
    });
    scratch.json("archive verify --live", 0);
    scratch.json("audit", 0);
}

#[test]
fn reports_of_later_periods_need_no_former_home() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --gateways 1 --in-format 2"));
    let pay = |payee| {
        scratch.json(&format!("transfer --timeout 100 --from 1:1=0.01 --to {payee}=0.01"), 0)
    };
    ["0:1", "1:2", "3:1"].into_iter().for_each(|it| _ = pay(it));
    scratch.json("amend --timeout 100 format 3", 0);
    scratch.json("amend --timeout 100 move 1 --to 0", 0);
    // A block's date can be a little ahead of the clock, or behind it.
    let from_ms = unix_ms() + 2_000;
    eventually("the period has begun", || {
        scratch.json("transfer --timeout 100 --from 0:5=0.01 --to 1:5=0.01", 0);
        let entries = scratch.json("statement 1:5", 0)["entries"].take();
        entries.as_array().unwrap().iter().any(|it| it["booked_ms"].as_u64() >= Some(from_ms))
    });
    pay("0:1");

    ShardId(1).replicas().for_each(|it| scratch.replicas().kill(it).unwrap());
    let (_process, fresh) = new_gateway(&scratch, "fresh");
    let report = |route: &str| {
        let path = format!("/v1/{route}from_ms={from_ms}");
        eventually("it is answered", || fresh.get(&path).status == 200);
        fresh.get(&path)
    };
    assert_eq!(report("positions?").is(200)["debits"], 1);
    assert_eq!(
        report("accounts/1:1/statement?balances=true&").is(200)["data"].as_array().unwrap().len(),
        1
    );
    assert!(report("statement.csv?").text().contains("1:5"));
}
