//! One attempt to hand a message to the receiver.

use std::{error::Error, iter, time::Duration};

use reqwest::{
    Response, Url,
    header::{CONTENT_TYPE, RETRY_AFTER},
};
use tokio::time::timeout;

use super::{Endpoint, Secrets, message::Message, now_ms};

/// How long the receiver has, from the connection to its answer's status.
const PATIENCE: Duration = Duration::from_secs(15);

const LONGEST_RETRY_AFTER: Duration = Duration::from_secs(300);

/// An answer's body means nothing, and is read only to keep the connection. Beyond these that is given up.
const BODY_BYTES: usize = 64 << 10;
const BODY_TIME: Duration = Duration::from_millis(100);

pub struct Receiver {
    url: Url,
    client: reqwest::Client,
    secrets: Secrets,
}

pub struct Failure {
    pub why: String,
    /// How long the receiver has asked to be left alone.
    pub retry_after: Duration,
}

impl Receiver {
    pub fn new(endpoint: &Endpoint, secrets: Secrets) -> Result<Self, String> {
        let (url, client) = endpoint.prepare()?;
        Ok(Self { url, client, secrets })
    }

    pub async fn post(&self, Message { id, body }: &Message) -> Result<(), Failure> {
        let timestamp_s = now_ms() / 1_000;
        let request = (self.client.post(self.url.clone()).timeout(PATIENCE))
            .header(CONTENT_TYPE, "application/json")
            .header("webhook-id", id)
            .header("webhook-timestamp", timestamp_s)
            .header("webhook-signature", self.secrets.sign(id, timestamp_s, body))
            .body(body.clone());
        let unanswered = |error| Failure { why: describe(error), retry_after: Duration::ZERO };
        let response = request.send().await.map_err(unanswered)?;
        let (status, retry_after) = (response.status(), retry_after(&response).unwrap_or_default());
        _ = timeout(BODY_TIME, discard(response)).await;
        match status.is_success() {
            true => Ok(()),
            false => Err(Failure { why: format!("the receiver answered {status}"), retry_after }),
        }
    }
}

fn retry_after(response: &Response) -> Option<Duration> {
    let seconds = response.headers().get(RETRY_AFTER)?.to_str().ok()?.parse().ok()?;
    Some(Duration::from_secs(seconds).min(LONGEST_RETRY_AFTER))
}

async fn discard(mut response: Response) {
    let mut bytes = 0;
    while bytes <= BODY_BYTES
        && let Ok(Some(chunk)) = response.chunk().await
    {
        bytes += chunk.len();
    }
}

/// An error and its causes, without the URL, which may have a password.
pub fn describe(error: reqwest::Error) -> String {
    let error = error.without_url();
    let causes = iter::successors(Some(&error as &dyn Error), |&it| it.source());
    Vec::from_iter(causes.map(ToString::to_string)).join(": ")
}
