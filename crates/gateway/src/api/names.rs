//! Which request an address names.
//!
//! A gateway can show only its own cooperative's requests, and a bare id means one of those. Another's
//! is never looked up under its id, which an own request may have too.

use serde::{Deserialize, Serialize};
use tallyport_protocol::{RequestId, RequestKey, RequestName};
use utoipa::ToSchema;

use super::problem::{Answer, Kind, Problem};
use crate::Gateway;

/// `SUBMITTER.ID`, which is unique in the network, or the bare id of one of the cooperative's own requests.
#[derive(Clone, Copy, Serialize, Deserialize, ToSchema)]
#[schema(value_type = String, pattern = "^([0-9]{1,10}\\.)?[0-9a-fA-F]{8}(-[0-9a-fA-F]{4}){3}-[0-9a-fA-F]{12}$")]
#[schema(examples("1.01a5d4f4-1e80-7573-b150-9af8308de812"))]
pub struct Name(pub RequestName);

impl Name {
    /// Its id, provided that it is an own request's.
    pub fn own_id(self, gateway: &Gateway) -> Answer<RequestId> {
        let key = self.0.key(gateway.dispatcher.cooperative);
        if key.submitter == gateway.dispatcher.cooperative { Ok(key.id) } else { Err(foreign(key)) }
    }

    /// For an id that no own request has. It fails if the caller may mean another cooperative's transfer, whose
    /// payer has passed on the bare id.
    pub async fn check_not_foreign(self, gateway: &Gateway) -> Answer<()> {
        if self.0.submitter.is_some() {
            return Ok(());
        }
        let entries = gateway.entries.statements.of_foreign(self.0).await;
        entries.first().map_or(Ok(()), |entry| Err(foreign(entry.key)))
    }

    /// Why there is no own request to show.
    pub async fn not_here(self, gateway: &Gateway) -> Problem {
        let (own, id) = (gateway.dispatcher.cooperative, self.0.id);
        self.check_not_foreign(gateway).await.err().unwrap_or_else(|| {
            Kind::NotFound.because(format!(
                "cooperative {own} has no request {id} that is open here or has been decided. This \
                 says nothing of any other cooperative's"
            ))
        })
    }
}

fn foreign(key: RequestKey) -> Problem {
    let (name, submitter) = (key.name(), key.submitter);
    Kind::ForeignRequest.because(format!("request {name} is cooperative {submitter}'s"))
}
