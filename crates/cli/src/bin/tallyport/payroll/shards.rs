//! All that a payroll asks of the network and of the clock, so that it can be run against simulated ones.

use std::time::Duration;

use tallyport_client::{
    Client, Error, Page, Patience, Selection, Statement, health::survey_shard, unix_ms,
};
use tallyport_protocol::{CooperativeId, Network, Receipt, Request, ShardId, SignedRequest};
use tokio::time::sleep;

const PAGE_ENTRIES: usize = 16_384;

/// How long a request waits when the client has no room for it.
const BACK_OFF: Duration = Duration::from_millis(50);

/// Every answer is certified, and as of a block no older than any that it has had of that shard.
pub trait Shards {
    fn network(&self) -> &Network;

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

    /// Sends a request, and returns the receipt of its id. That is another body's, if one was first.
    async fn settle(&self, signed: &SignedRequest) -> Result<Receipt, Error>;
}

impl Shards for Client {
    fn network(&self) -> &Network {
        Self::network(self)
    }

    fn now_ms(&self) -> u64 {
        unix_ms()
    }

    fn warn(&self, trouble: String) {
        crate::answer::warn(trouble);
    }

    fn sign(&self, request: Request) -> Result<SignedRequest, Error> {
        self.sign_request(request, &[].into())
    }

    async fn has_pulse(&self, shard: ShardId) -> bool {
        self.pulse(shard).await.is_ok()
    }

    async fn survey(&self, shard: ShardId) {
        survey_shard(self, shard).await;
    }

    async fn latest(&self, cooperative: CooperativeId) -> Result<Statement, Error> {
        self.statement(cooperative, u64::MAX).await
    }

    async fn read(
        &self,
        cooperative: CooperativeId,
        mut selection: Selection,
        mut reader: impl FnMut(&Page) -> bool,
    ) -> Result<(), Error> {
        let statements = self.statements(cooperative, ())?;
        let mut page = statements.page(&selection, PAGE_ENTRIES).await?;
        let latest = page.latest;
        while reader(&page) && page.next < latest {
            selection.after = page.next;
            page = statements.page(&selection, PAGE_ENTRIES).await?;
        }
        Ok(())
    }

    async fn settle(&self, signed: &SignedRequest) -> Result<Receipt, Error> {
        loop {
            match Self::settle(self, signed.clone(), Patience::default()).await {
                Err(Error::Refused) => sleep(BACK_OFF).await,
                answer => return answer,
            }
        }
    }
}
