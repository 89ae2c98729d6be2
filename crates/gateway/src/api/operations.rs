//! What the gateway says of itself.

use std::sync::atomic::Ordering::Relaxed;

use axum::{Json, http::header::CONTENT_TYPE, response::IntoResponse};
use prometheus_client::encoding::prometheus_text;
use serde::Serialize;
use tallyport_client::PulseWatch;
use tokio::sync::Mutex;
use utoipa::ToSchema;

use super::{
    Shared,
    problem::{Answer, Document, Kind, MEDIA_TYPE},
};
use crate::{Gateway, dispatcher::Refusal, webhook::Stream};

/// Whether the cooperative's shard decides. Anyone may ask, so asking must not load the network.
#[derive(Default)]
pub struct Readiness(Mutex<PulseWatch>);

/// Whom the gateway acts for, and where.
#[derive(Serialize, ToSchema)]
pub struct Network {
    /// The network's id.
    network: String,
    cooperative: u32,
    shard: u16,
    /// The currency's ISO 4217 code, once it has been named.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    currency: Option<String>,
    /// The number of decimals, which never changes. An amount of 1250 is 12.50 with 2, 1.250 with 3 and 1250 with 0.
    /// It is the one to go by, even where ISO 4217 gives the currency another.
    #[schema(maximum = 4)]
    exponent: u8,
    /// The text of `network.toml`.
    manifest: String,
}

/// Describe the network
#[utoipa::path(
    get, path = "/v1/network", tag = "operations",
    responses((status = 200, body = Network, description = "The network.")),
)]
pub async fn get_network(gateway: Shared) -> Json<Network> {
    let network = gateway.dispatcher.network();
    Json(Network {
        network: network.id().to_string(),
        cooperative: gateway.dispatcher.cooperative.0,
        shard: gateway.shard().0,
        currency: network.bylaws().currency.clone(),
        exponent: network.exponent().decimals() as u8,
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
        (status = 200, body = String, description = "Its shard decides, and its key, disk and clock are well."),
        (status = 503, body = Document, content_type = MEDIA_TYPE, description = "Why not."),
    ),
)]
pub async fn get_readiness(gateway: Shared) -> Answer<&'static str> {
    if let Some(fault) = gateway.disk_fault.lock().clone() {
        return Err(Kind::Unavailable.because(fault));
    }
    if gateway.dispatcher.is_full.load(Relaxed) {
        return Err(Refusal::Full.into());
    }
    check_key(&gateway)?;
    gateway.dispatcher.check_welcome()?;
    if !shard_decides(&gateway).await {
        return Err(Kind::Unavailable.because(format!("shard {} decides nothing", gateway.shard())));
    }
    gateway.client().check_open_at(gateway.dispatcher.date_ms().await?)?;
    Ok("ok\n")
}

/// Read its metrics
#[utoipa::path(
    get, path = "/metrics", tag = "operations",
    responses((status = 200, body = String, description = "For Prometheus.")),
)]
pub async fn get_metrics(gateway: Shared) -> impl IntoResponse {
    for stream in Stream::ALL {
        gateway.metrics.note_webhook(stream, &gateway.webhook.standing(stream).unwrap_or_default());
    }
    if let Some(progress) = gateway.known().entries.progress() {
        gateway.metrics.feed_cursor.set(progress.latest as i64);
        gateway.metrics.uncopied_entries.set(progress.remaining as i64);
    }
    gateway.metrics.ask_shard(gateway.client(), gateway.dispatcher.cooperative).await;
    (
        [(CONTENT_TYPE, prometheus_text::CONTENT_TYPE)],
        gateway.metrics.to_text(&gateway.dispatcher.client),
    )
}

/// The shard's pulse does not show this, since it comes over links that a neighbour's key may have opened.
fn check_key(gateway: &Gateway) -> Answer<()> {
    let (client, id) = (gateway.client(), gateway.cooperative());
    let mut own = client.credentials();
    own.cooperatives.retain(|&it, _| it == id);
    own.check(client.network()).map_err(|_| {
        Kind::Unavailable.because(format!(
            "the key of cooperative {id} has been replaced, and the gateway needs the new cooperatives/{id}.key"
        ))
    })
}

async fn shard_decides(gateway: &Gateway) -> bool {
    let mut watch = gateway.readiness.0.lock().await;
    watch.read(&gateway.dispatcher.client, gateway.shard()).await.is_some()
}
