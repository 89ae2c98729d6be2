//! Balances.

use axum::Json;
use serde::Serialize;
use tallyport_client::Balance;
use tallyport_protocol::{self as protocol, AccountId, AccountStatus};
use utoipa::ToSchema;

use super::{
    Shared,
    fresh::{Fresh, Seen},
    guard::check_own,
    input::Path,
    problem::{Answer, Kind, Problem},
    shapes::AccountNumber,
};
use crate::{Gateway, dispatcher::Refusal};

/// An account, as of a certified block.
#[derive(Serialize, ToSchema)]
pub struct Account {
    account: AccountNumber,
    #[schema(value_type = String, pattern = "^(open|blocked|frozen|closed)$")]
    status: AccountStatus,
    /// Its money, including what is held.
    balance: u64,
    /// What reservations and transfers under way may yet take.
    held: u64,
    shard: u16,
    /// The block.
    height: u64,
}

/// Read a balance
///
/// It reflects every outcome and every entry that this gateway has shown, even before it lost its disk.
#[utoipa::path(
    get, path = "/v1/accounts/{account}", tag = "accounts",
    params(("account" = AccountNumber, Path), Seen),
    responses((status = 200, body = Account, description = "The account.")),
)]
pub async fn get_account(
    gateway: Shared,
    Path(account): Path<AccountNumber>,
    Fresh(deadline): Fresh,
) -> Answer<Json<Account>> {
    check_own(&gateway, account.0)?;
    let Balance { account: state, shard, proof, .. } =
        gateway.dispatcher.in_time(deadline, read(&gateway, account.0)).await??;
    let protocol::Account { balance, held, status, .. } = state;
    let height =
        gateway.dispatcher.network().height_for(account.0.cooperative, &proof.certified.header);
    Ok(Json(Account { account, status, balance: balance.0, held: held.0, shard: shard.0, height }))
}

/// An account, which must exist.
pub async fn read(gateway: &Gateway, account: AccountId) -> Answer<Balance> {
    let balance = gateway.dispatcher.client.balance(account).await.map_err(Refusal::from)?;
    if balance.account.status == AccountStatus::Unknown {
        return Err(unknown(account));
    }
    Ok(balance)
}

pub fn unknown(account: AccountId) -> Problem {
    Kind::NotFound.because(format!("there is no account {account}"))
}
