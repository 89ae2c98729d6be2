//! `tallyport lookup`: the outcome of an id or a key, and its receipt, found without sending any request.
//!
//! Only its submitter and the auditor may look a request up. Any other cooperative is told so at once, and is
//! shown its own entries of that transfer.

use anyhow::{Context, Result, ensure};
use futures::{FutureExt, future::try_join_all};
use tallyport_client::{Client, Error, Meaning, Sought, UndatedKey};
use tallyport_protocol::{AccountId, CooperativeId, Entry, RequestKey, RequestName};
use tokio::time::{Instant, timeout_at};

use crate::{
    answer::{Answer, Verdict, warn},
    ending::{Doubt, Ending},
    outcome,
    question::{Body, Question},
    request::{AgainArgs, choice, on_file},
    searching::until_deadline,
    session::Session,
    statement, undated,
};

pub async fn run(AgainArgs { name: sought, body, ending }: AgainArgs) -> Result<Answer> {
    let ending = Ending::for_request(ending)?;
    let session = &ending.session;
    let (id, key) = match &sought {
        &Sought::Name(name) => return by_name(&ending, name, body, None).await,
        &Sought::Either(name, _) if body.is_some() || !on_file(session, name, None)?.is_empty() => {
            return by_name(&ending, name, body, None).await;
        }
        &Sought::Either(name, _) if name.submitter.is_some() => {
            return by_name(&ending, name, body, Some(&sought)).await;
        }
        Sought::Either(name, key) => (Some(*name), key),
        Sought::Key(key) => (None, key),
    };
    ensure!(
        body.is_none(),
        "--body goes with a request's id, and an undated key has only one body"
    );
    let own = asker(session, None)?;
    let client = session.connect_to_read(AccountId { cooperative: own, member: 0 })?;
    if let Some(alias) = id.filter(|it| it.is_alias())
        && resolve(session, &client, own, alias).await?.is_some()
    {
        return by_name(&ending, alias, body, None).await;
    }
    let Some(meaning) = session.deadline.unless_passed(client.meaning(&sought, own)).await else {
        return Ok(undated::unknown(session, key, Doubt::Timeout));
    };
    match (meaning?, id) {
        (Meaning::Holder(holder), _) => undated::look_up(&ending, &client, key, holder).await,
        (_, Some(name)) => by_name(&ending, name, body, Some(&sought)).await,
        (_, None) => Ok(undated::not_found(key)),
    }
}

/// If the `text` may be an undated key too, it is told that its request is too late only if that key has not paid.
async fn by_name(
    ending: &Ending,
    mut name: RequestName,
    body: Option<Body>,
    text: Option<&Sought>,
) -> Result<Answer> {
    let session = &ending.session;
    let deadline = Instant::now() + session.deadline.left().unwrap_or(session.timeout);
    if name.is_alias() {
        let own = asker(session, name.submitter)?;
        let client = session.connect_to_read(AccountId { cooperative: own, member: 0 })?;
        let key = resolve(session, &client, own, name).await?.with_context(|| {
            format!(
                "{name} is an alias, which is what an entry calls another cooperative's transfer. \
                 Cooperative {own} has no entry or notice of it, so look it up by its name"
            )
        })?;
        if key.submitter != own {
            return Ok(foreign(session, key, &entries(&client, own, key.name(), deadline).await));
        }
        name = key.name();
    }
    let filed = on_file(session, name, body)?;
    let filed = Vec::from_iter(filed.iter().map(|signed| Question::from(&signed.request)));
    let submitter = name.submitter.or(filed.first().map(|it| it.key.submitter));
    let key = name.key(submitter.map_or_else(|| asker(session, name.submitter), Ok)?);
    if filed.iter().any(|it| it.key != key) {
        let what = "several cooperatives have requests with this id on file";
        return Err(choice(ending, what, "lookup", filed.into_iter()));
    }

    if let Some(own) = outsider(session, key.submitter)? {
        let client = session.connect_as(own)?;
        return Ok(foreign(session, key, &entries(&client, own, name, deadline).await));
    }
    let client = session.connect_to_read(AccountId { cooperative: key.submitter, member: 0 })?;
    // A payer may have passed on a bare id. An own request with that id comes first.
    let may_be_foreign = name.submitter.is_none() && filed.is_empty() && body.is_none();
    let credited = async {
        let is_unused = may_be_foreign
            && matches!(client.find(key).await, Ok(None) | Err(Error::NeverDecided(_)));
        if !is_unused {
            return None;
        }
        let entries = entries(&client, key.submitter, name, deadline).await;
        Some((entries.first()?.key, entries))
    }
    .shared();
    // The key is sought meanwhile, so that a name which is still undecided has the whole wait.
    let undated = text.and_then(|it| Some((it, it.key()?)));
    let held = async {
        let (text, undated) = undated.filter(|(text, _)| text.full_name().is_some())?;
        let meaning = client.meaning(text, key.submitter).await;
        if let Ok(Meaning::Holder(holder)) = meaning { Some((undated, holder)) } else { None }
    };
    let found = tokio::select! {
        biased;
        found = client.lookup_within(key, deadline.duration_since(Instant::now())) => found,
        Some((theirs, entries)) = credited.clone() => return Ok(foreign(session, theirs, &entries)),
        Some((undated, holder)) = held => {
            return undated::look_up(ending, &client, undated, holder).await;
        }
    };
    if let Err(Error::NeverDecided(_)) = found
        && let Ok(Some((theirs, entries))) = timeout_at(deadline, credited).await
    {
        return Ok(foreign(session, theirs, &entries));
    }
    if let (Err(Error::NeverDecided(_)), Some((text, undated))) = (&found, undated)
        && let Some(answer) = as_key(ending, &client, text, undated).await?
    {
        return Ok(answer);
    }
    let is_of_payroll = match &found {
        Ok(found) => found.request().is_placeholder(),
        // No request had a payroll's key as its id, and no note need show that it was one.
        Err(Error::NeverDecided(_)) if filed.is_empty() && body.is_none() => {
            timeout_at(deadline, client.may_be_payrolls_key(key))
                .await
                .context("the ledger did not show in time whether this may be a payroll's key")??
        }
        Err(_) => false,
    };
    if is_of_payroll && body.is_none() {
        let entries =
            entries(&client, key.submitter, RequestName { submitter: None, ..name }, deadline)
                .await;
        return Ok(entries
            .first()
            .map_or_else(|| of_payroll(key), |it| foreign(session, it.key, &entries)));
    }
    let decided = match &found {
        Ok(found) => Some(Body::of(&found.request().action)),
        Err(Error::InFlight { action, .. }) => Some(Body::of(action)),
        Err(_) => None,
    };
    // The caller must not take another body's commit for its own, nor its own for a refusal.
    if decided.is_some() && body.is_some() && decided != body {
        return Err(Error::IdReused(key).into());
    }
    if decided.is_some() && !filed.is_empty() && filed.iter().all(|it| it.body != decided) {
        let what =
            "the id was used by a different request than any on file, which comes first here";
        let questions = [Question { key, body: decided }].into_iter().chain(filed);
        return Err(choice(ending, what, "lookup", questions));
    }
    if decided.is_some() && filed.len() > 1 {
        warn("this id is on file with other bodies too, which never apply");
    }
    match (found, &filed[..]) {
        (Ok(found), _) => Ok(ending.decided(&found.receipt())),
        (Err(error), &[only]) => ending.undecided(&client, only, error, true).await,
        (Err(error), _) => ending.undecided(&client, Question { key, body }, error, false).await,
    }
}

/// What a text is told whose id is too late, unless that is its outcome. As a key, it may be any cooperative's at hand.
async fn as_key(
    ending: &Ending,
    client: &Client,
    text: &Sought,
    key: &UndatedKey,
) -> Result<Option<Answer>> {
    let session = &ending.session;
    let Some(submitter) = text.full_name().and_then(|it| it.submitter) else {
        return Ok(Some(undated::not_found(key)));
    };
    let at_hand = session.folder.cooperatives_at_hand();
    let others = Vec::from_iter(at_hand.filter(|&it| session.only.is_none() && it != submitter));
    let theirs = match others.is_empty() {
        true => client.clone(),
        false => session.connect(session.folder.credentials_of(others.iter().copied())?)?,
    };
    let askers = [(client, submitter)].into_iter().chain(others.iter().map(|&it| (&theirs, it)));
    let meanings = try_join_all(askers.map(|(client, own)| async move {
        client.meaning_as_key(text, own).await.map(|meaning| (client, meaning))
    }));
    let Some(meanings) = session.deadline.unless_passed(meanings).await else {
        return Ok(Some(undated::unknown(session, key, Doubt::Timeout)));
    };
    let mut answer = None;
    for (client, meaning) in meanings? {
        match meaning {
            Meaning::Holder(holder) => {
                return undated::look_up(ending, client, key, holder).await.map(Some);
            }
            Meaning::Unproved => answer = Some(undated::not_found(key)),
            Meaning::Request => {}
        }
    }
    Ok(answer)
}

/// The request that an alias stands for, if `own` has an entry or a notice of it.
async fn resolve(
    session: &Session,
    client: &Client,
    own: CooperativeId,
    alias: RequestName,
) -> Result<Option<RequestKey>> {
    let (notices, statements) = (client.reservations(own)?, client.statements(own, ())?);
    Ok(until_deadline(session, async || notices.resolve(alias, &statements).await).await?)
}

/// The cooperative among whose requests and entries a key, a bare id or an alias is looked for.
fn asker(session: &Session, submitter: Option<CooperativeId>) -> Result<CooperativeId> {
    let sole = match Vec::from_iter(session.folder.cooperatives_at_hand())[..] {
        [sole] => Some(sole),
        _ => None,
    };
    (session.only.or(sole).or(submitter))
        .context("the request is not on file, so name the cooperative that made it with --as")
}

/// The cooperative that asks, if the session has no key with which to look up `submitter`'s requests.
fn outsider(session: &Session, submitter: CooperativeId) -> Result<Option<CooperativeId>> {
    session.folder.home_of(submitter).ok_or(Error::NoSuchCooperative(submitter))?;
    if let Some(only) = session.only {
        return Ok((only != submitter).then_some(only));
    }
    if session.folder.only_auditor_reads(submitter) {
        return Ok(None);
    }
    let at_hand = Vec::from_iter(session.folder.cooperatives_at_hand());
    Ok(at_hand.first().copied().filter(|_| !at_hand.contains(&submitter)))
}

/// The entries that `own` has of a transfer, as far as they are found in time.
async fn entries(
    client: &Client,
    own: CooperativeId,
    name: RequestName,
    deadline: Instant,
) -> Vec<Entry> {
    let Ok(statements) = client.statements(own, ()) else { return Vec::new() };
    let found = timeout_at(deadline, statements.glance(name)).await;
    statement::with_cursors(client, found.unwrap_or_default())
}

/// It is no success, since the caller may have meant a request of its own that has the same id.
fn foreign(session: &Session, key: RequestKey, entries: &[Entry]) -> Answer {
    let submitter = key.submitter;
    let answer = outcome::about(key, Verdict::Unknown, "Another's", "foreign")
        .field("entries", statement::to_json(entries))
        .paragraph(format!(
            "  It is cooperative {submitter}'s request. Ask that cooperative for its receipt."
        ));
    match entries {
        [] => answer.paragraph("  If it has moved any of your money, it is in your statement."),
        _ => answer
            .paragraph("  It has committed, as these certified entries of yours show:")
            .paragraph(statement::to_table(entries, session.network().exponent())),
    }
}

fn of_payroll(key: RequestKey) -> Answer {
    outcome::about(key, Verdict::Unknown, "Unknown", "unknown").field("doubt", "payroll").paragraph(
        "  No single request has applied under this id. But a payroll of an earlier release may have \
         had it as its key,\n  or as the id of its transfer at another cooperative. The payer's \
         statement shows what that paid.",
    )
}
