//! Entries reach the programs that stand between a gateway and its users: a proxy, and a spreadsheet.

use std::{
    fs,
    process::{Child, Command},
};

use serde_json::json;
use tallyport::ports::Ports;

use super::{
    caller::{Caller, payment},
    entries::Feed,
};
use crate::harness::{ONE_SHARD, Scratch, eventually};

/// nginx, with nothing but `proxy_pass`. Dropping it kills it.
pub struct Nginx(Child);

impl Nginx {
    pub fn start(scratch: &Scratch, port: u16, upstream: &str) -> Self {
        let folders = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
        let folders = String::from_iter(folders.map(|name| format!("{name}_temp_path {name}; ")));
        let configuration = format!(
            "daemon off; master_process off; pid nginx.pid; events {{}} http {{ access_log off; \
             {folders} server {{ listen 127.0.0.1:{port}; location / {{ proxy_pass {upstream}; }} }} }}"
        );
        fs::write(scratch.path("nginx.conf"), configuration).unwrap();
        let mut nginx = Command::new("nginx");
        nginx.args(["-e", "stderr", "-c", "nginx.conf", "-p"]).arg(scratch.path(""));
        Self(nginx.spawn().expect("nginx is not on the path"))
    }
}

impl Drop for Nginx {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

#[test]
fn the_feed_and_a_file_flow_through_nginx() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let (direct, port) = (Caller::spending(&scratch, 1), Ports::reserve(1).unwrap());
    let _nginx = Nginx::start(&scratch, port.first(), &direct.url);
    let proxied = Caller { url: format!("http://127.0.0.1:{}", port.first()), ..direct.clone() };
    eventually("nginx listens", || proxied.curl("/healthz").output().unwrap().status.success());

    let mut feed = Feed::after(&proxied, 0);
    for amount in 1..=3 {
        proxied.pay(&amount.to_string(), "1:1", "2:1", amount).is(200);
        assert_eq!(feed.next().expect("the proxy holds the feed back")["amount"], amount);
    }
    drop(Feed::from_now(&proxied));
    assert_eq!(proxied.get("/v1/statement.csv").text(), direct.get("/v1/statement.csv").text());
}

#[test]
fn a_reference_is_no_formula_under_any_separator_and_can_be_recovered() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let references = [
        "=1*42",
        "\0=2*21",
        "rent;=3*14;",
        "rent\t=6*7\t",
        "rent\n=7*6;",
        "rent\r+7*6",
        "a|@SUM(1)",
        "a,-1+2",
        "a;\"=1\";",
        "a; =1",
        "a =1",
        "+4712345678",
        "'+4712345678",
        "''",
        "O'Brien, 2027-01 - a@b.no",
    ];
    for (number, reference) in references.iter().enumerate() {
        let mut body = payment("1:7", "2:9", 1);
        body["reference"] = json!(reference);
        Caller::spending(&scratch, 1).post("/v1/transfers", &number.to_string(), &body).is(200);
    }
    let file = Caller::reading(&scratch, 2).get("/v1/statement.csv").text();
    fs::write(scratch.path("statement.csv"), &file).unwrap();

    // LibreOffice drops each NUL.
    let text = file.replace('\0', "");
    for separator in *b",;\t|:" {
        let mut reader = csv::ReaderBuilder::new();
        let reader = reader.delimiter(separator).flexible(true).from_reader(text.as_bytes());
        for row in reader.into_records().map(Result::unwrap) {
            let is_formula = |cell: &str| cell.trim_start().starts_with(['=', '+', '-', '@']);
            assert!(!row.iter().any(is_formula), "{row:?}");
        }
    }
    // With the expression that docs/gateway.md gives.
    let undo = r#"import csv, json, re
rows = csv.DictReader(open("statement.csv", newline="", encoding="utf-8"))
print(json.dumps([re.sub("'(['=+@＝＋－＠-])", r"\1", row["reference"]) for row in rows]))"#;
    fs::write(scratch.path("undo.py"), undo).unwrap();
    assert_eq!(scratch.shell("python3 undo.py").exits(0).json(), json!(references));
    assert!(file.contains("O'Brien, 2027-01 - a@b.no"), "ordinary text was changed");
}
