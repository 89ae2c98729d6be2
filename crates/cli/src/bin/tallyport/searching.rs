//! Commands that must find something before they can answer or send. Only a proof is ever a no.

use std::time::Duration;

use anyhow::Result;
use tallyport_client::{Client, Error, Key};
use tallyport_protocol::{AccountId, Action, Transfer};
use tokio::time::sleep;

use crate::{
    answer::{Answer, Verdict},
    clearing::Clearing,
    ending::{self, leave_open},
    interrupt::Interrupt,
    request::{Extras, sign_and_send},
    session::Session,
};

/// The pause before a shard that gave no answer is asked again.
const ASKING_PAUSE: Duration = Duration::from_millis(250);

/// Searches for as long as `--timeout` says, however often the shard fails to answer.
pub async fn until_deadline<T>(
    session: &Session,
    search: impl AsyncFn() -> Result<T, Error>,
) -> Result<T, Error> {
    let mut excuse = Error::Unfinished;
    let searching = async {
        loop {
            match search().await {
                Err(error @ Error::Unavailable(_)) => excuse = error,
                ended => return ended,
            }
            sleep(ASKING_PAUSE).await;
        }
    };
    session.deadline.or_in(session.timeout).unless_passed(searching).await.unwrap_or(Err(excuse))
}

/// Like [`send_new`](crate::request::send_new), for a transfer of `own`'s cooperative that takes a search to make.
pub async fn find_and_send(
    ending: ending::Args,
    key: Option<Key>,
    own: AccountId,
    find: impl AsyncFnOnce(&Session, Client) -> Result<Transfer>,
) -> Result<Answer> {
    let mut clearing = Clearing::default();
    let unsent = |why: String| match key {
        Some(_) => Ok(ending::left_open(why)),
        None => Ok(Answer::error(Verdict::Unknown, why).field("outcome", "unknown").paragraph(
            "This call sent nothing. Run it again, if need be with a longer --timeout.",
        )),
    };
    let answer = async {
        let interrupt = Interrupt::catch();
        ending.clear(&mut clearing, |_| false)?;
        let mut interrupt = interrupt?;
        let finding = async {
            let session = Session::open(&ending.session)?;
            find(&session, session.connect_for(&[own])?).await
        };
        let transfer = match interrupt.unless_raised(finding).await {
            None => return unsent("the search was interrupted".to_owned()),
            Some(Err(error)) if error.downcast_ref().is_some_and(|it| !Error::is_bad_input(it)) => {
                return unsent(error.to_string());
            }
            Some(found) => found?,
        };
        transfer.check()?;
        let action = Action::Transfer(transfer);
        sign_and_send(ending, key.as_ref(), action, &[own], Extras::default(), Some(interrupt))
            .await
    }
    .await;
    clearing.end(if key.is_some() { answer.or_else(leave_open) } else { answer })
}
