//! All that a run asks of the employer's shard, so that it can be run against a simulated one.

use std::{collections::BTreeMap, time::Duration};

use tallyport_client::{Client, Error, OnceRecords};
use tallyport_protocol::{
    Action, CooperativeId, OnceName, OnceTable, Receipt, Request, RequestId, RequestKey,
    SignedRequest, Transfer,
};
use tokio::time::{Instant, sleep};

use crate::period;

/// How long a call waits when the client has no room for it.
const BACK_OFF: Duration = Duration::from_millis(50);

/// Every answer is certified, and as of a block no older than any that the run has seen.
pub trait Home {
    /// Makes a request with a new id.
    fn new_request(&self, transfer: Transfer) -> Result<Request, Error>;

    fn sign(&self, request: Request) -> Result<SignedRequest, Error>;

    /// Sends a request, and returns its receipt or its cancellation's. There is none if it has been given
    /// up, which is safe at any time: if it does take its key, the next attempt meets it there.
    async fn settle(&self, signed: SignedRequest) -> Result<Option<Receipt>, Error>;

    /// Does `work`, unless a shard is resumed from a backup before it has ended.
    async fn unless_resumed<F: Future>(&self, work: F) -> Option<F::Output>;

    /// Every key of a name.
    async fn list(&self, name: OnceName) -> Result<OnceRecords, Error>;

    /// Waits for the receipt of a key's holder, unless that is no longer kept.
    async fn receipt(&self, id: RequestId) -> Result<Option<Receipt>, Error>;
}

pub struct Remote<'a> {
    pub client: &'a Client,
    pub cooperative: CooperativeId,
}

impl Home for Remote<'_> {
    fn new_request(&self, transfer: Transfer) -> Result<Request, Error> {
        self.client.new_request(Action::Transfer(transfer))
    }

    fn sign(&self, request: Request) -> Result<SignedRequest, Error> {
        self.client.sign_request(request, &BTreeMap::new())
    }

    async fn settle(&self, signed: SignedRequest) -> Result<Option<Receipt>, Error> {
        tokio::select! {
            biased;
            settled = with_room(|| self.client.settle(signed.clone())) => settled,
            () = self.client.until_misdated(signed.request.key, None) => Ok(None),
        }
    }

    async fn unless_resumed<F: Future>(&self, work: F) -> Option<F::Output> {
        self.client.unless_resumed(self.client.network(), work).await.ok()
    }

    async fn list(&self, name: OnceName) -> Result<OnceRecords, Error> {
        self.client.once_records(self.cooperative, OnceTable::Payrolls, name).await
    }

    async fn receipt(&self, id: RequestId) -> Result<Option<Receipt>, Error> {
        let key = RequestKey { submitter: self.cooperative, id };
        match with_room(|| self.client.lookup(key)).await {
            Err(Error::Unknown { too_old: true, .. }) => Ok(None),
            found => Ok(found?.map(|it| it.receipt())),
        }
    }
}

/// Repeats a call for as long as the client has no room for it. An id that is never decided gives `None`.
pub async fn with_room<T, F: Future<Output = Result<T, Error>>>(
    call: impl Fn() -> F,
) -> Result<Option<T>, Error> {
    loop {
        match call().await {
            Err(Error::Refused) => sleep(BACK_OFF).await,
            Err(Error::NeverDecided(_)) => return Ok(None),
            answer => return answer.map(Some),
        }
    }
}

/// Waits until a cooperative's shard makes blocks. From then on, none of its answers is older than this call.
pub async fn await_pulse(
    client: &Client,
    at: CooperativeId,
    patience: Duration,
) -> Result<(), Error> {
    period::await_pulse(client, at, Instant::now() + patience).await
}
