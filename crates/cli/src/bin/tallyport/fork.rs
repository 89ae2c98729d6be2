//! How proofs of a fork are shown.

use serde_json::{Value, json};
use tallyport_protocol::{Fork, Header};

use crate::answer::{Verdict, keyword};

pub fn describe(proof: &Fork) -> String {
    let name = |header: &Header| format!("block {} of view {}", header.height, header.view);
    let ([one, other], shard) = (proof.headers().map(name), proof.shard());
    let forked = keyword(Verdict::Negative, "Forked");
    format!("{forked}  Shard {shard} has made {one} and {other} final, and no chain has both.")
}

pub fn to_json(proof: &Fork) -> Value {
    let block = |it: &Header| json!({ "height": it.height, "view": it.view, "block": it.digest() });
    json!({ "shard": proof.shard(), "blocks": proof.headers().map(block) })
}
