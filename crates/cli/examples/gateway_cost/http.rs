//! A gateway's process, and a caller of it.

use std::{
    fs, mem,
    path::Path,
    process::Stdio,
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use http_body_util::BodyExt;
use hyper::{
    Request, Response,
    body::{Bytes, Incoming},
    client::conn::{
        http1::{SendRequest, handshake},
        http2,
    },
    http::request::Builder,
};
use hyper_util::rt::{TokioExecutor, TokioIo};
use serde_json::{Value, json};
use tallyport::folder::NetworkFolder;
use tallyport_client::unix_ms;
use tallyport_protocol::RequestId;
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    net::TcpStream,
    process::{Child, Command},
    sync::oneshot,
    time::sleep,
};

use crate::{PAYER, Payment, REFUSAL_PAUSE, Way};

const HTTP2_CONNECTIONS: usize = 8;

/// How long a batch is open for more transfers.
const GATHERING: Duration = Duration::from_millis(10);

const BATCH_TRANSFERS: usize = 1_000;

/// A transfer with its key, and who waits for its line.
type Gathered = (Value, oneshot::Sender<Value>);

pub struct Gateway {
    process: Child,
    address: String,
    authorization: String,
    idle: Mutex<Vec<SendRequest<String>>>,
    way: Way,
    shared: Vec<http2::SendRequest<String>>,
    gathered: Mutex<Vec<Gathered>>,
}

impl Gateway {
    pub async fn start(binary: &Path, folder: &NetworkFolder, way: Way) -> Result<Self> {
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
        let mut shared = Vec::new();
        while way != Way::Http1 && shared.len() < HTTP2_CONNECTIONS {
            let (sender, connection) =
                http2::handshake(TokioExecutor::new(), dial(&address).await?).await?;
            tokio::spawn(connection);
            shared.push(sender);
        }
        let (idle, gathered) = Default::default();
        Ok(Self { process, address, authorization, idle, way, shared, gathered })
    }

    /// Fails unless the answer is that this very payment is committed.
    pub async fn pay(self: Arc<Self>, payment: Payment) -> Result<()> {
        let Payment { number, from, to, amount, .. } = payment;
        let [debits, credits] = [from, to].map(|a| json!([{ "account": a, "amount": amount }]));
        let reference = format!("invoice {number}");
        let asked = json!({ "debits": debits, "credits": credits, "reference": reference });
        let key = RequestId::new(unix_ms(), &mut rand::rng()).to_string();
        let answer = loop {
            let answer = if self.way == Way::Batches {
                let mut transfer = asked.clone();
                transfer["idempotency_key"] = json!(key);
                self.join_batch(transfer).await?
            } else {
                let request =
                    Request::post(self.url("/v1/transfers")).header("idempotency-key", &key);
                serde_json::from_slice(&self.call(request, asked.to_string()).await?)?
            };
            if answer["retry"] != "same_key" {
                break answer;
            }
            sleep(REFUSAL_PAUSE).await;
        };
        let is_same = ["debits", "credits", "reference"].iter().all(|&f| answer[f] == asked[f]);
        ensure!(is_same && answer["status"] == "committed", "{answer}");
        Ok(())
    }

    /// Whoever finds no batch open begins one.
    fn join_batch(self: &Arc<Self>, transfer: Value) -> oneshot::Receiver<Value> {
        let (sender, line) = oneshot::channel();
        let mut gathered = self.gathered.lock().expect("nothing panics");
        gathered.push((transfer, sender));
        if gathered.len() == BATCH_TRANSFERS {
            tokio::spawn(self.clone().send_batch(mem::take(&mut *gathered)));
        } else if gathered.len() == 1 {
            let gateway = self.clone();
            tokio::spawn(async move {
                sleep(GATHERING).await;
                let batch = mem::take(&mut *gateway.gathered.lock().expect("nothing panics"));
                if batch.is_empty() { Ok(()) } else { gateway.send_batch(batch).await }
            });
        }
        line
    }

    /// A transfer that gets no line fails the run.
    async fn send_batch(self: Arc<Self>, batch: Vec<Gathered>) -> Result<()> {
        let (transfers, mut senders): (Vec<_>, Vec<_>) =
            batch.into_iter().map(|(transfer, sender)| (transfer, Some(sender))).unzip();
        let body = format!("{{\"transfers\":{}}}", Value::Array(transfers));
        let mut answer = self.send(Request::post(self.url("/v1/transfers/batch")), body).await?;
        if !answer.status().is_success() {
            let problem: Value = serde_json::from_slice(&answer.collect().await?.to_bytes())?;
            senders.into_iter().flatten().for_each(|sender| _ = sender.send(problem.clone()));
            return Ok(());
        }
        let mut unread = Vec::new();
        while let Some(frame) = answer.frame().await {
            unread.extend_from_slice(&frame?.into_data().unwrap_or_default());
            let whole = unread.iter().rposition(|&byte| byte == b'\n').map_or(0, |end| end + 1);
            for line in serde_json::Deserializer::from_slice(&unread[..whole]).into_iter() {
                let line: Value = line?;
                let index = line["index"].as_u64().context("a line has no index")? as usize;
                let _ = senders[index].take().context("a transfer has two lines")?.send(line);
            }
            unread.drain(..whole);
        }
        Ok(())
    }

    fn url(&self, path: &str) -> String {
        if self.way == Way::Http1 {
            path.to_owned()
        } else {
            format!("http://{}{path}", self.address)
        }
    }

    /// Over HTTP/2.
    async fn send(&self, request: Builder, body: String) -> Result<Response<Incoming>> {
        let mut connection = self.shared[rand::random_range(0..self.shared.len())].clone();
        let request = request.header("authorization", &self.authorization).body(body)?;
        Ok(connection.send_request(request).await?)
    }

    /// Prints what the gateway has used, and how long its commits took.
    pub async fn print_costs(&self, transfers: usize) -> Result<()> {
        let process = procfs::process::Process::new(self.process.id().context("it ended")? as i32)?;
        let (stat, status) = (process.stat()?, process.status()?);
        let cpu_us = (stat.utime + stat.stime) * 1_000_000 / procfs::ticks_per_second();
        let metrics = self.call(Request::get(self.url("/metrics")), String::new()).await?;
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

    async fn call(&self, request: Builder, body: String) -> Result<Bytes> {
        if self.way != Way::Http1 {
            return Ok(self.send(request, body).await?.collect().await?.to_bytes());
        }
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
        let (sender, connection) = handshake(dial(&self.address).await?).await?;
        tokio::spawn(connection);
        Ok(sender)
    }
}

async fn dial(address: &str) -> Result<TokioIo<TcpStream>> {
    let stream = TcpStream::connect(address).await?;
    stream.set_nodelay(true)?;
    Ok(TokioIo::new(stream))
}
