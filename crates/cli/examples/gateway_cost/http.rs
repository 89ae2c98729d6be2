//! A gateway's process, and a caller that has a connection for each request under way.

use std::{
    fs,
    path::Path,
    process::Stdio,
    sync::{Arc, Mutex},
};

use anyhow::{Context, Result, ensure};
use http_body_util::BodyExt;
use hyper::{
    Request,
    body::Bytes,
    client::conn::http1::{SendRequest, handshake},
};
use hyper_util::rt::TokioIo;
use serde_json::{Value, json};
use tallyport::folder::NetworkFolder;
use tallyport_client::unix_ms;
use tallyport_protocol::RequestId;
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    net::TcpStream,
    process::{Child, Command},
};

use crate::{PAYER, Payment, REFUSAL_PAUSE};

pub struct Gateway {
    process: Child,
    address: String,
    authorization: String,
    idle: Mutex<Vec<SendRequest<String>>>,
}

impl Gateway {
    pub async fn start(binary: &Path, folder: &NetworkFolder) -> Result<Self> {
        let mut process = Command::new(binary)
            .args(["gateway", "--as", &PAYER.to_string(), "--listen", "127.0.0.1:0", "--dir"])
            .arg(folder.path())
            .stdout(Stdio::piped())
            .kill_on_drop(true)
            .spawn()?;
        let output = process.stdout.as_mut().context("it has no output")?;
        BufReader::new(output).lines().next_line().await?.context("the gateway did not start")?;
        let read = |name| fs::read_to_string(folder.gateway_path(PAYER).join(name));
        let address = read("url")?.trim().trim_start_matches("http://").to_owned();
        let authorization = format!("Bearer {}", read("spend.token")?.trim());
        Ok(Self { process, address, authorization, idle: Mutex::default() })
    }

    /// Fails unless the answer is that this very payment is committed.
    pub async fn pay(self: Arc<Self>, payment: Payment) -> Result<()> {
        let Payment { number, from, to, amount, .. } = payment;
        let [debits, credits] = [from, to].map(|a| json!([{ "account": a, "amount": amount }]));
        let reference = format!("invoice {number}");
        let asked = json!({ "debits": debits, "credits": credits, "reference": reference });
        let key = RequestId::new(unix_ms(), &mut rand::rng()).to_string();
        let answer = loop {
            let request = Request::post("/v1/transfers").header("idempotency-key", &key);
            let answer: Value =
                serde_json::from_slice(&self.call(request, asked.to_string()).await?)?;
            if answer["retry"] != "same_key" {
                break answer;
            }
            tokio::time::sleep(REFUSAL_PAUSE).await;
        };
        let is_same = ["debits", "credits", "reference"].iter().all(|&f| answer[f] == asked[f]);
        ensure!(is_same && answer["status"] == "committed", "{answer}");
        Ok(())
    }

    /// Prints what the gateway has used, and how long its commits took.
    pub async fn print_costs(&self, transfers: usize) -> Result<()> {
        let process = procfs::process::Process::new(self.process.id().context("it ended")? as i32)?;
        let (stat, status) = (process.stat()?, process.status()?);
        let cpu_us = (stat.utime + stat.stime) * 1_000_000 / procfs::ticks_per_second();
        let metrics = self.call(Request::get("/metrics"), String::new()).await?;
        let metrics = str::from_utf8(&metrics)?;
        let [seconds, commits] = ["sum", "count"].map(|part| {
            let name = format!("tallyport_gateway_commit_seconds_{part}{{store=\"requests\"}} ");
            metrics.lines().find_map(|line| line.strip_prefix(&name)?.parse().ok()).unwrap_or(0.0)
        });
        println!(
            "  The gateway took {} µs of CPU a transfer and {} MB, and made {commits} commits of {:.2} ms.",
            cpu_us / transfers as u64,
            status.vmhwm.unwrap_or(0) / 1_000,
            seconds * 1_000.0_f64 / commits
        );
        Ok(())
    }

    async fn call(&self, request: hyper::http::request::Builder, body: String) -> Result<Bytes> {
        let request = request.header("host", &self.address);
        let request = request.header("authorization", &self.authorization).body(body)?;
        let idle = self.idle.lock().expect("nothing panics").pop();
        let mut connection = match idle.filter(|connection| !connection.is_closed()) {
            Some(connection) => connection,
            None => self.connect().await?,
        };
        connection.ready().await?;
        let body = connection.send_request(request).await?.collect().await?.to_bytes();
        self.idle.lock().expect("nothing panics").push(connection);
        Ok(body)
    }

    async fn connect(&self) -> Result<SendRequest<String>> {
        let stream = TcpStream::connect(&self.address).await?;
        stream.set_nodelay(true)?;
        let (sender, connection) = handshake(TokioIo::new(stream)).await?;
        tokio::spawn(connection);
        Ok(sender)
    }
}
