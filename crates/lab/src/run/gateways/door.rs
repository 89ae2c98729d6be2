//! The HTTP connections from one thread to one gateway.
//!
//! Over HTTP/1.1 a call has a connection to itself until it is answered, and then leaves it for the next. Over
//! HTTP/2 it takes the first connection that has room. None is closed from this side.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, bail};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::{
    Method, Request, Response, StatusCode,
    body::Incoming,
    client::conn::{http1, http2},
    header::{AUTHORIZATION, HOST, HeaderName, HeaderValue},
};
use hyper_util::rt::{TokioExecutor, TokioIo};
use serde::Serialize;
use tokio::{
    net::TcpStream,
    sync::Mutex,
    time::{sleep, timeout},
};

use super::batches::Gatherer;

/// How many calls a gateway allows on one connection of HTTP/2.
const STREAMS: usize = 1_024;

/// The pause before a call that settled nothing is made again.
pub const PAUSE: Duration = Duration::from_millis(100);

/// Where each cooperative's gateways are.
pub type Directory = BTreeMap<u32, Vec<Address>>;

/// Where a gateway listens, and the token that it takes.
#[derive(Clone, Debug)]
pub struct Address {
    /// `HOST:PORT`.
    pub authority: String,
    pub token: String,
}

/// How transfers and reads reach a gateway.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Calls {
    /// Singly, each on a connection of HTTP/1.1. Gateways of format 1 speak nothing else
    Http1,
    /// Singly, over HTTP/2
    #[default]
    Http2,
    /// The same, but a cooperative's transfers of 10 ms go as one batch
    Batches,
}

/// A request, which can be sent any number of times.
pub struct Call {
    method: Method,
    path: String,
    header: Option<(HeaderName, HeaderValue)>,
    body: Bytes,
}

impl Call {
    pub fn get(path: impl Into<String>) -> Self {
        Self { method: Method::GET, path: path.into(), header: None, body: Bytes::new() }
    }

    pub fn post(path: impl Into<String>, body: &impl Serialize) -> Self {
        let body = serde_json::to_vec(body).expect("it has only what JSON can carry").into();
        Self { method: Method::POST, path: path.into(), header: None, body }
    }

    /// The same transfer as an item of a batch, with its key.
    pub(super) fn as_item(&self) -> Option<String> {
        let key = self.header.as_ref().filter(|_| self.path == "/v1/transfers")?.1.to_str().ok()?;
        let fields = str::from_utf8(&self.body).ok()?.strip_prefix('{')?;
        Some(format!(r#"{{"idempotency_key":"{key}",{fields}"#))
    }

    pub(super) fn batch(items: &[String]) -> Self {
        let body = format!(r#"{{"transfers":[{}]}}"#, items.join(",")).into();
        Self { method: Method::POST, path: "/v1/transfers/batch".into(), header: None, body }
    }

    pub fn with(self, name: &'static str, value: impl ToString) -> Self {
        let value = value.to_string().try_into().expect("it is a key or a number");
        Self { header: Some((HeaderName::from_static(name), value)), ..self }
    }
}

/// Why a call has no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Silence {
    /// Nothing was sent.
    Unreachable,
    /// The connection ended, and the gateway may have acted.
    Broken,
}

type Connection = http1::SendRequest<Full<Bytes>>;

/// Each call that waits for the head of its answer has a copy.
type SharedConnection = Arc<http2::SendRequest<Full<Bytes>>>;

pub struct Door {
    authority: String,
    host: HeaderValue,
    authorization: HeaderValue,
    /// The most recently used is last.
    idle: RefCell<Vec<Connection>>,
    calls: Calls,
    /// Locked while one is being opened.
    shared: Mutex<Vec<SharedConnection>>,
    gatherer: Gatherer,
    opened: Cell<usize>,
}

impl Door {
    pub fn new(Address { authority, token }: &Address) -> Result<Self> {
        Ok(Self {
            host: authority.try_into()?,
            authorization: format!("Bearer {token}").try_into()?,
            authority: authority.clone(),
            idle: RefCell::default(),
            calls: Calls::Http1,
            shared: Mutex::default(),
            gatherer: Gatherer::default(),
            opened: Cell::default(),
        })
    }

    /// The same door, which otherwise speaks HTTP/1.1.
    pub fn with(self, calls: Calls) -> Self {
        Self { calls, ..self }
    }

    /// How many connections have been opened since this was last asked.
    pub fn opened(&self) -> usize {
        self.opened.take()
    }

    /// Makes a call once.
    pub async fn call(&self, call: &Call) -> Result<Response<Bytes>, Silence> {
        if self.calls == Calls::Http1 {
            let mut connection = self.connection().await.ok_or(Silence::Unreachable)?;
            let response = connection.send_request(self.request(call, &call.path)).await;
            let response = whole(response.map_err(|_| Silence::Broken)?).await?;
            self.idle.borrow_mut().push(connection);
            return Ok(response);
        }
        match (self.calls == Calls::Batches).then(|| call.as_item()).flatten() {
            Some(item) => self.gatherer.send(self, item).await,
            None => whole(self.begin_stream(call).await?).await,
        }
    }

    /// Makes a call over HTTP/2, and returns once the head of its answer has come.
    pub(super) async fn begin_stream(&self, call: &Call) -> Result<Response<Incoming>, Silence> {
        let connection = self.shared_connection().await.ok_or(Silence::Unreachable)?;
        let request = self.request(call, &format!("http://{}{}", self.authority, call.path));
        http2::SendRequest::clone(&connection)
            .send_request(request)
            .await
            .map_err(|_| Silence::Broken)
    }

    /// Makes a call until the answer is not one that asks for it to be made again.
    pub async fn insist(&self, call: &Call, patience: Duration) -> Result<Response<Bytes>> {
        let mut last = "nothing".to_owned();
        let calling = async {
            loop {
                match self.call(call).await {
                    Ok(reply) if !is_transient(reply.status()) => return reply,
                    Ok(reply) => last = describe(&reply),
                    Err(_) => {}
                }
                sleep(PAUSE).await;
            }
        };
        let Ok(reply) = timeout(patience, calling).await else {
            bail!("for {patience:?}, {}{} has answered {last}", self.authority, call.path);
        };
        Ok(reply)
    }

    /// Makes a call whose answer need not end.
    pub async fn stream(&self, call: &Call) -> Option<Response<Incoming>> {
        self.connection().await?.send_request(self.request(call, &call.path)).await.ok()
    }

    fn request(&self, Call { method, header, body, .. }: &Call, uri: &str) -> Request<Full<Bytes>> {
        let request = Request::builder().method(method).uri(uri).header(HOST, &self.host);
        let mut request = (request.header(AUTHORIZATION, &self.authorization))
            .body(Full::new(body.clone()))
            .expect("the lab's paths are valid");
        request.headers_mut().extend(header.clone());
        request
    }

    async fn connection(&self) -> Option<Connection> {
        let take_idle = || self.idle.borrow_mut().pop();
        while let Some(mut connection) = take_idle() {
            if connection.ready().await.is_ok() {
                return Some(connection);
            }
        }
        let (connection, driver) = http1::handshake(self.dial().await?).await.ok()?;
        tokio::spawn(driver);
        Some(connection)
    }

    async fn shared_connection(&self) -> Option<SharedConnection> {
        let mut shared = self.shared.lock().await;
        shared.retain(|connection| !connection.is_closed());
        if let Some(roomy) = shared.iter().find(|it| Arc::strong_count(it) <= STREAMS) {
            return Some(roomy.clone());
        }
        let shaken = http2::handshake(TokioExecutor::new(), self.dial().await?);
        let (connection, driver) = Box::pin(shaken).await.ok()?;
        tokio::spawn(driver);
        shared.push(connection.into());
        shared.last().cloned()
    }

    async fn dial(&self) -> Option<TokioIo<TcpStream>> {
        let stream = TcpStream::connect(&self.authority).await.ok()?;
        stream.set_nodelay(true).ok()?;
        self.opened.update(|count| count + 1);
        Some(TokioIo::new(stream))
    }
}

pub(super) async fn whole(response: Response<Incoming>) -> Result<Response<Bytes>, Silence> {
    let (head, body) = response.into_parts();
    Ok(Response::from_parts(head, body.collect().await.map_err(|_| Silence::Broken)?.to_bytes()))
}

/// Whether an answer says only that the call should be made again.
pub fn is_transient(status: StatusCode) -> bool {
    status == StatusCode::TOO_MANY_REQUESTS || status.is_server_error()
}

/// An answer, for a message.
pub fn describe(reply: &Response<Bytes>) -> String {
    format!("{} {:.300}", reply.status().as_u16(), String::from_utf8_lossy(reply.body()))
}
