//! The cooperative's entries and notices, posted to one receiver by the Standard Webhooks convention.
//!
//! - **In order.** Each [`Stream`] has one message under way at a time.
//! - **At least once.** Its [cursor] moves only after a 2xx, and is saved later still. No failure moves it on.
//! - **No queue.** The network keeps every entry, so a receiver that is down costs no disk.
//! - **Only the operator aims it.** The [endpoint] is a file in the gateway's folder, and no route writes that.
//!
//! All of it runs on one thread, which starts when that file first appears.

mod cursor;
mod endpoint;
mod message;
mod post;
mod secrets;

use std::{
    collections::VecDeque,
    convert::Infallible,
    path::{Path, PathBuf},
    sync::{Arc, Once},
    time::Duration,
};

use futures::{FutureExt, future::join_all};
use jiff::Timestamp;
use parking_lot::Mutex;
use tallyport_client::{self as client, Client};
use tallyport_protocol::{CooperativeId, Series};
use tokio::{sync::watch, time::sleep};

use self::{cursor::Cursor, message::Message, post::Receiver};
pub use self::{
    endpoint::{Endpoint, Start},
    secrets::Secrets,
};
use crate::threads::Threads;

/// The pause after a first failure. It doubles with each further one.
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(15);

/// The pause before the network is asked again for what it did not give.
const READ_PAUSE: Duration = Duration::from_secs(1);

/// What is delivered in order. Neither waits for the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stream {
    Entries,
    Notices,
}

/// How a stream's delivery stands.
#[derive(Clone, Default)]
pub(crate) struct Standing {
    pub delivered: u64,
    /// The date of what is being delivered, or else when the trouble began.
    pub waiting_since_ms: Option<u64>,
    /// Why the latest attempt failed, if it did.
    pub error: Option<String>,
    pub failures: u64,
}

/// What the operator's files say, or what is wrong with them.
type Setup = Result<(Endpoint, Secrets), String>;

pub(crate) struct Webhook {
    folder: PathBuf,
    client: Client,
    cooperative: CooperativeId,
    setup: watch::Sender<Option<Setup>>,
    started: Once,
    standings: [Mutex<Standing>; 2],
}

impl Stream {
    pub const ALL: [Self; 2] = [Self::Entries, Self::Notices];

    pub fn name(self) -> &'static str {
        ["entries", "notices"][self as usize]
    }

    /// The `type` of one event.
    pub fn event_type(self) -> &'static str {
        ["entry.created", "notice.created"][self as usize]
    }

    /// The `type` of a batch of events.
    pub fn batch_type(self) -> &'static str {
        ["entry.batch", "notice.batch"][self as usize]
    }

    pub fn of(self, cooperative: CooperativeId) -> Series {
        [cooperative.into(), Series::notices(cooperative)][self as usize]
    }
}

impl Standing {
    pub fn lag(&self) -> Duration {
        Duration::from_millis(self.waiting_since_ms.map_or(0, |it| now_ms().saturating_sub(it)))
    }
}

impl Webhook {
    pub fn new(folder: &Path, client: Client, cooperative: CooperativeId) -> Arc<Self> {
        let (folder, setup) = (folder.to_owned(), watch::Sender::new(None));
        let (started, standings) = (Once::new(), Default::default());
        Arc::new(Self { folder, client, cooperative, setup, started, standings })
    }

    /// Reads the operator's files, and acts on any change.
    pub fn reload(self: &Arc<Self>, threads: &Threads) {
        let setup = Endpoint::read(&self.folder).transpose().map(|endpoint| {
            let setup = endpoint.and_then(|endpoint| Ok((endpoint, Secrets::read(&self.folder)?)));
            setup.map_err(|error| error.to_string())
        });
        if *self.setup.borrow() != setup {
            self.setup.send_replace(setup);
            let webhook = self.clone();
            let work = async move { join_all(Stream::ALL.map(|it| webhook.run(it))).await };
            self.started.call_once(|| threads.run_apart("webhook", work));
        }
    }

    /// `None` if no endpoint is set.
    pub fn standing(&self, stream: Stream) -> Option<Standing> {
        self.setup.borrow().as_ref().map(|_| self.standings[stream as usize].lock().clone())
    }

    async fn run(&self, stream: Stream) -> Infallible {
        let mut setups = self.setup.subscribe();
        loop {
            let setup = setups.borrow_and_update().clone();
            let work = async { Some(self.persevere(stream, setup.as_ref()?).await) };
            tokio::select! {
                Some(never) = work => match never {},
                _ = setups.changed() => {}
            }
        }
    }

    async fn persevere(&self, stream: Stream, setup: &Setup) -> Infallible {
        loop {
            let Err(error) = self.attempt(stream, setup).await;
            self.note_failure(stream, error);
            sleep(READ_PAUSE).await;
        }
    }

    async fn attempt(&self, stream: Stream, setup: &Setup) -> Result<Infallible, String> {
        let (endpoint, secrets) = setup.as_ref()?;
        let path = self.folder.join(format!("data/webhook-{}", stream.name()));
        let owner = (self.client.network().id(), stream.of(self.cooperative));
        let cursor = Cursor::open(path, owner, endpoint.start(stream));
        self.standings[stream as usize].lock().delivered = cursor.delivered();
        let receiver = Receiver::new(endpoint, secrets.clone())?;
        tokio::select! {
            Err(error) = self.follow(stream, endpoint, &receiver, &cursor) => Err(error.to_string()),
            never = cursor.keep_saved() => match never {},
        }
    }

    /// Delivers all that comes after the cursor, until the network fails to give it.
    async fn follow(
        &self,
        stream: Stream,
        endpoint: &Endpoint,
        receiver: &Receiver,
        cursor: &Cursor,
    ) -> Result<Infallible, Unreadable> {
        let (standing, most) = (&self.standings[stream as usize], endpoint.batch.unwrap_or(1));
        loop {
            cursor.step_back_over_resumes(&self.client).await?;
            let mut feed = self.client.feed(stream.of(self.cooperative), cursor.delivered())?;
            let mut unsent = VecDeque::new();
            while !cursor.has_missed_a_resume(&self.client) {
                if unsent.is_empty() {
                    let statement = feed.next().await?;
                    if statement.latest < feed.cursor() {
                        return Err(Unreadable::Ahead(feed.cursor(), statement.latest));
                    }
                    unsent.extend(statement.entries);
                    // A feed brings one block at a time, and more may have come during the last delivery.
                    while unsent.len() < most
                        && let Some(Ok(statement)) = feed.next().now_or_never()
                    {
                        unsent.extend(statement.entries);
                    }
                } else {
                    let entries = Vec::from_iter(unsent.drain(..most.min(unsent.len())));
                    let last = entries[entries.len() - 1].number;
                    standing.lock().waiting_since_ms = Some(entries[0].time_ms);
                    let network = self.client.network().id();
                    let message = Message::new(network, stream, entries, endpoint.batch.is_some());
                    self.deliver(stream, receiver, &message).await;
                    cursor.move_to(last);
                }
                let standing = &mut *standing.lock();
                (standing.waiting_since_ms, standing.error) = (None, None);
                standing.delivered = cursor.delivered();
            }
        }
    }

    /// Returns once the receiver has taken the message, however long that takes.
    async fn deliver(&self, stream: Stream, receiver: &Receiver, message: &Message) {
        let mut pause = FIRST_PAUSE;
        while let Err(failure) = receiver.post(message).await {
            self.note_failure(stream, failure.why);
            sleep(pause.mul_f64(rand::random_range(0.5..=1.0)).max(failure.retry_after)).await;
            pause = LONGEST_PAUSE.min(pause * 2);
        }
    }

    fn note_failure(&self, stream: Stream, error: String) {
        let standing = &mut *self.standings[stream as usize].lock();
        if standing.error.as_ref() != Some(&error) {
            let (cooperative, stream) = (self.cooperative.0, stream.name());
            tracing::warn!(cooperative, stream, error, "the webhook is held up");
        }
        standing.waiting_since_ms.get_or_insert_with(now_ms);
        (standing.error, standing.failures) = (Some(error), standing.failures + 1);
    }
}

/// Why what comes after the cursor cannot be read.
#[derive(Debug, thiserror::Error)]
enum Unreadable {
    #[error("it is to go on after cursor {0}, but the latest is {1}")]
    Ahead(u64, u64),
    #[error(transparent)]
    Client(#[from] client::Error),
}

fn now_ms() -> u64 {
    Timestamp::now().as_millisecond().try_into().unwrap_or(0)
}
