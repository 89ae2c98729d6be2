//! What a caller wrote is either understood or refused, and never passed over.

use serde_json::{Value, json};
use tallyport_client::unix_ms;

use super::caller::{Caller, Reply, leg, payment};
use crate::harness::{ONE_SHARD, OPENING, Scratch};

const ID: &str = "01a5c8f0-6e80-7abc-8def-0123456789ab";

/// A body that its route would take.
fn body_of(schema: &str) -> Value {
    match schema.rsplit('/').next().unwrap() {
        "NewTransfer" => payment("1:1", "2:1", 1),
        "Batch" => json!({ "transfers": [payment("1:1", "2:1", 1)] }),
        "Consent" => json!({ "cooperative": 2, "signature": "0".repeat(128) }),
        "Proposal" => json!({
            "id": ID, "expires_ms": 1, "debits": [leg("2:1", 1), leg("1:1", 1)],
            "credits": [leg("3:1", 2)], "reference": ""
        }),
        "NewReservation" => json!({
            "debits": [leg("1:1", 1)], "credits": [leg("2:1", 1)], "expires_in_s": 60
        }),
        "Acceptance" => json!({ "amount": 1 }),
        "NewReturn" => json!({ "transfer": format!("2.{ID}"), "account": "1:1", "reason": "AC04" }),
        other => panic!("this test needs an example of {other}"),
    }
}

/// Every way to add the field `surprise` to one object of a body.
fn with_a_surprise(body: &Value) -> Vec<Value> {
    let inner: Vec<(String, &Value)> = match body {
        Value::Object(fields) => fields.iter().map(|(name, it)| (name.clone(), it)).collect(),
        Value::Array(items) => {
            items.iter().enumerate().map(|(n, it)| (n.to_string(), it)).collect()
        }
        _ => Vec::new(),
    };
    let mut bodies = Vec::from_iter(body.is_object().then(|| body.clone()));
    bodies.iter_mut().for_each(|it| it["surprise"] = json!(1));
    for (name, part) in inner {
        bodies.extend(with_a_surprise(part).into_iter().map(|part| {
            let mut body = body.clone();
            *body.pointer_mut(&format!("/{name}")).unwrap() = part;
            body
        }));
    }
    bodies
}

#[test]
fn every_route_refuses_a_parameter_or_a_field_that_it_does_not_know() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --currency EUR"));
    let caller = Caller::spending(&scratch, 1);
    let document = caller.get("/openapi.json").is(200);
    let routes = document["paths"].as_object().unwrap();
    assert!(routes.len() >= 18);
    for (route, methods) in routes {
        let path =
            route.replace("{id}", ID).replace("{account}", "1:1").replace("{change}", "freeze");
        for (method, operation) in methods.as_object().unwrap() {
            let flags = ["--request", &method.to_uppercase(), "--max-time", "20"];
            let caller = Caller { flags: flags.map(str::to_owned).into(), ..caller.clone() };
            let schema =
                operation["requestBody"]["content"]["application/json"]["schema"]["$ref"].as_str();
            let refused = |reply: Reply, word: &str| {
                assert_eq!(reply.status, 400, "{method} {route}: {}", reply.text());
                let detail = reply.is_problem(400, "invalid_request")["detail"].to_string();
                assert!(detail.contains(word), "{method} {route}: {detail}");
            };
            let (asked, body) = (format!("{path}?surprise=1"), schema.map_or(json!({}), body_of));
            match method.as_str() {
                "get" => refused(caller.get(&asked), "surprise"),
                _ => refused(caller.post(&asked, "key", &body), "surprise"),
            }
            for body in with_a_surprise(&body) {
                let reply = caller.post(&path, "key", &body);
                if body.get("transfers").is_some() && body.get("surprise").is_none() {
                    // A batch's only transfer is refused in its line.
                    let line = reply.is(200);
                    assert_eq!(
                        (&line["http_status"], &line["code"]),
                        (&json!(400), &json!("invalid_request"))
                    );
                    assert!(line["detail"].to_string().contains("surprise"), "{line}");
                } else {
                    refused(reply, schema.map_or("body", |_| "surprise"));
                }
            }
        }
    }
    caller.get("/openapi.json?surprise").is_problem(400, "invalid_request");
    let account = caller.get("/v1/accounts/1:1?").is(200);
    assert_eq!((&account["status"], &account["balance"]), (&json!("open"), &json!(OPENING)));
    // A body that says nothing is none, as when a library sends every call in chunks.
    for body in ["", "{}"] {
        let flags = ["--request", "GET", "-H", "Transfer-Encoding: chunked", "--data", body];
        let caller = Caller { flags: flags.map(str::to_owned).into(), ..caller.clone() };
        assert_eq!(caller.get("/v1/accounts/1:1").is(200)["balance"], OPENING);
    }
    caller.post("/v1/accounts/1:1/freeze?w%61it=20", "key", &json!({})).is(200);
}

#[test]
fn a_wrong_type_is_explained_in_the_words_of_json() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let caller = Caller::spending(&scratch, 1);
    let whole = "`debits[0].amount` must be a whole number from 0 up, and not";
    for (place, value, detail) in [
        ("/debits/0/amount", json!("12"), &*format!("{whole} the string \"12\"")),
        ("/debits/0/amount", json!(12.5), &format!("{whole} `12.5`")),
        ("/debits/0/amount", json!(-1), &format!("{whole} `-1`")),
        ("/credits", json!({}), "`credits` must be a list, and not an object"),
        ("/credits/0", json!(null), "`credits[0]` must be an object, and not null"),
        ("/credits/0", json!({ "amount": 1 }), "`credits[0]`: missing field `account`"),
        ("", json!(true), "the body must be an object, and not `true`"),
    ] {
        let mut body = payment("1:1", "2:1", 1);
        *body.pointer_mut(place).unwrap() = value;
        let problem = caller.post("/v1/transfers", "key", &body).is_problem(400, "invalid_request");
        assert_eq!(problem["detail"], detail);
    }
    for (query, detail) in [
        ("limit=ten", "`limit` must be a whole number from 0 up"),
        ("balances=1", "`balances` must be true or false"),
        ("until=soon", "`until`: it is a cursor, or `now`"),
    ] {
        let reply = caller.get(&format!("/v1/statement?{query}"));
        assert_eq!(reply.is_problem(400, "invalid_request")["detail"], detail);
    }
}

#[test]
fn a_key_in_quotes_is_the_same_key() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let caller = Caller::spending(&scratch, 1);
    let post = |key: &str| caller.post_verbatim("/v1/transfers", key, &payment("1:1", "2:1", 100));
    let key = format!("{}/rent", unix_ms());
    let paid = post(&key).unwrap().is(200);
    assert_eq!(post(&format!("\"{key}\"")).unwrap().is(200), paid);
    let command = format!("transfer --from 1:1=1.00 --to 2:1=1.00 --key '\"{key}\"'");
    assert_eq!(scratch.json(&command, 0)["id"], paid["id"]);

    // Of two keys, the one that was passed over might be the one that has paid.
    let flags = vec!["-H".to_owned(), format!("Idempotency-Key: {key}-again")];
    let doubled = Caller { flags, ..caller.clone() };
    let reply = doubled.post_verbatim("/v1/transfers", &key, &payment("1:1", "2:1", 100));
    reply.unwrap().is_problem(400, "invalid_request");

    // Quotes that are wrong say nothing of the key within them.
    let problem = post(&format!("\"{key}")).unwrap().is_problem(400, "invalid_request");
    assert_eq!(problem["retry"], "when_corrected");
    scratch.run(&format!("transfer --from 1:1=1.00 --to 2:1=1.00 --key '\"{key}'")).exits(3);
    assert_eq!(caller.balance("1:1"), OPENING - 100);
}

#[test]
fn an_account_that_does_not_exist_has_no_statement() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let caller = Caller::spending(&scratch, 1);
    let forms = ["statement", "statement.csv", "statement?before_ms=1", "statement.csv?from_ms=1"];
    // A cooperative without any entry is read in another way.
    for has_entries in [false, true] {
        if has_entries {
            scratch.run("transfer --from 1:1=1.00 --to 1:2=1.00").exits(0);
        }
        for form in forms {
            caller.get(&format!("/v1/accounts/1:5000/{form}")).is_problem(404, "not_found");
            assert_eq!(caller.get(&format!("/v1/accounts/1:3/{form}")).status, 200);
        }
        for flags in ["", "--before 2020-01-01"] {
            scratch.run(&format!("statement 1:5000 {flags}")).exits(1).says("no such account");
            scratch.run(&format!("statement 1:3 {flags}")).exits(0).says("Certified complete");
        }
    }
    for change in ["open", "close"] {
        caller.post(&format!("/v1/accounts/1:5000/{change}"), change, &json!(null)).is(200);
        assert_eq!(caller.get("/v1/accounts/1:5000/statement").is(200)["data"], json!([]));
    }
}

#[test]
fn answers_about_odd_requests_say_what_is_so() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let (caller, mut body) = (Caller::spending(&scratch, 1), payment("1:1", "2:1", 1));
    body["reference"] = json!(null);
    assert_eq!(caller.post("/v1/transfers", "null", &body).is(200)["reference"], "");
    caller.post(&format!("/v1/accounts/1:{}/open", u64::MAX), "highest", &json!({})).is(200);
    caller
        .post(&format!("/v1/accounts/1:{}/open", 1_u128 << 64), "high", &json!({}))
        .is_problem(400, "invalid_request");

    let made_ms = unix_ms() - 90_000;
    let late = caller.post("/v1/transfers", &format!("{made_ms}/late"), &body);
    assert_eq!(late.is_problem(402, "expired")["request"]["expires_ms"], made_ms + 60_000);

    let early = caller.post("/v1/transfers", &format!("{}/early", unix_ms() + 3_600_000), &body);
    early.is_problem(429, "idempotency_key_premature");
    let pause = early.head.lines().find_map(|line| line.strip_prefix("retry-after: ")).unwrap();
    assert!((3_400..3_600).contains(&pause.parse().unwrap()), "{pause}");
}
