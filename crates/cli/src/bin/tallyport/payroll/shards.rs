//! All that a payroll asks of the network and of the clock, so that it can be run against simulated ones.

use std::{cell::RefCell, collections::BTreeSet, future::pending, time::Duration};

use tallyport_client::{Client, Error, Page, Selection, Statement, health::survey_shard, unix_ms};
use tallyport_protocol::{
    Action, CooperativeId, Network, Receipt, Request, RequestKey, ShardId, SignedRequest, Transfer,
};
use tokio::time::{sleep, timeout};

use super::stop::Stop;
use crate::{deadline::Deadline, ending::Doubt};

const PAGE_ENTRIES: usize = 16_384;

/// How many ids are looked up at once.
pub const LOOKUPS: usize = 256;

/// How long a request waits when the client has no room for it.
const BACK_OFF: Duration = Duration::from_millis(50);

/// Every answer is certified, and as of a block no older than any that it has had of that shard.
pub trait Shards {
    fn network(&self) -> &Network;

    /// Each cooperative whose key the run has, the payers' among them. An earlier file may have paid from any.
    fn cooperatives(&self) -> &BTreeSet<CooperativeId>;

    /// Their shards.
    fn homes(&self) -> BTreeSet<ShardId> {
        self.cooperatives().iter().filter_map(|&it| self.network().shard_of(it)).collect()
    }

    /// This machine's date.
    fn now_ms(&self) -> u64;

    /// Tells the user why the run takes long.
    fn warn(&self, trouble: String);

    /// Signs for every payer.
    fn sign(&self, request: Request) -> Result<SignedRequest, Error>;

    /// Whether the shard has a pulse, after which no answer is older than this call.
    async fn has_pulse(&self, shard: ShardId) -> bool;

    /// Hears of the latest block of each replica within reach.
    async fn survey(&self, shard: ShardId);

    /// What a block says of a cooperative, without its entries.
    async fn latest(&self, cooperative: CooperativeId) -> Result<Statement, Error>;

    /// Shows `reader` the selected entries, page by page, until there are no more or it returns false.
    async fn read(
        &self,
        cooperative: CooperativeId,
        selection: Selection,
        reader: impl FnMut(&Page) -> bool,
    ) -> Result<(), Error>;

    /// The receipt of an id, unless none has been decided or it is no longer kept. Sends no request.
    async fn find(&self, key: RequestKey) -> Result<Option<Receipt>, Error>;

    /// The transfer that has made a debit, even if it is still in flight.
    async fn transfer(&self, key: RequestKey) -> Result<Option<Transfer>, Error> {
        let action = match self.find(key).await {
            Err(Error::InFlight { action, .. }) => Some(*action),
            found => found?.map(|receipt| receipt.request.action),
        };
        let Some(Action::Transfer(transfer)) = action else { return Ok(None) };
        Ok(Some(transfer))
    }

    /// Sends a request, and returns the receipt of its id. That is another body's, if one was first.
    async fn settle(&self, signed: &SignedRequest) -> Result<Receipt, Error>;
}

/// The receipt of a request's id, or `None` if it was never decided and never will be.
pub async fn settle(
    shards: &impl Shards,
    signed: &SignedRequest,
    patience: Duration,
) -> Result<Option<Receipt>, Stop> {
    match timeout(patience, shards.settle(signed)).await {
        Ok(Ok(receipt)) => Ok(Some(receipt)),
        Ok(Err(Error::NeverDecided(_))) => Ok(None),
        Ok(Err(error)) => Err(Stop::Doubt(Doubt::of(error)?)),
        Err(_) => Err(Stop::Doubt(Doubt::Timeout)),
    }
}

/// The real shards. A run on a stalled one would wait in vain several times over, so it has a deadline
/// until it has got anywhere with each. From then on it takes as long as it needs, and each wait has its own.
pub struct Remote<'a> {
    client: &'a Client,
    cooperatives: BTreeSet<CooperativeId>,
    deadline: Deadline,
    heard: RefCell<BTreeSet<ShardId>>,
}

impl<'a> Remote<'a> {
    pub fn new(
        client: &'a Client,
        cooperatives: BTreeSet<CooperativeId>,
        timeout: Duration,
    ) -> Self {
        let (deadline, heard) = (Deadline::NONE.or_in(timeout), RefCell::default());
        Self { client, cooperatives, deadline, heard }
    }

    pub fn deadline(&self) -> Deadline {
        if self.heard.borrow().is_superset(&self.homes()) { Deadline::NONE } else { self.deadline }
    }

    /// Does `work`, unless the deadline comes first.
    pub async fn unless_stalled<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let passed = async {
            self.deadline().unless_passed(pending::<()>()).await;
            self.deadline().left()
        };
        tokio::select! {
            biased;
            done = work => Some(done),
            Some(_) = passed => None,
        }
    }

    fn note_progress(&self, at: CooperativeId) {
        self.heard.borrow_mut().extend(self.network().shard_of(at));
    }
}

impl Shards for Remote<'_> {
    fn network(&self) -> &Network {
        self.client.network()
    }

    fn cooperatives(&self) -> &BTreeSet<CooperativeId> {
        &self.cooperatives
    }

    fn now_ms(&self) -> u64 {
        unix_ms()
    }

    fn warn(&self, trouble: String) {
        crate::answer::warn(trouble);
    }

    fn sign(&self, request: Request) -> Result<SignedRequest, Error> {
        self.client.sign_request(request, &[].into())
    }

    async fn has_pulse(&self, shard: ShardId) -> bool {
        self.client
            .pulse(shard)
            .await
            .inspect(|_| _ = self.heard.borrow_mut().insert(shard))
            .is_ok()
    }

    async fn survey(&self, shard: ShardId) {
        survey_shard(self.client, shard).await;
    }

    async fn latest(&self, cooperative: CooperativeId) -> Result<Statement, Error> {
        self.client.statement(cooperative, u64::MAX).await
    }

    async fn read(
        &self,
        cooperative: CooperativeId,
        mut selection: Selection,
        mut reader: impl FnMut(&Page) -> bool,
    ) -> Result<(), Error> {
        let statements = self.client.statements(cooperative, ())?;
        let mut page = statements.page(&selection, PAGE_ENTRIES).await?;
        let latest = page.latest;
        while reader(&page) && page.next < latest {
            self.note_progress(cooperative);
            selection.after = page.next;
            page = statements.page(&selection, PAGE_ENTRIES).await?;
        }
        Ok(())
    }

    async fn find(&self, key: RequestKey) -> Result<Option<Receipt>, Error> {
        loop {
            match self.client.find(key).await {
                Err(Error::Refused) => sleep(BACK_OFF).await,
                Err(Error::NeverDecided(_) | Error::Unknown { too_old: true, .. }) => {
                    return Ok(None);
                }
                found => return Ok(found?.map(|it| it.receipt())),
            }
        }
    }

    async fn settle(&self, signed: &SignedRequest) -> Result<Receipt, Error> {
        loop {
            match self.client.settle(signed.clone()).await {
                Err(Error::Refused) => sleep(BACK_OFF).await,
                answer => {
                    return answer.inspect(|_| self.note_progress(signed.request.key.submitter));
                }
            }
        }
    }
}
