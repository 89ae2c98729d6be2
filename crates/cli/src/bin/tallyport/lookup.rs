//! `tallyport lookup`: the outcome of an id, and its receipt, found without sending any request.

use anyhow::{Context, Result};
use tallyport_client::Error;
use tallyport_protocol::RequestKey;

use crate::{
    answer::{Answer, warn},
    ending::Ending,
    question::{Body, Question},
    request::{AgainArgs, choice, on_file},
};

pub async fn run(AgainArgs { id, body, ending }: AgainArgs) -> Result<Answer> {
    let ending = Ending::prepare(ending)?;
    let session = &ending.session;
    let filed = on_file(session, id, body)?;
    let filed = Vec::from_iter(filed.iter().map(|signed| Question::from(&signed.request)));
    let submitter = filed.first().map(|it| it.key.submitter).or(session.only);
    let submitter = submitter.with_context(|| {
        format!("request {id} is not on file, so name the cooperative that made it with --as")
    })?;
    let key = RequestKey { submitter, id };
    if filed.iter().any(|it| it.key != key) {
        let what = "several cooperatives have requests with this id on file";
        return Err(choice(&ending, what, "lookup", filed.into_iter()));
    }

    let client = session.connect_as(submitter)?;
    let found = client.lookup(key).await;
    session.remember(&client);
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
        return Err(choice(&ending, what, "lookup", questions));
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
