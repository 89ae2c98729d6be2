//! Who pays for checking a dialler's further grants, and when that is done.
//!
//! A dialler has no seat yet, and can dial again as often as it likes. So reading and checking are
//! charged to its first grantor, over all of that grantor's connections. Each first grantor has one
//! check at a time, a sender's share of the thread, and a short line of diallers that wait.
//!
//! Shares add up, so all checks together have a limit too. A first grantor has one place in the line
//! for that, and so they take turns. A dialler with only one grant waits in neither line.

use std::{collections::BTreeMap, io, sync::Arc};

use tokio::{
    sync::{Mutex, Semaphore},
    time::Instant,
};

use super::{grants::Grantor, limits::MAX_WAITING_PER_GRANTOR, rate_limit::RateLimit, refused};
use crate::Setbacks;

/// All checks together may have one part in this many of the time.
const PARTS: u32 = 4;

/// The accounts of all first grantors.
pub struct Vetting {
    /// They outlive their diallers. Only a true grant opens one, so the manifest bounds them.
    accounts: parking_lot::Mutex<BTreeMap<Grantor, Arc<Account>>>,
    all: Line,
    setbacks: Setbacks,
}

struct Account {
    places: Semaphore,
    line: Line,
}

/// Work that is done in the order of its arrival, and within a share of the thread.
struct Line {
    front: Mutex<()>,
    rate_limit: RateLimit,
}

impl Line {
    fn new(rate_limit: RateLimit) -> Self {
        Self { front: Mutex::new(()), rate_limit }
    }

    async fn take_turn<T>(&self, work: impl Future<Output = T>) -> T {
        let _front = self.front.lock().await;
        self.rate_limit.rest(Instant::now()).await;
        self.rate_limit.timed(work).await
    }
}

impl Vetting {
    pub fn new(setbacks: Setbacks) -> Self {
        let all = Line::new(RateLimit::one_part_in(PARTS, setbacks.clone()));
        Self { accounts: Default::default(), all, setbacks }
    }

    /// Charges a first grantor for a read. It has no turn, since a slow dialler would hold up the line.
    pub async fn read<T>(&self, first: Grantor, read: impl Future<Output = T>) -> T {
        self.account(first).line.rate_limit.timed(read).await
    }

    /// Runs a check in its turn, unless too many of that first grantor's are waiting.
    pub async fn check<T>(
        &self,
        first: Grantor,
        check: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<T> {
        let account = self.account(first);
        let _place = account.places.try_acquire().map_err(|_| refused("too many diallers wait"))?;
        account.line.take_turn(self.all.take_turn(async { check() })).await
    }

    fn account(&self, first: Grantor) -> Arc<Account> {
        let open = || {
            let line = Line::new(RateLimit::new(self.setbacks.clone()));
            Arc::new(Account { places: Semaphore::new(MAX_WAITING_PER_GRANTOR), line })
        };
        self.accounts.lock().entry(first).or_insert_with(open).clone()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::{FutureExt, future::join_all};
    use tallyport_protocol::CooperativeId;

    use super::*;

    const DEBT: Duration = Duration::from_secs(2);

    fn cooperative(id: u32) -> Grantor {
        Grantor::Cooperative(CooperativeId(id))
    }

    #[tokio::test(start_paused = true)]
    async fn a_grantor_that_has_had_its_share_has_few_diallers_wait_and_holds_up_no_other() {
        let (vetting, began) = (Vetting::new(Setbacks::default()), Instant::now());
        vetting.account(cooperative(0)).line.rate_limit.defer(DEBT);
        let dial = |id| vetting.check(cooperative(id), || Ok(began.elapsed()));
        let mut flood = Box::pin(join_all((0..400).map(|_| dial(0))));
        assert!((&mut flood).now_or_never().is_none());

        assert_eq!(dial(1).await.unwrap(), Duration::ZERO);
        let waits = Vec::from_iter(flood.await.into_iter().flatten());
        assert_eq!(waits.len(), MAX_WAITING_PER_GRANTOR);
        assert!(waits.iter().all(|&wait| wait > DEBT / 2), "{waits:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn grantors_take_turns_once_they_have_had_their_share_together() {
        let (vetting, began) = (Vetting::new(Setbacks::default()), Instant::now());
        vetting.all.rate_limit.defer(DEBT);
        let order = parking_lot::Mutex::new(Vec::new());
        let dials = [0, 0, 0, 1, 1, 2].map(|id| {
            let order = &order;
            vetting.check(cooperative(id), move || {
                order.lock().push(id);
                Ok(began.elapsed())
            })
        });
        assert!(join_all(dials).await.into_iter().all(|wait| wait.unwrap() > DEBT / 2));
        assert_eq!(order.lock()[..3], [0, 1, 2]);
    }
}
