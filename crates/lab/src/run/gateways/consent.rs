//! A co-payer's signature on a proposal.

use std::sync::Arc;

use hyper::StatusCode;
use serde_json::{Value, json};
use tallyport_client::Credentials;
use tallyport_protocol::{CooperativeId, Network, Request};

use super::{
    answers::Proposal,
    door::{Call, Door},
};
use crate::{trace::Transfer, translate::action};

/// The signature that a co-payer's own gateway gives, if it answers.
pub async fn ask(door: &Door, proposal: &Proposal) -> Option<Value> {
    let reply = door.call(&Call::post("/v1/signatures", &proposal.text)).await.ok()?;
    serde_json::from_slice(reply.body()).ok().filter(|_| reply.status() == StatusCode::OK)
}

/// Signs for the co-payers that have no gateway.
#[derive(Clone)]
pub struct Cosigner {
    pub network: Arc<Network>,
    pub keys: Credentials,
}

impl Cosigner {
    /// What the payer's gateway would give.
    pub fn sign(&self, payer: u32, proposal: &Proposal, transfer: &Transfer) -> Option<Value> {
        let (submitter, id) = (transfer.submitter()?, proposal.id.to_string().parse().ok()?);
        let request = Request::new(CooperativeId(submitter), id, 0, action(transfer));
        let request = Request { expires_ms: proposal.text["expires_ms"].as_u64()?, ..request };
        let key = self.keys.cooperatives.get(&CooperativeId(payer))?;
        let signature = hex::encode(key.sign(&request.digest(&self.network)).0);
        Some(json!({ "cooperative": payer, "signature": signature }))
    }
}
