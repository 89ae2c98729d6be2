//! The backup's turns. The store is also a [witness](super::witnesses), which takes two rules:
//!
//! - **A head that contradicts the chain is never written over.** It may be the only proof of a fork.
//! - **A replica that is told to stop takes a last turn**, after its last vote and answer. So the store knows of
//!   every commit that the replica has told of, whatever disk it comes back with.
//!
//! A replica that stops or retires also uploads its segments, the open one too, since the backup names them.

use std::time::Duration;

use futures::{FutureExt, future::BoxFuture};
use tallyport_archive::StoreFailure;

use super::{Done, Node};
use crate::{storage::backup::Step, sync::Showing};

/// How long a replica that is ending waits for its store to take those segments.
const LAST_UPLOAD: Duration = Duration::from_secs(2);

impl Node {
    pub(super) fn back_up(&mut self, work: Option<BoxFuture<'static, Step>>) {
        if let Some(work) = work {
            self.chores.start_in_background(work.map(|step| Ok(Done::Backup(step))));
        }
    }

    pub(super) fn on_backup(&mut self, mut step: Step) {
        if let Some(head) = step.head().filter(|it| self.chain.contradicts(&it.header))
            && matches!(self.show(None, &head), Showing::Rival)
        {
            step = Step::Failed(StoreFailure::Failed("its backup is of another branch".to_owned()));
        }
        let now = self.host.clock.elapsed();
        let work = self.storage.back_up_further(step, &self.chain, now, &mut self.rng);
        self.back_up(work);
    }

    /// Ends any turn that is under way, and takes one more. Nothing else is heard meanwhile.
    pub(super) async fn back_up_at_last(&mut self) {
        self.end_turn().await;
        while let Some(work) = self.storage.back_up_if_due(&self.chain, Duration::MAX) {
            self.back_up(Some(work));
        }
        self.end_turn().await;
    }

    /// Nothing else is heard meanwhile, but the history's writer goes on.
    pub(super) async fn upload_at_last(&mut self) {
        let (clock, chores) = (&self.host.clock, &mut self.chores);
        tokio::select! {
            biased;
            () = self.storage.history().upload_at_last() => {}
            () = async { while let Some(Ok(_)) = chores.next().await {} } => {}
            () = clock.sleep_until(clock.elapsed() + LAST_UPLOAD) => {}
        }
    }

    async fn end_turn(&mut self) {
        while self.storage.is_backing_up()
            && let Some(Ok(done)) = self.chores.next().await
        {
            if let Done::Backup(step) = done {
                self.on_backup(step);
            }
        }
    }
}
