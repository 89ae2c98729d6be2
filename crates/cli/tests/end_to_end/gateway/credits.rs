//! A payee learns who paid it, and can prove its own credit to anyone.

use std::fs;

use serde_json::{Value, json};

use super::caller::{Caller, leg, payment};
use crate::harness::{Scratch, TWO_SHARDS, eventually};

#[test]
fn a_payee_sees_its_payer_and_proves_its_line_of_a_payroll() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --gateways 1,2"));
    let (payer, payee) = (Caller::spending(&scratch, 1), Caller::reading(&scratch, 2));
    let credits = [leg("2:9", 1_250), leg("2:8", 1_750)];
    let payroll = json!({ "debits": [leg("1:7", 3_000)], "credits": credits, "reference": "May" });
    let id = payer.post("/v1/transfers", "wages", &payroll).is(200)["id"].take();
    payer.pay("rent", "1:7", "2:9", 5).is(200);

    let parties = |caller: &Caller| {
        let entries = caller.get("/v1/statement").is(200)["data"].take();
        Value::from_iter(
            entries.as_array().unwrap().iter().map(|it| json!([it["payer"], it["payee"]])),
        )
    };
    assert_eq!(parties(&payer), json!([[null, null], [null, "2:9"]]));
    eventually("the credits are there", || parties(&payee) == json!(vec![json!(["1:7", null]); 3]));
    let csv = payer.get("/v1/statement.csv").text();
    assert_eq!(csv.lines().count(), 3);
    assert!(
        csv.lines()
            .zip([",payer,payee,end_to_end,return_of,return_reason", ",,,,,", ",,2:9,,,"])
            .all(|(a, b)| a.ends_with(b)),
        "{csv}"
    );
    assert_eq!(scratch.json("statement 2:8", 0)["entries"][0]["payer"], "1:7");
    scratch.run("statement 2:8").exits(0).says("1:7");

    fs::write(scratch.path("served.credit"), payee.get("/v1/entries/2/proof").body).unwrap();
    scratch.run("prove-credit 2 2 --out asked.credit").exits(0).says("17.50 to 2:8 from 1:7");
    for file in ["served.credit", "asked.credit"] {
        let credit = scratch.json(&format!("verify {file}"), 0)["credit"].take();
        let told = json!(["account", "amount", "payer", "reference", "name"].map(|it| &credit[it]));
        assert_eq!(
            told,
            json!(["2:8", 1_750, "1:7", "May", format!("1.{}", id.as_str().unwrap())])
        );
    }
    scratch.shell("LC_ALL=C sed -i s/May/Jun/ served.credit").exits(0);
    scratch.run("verify served.credit").exits(1).says("proves nothing");

    payer.get("/v1/entries/1/proof").is_problem(404, "not_found");
    payee.get("/v1/entries/0/proof").is_problem(404, "not_found");
    payee.get("/v1/entries/4/proof").is_problem(400, "invalid_request");
    payee.get("/v1/entries/two/proof").is_problem(400, "invalid_request");
    scratch.run("prove-credit 1 1 --out none.credit").exits(1).says("it is a debit");
    scratch.run("prove-credit 2 4 --out none.credit").exits(1).says("no such entry");
    scratch.run("prove-credit 2 2 --out tallyport-dev/network.toml").exits(2).says("would be lost");
    assert!(!scratch.path("none.credit").exists());
}

#[test]
fn the_payers_own_id_reaches_the_payee_from_a_call_a_batch_the_command_and_a_file() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --gateways 1,2"));
    let (payer, payee) = (Caller::spending(&scratch, 1), Caller::reading(&scratch, 2));
    let with_id = |id: &str| {
        let mut body = payment("1:7", "2:9", 5);
        body["end_to_end"] = id.into();
        body
    };
    assert_eq!(
        payer.post("/v1/transfers", "one", &with_id("=call")).is(200)["end_to_end"],
        "=call"
    );
    payer.post("/v1/transfers", "one", &with_id("other")).is_problem(409, "idempotency_key_reused");
    payer
        .post("/v1/transfers", "long", &with_id(&"x".repeat(36)))
        .is_problem(400, "invalid_request");
    let mut line = with_id("batch");
    line["idempotency_key"] = scratch.run("key").stdout.trim().into();
    assert!(
        payer
            .post("/v1/transfers/batch", "", &json!({ "transfers": [line] }))
            .text()
            .contains("committed")
    );
    scratch
        .run("transfer --from 1:7=1.00 --to 2:9=1.00 --end-to-end command")
        .exits(0)
        .says("command");

    let pay = |id: &str| {
        let text = format!("from,to,amount,end_to_end\n1:7,2:9,300,{id}\n");
        fs::write(scratch.path("pay.csv"), text).unwrap();
        scratch.run(&(scratch.payroll("pay.csv", "1:7", "may") + " --line-by-line"))
    };
    pay("file").exits(0);
    pay("new").exits(2);

    let ids = || {
        let entries = payee.get("/v1/statement").is(200)["data"].take();
        Value::from_iter(entries.as_array().unwrap().iter().map(|it| it["end_to_end"].clone()))
    };
    eventually("each id has come", || ids() == json!(["=call", "batch", "command", "file"]));
    assert!(payee.get("/v1/statement.csv").text().contains(",1:7,,'=call,,\n"));
}

#[test]
fn no_lookup_of_a_paid_payrolls_id_by_a_co_payer_says_that_it_was_aborted() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --gateways 1"));
    fs::write(scratch.path("pay.csv"), "from,to,amount\n0:7,3:1,500\n1:7,3:2,600\n").unwrap();
    let paid = scratch.json(&scratch.payroll("pay.csv", "0:7", "may"), 0);
    let id = paid["id"].as_str().unwrap();
    let answer = scratch.json(&format!("lookup {id} --as 1"), 3);
    assert_eq!(answer["entries"][0]["amount"], 600, "{answer}");
    Caller::reading(&scratch, 1).get(&format!("/v1/transfers/{id}")).is(404);
}
