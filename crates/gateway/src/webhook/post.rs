//! One attempt to hand a message to the receiver.

use std::{
    error::Error,
    iter,
    time::{Duration, SystemTime},
};

use reqwest::{
    Response, StatusCode, Url,
    header::{CONTENT_TYPE, DATE, HeaderMap, RETRY_AFTER},
};
use tokio::time::timeout;

use super::{Endpoint, Secrets, message::Message, now_ms};

/// How long the receiver has, from the connection to its answer's status.
const PATIENCE: Duration = Duration::from_secs(15);

/// A receiver's longer `Retry-After` counts as this.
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
    /// Whether it has said that the message is too large.
    pub is_too_large: bool,
}

impl Receiver {
    pub fn new(endpoint: &Endpoint, secrets: Secrets) -> Result<Self, String> {
        let (url, client) = endpoint.prepare()?;
        Ok(Self { url, client, secrets })
    }

    pub async fn post(&self, Message { id, body, .. }: &Message) -> Result<(), Failure> {
        let timestamp_s = now_ms() / 1_000;
        let request = (self.client.post(self.url.clone()).timeout(PATIENCE))
            .header(CONTENT_TYPE, "application/json")
            .header("webhook-id", id)
            .header("webhook-timestamp", timestamp_s)
            .header("webhook-signature", self.secrets.sign(id, timestamp_s, body))
            .body(body.clone());
        let unanswered = |error| Failure {
            why: describe(error),
            retry_after: Duration::ZERO,
            is_too_large: false,
        };
        let response = request.send().await.map_err(unanswered)?;
        let (status, retry_after) =
            (response.status(), retry_after(response.headers()).unwrap_or_default());
        _ = timeout(BODY_TIME, discard(response)).await;
        match status.is_success() {
            true => Ok(()),
            false => Err(Failure {
                why: format!("the receiver answered {status}"),
                retry_after,
                is_too_large: status == StatusCode::PAYLOAD_TOO_LARGE,
            }),
        }
    }
}

/// It is seconds or a date. A date counts from the answer's own, since the receiver's clock may differ.
fn retry_after(headers: &HeaderMap) -> Option<Duration> {
    let text = |name| headers.get(name)?.to_str().ok();
    let date = |name| httpdate::parse_http_date(text(name)?).ok();
    let pause = match text(RETRY_AFTER)?.parse() {
        Ok(seconds) => Duration::from_secs(seconds),
        Err(_) => {
            date(RETRY_AFTER)?.duration_since(date(DATE).unwrap_or_else(SystemTime::now)).ok()?
        }
    };
    Some(pause.min(LONGEST_RETRY_AFTER))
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

#[cfg(test)]
mod tests {
    use super::*;

    fn pause_s(asked: &str, date: &str) -> Option<u64> {
        let headers = [(RETRY_AFTER, asked), (DATE, date)];
        let headers = HeaderMap::from_iter(headers.map(|(name, it)| (name, it.parse().unwrap())));
        retry_after(&headers).map(|it| it.as_secs())
    }

    #[test]
    fn a_retry_after_is_seconds_or_a_date_by_the_receivers_clock() {
        for (asked, expected) in [
            ("60", Some(60)),
            ("Fri, 01 Jan 2021 09:01:00 GMT", Some(60)),
            ("Friday, 01-Jan-21 09:01:00 GMT", Some(60)),
            ("Fri Jan  1 09:01:00 2021", Some(60)),
            ("Sat, 02 Jan 2021 09:00:00 GMT", Some(300)),
            ("Fri, 01 Jan 2021 08:00:00 GMT", None),
            ("soon", None),
        ] {
            assert_eq!(pause_s(asked, "Fri, 01 Jan 2021 09:00:00 GMT"), expected, "{asked}");
        }
        assert_eq!(pause_s("Fri, 01 Jan 2100 00:00:00 GMT", ""), Some(300));
    }
}
