//! The routes that touch accounts. Each needs a token.
//!
//! Sending takes two calls. The first signs, and sends nothing. The page keeps what was signed, and
//! may make the second as often as it likes, so no lost answer can make it pay twice.

use std::{fmt::Display, str::FromStr, time::Duration};

use axum::{
    Json,
    extract::{Path, State},
    http::StatusCode,
    response::{IntoResponse, Response},
};
use futures::future::join;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tallyport_client::{Balance, Client, Error, Meaning, Sought};
use tallyport_gateway::Scope;
use tallyport_protocol::{
    Action, CooperativeId, Digest, Exponent, Leg, Outcome, Purpose, RequestId, RequestKey,
    SignedRequest, Transfer, decode, encode,
};
use tokio::time::timeout;

use crate::{
    console::Shared,
    guard::{Caller, Refusal, Spending, check_network},
    path::{self, Verdict},
    reservation::{self, Standing},
    share,
};

type Answer<T> = Result<Json<T>, Refusal>;

/// The form, as it was typed.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Form {
    /// Accounts and amounts.
    debits: Vec<(String, String)>,
    credits: Vec<(String, String)>,
    reference: String,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Signed {
    /// A request that has no co-payers names no network, and any console could send it.
    network: Digest,
    submitter: CooperativeId,
    id: RequestId,
    #[serde(with = "hex")]
    request: Vec<u8>,
}

pub async fn balance(
    State(console): State<Shared>,
    caller: Caller,
    Path(account): Path<String>,
) -> Answer<Value> {
    caller.needs(Scope::Read)?;
    let Balance { account, shard, height, .. } = console.client.balance(parse(&account)?).await?;
    let exponent = console.client.network().exponent();
    let (balance, held, status) =
        (exponent.show(account.balance), exponent.show(account.held), account.status);
    Ok(Json(json!({
        "balance": balance, "held": held, "status": status, "shard": shard, "height": height
    })))
}

pub async fn sign(
    State(console): State<Shared>,
    Spending(Form { debits, credits, reference }): Spending<Form>,
) -> Answer<Signed> {
    let exponent = console.client.network().exponent();
    let transfer = Transfer {
        debits: legs(&debits, exponent)?.into(),
        credits: legs(&credits, exponent)?.into(),
        reference,
        ..Default::default()
    };
    transfer.check().map_err(|it| Refusal::bad_input(it.shown(exponent)))?;
    let signed = console.client.sign(Action::Transfer(transfer))?;
    let RequestKey { submitter, id } = signed.request.key;
    Ok(Json(Signed {
        network: console.client.network().id(),
        submitter,
        id,
        request: encode(&signed),
    }))
}

pub async fn send(
    State(console): State<Shared>,
    Spending(signed): Spending<Signed>,
) -> Answer<Verdict> {
    check_network(&console, Some(signed.network))?;
    let signed: SignedRequest = decode(&signed.request).map_err(Refusal::bad_input)?;
    match console.client.submit(signed.clone()).await {
        Ok(decided) => {
            Ok(Json(Verdict::new(console.client.network(), decided.outcome(), &signed.request)))
        }
        Err(Error::NeverDecided(_)) => Ok(Json(Verdict::NeverDecided)),
        // An earlier console may have sent what this one refuses.
        Err(Error::Unknown { .. } | Error::Refused) => Ok(Json(Verdict::Unknown)),
        Err(Error::InFlight { shards, .. }) => Ok(Json(Verdict::InFlight { shards })),
        Err(error) => Err(error.into()),
    }
}

/// How long the entries are searched for an alias, and then for another cooperative's transfer.
const SEARCH_TIME: Duration = Duration::from_secs(8);

const NO_ATTEMPT: &str = "the cooperative has decided no request with this id or key so far, or \
    its key is over seven days old: check both";

/// A transfer's [path](path::Path), or its [share](share::Share) if the console cannot read its submitter's requests.
pub async fn follow(
    State(console): State<Shared>,
    caller: Caller,
    Path((submitter, id)): Path<(String, String)>,
) -> Result<Response, Refusal> {
    caller.needs(Scope::Read)?;
    let number = submitter.trim().parse();
    let number = number.or(Err("a cooperative is given by its number, such as 2"));
    let own = CooperativeId(number.map_err(Refusal::bad_input)?);
    let (client, sought) = (&console.client, parse::<Sought>(id.trim())?);
    let reads = |cooperative| console.is_auditor || console.cooperatives.contains(&cooperative);
    let named = sought.name().map(|it| it.key(own));
    let submitter = named.map_or(own, |it| it.submitter);
    client.network().shard_of(submitter).ok_or(Error::NoSuchCooperative(submitter))?;
    let named = match named {
        Some(alias) if alias.name().is_alias() => {
            let among = if reads(submitter) { &[submitter] } else { &console.cooperatives[..] };
            in_time(resolve(client, among, alias)).await?
        }
        named => named,
    };
    let is_alias = sought.name().is_some_and(|it| it.is_alias());
    let mut meaning = Meaning::Request;
    if reads(submitter) && !(is_alias && named.is_some()) {
        meaning = client.meaning(&sought, submitter).await?;
        // The given cooperative's key may begin with another's number.
        if meaning == Meaning::Request && own != submitter && reads(own) {
            meaning = client.meaning(&sought, own).await?;
        }
    }
    let key = match (meaning, named) {
        (Meaning::Holder(key), _) | (_, Some(key)) => key,
        _ if is_alias => {
            let why = "the cooperative has no entry or notice with this alias: follow its name";
            return Err(not_found(why));
        }
        _ if reads(submitter) => return Err(not_found(NO_ATTEMPT)),
        _ => return Err(not_found("only its own cooperative can follow a key: follow its name")),
    };
    if !reads(key.submitter) {
        let share = in_time(share::find(client, &console.cooperatives, key)).await?;
        let share = share.ok_or_else(|| {
            not_found("no transfer of this name has moved or reserved your money so far")
        })?;
        let reservation = standing(client, share.reserved_for, key).await;
        return Ok(Json(Followed { found: share, reservation }).into_response());
    }
    let found = client.find(key).await;
    if meaning != Meaning::Request && matches!(found, Ok(None) | Err(Error::NeverDecided(_))) {
        return Err(not_found(NO_ATTEMPT));
    }
    let is_of_payroll = match &found {
        Ok(Some(found)) => found.request().is_placeholder(),
        Err(Error::NeverDecided(_)) => !in_time(client.is_no_payrolls_key(key)).await?,
        _ => false,
    };
    if is_of_payroll {
        let why =
            "this may be a payroll's key, or another cooperative's id: follow a transfer's name";
        return Err(not_found(why));
    }
    let found = found?.ok_or_else(|| {
        not_found("the cooperative has no decided request with this id so far: check both")
    })?;
    let is_reserved = found.decision().outcome == Outcome::Committed
        && matches!(found.request().purpose(), Purpose::Reserve { .. });
    let reservation = standing(client, is_reserved.then_some(key.submitter), key);
    let (path, reservation) = join(path::trace(client, found), reservation).await;
    Ok(Json(Followed { found: path?, reservation }).into_response())
}

#[derive(Serialize)]
struct Followed<T> {
    #[serde(flatten)]
    found: T,
    /// If it made a reservation, and there is news of that.
    reservation: Option<Standing>,
}

async fn standing(
    client: &Client,
    own: Option<CooperativeId>,
    key: RequestKey,
) -> Option<Standing> {
    in_time(reservation::standing(client, own?, key)).await.ok()?
}

async fn resolve(
    client: &Client,
    among: &[CooperativeId],
    alias: RequestKey,
) -> Result<Option<RequestKey>, Error> {
    for &submitter in among {
        let (notices, entries) =
            (client.reservations(submitter)?, client.statements(submitter, ())?);
        let found = notices.resolve(RequestKey { submitter, ..alias }.name(), &entries).await?;
        if found.is_some() {
            return Ok(found);
        }
    }
    Ok(None)
}

async fn in_time<T>(search: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
    timeout(SEARCH_TIME, search).await.or(Err(Error::Unfinished))?
}

fn not_found(why: &str) -> Refusal {
    Refusal(StatusCode::NOT_FOUND, why.into())
}

fn legs(typed: &[(String, String)], exponent: Exponent) -> Result<Vec<Leg>, Refusal> {
    let leg = |(account, amount): &(String, String)| {
        Ok(Leg {
            account: parse(account)?,
            amount: exponent.parse(amount.trim()).map_err(Refusal::bad_input)?,
        })
    };
    typed.iter().map(leg).collect()
}

fn parse<T: FromStr<Err: Display>>(text: &str) -> Result<T, Refusal> {
    text.trim().parse().map_err(Refusal::bad_input)
}
