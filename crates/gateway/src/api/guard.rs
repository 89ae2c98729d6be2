//! Who may ask for what. Any token may `GET`, and only a spending token may do anything else.

use axum::extract::Request;
use tallyport_protocol::AccountId;

use super::problem::{Answer, Kind};
use crate::{Gateway, Scope, tokens::bearer};

pub fn check_token(gateway: &Gateway, request: &Request) -> Answer<()> {
    let Some(token) = bearer(request.headers()) else {
        return Err(Kind::Unauthorized.because("the request has no bearer token"));
    };
    match gateway.tokens.scope_of(token) {
        None => Err(Kind::Unauthorized.because("the token is not one of this gateway's")),
        Some(Scope::Read) if !request.method().is_safe() => {
            Err(Kind::ReadOnlyToken.because("this token may only read"))
        }
        Some(_) => Ok(()),
    }
}

/// Refuses another cooperative's account, and a member number that can have none.
pub fn check_own(gateway: &Gateway, account: AccountId) -> Answer<()> {
    let (own, limit) =
        (gateway.dispatcher.cooperative, gateway.dispatcher.network().rules().member_limit);
    if account.cooperative != own {
        let detail = format!("this gateway acts for cooperative {own}, and {account} is another's");
        return Err(Kind::ForeignAccount.because(detail));
    }
    if account.member >= limit {
        return Err(Kind::NotFound.because(format!("member numbers are below {limit}")));
    }
    Ok(())
}
