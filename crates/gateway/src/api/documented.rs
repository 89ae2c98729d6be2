//! A call may have only what the OpenAPI document gives its route.
//!
//! A parameter or a body that was passed over would get the answer to another question, such as today's
//! balance for a dated one. The rule comes from the document, so no handler can forget it. The fields of a
//! body that a route does take are its shape's business, which denies unknown ones.

use std::collections::BTreeMap;

use axum::{
    body::HttpBody,
    extract::{self, MatchedPath, Request},
    http::Method,
};
use serde::de::IgnoredAny;
use utoipa::openapi::{
    OpenApi, RefOr,
    path::{Operation, ParameterIn},
};

use super::{
    input::read_body,
    problem::{Answer, Kind},
};

/// What each route takes with a `GET`, and with a `POST`.
pub struct Documented(BTreeMap<String, [Option<Inputs>; 2]>);

#[derive(Default)]
struct Inputs {
    parameters: Vec<String>,
    has_body: bool,
    needs_token: bool,
}

impl Documented {
    /// The routes of a document, and the one that serves it.
    pub fn new(document: &OpenApi, own_route: &str) -> Self {
        let routes = document.paths.paths.iter().map(|(route, methods)| {
            (route.clone(), [&methods.get, &methods.post].map(|it| it.as_ref().map(Inputs::of)))
        });
        Self(routes.chain([(own_route.to_owned(), [Some(Inputs::default()), None])]).collect())
    }

    /// Gives the call back, unless it has something that its route does not take. A call for no route is
    /// the router's to refuse.
    pub async fn check(&self, request: Request) -> Answer<Request> {
        let Some(inputs) = self.inputs(&request) else { return Ok(request) };
        inputs.check_query(&request)?;
        if inputs.has_body || request.body().is_end_stream() {
            return Ok(request);
        }
        // Some callers cannot send nothing. A stranger's body is not waited for.
        let (parts, body) = request.into_parts();
        if inputs.needs_token && says_nothing(&read_body(body).await?) {
            return Ok(Request::from_parts(parts, Default::default()));
        }
        Err(Kind::InvalidRequest.because("this route takes no body"))
    }

    fn inputs(&self, request: &Request) -> Option<&Inputs> {
        let [get, post] = self.0.get(request.extensions().get::<MatchedPath>()?.as_str())?;
        match *request.method() {
            Method::GET | Method::HEAD => get.as_ref(),
            Method::POST => post.as_ref(),
            _ => None,
        }
    }
}

impl Inputs {
    fn of(operation: &Operation) -> Self {
        let parameters = operation.parameters.iter().flatten();
        let parameters = parameters.filter_map(|parameter| match parameter {
            RefOr::T(it) if it.parameter_in == ParameterIn::Query => Some(it.name.clone()),
            _ => None,
        });
        Self {
            parameters: parameters.collect(),
            has_body: operation.request_body.is_some(),
            needs_token: operation.security.is_some(),
        }
    }

    fn check_query(&self, request: &Request) -> Answer<()> {
        let given = extract::Query::<Vec<(String, IgnoredAny)>>::try_from_uri(request.uri());
        let given = given.map_err(|why| Kind::InvalidRequest.because(why.body_text()))?;
        let Some((name, _)) = given.iter().find(|(name, _)| !self.parameters.contains(name)) else {
            return Ok(());
        };
        let known = match self.parameters[..] {
            [] => "none".to_owned(),
            _ => self.parameters.join(", "),
        };
        let detail = format!("`{name}` is not a parameter of this route, which takes {known}");
        Err(Kind::InvalidRequest.because(detail))
    }
}

/// Whether a body is blank, `null` or `{}`.
fn says_nothing(body: &[u8]) -> bool {
    let fields = serde_json::from_slice::<Option<BTreeMap<String, IgnoredAny>>>(body);
    body.trim_ascii().is_empty() || fields.is_ok_and(|it| it.unwrap_or_default().is_empty())
}
