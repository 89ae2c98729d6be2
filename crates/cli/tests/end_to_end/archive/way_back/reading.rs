//! Every reading route and command, across a resume that undoes what they have read.

use std::{fs, process::Stdio, thread};

use serde_json::{Value, json};
use tallyport_client::{CURSOR_STEP, unix_ms};

use super::{LOST, copy_archive, follow, lose_every_disk, rebuild, settle, start_and_amend};
use crate::{
    archive::load::create,
    gateway::{
        caller::{Caller, Process, Reply, alias, payment},
        finding::pages,
        keeping::kept_by_gateway,
    },
    harness::{OPENING, Scratch, eventually},
};

/// Cooperative 2's own folder, with the manifest that the network began with.
fn new_party(scratch: &Scratch, dir: &str) -> (Process, Caller) {
    let key = "tallyport-dev/cooperatives/2.*";
    let copy = format!(
        "mkdir -p {dir}/cooperatives && cp first.toml {dir}/network.toml && cp -r {key} {dir}/cooperatives"
    );
    scratch.shell(&copy).exits(0);
    let gateway = Process::start(scratch, &format!("--as 2 --dir {dir}"));
    (gateway, Caller::with(scratch, dir, 2, "spend.token"))
}

/// The first answer that is no call for patience.
fn insist(call: impl Fn() -> Reply) -> Reply {
    let mut reply = None;
    eventually("there is an answer", || ![202, 429, 503].contains(&reply.insert(call()).status));
    reply.unwrap()
}

/// An answer without what depends on the moment at which it was given, or on the replicas that signed it.
fn lasting(body: &[u8]) -> Value {
    match (serde_json::from_slice::<Value>(body), str::from_utf8(body)) {
        (Ok(Value::Object(mut fields)), _) => {
            fields.retain(|name, _| {
                !["height", "copied", "remaining", "caught_up", "manifest"].contains(&&**name)
            });
            fields.into()
        }
        (_, Ok(xml)) if xml.starts_with("<?xml") => {
            xml.split('<').filter(|it| it.starts_with("Amt") || it.starts_with("NtryRef")).collect()
        }
        (_, text) => text.ok().into(),
    }
}

/// What a party's gateway and its commands say of everything, and of these requests of cooperative 0 and its own.
fn read_all(
    scratch: &Scratch,
    dir: &str,
    cut_ms: u64,
    (theirs, own): (&[Value], &[Value]),
) -> Vec<(String, Value)> {
    let caller = Caller::with(scratch, dir, 2, "read.token");
    let mut routes = Vec::from(
        ["accounts/2:1", "notices", "entries/progress", "network", "webhook"].map(String::from),
    );
    let (before, from) = (format!("before_ms={cut_ms}"), format!("from_ms={cut_ms}"));
    for dates in ["from_ms=0", &before, &from] {
        for route in
            ["statement", "statement.csv", "accounts/2:1/statement", "accounts/2:1/statement.csv"]
        {
            routes.extend([format!("{route}?{dates}"), format!("{route}?{dates}&balances=true")]);
        }
        routes.extend(
            ["positions", "positions.csv", "accounts/2:1/statement.xml"]
                .map(|it| format!("{it}?{dates}")),
        );
    }
    routes.push("statement?end_to_end=ORDER".to_owned());
    for route in ["accounts", "accounts.csv", "accounts/2:1/balance"] {
        routes.extend([route.to_owned(), format!("{route}?{before}")]);
    }
    let cut = jiff::Timestamp::from_millisecond(cut_ms as i64).unwrap();
    let mut commands = vec!["reservation notices 2".to_owned()];
    for command in
        ["balance 2:1", "accounts 2", "positions 2", "statement 2", "statement 2:1 --balances"]
    {
        commands.extend([command.to_owned(), format!("{command} --before {cut}")]);
    }
    for cursor in [1, 2, CURSOR_STEP + 2] {
        routes.extend(
            ["statement?after=", "statement.csv?after=", "notices?after=", "accounts?cursor="]
                .map(|it| format!("{it}{cursor}")),
        );
        routes.push(format!("entries/{cursor}/proof"));
        commands.extend(
            ["statement 2 --after", "reservation notices 2 --after", "prove-credit --out proof 2"]
                .map(|it| format!("{it} {cursor}")),
        );
    }
    for id in theirs {
        let (alias, id) = (alias(0, id), id.as_str().unwrap());
        routes.extend(
            ["transfers", "reservations"].map(|it| format!("{it}/{}", alias.as_str().unwrap())),
        );
        commands.push(format!("reservation show 2 0.{id}"));
    }
    for id in own.iter().filter_map(Value::as_str) {
        routes.extend(["transfers", "account-changes"].map(|it| format!("{it}/{id}")));
    }

    let get = |route: &String| {
        let reply = insist(|| caller.get(&format!("/v1/{route}")));
        // A 404 tells of a certificate of absence once the id's time has passed.
        let said =
            if reply.status == 404 { reply.is(404)["code"].take() } else { lasting(&reply.body) };
        (route.clone(), json!([reply.status, said]))
    };
    let of_commands = commands.into_iter().map(|command| {
        let mut ran = None;
        eventually(&format!("`{command}` has an answer"), || {
            _ = fs::remove_file(scratch.path("proof"));
            ran.insert(scratch.run(&format!("{command} --dir {dir} --json"))).code != Some(3)
        });
        let ran = ran.unwrap();
        assert_ne!(ran.code, Some(2), "{ran:?}");
        (command, json!([ran.code, lasting(ran.stdout.as_bytes())]))
    });
    // Most wait for a pulse, which calls that are under way together share.
    thread::scope(|scope| {
        let share = |some| scope.spawn(move || Vec::from_iter(<[String]>::iter(some).map(get)));
        let shares = Vec::from_iter(routes.chunks(12).map(share));
        of_commands.chain(shares.into_iter().flat_map(|it| it.join().unwrap())).collect()
    })
}

fn amounts(page: &Value) -> Vec<(u64, u64)> {
    let pair = |it: &Value| (it["cursor"].as_u64().unwrap(), it["amount"].as_u64().unwrap());
    page["data"].as_array().unwrap().iter().map(pair).collect()
}

#[test]
fn a_gateway_and_a_folder_that_went_through_a_resume_answer_as_new_ones_do() {
    let scratch = Scratch::new();
    let folder = create(&scratch, &[]);
    scratch.shell("cp tallyport-dev/network.toml first.toml").exits(0);
    let _dev = scratch.dev("--gateways 0");
    (0..=2)
        .step_by(2)
        .for_each(|it| _ = scratch.json(&format!("amend --timeout 100 names {it}"), 0));
    let (payer, (_old, old)) = (Caller::spending(&scratch, 0), new_party(&scratch, "old"));
    let post = |caller: &Caller, route: &str, key: &str, body: Value| {
        insist(|| caller.post(&format!("/v1/{route}"), key, &body)).is(200)["id"].take()
    };
    insist(|| payer.get("/v1/entries/progress")).is(200);
    let pay = |amount: u64| {
        let mut body = payment("0:1", "2:1", amount);
        (body["end_to_end"], body["payer_name"]) =
            ("ORDER".into(), format!("Payer {amount}").into());
        post(&payer, "transfers", &amount.to_string(), body)
    };
    let reserve = |amount: u64| {
        let mut body = payment("0:1", "2:1", amount);
        body["expires_in_s"] = 3_600.into();
        post(&payer, "reservations", &amount.to_string(), body)
    };
    let mut theirs = vec![pay(3), reserve(80)];
    scratch.json("account freeze 0:99 --receipt last.receipt", 0);
    settle(&folder);
    copy_archive(&scratch, "behind");

    let feed = old
        .curl("/v1/feed")
        .args(["--no-buffer", "--max-time", "900", "--output"])
        .arg(scratch.path("feed"))
        .stdin(Stdio::null())
        .spawn();
    let (mut feed, events) =
        (feed.unwrap(), || fs::read_to_string(scratch.path("feed")).unwrap_or_default());
    let first_reservation = format!("reservations/0.{}", theirs[1].as_str().unwrap());
    let own = [
        post(&old, &format!("{first_reservation}/accept"), "accept", json!({})),
        post(&old, "accounts/2:7/freeze", "freeze", Value::Null),
    ];
    theirs.extend([pay(500), reserve(600)]);
    let cut_ms = unix_ms();
    read_all(&scratch, "old", cut_ms, (&theirs, &own));
    eventually("the feed has sent what will be undone", || events().contains("id: 3\n"));

    LOST.replicas().for_each(|id| scratch.replicas().kill(id).unwrap());
    lose_every_disk(&scratch, &folder);
    scratch
        .shell("rm -r tallyport-dev/archive/*/0; cp -r behind/*/0 tallyport-dev/archive/*/")
        .exits(0);
    follow(&scratch, "archive resume", &format!("HEIGHT={}", rebuild(&scratch))).exits(0);
    // So high a block stands for one that the resumed shard is still far from.
    fs::write(scratch.path("old/client/heights.json"), r#"{"0": 1000000}"#).unwrap();
    start_and_amend(&scratch);
    eventually("the shard decides", || payer.get("/readyz").status == 200);
    theirs.extend([pay(7), pay(8), pay(9), reserve(10)]);

    let (_new, new) = new_party(&scratch, "new");
    for caller in [&old, &new] {
        let statement = || amounts(&insist(|| caller.get("/v1/statement")).is(200));
        let whole = [(1, 3), (CURSOR_STEP + 2, 7), (CURSOR_STEP + 3, 8), (CURSOR_STEP + 4, 9)];
        eventually("it has the new entries, and no others", || statement() == whole);
        let (mut found, _) = pages(caller, "/v1/statement?end_to_end=ORDER&order=newest&limit=1");
        found.reverse();
        assert_eq!(amounts(&json!({ "data": found })), whole);
        assert!(found.iter().all(|it| it["payer_name"] == format!("Payer {}", it["amount"])));
    }
    let [of_old, of_new] =
        ["old", "new"].map(|dir| read_all(&scratch, dir, cut_ms, (&theirs, &own)));
    of_old.iter().zip(&of_new).for_each(|(old, new)| assert_eq!(old, new));

    let said = |question: &str| of_old.iter().find(|it| it.0 == question).unwrap().1.clone();
    for question in [
        "statement?after=2",
        "notices?after=2",
        "entries/2/proof",
        "accounts?cursor=2",
        "statement 2 --after 2",
        "reservation notices 2 --after 2",
    ] {
        assert_eq!(said(question)[1]["resume_after"], 1, "{question}");
    }
    assert_eq!(amounts(&said("notices")[1]), [(1, 80), (CURSOR_STEP + 2, 10)]);
    assert_eq!(said(&format!("entries/{}/proof", CURSOR_STEP + 2))[0], 200);
    assert_eq!(insist(|| old.get(&format!("/v1/{first_reservation}"))).is(200)["status"], "open");
    let last_height = said("statement?from_ms=0")[1]["data"][3]["height"].as_u64().unwrap();
    assert!(kept_by_gateway(&scratch, "old/gateways/2") >= Some(last_height));
    let ahead =
        Caller { flags: vec!["--header".into(), "Tallyport-Seen: 1000000".into()], ..old.clone() };
    assert_eq!(
        insist(|| ahead.get("/v1/accounts/2:1")).is(200)["balance"],
        OPENING + 3 + 7 + 8 + 9
    );

    eventually("the feed has ended", || feed.try_wait().unwrap().is_some());
    assert!(events().ends_with("event: undone\ndata: {\"resume_after\":1}\n\n"), "{}", events());
    insist(|| old.get("/v1/feed?after=3")).is_problem(410, "cursor_undone");
}

#[test]
fn a_final_figure_stays_though_only_the_rebuilds_store_knew_of_a_step_back() {
    let scratch = Scratch::new();
    let folder = create(&scratch, &[]);
    scratch.set_clocks("+3600");
    let _dev = scratch.dev_with_set_clock("--no-gateways");
    let cut_off = jiff::Timestamp::from_second(unix_ms() as i64 / 1_000 + 1_800).unwrap();
    let read = || scratch.json(&format!("balance 0:1 --before {cut_off}"), 0);
    let first = read();
    assert_eq!(first["is_final"], true);
    scratch.set_clocks("+0");
    eventually("the date is right", || scratch.run("status").code == Some(0));
    scratch.json("transfer --from 0:1=1.00 --to 2:1=1.00 --receipt last.receipt", 0);

    settle(&folder);
    lose_every_disk(&scratch, &folder);
    let last = rebuild(&scratch);
    scratch.shell("rm tallyport-dev/archive/*/0/jumps").exits(0);
    follow(&scratch, "archive resume", &format!("HEIGHT={last}")).exits(0);
    start_and_amend(&scratch);
    assert_eq!(read(), first);
}
