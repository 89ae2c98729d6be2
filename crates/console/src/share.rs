//! What a cooperative can see of another's transfer: its own certified entries, or its notices of a reservation.
//!
//! The request and its receipt show other payees' legs, so only the submitter and the auditor get those.

use serde::Serialize;
use tallyport_client::{Client, Error};
use tallyport_protocol::{AccountId, CooperativeId, Purpose, RequestId, RequestKey, Side};

use crate::path::{Kind, Verdict};

#[derive(Serialize)]
pub struct Share {
    #[serde(flatten)]
    verdict: Verdict,
    submitter: CooperativeId,
    id: RequestId,
    kind: Kind,
    reference: String,
    own_legs: Vec<OwnLeg>,
    /// If it is a reservation, the cooperative that has its notices.
    #[serde(skip)]
    pub reserved_for: Option<CooperativeId>,
}

#[derive(Serialize)]
struct OwnLeg {
    account: AccountId,
    is_credit: bool,
    amount: String,
    /// The payer of a credit or the payee of a debit, if there is only one.
    other: Option<AccountId>,
    height: u64,
}

/// `None` if the transfer has given none of these cooperatives an entry, and is no reservation for any.
pub async fn find(
    client: &Client,
    cooperatives: &[CooperativeId],
    key: RequestKey,
) -> Result<Option<Share>, Error> {
    let mut entries = Vec::new();
    for &own in cooperatives {
        let (notices, statements) = (client.reservations(own)?, client.statements(own, ())?);
        entries.extend(notices.traces_of(key.name(), &statements).await?);
    }
    let Some(memo) = entries.first().map(|it| it.memo.clone()) else { return Ok(None) };
    let own_legs = Vec::from_iter(entries.iter().map(|it| OwnLeg {
        account: it.account,
        is_credit: it.side == Side::Credit,
        amount: client.network().exponent().show(it.amount),
        other: it.other,
        height: it.height,
    }));
    let (verdict, kind) = (Verdict::of_commit(memo.purpose), Kind::of_transfer(memo.purpose));
    let (RequestKey { submitter, id }, reference) = (key, memo.reference.clone());
    let reserved_for =
        matches!(memo.purpose, Purpose::Reserve { .. }).then(|| entries[0].account.cooperative);
    Ok(Some(Share { verdict, submitter, id, kind, reference, own_legs, reserved_for }))
}
