//! What the gateway says of itself.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use axum::{Json, http::header::CONTENT_TYPE, response::IntoResponse};
use prometheus_client::encoding::prometheus_text;
use serde::Serialize;
use tallyport_protocol::AccountId;
use tokio::{
    sync::Mutex,
    time::{Instant, timeout},
};
use utoipa::ToSchema;

use super::{
    Shared,
    problem::{Answer, Document, Kind, MEDIA_TYPE},
};
use crate::{Gateway, desk::Refusal};

/// How long the shard has to prove that it answers.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// For how long a probe's result stands. Anyone may ask, so asking must not load the network.
const PROBE_LIFE: Duration = Duration::from_secs(1);

/// When the cooperative's shard was last probed, and whether it answered.
#[derive(Default)]
pub struct Readiness(Mutex<Option<(Instant, bool)>>);

/// Whom the gateway acts for, and where.
#[derive(Serialize, ToSchema)]
pub struct Network {
    /// The network's id.
    network: String,
    cooperative: u32,
    shard: u16,
    /// The text of `network.toml`.
    manifest: String,
}

/// Describe the network
#[utoipa::path(
    get, path = "/v1/network", tag = "operations",
    responses((status = 200, body = Network, description = "The network.")),
)]
pub async fn get_network(gateway: Shared) -> Json<Network> {
    let network = gateway.desk.network();
    Json(Network {
        network: network.id().to_string(),
        cooperative: gateway.desk.cooperative.0,
        shard: gateway.shard.0,
        manifest: network.to_toml(),
    })
}

/// Is it running?
#[utoipa::path(
    get, path = "/healthz", tag = "operations",
    responses((status = 200, body = String, description = "It is.")),
)]
pub async fn get_health() -> &'static str {
    "ok\n"
}

/// Can it take requests?
#[utoipa::path(
    get, path = "/readyz", tag = "operations",
    responses(
        (status = 200, body = String, description = "Its shard answers, and its disk and clock are well."),
        (status = 503, body = Document, content_type = MEDIA_TYPE, description = "Why not."),
    ),
)]
pub async fn get_readiness(gateway: Shared) -> Answer<&'static str> {
    if gateway.desk.is_full.load(Relaxed) {
        return Err(Refusal::Full.into());
    }
    gateway.desk.date_ms().await?;
    if !shard_answers(&gateway).await {
        return Err(Kind::Unavailable.because(format!("shard {} does not answer", gateway.shard)));
    }
    Ok("ok\n")
}

/// Read its metrics
#[utoipa::path(
    get, path = "/metrics", tag = "operations",
    responses((status = 200, body = String, description = "For Prometheus.")),
)]
pub async fn get_metrics(gateway: Shared) -> impl IntoResponse {
    gateway.metrics.feed_cursor.set(gateway.archive.head() as i64);
    ([(CONTENT_TYPE, prometheus_text::CONTENT_TYPE)], gateway.metrics.to_text())
}

async fn shard_answers(gateway: &Gateway) -> bool {
    let mut last = gateway.readiness.0.lock().await;
    if let Some((_, answered)) = last.filter(|(at, _)| at.elapsed() < PROBE_LIFE) {
        return answered;
    }
    // Even an account that does not exist has a proof.
    let account = AccountId { cooperative: gateway.desk.cooperative, member: 0 };
    let proof = timeout(PROBE_TIMEOUT, gateway.desk.client.balance(account)).await;
    last.insert((Instant::now(), matches!(proof, Ok(Ok(_))))).1
}
