//! `tallyport lookup`: the outcome of an id, and its receipt, found without sending any request.

use anyhow::{Context, Result};
use tallyport_client::Error;
use tallyport_protocol::RequestKey;

use crate::{
    answer::Answer,
    ending::Ending,
    request::{AgainArgs, on_file},
};

pub async fn run(AgainArgs { id, ending }: AgainArgs) -> Result<Answer> {
    let ending = Ending::prepare(ending)?;
    let session = &ending.session;
    let filed = on_file(session, id)?.map(|signed| signed.request);
    let submitter = filed.as_ref().map(|request| request.key.submitter).or(session.only);
    let submitter = submitter.with_context(|| {
        format!("request {id} is not on file, so name the cooperative that made it with --as")
    })?;
    let (client, key) = (session.connect_as(submitter)?, RequestKey { submitter, id });
    let found = client.lookup(key).await;
    session.remember(&client);
    match found {
        // The caller means the request on file, and must not take another's commit for its own.
        Ok(found) if filed.as_ref().is_some_and(|it| it.action != found.request().action) => {
            Err(Error::IdReused(key).into())
        }
        Ok(found) => Ok(ending.decided(&found.receipt())),
        Err(error) => ending.undecided(key, error, filed.is_some()),
    }
}
