//! A payroll's key is the id of none of its payments. So the ledger is told that it is a payroll's, lest a single
//! transfer pay under it too, or a lookup say that it never applied.

use std::{collections::BTreeSet, time::Duration};

use futures::future::join_all;
use tallyport_protocol::{Outcome, RequestId};

use super::{
    claims::placeholder,
    roll,
    shards::{Shards, settle},
    stop::{Refusal, Stop},
    trail::Trail,
};
use crate::ending::Doubt;

/// Uses it up at each payer's cooperative, unless a single request has committed under it.
/// Home takes no id whose time it has forgotten. That cooperative is put on its own [roll] instead.
pub async fn take<S: Shards>(
    trail: &Trail<'_, S>,
    key: RequestId,
    patience: Duration,
) -> Result<(), Stop> {
    let payers = BTreeSet::from_iter(trail.plan.payers.iter().map(|it| it.cooperative));
    let taking = payers.into_iter().map(async |payer| {
        match settle(trail.shards, &trail.shards.sign(placeholder(payer, key))?, patience).await {
            Ok(Some(receipt)) if receipt.claimed_outcome() == Some(Outcome::Committed) => {
                Err(Stop::Refusal(Refusal::UsedKey(receipt.request.key)))
            }
            Ok(Some(_)) | Err(Stop::Doubt(Doubt::TooOld)) => Ok(()),
            Ok(None) => roll::tell(trail, payer, &[payer], patience).await,
            Err(stop) => Err(stop),
        }
    });
    join_all(taking).await.into_iter().collect()
}
