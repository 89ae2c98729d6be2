//! Paying under a [once-key](Once), and reading what home knows of such keys.

use std::collections::BTreeMap;

use tallyport_protocol::{
    Action, CooperativeId, Once, OnceKey, OnceName, OnceRange, OnceRecord, OnceTable, Outcome,
    RequestKey, SignedRequest, Void,
};

use crate::{Client, Decided, Error};

/// Some of a table's records, proved to leave none out. None is older than a block that the client had seen when it asked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OnceRecords {
    /// The records.
    pub records: BTreeMap<OnceKey, OnceRecord>,
    /// The table has forgotten no request whose `until_ms` is beyond this. Of any other, an absent key proves nothing.
    pub floor_ms: u64,
    /// How many records the whole table has.
    pub count: u64,
    /// How many it may have.
    pub limit: u64,
    /// The date of the block that proved the last of this.
    pub date_ms: u64,
    /// That block's height.
    pub height: u64,
}

impl Client {
    /// Like [`Self::sign`], for a transfer with a once-key.
    pub fn sign_once(&self, action: Action, once: Once) -> Result<SignedRequest, Error> {
        self.sign_request(self.new_request(action)?.with_once(once), &BTreeMap::new())
    }

    /// Like [`Self::decide`], but if another request holds the once-key, the answer or the error is about that holder.
    /// Its body may be another. Any other [void](Void) outcome is returned as it is.
    pub async fn decide_once(&self, request: SignedRequest) -> Result<Decided, Error> {
        let own = request.request.key;
        let decided = self.decide(request).await?;
        match decided.outcome() {
            Outcome::Void(Void::Held { holder }) => {
                self.lookup(RequestKey { id: holder, ..own }).await
            }
            _ => Ok(decided),
        }
    }

    /// The record of one key, or the proof that there is none.
    pub async fn once_record(
        &self,
        cooperative: CooperativeId,
        table: OnceTable,
        key: OnceKey,
    ) -> Result<OnceRecords, Error> {
        self.once_range(OnceRange { cooperative, table, first: key, last: key }).await
    }

    /// The records of all of a name's lines.
    pub async fn once_records(
        &self,
        cooperative: CooperativeId,
        table: OnceTable,
        name: OnceName,
    ) -> Result<OnceRecords, Error> {
        let (first, last) = (name.line(0), name.line(u64::MAX));
        self.once_range(OnceRange { cooperative, table, first, last }).await
    }

    /// The records of a range of keys. A long one is read in pages, each no older than the one before.
    pub async fn once_range(&self, mut range: OnceRange) -> Result<OnceRecords, Error> {
        let shard = self.readable(range.cooperative)?;
        let resumes = || self.network().bylaws().resumes.len();
        let (resumes_before, mut records) = (resumes(), BTreeMap::new());
        loop {
            let asked = self.start(|core, now| core.once_keys(now, range));
            let (page, next) = self.answered(Ok((shard, asked))).await?;
            if !records.is_empty() && resumes() != resumes_before {
                return Err(Error::Resumed);
            }
            records.extend(page.records);
            match next {
                Some(first) => range.first = first,
                None => return Ok(OnceRecords { records, ..page }),
            }
        }
    }
}
