//! What keeps other people, and other sites in an operator's browser, out.
//!
//! - **Forged requests.** The token travels only in the `Authorization` header, which no other site
//!   can make a browser send. There are no cookies.
//! - **DNS rebinding.** A site can point its own name at the console, and so read what needs no
//!   token. A request is therefore refused unless its `Host` is an address or a name of ours.
//! - **Injected script.** Payment references come from strangers. The page only ever sets text, and
//!   the content security policy has the browser refuse anything else.
//! - **Bodies that never end.** A body is read only for the spending token, and only for so long.

use std::{net::IpAddr, time::Duration};

use axum::{
    Json,
    body::HttpBody,
    extract::{FromRequest, FromRequestParts, Request, State, rejection::JsonRejection},
    http::{HeaderValue, StatusCode, header, request::Parts, uri::Authority},
    middleware::Next,
    response::{IntoResponse, Response},
};
use serde::de::DeserializeOwned;
use serde_json::json;
use tallyport_client::Error;
use tallyport_gateway::Scope;
use tallyport_protocol::Digest;
use tokio::time::timeout;

use crate::console::{Console, Shared};

const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

/// The header in which a page names the network that it was drawn for.
const NETWORK: &str = "tallyport-network";

/// A call whose body takes longer to arrive is refused.
const BODY_TIMEOUT: Duration = Duration::from_secs(30);

/// An answer that is not the one asked for, and why.
pub struct Refusal(pub StatusCode, pub String);

impl Refusal {
    pub fn bad_input(problem: impl ToString) -> Self {
        Self(StatusCode::BAD_REQUEST, problem.to_string())
    }
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        let status = match error {
            Error::NoKey(_) | Error::NotAuditor => StatusCode::FORBIDDEN,
            Error::NeverDecided(_) => StatusCode::GONE,
            _ if error.is_bad_input() => StatusCode::BAD_REQUEST,
            _ => StatusCode::SERVICE_UNAVAILABLE,
        };
        let problem = match error {
            Error::NoKey(cooperative) => {
                format!("this console was started without the key of cooperative {cooperative}")
            }
            error => error.to_string(),
        };
        Self(status, problem)
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        (self.0, Json(json!({ "error": self.1 }))).into_response()
    }
}

/// Wraps every route.
pub async fn screen(State(console): State<Shared>, request: Request, next: Next) -> Response {
    let host = request.headers().get(header::HOST).map(HeaderValue::as_bytes);
    // HTTP/2 has the name in the address instead.
    let host = match host {
        Some(host) => Authority::try_from(host).ok(),
        None => request.uri().authority().cloned(),
    };
    let mut response = if host.is_some_and(|host| is_ours(host.host(), &console.hosts)) {
        let named = request.headers().get(NETWORK).map(|it| it.to_str().ok()?.parse().ok());
        match named.map_or(Ok(()), |named| check_network(&console, named)) {
            Ok(()) => next.run(request).await,
            Err(refusal) => refusal.into_response(),
        }
    } else {
        let problem = "the console does not answer to this name: --host adds one".to_owned();
        Refusal(StatusCode::MISDIRECTED_REQUEST, problem).into_response()
    };
    let headers = [
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::REFERRER_POLICY, "no-referrer"),
        (header::CACHE_CONTROL, "no-store"),
    ];
    response.headers_mut().extend(headers.map(|(name, v)| (name, HeaderValue::from_static(v))));
    response
}

/// One address may serve another network later. No answer of that one's is true of the first.
pub fn check_network(console: &Console, named: Option<Digest>) -> Result<(), Refusal> {
    match named == Some(console.client.network().id()) {
        true => Ok(()),
        false => {
            Err(Refusal(StatusCode::CONFLICT, "this console now serves another network".into()))
        }
    }
}

/// Wraps the routes of the API. None takes a parameter, and passing one over would answer another question.
pub async fn refuse_parameters(request: Request) -> Result<Request, Refusal> {
    match request.uri().query() {
        None | Some("") => Ok(request),
        Some(query) => Err(Refusal::bad_input(format!("this route takes no parameters: {query}"))),
    }
}

/// Wraps those that take no body. It lets `{}` pass, and reads nothing.
pub async fn refuse_body(request: Request) -> Result<Request, Refusal> {
    match request.body().size_hint().upper() {
        Some(0..=2) => Ok(request),
        _ => Err(Refusal::bad_input("this route takes no body")),
    }
}

fn is_ours(host: &str, names: &[String]) -> bool {
    let mut names = names.iter().map(String::as_str).chain(["localhost"]);
    host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
        || names.any(|name| name.eq_ignore_ascii_case(host))
}

/// What the caller's token allows, if it has one of ours.
pub struct Caller(pub Option<Scope>);

impl Caller {
    pub fn needs(&self, scope: Scope) -> Result<(), Refusal> {
        let (status, problem) = match (self.0, scope) {
            (None, _) => (StatusCode::UNAUTHORIZED, "this needs one of the console's tokens"),
            (Some(Scope::Read), Scope::Spend) => (StatusCode::FORBIDDEN, "this token only reads"),
            _ => return Ok(()),
        };
        Err(Refusal(status, problem.to_owned()))
    }
}

impl FromRequestParts<Shared> for Caller {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, console: &Shared) -> Result<Self, Refusal> {
        let header = parts.headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
        let token = header.and_then(|header| header.strip_prefix("Bearer "));
        Ok(Self(token.and_then(|token| console.tokens.scope_of(token))))
    }
}

/// The JSON body of a call that has the spending token.
pub struct Spending<T>(pub T);

impl<T: DeserializeOwned> FromRequest<Shared> for Spending<T> {
    type Rejection = Refusal;

    async fn from_request(request: Request, console: &Shared) -> Result<Self, Refusal> {
        let (mut parts, body) = request.into_parts();
        Caller::from_request_parts(&mut parts, console).await?.needs(Scope::Spend)?;
        let reading = Json::from_request(Request::from_parts(parts, body), console);
        match timeout(BODY_TIMEOUT, reading).await {
            Ok(Ok(Json(body))) => Ok(Self(body)),
            Ok(Err(JsonRejection::JsonDataError(why))) => Err(Refusal::bad_input(why.body_text())),
            Ok(Err(rejection)) => Err(Refusal(rejection.status(), rejection.body_text())),
            Err(_) => Err(Refusal(StatusCode::REQUEST_TIMEOUT, "the body came too late".into())),
        }
    }
}
