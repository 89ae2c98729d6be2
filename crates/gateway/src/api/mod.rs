//! The routes. Each is declared once, beside its handler, for the router and the OpenAPI document.

mod accounts;
mod balances;
mod batch;
mod caps;
mod credits;
mod documented;
mod entry;
mod feed;
mod fresh;
mod guard;
mod input;
mod iso20022;
mod keys;
mod mistakes;
mod names;
mod operations;
mod paging;
mod positions;
mod problem;
mod requests;
mod reservations;
mod returns;
mod shapes;
mod signatures;
mod spreadsheet;
mod statements;
mod webhook;

use std::{sync::Arc, time::Instant};

use axum::{
    Router,
    body::{Bytes, HttpBody},
    extract::{MatchedPath, Request, State},
    handler::Handler,
    http::{
        HeaderValue, Method,
        header::{CONTENT_LENGTH, CONTENT_TYPE},
    },
    middleware::{Next, from_fn_with_state},
    response::{IntoResponse, Response},
    routing::get,
};
use utoipa::{
    OpenApi,
    openapi::{
        self, ContentBuilder, Ref, RefOr, ResponseBuilder, Schema,
        schema::AdditionalProperties,
        security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme},
    },
};
use utoipa_axum::{router::OpenApiRouter, routes};

pub use self::{
    batch::BatchPlaces,
    entry::{Entry, Fields},
    input::read_up_to,
    iso20022::{Iban, Register, count_iso_keys},
    operations::Readiness,
    problem::{Kind, Problem},
    reservations::Notice,
};
use self::{documented::Documented, problem::Document};
use crate::{Gateway, Scope};

type Shared = State<Arc<Gateway>>;

const DOCUMENT_ROUTE: &str = "/openapi.json";

const TRANSFERS_ROUTE: &str = "/v1/transfers";

/// What attends to every call, before its handler.
struct Front {
    gateway: Arc<Gateway>,
    documented: Documented,
}

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Tallyport gateway",
        description = "A cooperative's door to the ledger. Amounts are whole minor units, whose \
            number of decimals is the `exponent` of `/v1/network`, and times are milliseconds since 1970. Every integer is below 2^53, so JavaScript reads it \
            exactly. If a request that has an `Idempotency-Key` gets no \
            answer, or a 202, a 429 or a 5xx, repeat it with the same key: it never applies twice. \
            A parameter or a field that is not described here is a 400."
    ),
    servers((url = "/", description = "The gateway that served this document.")),
    security(()),
    components(schemas(Document))
)]
struct Preamble;

pub fn router(gateway: &Arc<Gateway>) -> Router {
    let mut guarded = OpenApiRouter::new()
        .routes(routes!(requests::create_transfer, keys::find_transfer))
        .routes(routes!(batch::create_transfers))
        .routes(routes!(returns::create_return))
        .routes(routes!(iso20022::send_message))
        .routes(routes!(iso20022::statement::export_camt053))
        .routes(routes!(requests::get_transfer))
        .routes(routes!(requests::change_account))
        .routes(routes!(requests::get_account_change))
        .routes(routes!(requests::get_receipt))
        .routes(routes!(reservations::create_reservation))
        .routes(routes!(reservations::get_reservation))
        .routes(routes!(reservations::accept_reservation))
        .routes(routes!(reservations::reject_reservation))
        .routes(routes!(reservations::get_notices))
        .routes(routes!(signatures::sign_proposal))
        .routes(routes!(signatures::add_signature))
        .routes(routes!(accounts::get_account))
        .routes(routes!(balances::get_balance))
        .routes(routes!(balances::list_accounts))
        .routes(routes!(balances::export_accounts))
        .routes(routes!(positions::get_positions))
        .routes(routes!(positions::export_positions))
        .routes(routes!(caps::get_caps))
        .routes(routes!(credits::get_credit_proof))
        .routes(routes!(paging::get_statement))
        .routes(routes!(statements::export_statement))
        .routes(routes!(paging::get_cooperative_statement))
        .routes(routes!(statements::export_cooperative_statement))
        .routes(routes!(feed::follow_feed))
        .routes(routes!(feed::get_progress))
        .routes(routes!(webhook::get_webhook))
        .routes(routes!(operations::get_network));
    describe_guard(guarded.get_openapi_mut());
    let (guarded, guarded_document) = guarded.split_for_parts();
    let (open, mut document) = OpenApiRouter::with_openapi(Preamble::openapi())
        .routes(routes!(operations::get_health))
        .routes(routes!(operations::get_readiness))
        .routes(routes!(operations::get_metrics))
        .split_for_parts();
    document.merge(guarded_document);
    webhook::describe(&mut document);
    allow_further_fields(&mut document);
    let documented = Documented::new(&document, DOCUMENT_ROUTE);
    offer_token(&mut document);
    let front = Arc::new(Front { gateway: gateway.clone(), documented });
    let document = Bytes::from(document.to_pretty_json().expect("it has only what JSON can carry"));
    let wrong_method =
        async || Kind::MethodNotAllowed.because("this route does not take this method");
    // Each route has one layer, since every layer is copied for every call.
    let guarded = guarded
        .method_not_allowed_fallback(wrong_method)
        .route_layer(from_fn_with_state(front.clone(), attend_guarded));
    open.route(DOCUMENT_ROUTE, get(([(CONTENT_TYPE, "application/json")], document)))
        .method_not_allowed_fallback(wrong_method)
        .fallback(async || Kind::NotFound.because("there is no such route"))
        .layer(from_fn_with_state(front, attend_open))
        .merge(guarded)
        .with_state(gateway.clone())
}

/// Says of every route that it needs a token, and that any refusal is a problem.
fn describe_guard(document: &mut openapi::OpenApi) {
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", bearer);
    let content = ContentBuilder::new().schema(Some(Ref::from_schema_name("Problem"))).build();
    let problem = ResponseBuilder::new()
        .description("A problem, whose `next` and `retry` say what to do.")
        .content(problem::MEDIA_TYPE, content)
        .build();
    let routes = document.paths.paths.values_mut();
    for operation in routes.flat_map(|route| [&mut route.get, &mut route.post]).flatten() {
        operation.security = Some(vec![SecurityRequirement::new("token", [""; 0])]);
        for statuses in ["4XX", "503"] {
            operation.responses.responses.insert(statuses.to_owned(), problem.clone().into());
        }
    }
}

/// Has a generated client send its token where only a gateway of several cooperatives needs one.
fn offer_token(document: &mut openapi::OpenApi) {
    for route in ["/readyz", "/metrics"] {
        let operation = document.paths.paths.get_mut(route).and_then(|it| it.get.as_mut());
        operation.expect("it is one of the routes").security =
            Some(vec![SecurityRequirement::new("token", [""; 0]), SecurityRequirement::default()]);
    }
}

/// Says that an answer may have further fields. A generated Java client would otherwise throw at a new one.
fn allow_further_fields(document: &mut openapi::OpenApi) {
    for schema in document.components.iter_mut().flat_map(|it| it.schemas.values_mut()) {
        if let RefOr::T(Schema::Object(object)) = schema
            && !object.properties.is_empty()
        {
            object.additional_properties.get_or_insert(AdditionalProperties::FreeForm(true).into());
        }
    }
}

async fn attend_guarded(front: State<Arc<Front>>, request: Request, next: Next) -> Response {
    let (gateway, call) = (&front.gateway, Call::begin(&request));
    let answer = match guard::let_in(gateway, request.method(), request.headers()) {
        Ok(Scope::Spend) => Ok(front.serve(request, next).await),
        Ok(Scope::Read) => {
            gateway.dispatcher.serve_reader(front.serve(request, next)).await.map_err(Problem::from)
        }
        Err(problem) => Err(problem),
    };
    let response = match answer {
        Ok(response) => fresh::stamp(gateway, response),
        Err(problem) => problem.into_response(),
    };
    call.end(gateway, response)
}

/// Whether a call is a transfer with no parameters.
pub fn is_plain_transfer(request: &Request) -> bool {
    request.method() == Method::POST
        && request.uri().path_and_query().is_some_and(|it| it == TRANSFERS_ROUTE)
}

/// Answers such a call by a spender as the router would. The router's search and layers would add about 5% to its cost.
pub async fn attend_plain_transfer(gateway: &Arc<Gateway>, request: Request) -> Response {
    let began = Instant::now();
    let response = requests::create_transfer.call(request, gateway.clone()).await;
    gateway.metrics.count_answer(TRANSFERS_ROUTE, response.status().as_u16(), began.elapsed());
    fresh::stamp(gateway, response)
}

async fn attend_open(front: State<Arc<Front>>, request: Request, next: Next) -> Response {
    Call::begin(&request).end(&front.gateway, front.serve(request, next).await)
}

impl Front {
    async fn serve(&self, request: Request, next: Next) -> Response {
        let mut response = match self.documented.check(request).await {
            // Only the ledger ends a request, so a call that makes one may wait through a resume.
            Ok(request) if request.method() == Method::POST => next.run(request).await,
            Ok(request) => {
                let client = self.gateway.client();
                let answer = client.unless_resumed(client.network(), next.run(request)).await;
                answer.map_err(Problem::from).into_response()
            }
            Err(problem) => problem.into_response(),
        };
        // An answer of no known length comes as things happen, and nginx would hold it until its buffer is full.
        if response.body().size_hint().exact().is_none()
            && !response.headers().contains_key(CONTENT_LENGTH)
        {
            response.headers_mut().insert("x-accel-buffering", HeaderValue::from_static("no"));
        }
        response
    }
}

/// A call that is being timed.
struct Call {
    began: Instant,
    route: Option<MatchedPath>,
}

impl Call {
    fn begin(request: &Request) -> Self {
        Self { began: Instant::now(), route: request.extensions().get().cloned() }
    }

    fn end(self, gateway: &Gateway, response: Response) -> Response {
        let route = self.route.as_ref().map_or("other", MatchedPath::as_str);
        gateway.metrics.count_answer(route, response.status().as_u16(), self.began.elapsed());
        response
    }
}
