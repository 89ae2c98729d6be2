//! Work that goes on beside the loop: whatever waits for the disk or the archive.

use std::{
    future::{pending, poll_fn, ready},
    mem,
    panic::resume_unwind,
    task::Poll,
};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use tokio::{
    runtime::Handle,
    task::{JoinError, JoinSet},
};

use super::parts::Error;

/// Each chore ends with a `T`, or with an error that stops the replica.
pub(crate) struct Chores<T> {
    running: FuturesUnordered<BoxFuture<'static, Result<T, Error>>>,
    background: Option<Handle>,
}

impl<T: Send + 'static> Chores<T> {
    pub fn new(background: Option<Handle>) -> Self {
        Self { running: FuturesUnordered::new(), background }
    }

    pub fn start(&mut self, chore: impl Future<Output = Result<T, Error>> + Send + 'static) {
        self.running.push(chore.boxed());
    }

    /// Starts a chore that keeps off the replica's thread, if there is another. It too ends when the
    /// chores are dropped.
    pub fn start_in_background(
        &mut self,
        chore: impl Future<Output = Result<T, Error>> + Send + 'static,
    ) {
        match &self.background {
            Some(runtime) => {
                let mut task = JoinSet::new();
                task.spawn_on(chore, runtime);
                self.start(async move {
                    task.join_next().await.and_then(Result::ok).unwrap_or(Err(Error::Broken))
                });
            }
            None => self.start(chore),
        }
    }

    /// Runs them until one ends.
    pub async fn next(&mut self) -> Option<Result<T, Error>> {
        self.running.next().await
    }
}

/// Where a long computation holds up neither the loop nor history's reads.
#[derive(Clone)]
pub(crate) struct Aside(pub Option<Handle>);

impl Aside {
    /// Does the work on a thread of its own. A replica that has only one thread does it at once.
    pub fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> BoxFuture<'static, T> {
        let Some(runtime) = &self.0 else { return ready(work()).boxed() };
        let task = runtime.spawn_blocking(work);
        async {
            match task.await.map_err(JoinError::try_into_panic) {
                Ok(done) => done,
                Err(Ok(panic)) => resume_unwind(panic),
                // The process is ending.
                Err(Err(_)) => pending().await,
            }
        }
        .boxed()
    }
}

/// Lets the runtime's other tasks run, whatever the runtime.
pub(crate) async fn yield_now() {
    let mut has_yielded = false;
    poll_fn(|context| {
        if mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}
