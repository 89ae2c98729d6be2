//! `tallyport key`: a new idempotency key.

use serde_json::json;
use tallyport_client::unix_ms;
use tallyport_protocol::RequestId;

use crate::answer::{Answer, Verdict};

pub fn run() -> Answer {
    let key = RequestId::new(unix_ms(), &mut rand::rng());
    Answer::new(Verdict::Success, key.to_string(), json!({ "key": key }))
}
