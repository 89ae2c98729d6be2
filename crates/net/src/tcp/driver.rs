//! The task that drives a [`Switchboard`] for links that share a tokio runtime with other work.

use std::{future::poll_fn, io::ErrorKind, sync::Arc, task::Poll, time::Duration};

use futures::FutureExt;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::time::sleep_until;

use super::switchboard::{Epoll, REPORTS, Switchboard};

/// Takes one turn whenever it is woken, and never ends.
pub async fn run(switchboard: Arc<Switchboard>) {
    let (mut reports, mut alarm) = (Vec::new(), None);
    poll_fn(|context| {
        let (board, mut has_more) = (&mut *switchboard.lock(), false);
        board.driver = None;
        reports.clear();
        if let Some(Epoll::Nested(epoll)) = switchboard.epoll.get()
            && epoll.poll_read_ready(context).is_ready()
        {
            _ = epoll.try_io(|| {
                switchboard.wait(Some(Duration::ZERO), &mut reports);
                if reports.len() < REPORTS { Err(ErrorKind::WouldBlock.into()) } else { Ok(()) }
            });
            has_more = epoll.poll_read_ready(context).is_ready();
        }
        switchboard.read(board, &reports);
        switchboard.flush(board);
        match board.inbox.next_rest_end() {
            // Boxed, since few links ever rest.
            Some(end) => {
                has_more |= alarm.insert(sleep_until(end).boxed()).poll_unpin(context).is_ready()
            }
            None => alarm = None,
        }
        if has_more || board.has_work() {
            context.waker().wake_by_ref();
        } else {
            board.driver = Some(context.waker().clone());
        }
        Poll::Pending
    })
    .await
}

/// Lets a client's thread sleep through whatever else it has to read, and wake only for its links.
///
/// Waking a thread costs several times what reading a call does, so calls that can wait are best read together.
#[derive(Clone)]
pub struct Coalescer(pub(super) Arc<Switchboard>);

impl Coalescer {
    /// Blocks for this long, or until a link has brought something. Call it when the one thread that runs the
    /// links has nothing else to do.
    pub fn wait_for(&self, duration: Duration) {
        if let Ok(timeout) = Timespec::try_from(duration)
            && !duration.is_zero()
        {
            let mut epoll = self.0.epoll.get().map(|it| PollFd::new(it, PollFlags::IN));
            // Whatever ends the wait, the runtime now finds out for itself what is ready.
            _ = poll(epoll.as_mut_slice(), Some(&timeout));
        }
    }

    /// The same, whatever the links bring.
    pub fn sleep_for(&self, duration: Duration) {
        std::thread::sleep(duration);
    }
}
