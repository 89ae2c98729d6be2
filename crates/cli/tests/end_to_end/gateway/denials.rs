//! No route and no command denies what exists: not by a slow clock, after a restart, or while its shard is paused.

use std::{process::Stdio, thread};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tallyport_protocol::ShardId;

use super::{
    caller::{Caller, Process, Reply, alias, payment},
    keys::uuid,
};
use crate::harness::{ONE_SHARD, Ran, Scratch, TWO_SHARDS, eventually};

/// The clocks of cooperative 2 and of its shard.
const SLOW: &str = "-25";
const SLOW_SHARD: ShardId = ShardId(0);

/// Something that cooperative 2 asks about what exists.
enum Question {
    Get(String),
    Post(String, Value),
    Iso20022(String),
    /// With some words of its true answer, and that answer's exit code.
    Command(String, &'static str, i32),
}

fn text(value: &Value) -> String {
    value.as_str().unwrap().to_owned()
}

fn reservation(from: &str, to: &str) -> Value {
    let mut body = payment(from, to, 500);
    body["expires_in_s"] = 3_600.into();
    body
}

/// The id, the name and the alias of a new request that has committed.
fn committed(at: &Caller, submitter: u32, path: &str, body: &Value) -> [String; 3] {
    let mut key = uuid(if submitter == 2 { -25 } else { 0 });
    eventually("it commits", || match at.post(path, &key, body).status {
        402 => {
            key = uuid(if submitter == 2 { -25 } else { 0 });
            false
        }
        status => status == 200,
    });
    [key.clone(), format!("{submitter}.{key}"), text(&alias(submitter, &json!(key)))]
}

fn questions(scratch: &Scratch, other: &Caller, own: &Caller) -> Vec<Question> {
    use Question::{Command, Get, Iso20022, Post};
    let mut all = Vec::new();
    let credit = || committed(other, 1, "/v1/transfers", &payment("1:7", "2:9", 700));
    let reserved = || committed(other, 1, "/v1/reservations", &reservation("1:7", "2:9"));

    for name in reserved() {
        all.push(Get(format!("/v1/reservations/{name}")));
        all.push(Command(format!("reservation show 2 {name}"), "Open", 0));
    }
    for (verb, form) in [("accept", 0), ("accept", 1), ("reject", 2)] {
        all.push(Post(format!("/v1/reservations/{}/{verb}", reserved()[form]), json!({})));
        let name = &reserved()[form];
        all.push(Command(format!("reservation {verb} 2 {name} --key KEY"), "", 0));
    }
    let [_, name, theirs] = credit();
    all.push(Command(format!("lookup {theirs} --as 2"), "It has committed", 3));
    for name in [&name, &theirs] {
        let body = json!({ "transfer": name, "account": "2:9", "amount": 1, "reason": "AC04" });
        all.push(Post("/v1/returns".into(), body));
        let flags = "--amount 0.01 --reason AC04 --key KEY";
        all.push(Command(format!("return 2:9 {name} {flags}"), "Committed", 0));
    }
    all.push(Iso20022(pacs_004(&theirs, scratch.run("iso20022 iban 2:9").stdout.trim())));

    let paid = committed(own, 2, "/v1/transfers", &payment("2:9", "2:8", 1));
    let held = committed(own, 2, "/v1/reservations", &reservation("2:9", "2:8"));
    for name in paid.into_iter().chain(held) {
        all.extend(["transfers", "receipts"].map(|route| Get(format!("/v1/{route}/{name}"))));
        all.push(Command(format!("lookup {name} --as 2"), "", 0));
    }
    let [frozen, ..] = committed(own, 2, "/v1/accounts/2:5/freeze", &json!({}));
    all.push(Get(format!("/v1/account-changes/{frozen}")));
    let routes = ["accounts/2:9", "accounts/2:9/statement", "entries/1/proof", "notices?after=1"];
    all.extend(routes.map(|route| Get(format!("/v1/{route}"))));
    let commands = ["balance 2:9", "statement 2:9", "prove-credit 2 1 --out first.credit"];
    all.extend(commands.map(|command| Command(command.into(), "", 0)));
    all
}

fn pacs_004(transfer: &str, iban: &str) -> String {
    let now = jiff::Timestamp::now() - jiff::SignedDuration::from_secs(25);
    format!(
        "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.004.001.09'><PmtRtr><GrpHdr>\
         <MsgId>M</MsgId><CreDtTm>{now:.3}</CreDtTm><NbOfTxs>1</NbOfTxs>\
         <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr><TxInf><RtrId>R</RtrId>\
         <OrgnlClrSysRef>{}</OrgnlClrSysRef><RtrdIntrBkSttlmAmt Ccy='EUR'>0.01</RtrdIntrBkSttlmAmt>\
         <SttlmTmIndctn><DbtDtTm>{now:.3}</DbtDtTm></SttlmTmIndctn>\
         <RtrRsnInf><Rsn><Cd>AC04</Cd></Rsn></RtrRsnInf>\
         <OrgnlTxRef><CdtrAcct><Id><IBAN>{iban}</IBAN></Id></CdtrAcct></OrgnlTxRef>\
         </TxInf></PmtRtr></Document>",
        transfer.replace('-', "")
    )
}

impl Question {
    /// Whether it got its answer. Anything else but "unknown" is a denial.
    fn is_answered(&self, scratch: &Scratch, own: &Caller, key: &str) -> Result<bool, String> {
        let (asked, reply) = match self {
            Self::Get(path) => (path, own.get(path)),
            Self::Post(path, body) => (path, own.post(path, key, body)),
            Self::Iso20022(xml) => {
                let flags = ["--header", "Content-Type: application/xml", "--data", xml];
                (xml, Reply::to(own.curl("/v1/iso20022").args(flags)).unwrap())
            }
            Self::Command(arguments, words, code) => {
                let ran = Ran::of(scratch.command_with_clock(&arguments.replace("KEY", key), SLOW));
                let is_answered = ran.code == Some(*code) && ran.stdout.contains(words);
                let said = format!("{}{}", ran.stdout, ran.stderr);
                let is_unknown = ran.code == Some(3) && !said.contains("cooperative's transfer");
                let denial = || format!("{arguments} exits {:?}: {said}", ran.code);
                return (is_answered || is_unknown).then_some(is_answered).ok_or_else(denial);
            }
        };
        let said = String::from_utf8_lossy(&reply.body);
        match reply.status {
            200 | 202 | 503 if !said.contains("RJCT") => {
                Ok(reply.status == 200 && !said.contains("PDNG"))
            }
            status => Err(format!("{asked} gets {status}: {said}")),
        }
    }
}

#[test]
fn nothing_is_denied_with_clocks_25_s_apart_after_a_restart_or_while_the_shard_is_paused() {
    let scratch = Scratch::new();
    let _dev = scratch.dev_with_clock(&format!("{TWO_SHARDS} --no-gateways --currency EUR"), SLOW);
    let replicas = scratch.replicas();
    // They get this process's clock, which is right.
    ShardId(1).replicas().for_each(|id| replicas.restart(id).unwrap());
    let _other = Process::start(&scratch, "--as 1");
    let mut gateway = Process::start_with_clock(&scratch, "--as 2", SLOW);
    let own = Caller::spending(&scratch, 2);
    let questions = questions(&scratch, &Caller::spending(&scratch, 1), &own);
    // Each keeps one key, so that its repeats are the same request.
    let questions = Vec::from_iter(questions.into_iter().map(|it| (it, uuid(-25))));

    let ask_all = |when: &str, must_answer: bool| {
        let ask = |(question, key): &(Question, String)| {
            let mut last = Ok(false);
            eventually("it is answered", || {
                last = question.is_answered(&scratch, &own, key);
                last != Ok(false) || !must_answer
            });
            last.err()
        };
        let denials = thread::scope(|scope| {
            let asking = Vec::from_iter(questions.iter().map(|it| scope.spawn(|| ask(it))));
            Vec::from_iter(asking.into_iter().filter_map(|it| it.join().unwrap()))
        });
        assert!(denials.is_empty(), "{when}: {denials:#?}");
    };
    ask_all("with clocks apart", true);
    gateway.restart();
    ask_all("after a restart", true);
    gateway.restart();
    SLOW_SHARD.replicas().for_each(|id| replicas.pause(id).unwrap());
    ask_all("while paused", false);
    SLOW_SHARD.replicas().for_each(|id| replicas.resume(id).unwrap());
    ask_all("after the pause", true);
}

#[test]
fn a_command_whose_search_is_stalled_or_interrupted_exits_3_and_leaves_no_earlier_receipt() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let name = |command: &str| text(&scratch.json(command, 0)["name"]);
    let paid = name("transfer --from 1:7=7.00 --to 2:9=7.00 --receipt paid.receipt");
    let held = name("reservation make --from 1:7 --to 2:9 --amount 5.00 --seconds 600");
    let (replicas, receipt) = (scratch.replicas(), scratch.path("out.receipt"));
    ShardId(0).replicas().for_each(|id| replicas.pause(id).unwrap());
    for command in [
        format!("return 2:9 {paid} --reason AC04"),
        format!("reservation accept 2 {held}"),
        format!("reservation reject 2 {held}"),
    ] {
        scratch.run(&format!("{command} --timeout 0.5")).exits(3);
        std::fs::copy(scratch.path("paid.receipt"), &receipt).unwrap();
        let mut command =
            scratch.command(&format!("{command} --timeout 600 --receipt out.receipt"));
        let mut running = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
        eventually("the earlier receipt is set aside", || !receipt.exists());
        assert!(running.try_wait().unwrap().is_none(), "it gave up before its --timeout");
        kill_process(Pid::from_child(&running), Signal::INT).unwrap();
        assert_eq!(running.wait().unwrap().code(), Some(3));
    }
    ShardId(0).replicas().for_each(|id| replicas.resume(id).unwrap());
}
