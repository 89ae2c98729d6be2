//! The routes. They serve the page alone, so amounts are as people see them; programs have the gateway.

use std::{convert::Infallible, sync::Arc};

use axum::{
    Json, Router,
    extract::{DefaultBodyLimit, State},
    http::StatusCode,
    middleware,
    routing::{get, post},
};
use serde_json::{Value, json};
use tallyport_client::Error;
use tallyport_gateway::{Scope, Tenant, Tenants, Tls};
use tokio::net::TcpListener;

use crate::{
    console::{Console, Shared},
    guard::{self, Caller, Refusal},
    metrics, money, page,
};

/// Room for a transfer with all the legs that one can have.
const BODY_BYTES: usize = 256 << 10;

impl Console {
    /// Serves for ever.
    pub async fn serve(self, listener: TcpListener, tls: Option<Tls>) -> Infallible {
        if let Some(pause) = self.audit_every {
            tokio::spawn(self.auditor.clone().repeat(pause));
        }
        tokio::spawn(self.observer.vigil.clone().keep());
        let (tokens, router) = (self.tokens.clone(), router(Arc::new(self)));
        let tenants = Tenants::new(vec![Tenant::new(router, tokens)]).expect("there is only one");
        // The page's files come without a token, so their connection is told to close. Over HTTP/2
        // Chromium then loses some of them.
        tallyport_gateway::serve(listener, tls.map(Tls::without_http2), tenants).await
    }
}

fn router(console: Shared) -> Router {
    Router::new()
        .route("/metrics", get(metrics::scrape))
        .route("/api/network", get(network))
        .route("/api/audit", post(audit))
        .route("/api/accounts/{account}", get(money::balance))
        .route("/api/transfers/{submitter}/{id}", get(money::follow))
        .route_layer(middleware::map_request(guard::refuse_body))
        .route("/api/sign", post(money::sign))
        .route("/api/send", post(money::send))
        .route_layer(middleware::map_request(guard::refuse_parameters))
        .merge(page::router())
        .layer(DefaultBodyLimit::max(BODY_BYTES))
        .layer(middleware::from_fn_with_state(console.clone(), guard::screen))
        .with_state(console)
}

async fn network(State(console): State<Shared>, caller: Caller) -> Json<Value> {
    let (scope, loads) = (caller.0, console.loads_for(&caller));
    let picture = console.observer.look().await;
    let access = scope.map(|scope| {
        let (keys, spends) = (&console.cooperatives, scope == Scope::Spend);
        json!({ "spends": spends, "auditor": console.is_auditor, "cooperatives": keys })
    });
    let audit = console.auditor.report(scope.is_some());
    let held_back = picture.shards.iter().flat_map(|shard| &shard.held_back);
    let held_back = Vec::from_iter(held_back.filter(|_| scope.is_some()));
    Json(
        json!({ "picture": *picture, "audit": audit, "access": access, "held_back": held_back, "loads": loads }),
    )
}

/// Starts an audit. Its progress and its finding come with the picture.
async fn audit(State(console): State<Shared>, caller: Caller) -> Result<StatusCode, Refusal> {
    caller.needs(Scope::Read)?;
    if !console.is_auditor {
        return Err(Error::NotAuditor.into());
    }
    tokio::spawn(console.auditor.clone().run());
    Ok(StatusCode::NO_CONTENT)
}
