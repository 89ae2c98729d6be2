//! How the [webhook](crate::webhook) stands, and its messages in the OpenAPI document.

use axum::Json;
use serde::Serialize;
use serde_json::{Value, json};
use utoipa::{ToSchema, openapi::OpenApi};

use super::{
    Shared,
    problem::{Answer, Kind},
};
use crate::{
    Gateway,
    webhook::{Standing, Stream},
};

/// How far this gateway has got with delivering its webhook.
#[derive(Serialize, ToSchema)]
pub struct WebhookStatus {
    entries: Delivery,
    notices: Delivery,
}

/// The delivery of the entries, or of the notices.
#[derive(Serialize, ToSchema)]
struct Delivery {
    /// The cursor after which it goes on.
    delivered: u64,
    /// The latest cursor that there is.
    latest: u64,
    /// The age of the oldest event that is not yet delivered, or of the trouble. Without either it is 0.
    lag_ms: u64,
    /// Why the latest attempt failed, if it did.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    error: Option<String>,
}

/// See how far the webhook has been delivered
///
/// It is a 404 unless the gateway's operator has set one, with `tallyport webhook set`. No route can.
#[utoipa::path(
    get, path = "/v1/webhook", tag = "operations",
    responses((status = 200, body = WebhookStatus, description = "How it stands at this gateway.")),
)]
pub async fn get_webhook(gateway: Shared) -> Answer<Json<WebhookStatus>> {
    let (entries, notices) =
        tokio::try_join!(delivery(&gateway, Stream::Entries), delivery(&gateway, Stream::Notices))?;
    Ok(Json(WebhookStatus { entries, notices }))
}

async fn delivery(
    Gateway { webhook, dispatcher, .. }: &Gateway,
    stream: Stream,
) -> Answer<Delivery> {
    let standing = webhook.standing(stream);
    let standing = standing.ok_or_else(|| Kind::NotFound.because("this gateway has no webhook"))?;
    let (lag_ms, Standing { delivered, error, .. }) = (standing.lag().as_millis() as u64, standing);
    let (client, series) = (&dispatcher.client, stream.of(dispatcher.cooperative));
    let count = client.statement(series, u64::MAX).await.map_err(|cause| match &error {
        Some(error) => {
            Kind::Unavailable.because(format!("{cause}, and the webhook is held up: {error}"))
        }
        None => cause.into(),
    })?;
    let latest = client.statements(series, ())?.cursor(count.latest).await?;
    Ok(Delivery { delivered, latest, lag_ms, error })
}

/// Adds what a receiver is sent.
pub fn describe(document: &mut OpenApi) {
    let (mut schemas, mut webhooks) = (json!({}), json!({}));
    for (stream, shape) in [(Stream::Entries, "Entry"), (Stream::Notices, "Notice")] {
        let (event, batch) = (format!("{shape}Event"), format!("{shape}Batch"));
        let events = json!({ "type": "array", "minItems": 1, "items": reference(&event) });
        let one = format!("The next of the cooperative's {}", stream.name());
        let many = format!("The next few {}, if the operator has asked for batches", stream.name());
        let undone = format!("A resume has undone any {} between two cursors", stream.name());
        for (name, kind, summary, data) in [
            (event, stream.event_type(), one, reference(shape)),
            (batch, stream.batch_type(), many, events),
            (format!("{shape}UndoneEvent"), stream.undone_type(), undone, reference("Undone")),
        ] {
            webhooks[kind] = json!({ "post": operation(&name, &summary) });
            schemas[name] = envelope(kind, data);
        }
    }
    let cursor = |description: &str| json!({ "type": "integer", "format": "int64", "minimum": 0, "description": description });
    schemas["Undone"] = json!({
        "type": "object",
        "required": ["after", "before"],
        "properties": {
            "after": cursor("The cursor of the last that was kept."),
            "before": cursor("Every cursor from after the resume is above this."),
        },
    });
    let valid = "it is written as OpenAPI has it";
    document.webhooks = serde_json::from_value(webhooks).expect(valid);
    let components = document.components.get_or_insert_default();
    components.schemas.append(&mut serde_json::from_value(schemas).expect(valid));
}

fn reference(shape: &str) -> Value {
    json!({ "$ref": format!("#/components/schemas/{shape}") })
}

fn envelope(kind: &str, data: Value) -> Value {
    let text = |description: &str| json!({ "type": "string", "description": description });
    json!({
        "type": "object",
        "required": ["id", "type", "timestamp", "data"],
        "properties": {
            "id": text("The same contents have the same id, at every gateway and on every attempt."),
            "type": text(&format!("`{kind}`")),
            "timestamp": text("When it happened, in RFC 3339. A batch has its first event's."),
            "data": data,
        },
    })
}

fn operation(shape: &str, summary: &str) -> Value {
    let header = |name: &str, description: &str| json!({ "name": name, "in": "header", "required": true, "description": description, "schema": { "type": "string" } });
    json!({
        "tags": ["webhooks"],
        "summary": summary,
        "operationId": format!("receive{shape}"),
        "parameters": [
            header("webhook-id", "The body's `id`."),
            header("webhook-timestamp", "The time of this attempt, in seconds since 1970."),
            header("webhook-signature", "A `v1` signature of Standard Webhooks for each secret, with a space between."),
        ],
        "requestBody": { "required": true, "content": { "application/json": { "schema": reference(shape) } } },
        "responses": {
            "2XX": { "description": "It is stored, and the next may come." },
            "default": { "description": "It is sent again, and all that follows it waits." },
        },
    })
}
