//! The HTTP connections from one thread to one gateway.
//!
//! A call has a connection to itself until it is answered, and then leaves it for the next. None is
//! closed from this side, so a run uses no more sockets than it once had calls outstanding.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    time::Duration,
};

use anyhow::{Result, bail};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::{
    Method, Request, Response, StatusCode,
    body::Incoming,
    client::conn::http1::{SendRequest, handshake},
    header::{AUTHORIZATION, HOST, HeaderName, HeaderValue},
};
use hyper_util::rt::TokioIo;
use serde::Serialize;
use tokio::{
    net::TcpStream,
    time::{sleep, timeout},
};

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

    pub fn with(self, name: &'static str, value: impl ToString) -> Self {
        let value = value.to_string().try_into().expect("it is a key or a number");
        Self { header: Some((HeaderName::from_static(name), value)), ..self }
    }
}

/// Why a call has no answer.
#[derive(Debug, PartialEq, Eq)]
pub enum Silence {
    /// Nothing was sent.
    Unreachable,
    /// The connection ended, and the gateway may have acted.
    Broken,
}

type Connection = SendRequest<Full<Bytes>>;

pub struct Door {
    authority: String,
    host: HeaderValue,
    authorization: HeaderValue,
    /// The most recently used is last.
    idle: RefCell<Vec<Connection>>,
    opened: Cell<usize>,
}

impl Door {
    pub fn new(Address { authority, token }: &Address) -> Result<Self> {
        Ok(Self {
            host: authority.try_into()?,
            authorization: format!("Bearer {token}").try_into()?,
            authority: authority.clone(),
            idle: RefCell::default(),
            opened: Cell::default(),
        })
    }

    /// How many connections have been opened since this was last asked.
    pub fn opened(&self) -> usize {
        self.opened.take()
    }

    /// Makes a call once.
    pub async fn call(&self, call: &Call) -> Result<Response<Bytes>, Silence> {
        let mut connection = self.connection().await.ok_or(Silence::Unreachable)?;
        let response = connection.send_request(self.request(call)).await;
        let (head, body) = response.map_err(|_| Silence::Broken)?.into_parts();
        let body = body.collect().await.map_err(|_| Silence::Broken)?.to_bytes();
        self.idle.borrow_mut().push(connection);
        Ok(Response::from_parts(head, body))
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
        self.connection().await?.send_request(self.request(call)).await.ok()
    }

    fn request(&self, Call { method, path, header, body }: &Call) -> Request<Full<Bytes>> {
        let request = Request::builder().method(method).uri(path).header(HOST, &self.host);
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
        let stream = TcpStream::connect(&self.authority).await.ok()?;
        stream.set_nodelay(true).ok()?;
        let (connection, driver) = handshake(TokioIo::new(stream)).await.ok()?;
        tokio::spawn(driver);
        self.opened.update(|count| count + 1);
        Some(connection)
    }
}

/// Whether an answer says only that the call should be made again.
pub fn is_transient(status: StatusCode) -> bool {
    status == StatusCode::TOO_MANY_REQUESTS || status.is_server_error()
}

/// An answer, for a message.
pub fn describe(reply: &Response<Bytes>) -> String {
    format!("{} {:.300}", reply.status().as_u16(), String::from_utf8_lossy(reply.body()))
}
