//! A cooperative's notices, and the reservations that they tell of.
//!
//! Both sides of a reservation get a [`Notice`] when it is made, and another when it ends. So each can tell its
//! state from its own shard alone, and no replica keeps an index that a liar could leave something out of.
//!
//! Both notices are found by the same search as a transfer's entries. Nothing is read, and nothing is kept,
//! until somebody asks.

use std::{collections::BTreeMap, pin::pin};

use futures::{
    StreamExt, TryFutureExt,
    stream::{once, select},
};
use tallyport_protocol::{
    CooperativeId, Entry, Notice, NoticeKind, RequestKey, RequestName, Series,
};
use tokio::sync::Mutex as Turn;

use crate::{Client, Copies, Error, Feed, Statements, statements::Scope};

/// A feed that is this many notices behind is begun afresh.
const MAX_LAG: u64 = 2_048;

/// A reader of one cooperative's notices. Any number of callers may share it, and may drop its futures.
/// Do not keep it [beyond a resume](crate::Remembered).
pub struct Reservations {
    client: Client,
    own: CooperativeId,
    notices: Statements<()>,
    /// Whoever holds it waits for the next notice on behalf of all.
    feed: Turn<Option<Feed>>,
}

impl Client {
    /// A reader of a cooperative's notices and reservations.
    pub fn reservations(&self, own: CooperativeId) -> Result<Reservations, Error> {
        self.readable(own)?;
        let notices = self.statements(Series::notices(own), ())?;
        Ok(Reservations { client: self.clone(), own, notices, feed: Turn::default() })
    }
}

impl Reservations {
    /// The number of the latest notice, as of a block no older than any that the client has seen of the shard.
    pub async fn latest(&self) -> Result<u64, Error> {
        self.notices.latest().await
    }

    /// Waits until there is a notice after this cursor, which must not be beyond the [latest](Self::latest).
    pub async fn await_notice(&self, after: u64) -> Result<(), Error> {
        while self.notices.latest_known() <= after {
            let (mut turn, cursor) = (self.feed.lock().await, self.notices.latest_known());
            if cursor <= after {
                turn.take_if(|feed| feed.cursor() + MAX_LAG < cursor);
                let feed = match &mut *turn {
                    Some(feed) => feed,
                    none => none.insert(self.client.feed(Series::notices(self.own), cursor)?),
                };
                self.notices.keep(&feed.next().await?);
            }
        }
        Ok(())
    }

    /// Up to `limit` of the notices after a cursor. There is at least one, if any is known to exist.
    pub async fn notices(&self, after: u64, limit: usize) -> Result<Vec<Notice>, Error> {
        let entries = self.notices.following(after, limit).await?;
        Ok(entries.into_iter().filter_map(Notice::of).collect())
    }

    /// The notice of the making of the reservation with this name, alias or bare id. If there is none, the
    /// cooperative had none before this call.
    ///
    /// A bare id means the cooperative's own. Without one, it means each other payer's that is found on the way.
    pub async fn find(&self, name: RequestName) -> Result<Vec<Notice>, Error> {
        self.find_preferring(name, Scope::SinceItsDate, |_| true).await
    }

    /// The same, but a reservation that the cooperative can answer comes before any that it cannot.
    pub async fn find_to_answer(&self, name: RequestName) -> Result<Vec<Notice>, Error> {
        // An own one that it can answer needs no other shard, so its notice is never late.
        self.find_preferring(name, Scope::AroundItsDate, |it| it.payee.cooperative == self.own)
            .await
    }

    /// The notice of a reservation's end, unless it is open as of a block no older than any that the client has seen.
    pub async fn end_of(&self, made: &Notice) -> Result<Option<Notice>, Error> {
        let is_its =
            |it: &Notice| it.reservation == made.reservation && it.kind != NoticeKind::Reserved;
        let found = self.search(made.reservation.name(), Scope::After(made.number), is_its).await?;
        Ok(found.into_iter().find(is_its))
    }

    /// What [`Self::find`] gives, and [its end](Self::end_of) if that is one reservation.
    pub async fn state(&self, name: RequestName) -> Result<(Vec<Notice>, Option<Notice>), Error> {
        let found = self.find(name).await?;
        let end = if let [made] = &found[..] { self.end_of(made).await? } else { None };
        Ok((found, end))
    }

    /// The transfer or reservation that an alias stands for, unless the cooperative has no entry and no notice of it.
    pub async fn resolve(
        &self,
        alias: RequestName,
        entries: &Statements<impl Copies>,
    ) -> Result<Option<RequestKey>, Error> {
        let paid = async { Ok(entries.of_transfer(alias).await?.first().map(|it| it.key)) };
        let made =
            async { Ok::<_, Error>(self.find(alias).await?.first().map(|it| it.reservation)) };
        either(paid, made).await
    }

    /// A transfer's entries, or the notices of a reservation's making. If there are none, it had made none before this call.
    pub async fn traces_of(
        &self,
        name: RequestName,
        entries: &Statements<impl Copies>,
    ) -> Result<Vec<Entry>, Error> {
        let any = |found: Vec<_>| Some(found).filter(|it| !it.is_empty());
        let paid = entries.of_transfer(name).map_ok(any);
        let noticed = self.notices.of_transfer(name).map_ok(any);
        Ok(either(paid, noticed).await?.unwrap_or_default())
    }

    async fn find_preferring(
        &self,
        name: RequestName,
        rivals: Scope,
        suits: impl Fn(&Notice) -> bool,
    ) -> Result<Vec<Notice>, Error> {
        let is_bare = name.submitter.is_none() && !name.is_alias();
        let is_named = |it: &Notice| {
            it.kind == NoticeKind::Reserved
                && (name.is_alias() || name.key(it.reservation.submitter) == it.reservation)
        };
        let rank = |it: &Notice| (suits(it), it.reservation.submitter == self.own);
        let will_do = |it: &Notice| is_named(it) && (!is_bare || suits(it));
        let mut found = Vec::new();
        if is_bare {
            let is_best = |it: &Notice| is_named(it) && rank(it) == (true, true);
            found = self.search(name, rivals, is_best).await?;
        }
        if !found.iter().any(will_do) {
            found = self.search(name, Scope::All, will_do).await?;
        }
        found.retain(is_named);
        let best = found.iter().map(rank).max();
        let meant = found.into_iter().filter(|it| Some(rank(it)) == best);
        Ok(BTreeMap::from_iter(meant.map(|it| (it.reservation, it))).into_values().collect())
    }

    async fn search(
        &self,
        name: RequestName,
        scope: Scope,
        is_wanted: impl Fn(&Notice) -> bool,
    ) -> Result<Vec<Notice>, Error> {
        let is_wanted = |entry: &Entry| Notice::of(entry.clone()).is_some_and(|it| is_wanted(&it));
        let found = self.notices.search(name.id, scope, is_wanted).await?;
        Ok(found.into_iter().filter_map(Notice::of).collect())
    }
}

/// What the first of two searches finds. It is `None` only if both have ended so.
async fn either<T>(
    one: impl Future<Output = Result<Option<T>, Error>>,
    other: impl Future<Output = Result<Option<T>, Error>>,
) -> Result<Option<T>, Error> {
    let (mut searches, mut none) = (pin!(select(once(one), once(other))), Ok(None));
    while let Some(ended) = searches.next().await {
        match ended {
            Ok(None) => {}
            Ok(found) => return Ok(found),
            failed => none = failed,
        }
    }
    none
}
