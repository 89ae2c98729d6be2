//! The cooperatives that one server serves. A call's token says whose it is.
//!
//! They share the port, the door and the [places](crate::places) for connections. Each has its own routes and
//! bounds on calls, and [threads](crate::threads) of its own while it is busy.

use std::{collections::HashMap, sync::Arc};

use axum::{
    Router,
    extract::Request,
    http::{HeaderMap, HeaderName},
    response::{IntoResponse, Response},
    routing::get,
};
use futures::FutureExt;
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;
use tallyport_client::Key;
use tallyport_protocol::RequestId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::{
    UNSTARTED,
    streams::StreamPlaces,
    unsent::{Backlog, Outlet},
};
use crate::{
    Error, Gateway, Metrics, Scope, Tokens,
    api::{self, Kind, Problem},
    dispatcher::{
        Refusal,
        lane::LaneId,
        line::{Behind, Waiting},
    },
    places::Holder,
    threads::Threads,
    tokens::bearer,
};

/// An answer repeats this header of its call, so that a caller can tell if it is another's. Proxies overwrite `X-Request-Id`.
const CALL_MARK: HeaderName = HeaderName::from_static("tallyport-call");
const MAX_MARK_BYTES: usize = 64;

/// What is served to the holders of some tokens.
pub struct Tenant {
    router: TowerToHyperService<Router>,
    pub(super) threads: Arc<Threads>,
    pub(super) metrics: Arc<Metrics>,
    pub(super) stream_places: StreamPlaces,
    pub(super) unstarted: Arc<Semaphore>,
    /// That of its readers, and that of its spenders.
    backlogs: [Backlog; 2],
    tokens: Tokens,
    gateway: Option<Arc<Gateway>>,
}

/// All that one server serves.
pub struct Tenants {
    pub(super) all: Vec<Arc<Tenant>>,
    /// For calls without a token.
    pub(super) lobby: TowerToHyperService<Router>,
    /// By the token's hash, so the time of a search says nothing of any token.
    holders: HashMap<blake3::Hash, Holder>,
}

impl Tenant {
    /// Routes with no dispatcher behind them, and with the current thread as their own.
    pub fn new(router: Router, tokens: Tokens) -> Self {
        Self {
            router: TowerToHyperService::new(router),
            threads: Threads::new(None, None),
            metrics: Arc::default(),
            stream_places: StreamPlaces::new(),
            unstarted: Semaphore::new(UNSTARTED).into(),
            backlogs: Default::default(),
            tokens,
            gateway: None,
        }
    }

    pub(crate) fn of(gateway: &Arc<Gateway>) -> Self {
        Self {
            threads: gateway.threads.clone(),
            metrics: gateway.metrics.clone(),
            gateway: Some(gateway.clone()),
            ..Self::new(api::router(gateway), gateway.tokens.clone())
        }
    }

    /// Answers a call whose token has this scope.
    pub(super) async fn answer(
        &self,
        scope: Scope,
        mut request: Request,
        outlet: Outlet,
    ) -> Response {
        let (backlog, is_safe) = (&self.backlogs[scope as usize], request.method().is_safe());
        if let Err(problem) = backlog.check() {
            return outlet.send(problem.into_response());
        }
        if is_safe {
            request.extensions_mut().insert(backlog.clone());
        }
        let mark =
            request.headers().get(CALL_MARK).filter(|it| it.len() <= MAX_MARK_BYTES).cloned();
        let mut response = match &self.gateway {
            Some(gateway) if scope == Scope::Spend && api::is_plain_transfer(&request) => {
                api::attend_plain_transfer(gateway, request).await
            }
            _ => self.router.call(request).map(|Ok(response)| response).boxed().await,
        };
        response.headers_mut().extend(mark.map(|it| (CALL_MARK, it)));
        Outlet { backlog: Some(backlog.clone()), is_safe, ..outlet }.send(response)
    }

    /// What to keep for as long as a spender's call waits for this lane's thread.
    pub(super) fn stand_in_line(&self, lane: LaneId) -> Result<Option<Waiting>, Behind> {
        self.gateway.as_ref().map(|it| it.dispatcher.stand_in_line(lane).ok_or(Behind)).transpose()
    }

    /// A repeat's right not to be refused for want of CPU.
    pub(super) fn spare(&self, headers: &HeaderMap) -> Option<OwnedSemaphorePermit> {
        let id = match headers.get("idempotency-key")?.to_str().ok()?.parse().ok()? {
            Key::Dated(key) => key.id(),
            Key::Undated(key) => key.brand(RequestId([u8::MAX; 16])),
        };
        self.gateway.as_ref()?.dispatcher.spare_repeat(id)
    }

    pub(super) fn refuse_for_cpu(&self) -> Problem {
        self.metrics.refused_for_cpu.inc();
        Refusal::Behind.into()
    }
}

impl Tenants {
    /// Fails if two have a token in common.
    pub fn new(tenants: Vec<Tenant>) -> Result<Self, Error> {
        let mut holders = HashMap::new();
        for (tenant, Tenant { tokens, .. }) in tenants.iter().enumerate() {
            for (hash, scope) in tokens.hashes() {
                if holders.entry(hash).or_insert(Holder { tenant, scope }).tenant != tenant {
                    return Err(Error::SharedToken);
                }
            }
        }
        let lobby = match &tenants[..] {
            [only] => only.router.clone(),
            _ => TowerToHyperService::new(lobby_of_several()),
        };
        Ok(Self { all: tenants.into_iter().map(Arc::new).collect(), lobby, holders })
    }

    pub(super) fn holder_of(&self, headers: &HeaderMap) -> Option<Holder> {
        self.holders.get(&blake3::hash(bearer(headers)?.as_bytes())).copied()
    }
}

/// A cooperative's metrics and readiness are not for its neighbours to read.
fn lobby_of_several() -> Router {
    let detail = "this gateway serves several cooperatives, and only a token says which is meant";
    let refuse = async move || Kind::Unauthorized.because(detail);
    Router::new().route("/healthz", get("ok\n")).fallback(refuse)
}
