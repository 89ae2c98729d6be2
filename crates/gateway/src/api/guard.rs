//! Who may ask for what. Any token may `GET`, and only a spending token may do anything else.

use axum::http::{HeaderMap, Method};
use tallyport_protocol::AccountId;

use super::problem::{Answer, Kind};
use crate::{Gateway, Scope, tokens::bearer};

/// Checks a call's token, before its body is read.
pub fn let_in(gateway: &Gateway, method: &Method, headers: &HeaderMap) -> Answer<Scope> {
    let Some(token) = bearer(headers) else {
        return Err(Kind::Unauthorized.because("the request has no bearer token"));
    };
    match gateway.tokens.scope_of(token) {
        None => Err(Kind::Unauthorized.because("the token is not one of this gateway's")),
        Some(Scope::Read) if !method.is_safe() => {
            Err(Kind::ReadOnlyToken.because("this token may only read"))
        }
        Some(scope) => Ok(scope),
    }
}

/// Refuses another cooperative's account.
pub fn check_own(gateway: &Gateway, account: AccountId) -> Answer<()> {
    let own = gateway.dispatcher.cooperative;
    if account.cooperative != own {
        let detail = format!("this gateway acts for cooperative {own}, and {account} is another's");
        return Err(Kind::ForeignAccount.because(detail));
    }
    Ok(())
}
