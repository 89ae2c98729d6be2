//! One thread's calls to a gateway.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
    sync::Once,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use http_body_util::BodyExt;
use hyper::{
    Request, Response,
    body::{Bytes, Incoming},
    client::conn::{http1, http2},
    http::request::Builder,
};
use hyper_util::rt::{TokioExecutor, TokioIo};
use serde::Deserialize;
use serde_json::Value;
use tallyport_client::unix_ms;
use tallyport_protocol::{AccountId, RequestId};
use tokio::{
    net::TcpStream,
    sync::{Semaphore, oneshot},
    task::spawn_local,
    time::{sleep, timeout},
};

use crate::{Payment, Way, network::Gateway};

/// How many single calls all threads may have under way. A further one is refused, unsent.
const CALLS: usize = 15_000;

/// How many calls an HTTP/2 connection is meant for. The gateway allows twice as many.
const STREAMS: usize = 512;

/// How long a batch is open for more transfers.
const GATHERING: Duration = Duration::from_millis(10);

const BATCH_TRANSFERS: usize = 1_000;

const ROUTE: &str = "/v1/transfers?wait=60";

const REPEATS: usize = 40;
const REPEAT_PAUSE: Duration = Duration::from_secs(1);

const READ_PAUSE: Duration = Duration::from_millis(100);
const READ_PATIENCE: Duration = Duration::from_secs(60);

/// A transfer with its key, and who waits for its line.
type Gathered = (String, oneshot::Sender<Bytes>);

pub struct Caller {
    address: String,
    authorization: String,
    way: Way,
    room: Semaphore,
    idle: RefCell<Vec<http1::SendRequest<String>>>,
    shared: Vec<http2::SendRequest<String>>,
    sent: Cell<usize>,
    gathered: RefCell<Vec<Gathered>>,
}

/// Of a transfer or a problem.
#[derive(Deserialize)]
struct Answer<'a> {
    status: Value,
    reference: Option<&'a str>,
}

impl Caller {
    /// One of `threads`, once the gateway is ready.
    pub async fn connect(gateway: &Gateway, way: Way, threads: usize) -> Result<Rc<Self>> {
        let (address, authorization) = (gateway.address.clone(), gateway.authorization.clone());
        let (calls, mut shared) = (CALLS / threads, Vec::new());
        let connections = match way {
            Way::Http1 => 0,
            Way::Http2 => calls.div_ceil(STREAMS),
            Way::Batches => 1,
        };
        for _ in 0..connections {
            let (sender, connection) =
                http2::handshake(TokioExecutor::new(), dial(&address).await?).await?;
            tokio::spawn(connection);
            shared.push(sender);
        }
        let (room, (idle, sent, gathered)) = (Semaphore::new(calls), Default::default());
        let caller = Self { address, authorization, way, room, idle, shared, sent, gathered };
        caller.read("/readyz").await?;
        Ok(Rc::new(caller))
    }

    /// Whether this very payment was committed. After any answer but that or a refusal, it says so and repeats it.
    pub async fn pay(self: Rc<Self>, payment: Payment) -> Result<bool> {
        let Payment { number, from, to, amount, .. } = payment;
        let (key, reference) =
            (RequestId::new(unix_ms(), &mut rand::rng()), format!("invoice {number}"));
        let fields = format!(
            r#""debits":[{{"account":"{from}","amount":{amount}}}],"credits":[{{"account":"{to}","amount":{amount}}}],"reference":"{reference}""#
        );
        let post = |url: String| Request::post(url).header("idempotency-key", key.to_string());
        let is_paid = |text: Bytes| {
            let answer: Answer = serde_json::from_slice(&text)?;
            let is_paid = answer.status == "committed" && answer.reference == Some(&reference);
            ensure!(is_paid || answer.status == 429, "{}", String::from_utf8_lossy(&text));
            Ok(is_paid)
        };
        let first = async {
            if self.way == Way::Batches {
                let transfer = format!(r#"{{"idempotency_key":"{key}",{fields}}}"#);
                return is_paid(self.join_batch(transfer).await?);
            }
            let Ok(_room) = self.room.try_acquire() else { return Ok(false) };
            is_paid(self.call(post(self.url(ROUTE)), format!("{{{fields}}}")).await?.into_body())
        };
        let trouble = match first.await {
            Ok(is_paid) => return Ok(is_paid),
            Err(trouble) => trouble,
        };
        static TOLD: Once = Once::new();
        TOLD.call_once(|| eprintln!("Some transfers are repeated, the first after: {trouble:#}"));
        // It may have paid, so a refusal no longer ends it.
        for _ in 0..REPEATS {
            sleep(REPEAT_PAUSE).await;
            let _room = self.room.acquire().await?;
            let answer =
                Box::pin(self.call_alone(post(ROUTE.into()), format!("{{{fields}}}"))).await;
            if answer.and_then(|it| is_paid(it.into_body())).unwrap_or(false) {
                return Ok(true);
            }
        }
        Err(trouble)
    }

    pub async fn balance(&self, account: AccountId) -> Result<u64> {
        let answer = self.read(&format!("/v1/accounts/{account}")).await?;
        serde_json::from_slice::<Value>(&answer)?["balance"].as_u64().context("there is no balance")
    }

    /// Asks until the answer is a success.
    async fn read(&self, path: &str) -> Result<Bytes> {
        let asking = async {
            loop {
                let answer = self.call(Request::get(self.url(path)), String::new()).await?;
                if answer.status().is_success() {
                    return Ok(answer.into_body());
                }
                sleep(READ_PAUSE).await;
            }
        };
        timeout(READ_PATIENCE, asking).await.with_context(|| format!("{path} is not served"))?
    }

    /// Whoever finds no batch open begins one.
    fn join_batch(self: &Rc<Self>, transfer: String) -> oneshot::Receiver<Bytes> {
        let ((sender, line), caller) = (oneshot::channel(), self.clone());
        self.gathered.borrow_mut().push((transfer, sender));
        let count = self.gathered.borrow().len();
        if count == BATCH_TRANSFERS {
            spawn_local(caller.send_batch(self.gathered.take()));
        } else if count == 1 {
            spawn_local(async move {
                sleep(GATHERING).await;
                let batch = caller.gathered.take();
                if batch.is_empty() { Ok(()) } else { caller.send_batch(batch).await }
            });
        }
        line
    }

    async fn send_batch(self: Rc<Self>, batch: Vec<Gathered>) -> Result<()> {
        #[derive(Deserialize)]
        struct Line {
            index: usize,
        }
        let (transfers, mut senders): (Vec<_>, Vec<_>) =
            batch.into_iter().map(|(transfer, sender)| (transfer, Some(sender))).unzip();
        let request = Request::post(self.url("/v1/transfers/batch?wait=60"));
        let mut answer =
            self.send(request, format!(r#"{{"transfers":[{}]}}"#, transfers.join(","))).await?;
        if !answer.status().is_success() {
            let problem = answer.collect().await?.to_bytes();
            senders.into_iter().flatten().for_each(|sender| _ = sender.send(problem.clone()));
            return Ok(());
        }
        let mut unread = Vec::new();
        while let Some(frame) = answer.frame().await {
            unread.extend_from_slice(&frame?.into_data().unwrap_or_default());
            let whole = unread.iter().rposition(|&byte| byte == b'\n').map_or(0, |end| end + 1);
            for line in str::from_utf8(&unread[..whole])?.lines() {
                let Line { index } = serde_json::from_str(line)?;
                let sender = senders[index].take().context("a transfer has two lines")?;
                let _ = sender.send(line.to_owned().into());
            }
            unread.drain(..whole);
        }
        Ok(())
    }

    fn url(&self, path: &str) -> String {
        match self.way {
            Way::Http1 => path.to_owned(),
            Way::Http2 | Way::Batches => format!("http://{}{path}", self.address),
        }
    }

    /// Over HTTP/2.
    async fn send(&self, request: Builder, body: String) -> Result<Response<Incoming>> {
        self.sent.update(|count| count + 1);
        let mut connection = self.shared[self.sent.get() % self.shared.len()].clone();
        let request = request.header("authorization", &self.authorization).body(body)?;
        Ok(connection.send_request(request).await?)
    }

    async fn call(&self, request: Builder, body: String) -> Result<Response<Bytes>> {
        if self.way != Way::Http1 {
            return whole(self.send(request, body).await?).await;
        }
        self.call_alone(request, body).await
    }

    /// Over HTTP/1.1.
    async fn call_alone(&self, request: Builder, body: String) -> Result<Response<Bytes>> {
        let request = request.header("host", &self.address);
        let request = request.header("authorization", &self.authorization).body(body)?;
        let idle = self.idle.borrow_mut().pop();
        let mut connection = match idle.filter(|connection| !connection.is_closed()) {
            Some(connection) => connection,
            None => {
                let (sender, connection) = http1::handshake(dial(&self.address).await?).await?;
                tokio::spawn(connection);
                sender
            }
        };
        connection.ready().await?;
        let answer = whole(connection.send_request(request).await?).await;
        self.idle.borrow_mut().push(connection);
        answer
    }
}

async fn whole(answer: Response<Incoming>) -> Result<Response<Bytes>> {
    let (head, body) = answer.into_parts();
    Ok(Response::from_parts(head, body.collect().await?.to_bytes()))
}

async fn dial(address: &str) -> Result<TokioIo<TcpStream>> {
    let stream = TcpStream::connect(address).await?;
    stream.set_nodelay(true)?;
    Ok(TokioIo::new(stream))
}
