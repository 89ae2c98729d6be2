//! The cooperative's entries and notices, posted to one receiver by the Standard Webhooks convention.
//!
//! - **In order.** Each [`Stream`] has one message under way at a time.
//! - **At least once.** Its [cursor] moves only after a 2xx, and is saved later still. No failure moves it on.
//! - **Nothing undone.** A resume ends the delivery that is under way, and is announced before the next.
//! - **Any receiver's limit.** A batch is [cut down](sizing) until it is taken.
//! - **No queue.** The network keeps every entry, so a receiver that is down costs no disk.
//! - **Only the operator aims it.** The [endpoint] is a file in the gateway's folder, and no route writes that.
//!
//! All of it runs on one thread, which starts when that file first appears.

mod cursor;
mod endpoint;
mod message;
mod post;
mod secrets;
mod sizing;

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
use tallyport_client::{self as client, CURSOR_STEP, Client, cursor_of};
use tallyport_protocol::{CooperativeId, Entry, Network, Series};
use tokio::{sync::watch, time::sleep};

use self::{
    cursor::Cursor,
    message::Message,
    post::{Failure, Receiver},
    sizing::Sizing,
};
pub use self::{
    endpoint::{Endpoint, Start},
    secrets::Secrets,
};
use crate::NamesFolder;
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
    names: NamesFolder,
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

    /// The `type` of the news of a resume.
    pub fn undone_type(self) -> &'static str {
        ["entry.undone", "notice.undone"][self as usize]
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
    pub fn new(
        folder: &Path,
        client: Client,
        cooperative: CooperativeId,
        names: NamesFolder,
    ) -> Arc<Self> {
        let (folder, setup) = (folder.to_owned(), watch::Sender::new(None));
        let (started, standings) = (Once::new(), Default::default());
        Arc::new(Self { folder, client, cooperative, names, setup, started, standings })
    }

    /// Reads the operator's files, and acts on any change.
    pub async fn reload(self: &Arc<Self>, threads: &Threads) {
        let folder = self.folder.clone();
        let read = move || {
            Endpoint::read(&folder).transpose().map(|endpoint| {
                let setup = endpoint.and_then(|endpoint| Ok((endpoint, Secrets::read(&folder)?)));
                setup.map_err(|error| error.to_string())
            })
        };
        let Ok(setup) = tokio::task::spawn_blocking(read).await else { return };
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
        let network = self.client.network();
        let work = self.follow(network, stream, endpoint, &receiver, &cursor);
        let work = async { self.client.unless_resumed(network, work).await? };
        tokio::select! {
            Err(error) = work => Err(error.to_string()),
            never = cursor.keep_saved() => match never {},
        }
    }

    /// Delivers all that comes after the cursor, until the network fails to give it.
    async fn follow(
        &self,
        network: &Network,
        stream: Stream,
        endpoint: &Endpoint,
        receiver: &Receiver,
        cursor: &Cursor,
    ) -> Result<Infallible, Unreadable> {
        let (standing, most) = (&self.standings[stream as usize], endpoint.batch.unwrap_or(1));
        if let Some(ordered_ms) = cursor.ordered_ms()
            && self.began_after(stream, ordered_ms).await?
        {
            // The order was about an earlier network's cursors.
            cursor.move_to(0, 0);
        }
        let (series, after) = (
            stream.of(self.cooperative),
            self.announce_resumes(network, stream, receiver, cursor).await?,
        );
        let (mut feed, mut unsent) = (self.client.feed(series, after)?, VecDeque::new());
        let first = feed.next().await?;
        if first.latest < after {
            return Err(Unreadable::Ahead(after, first.latest));
        }
        // One replica that is cut off can say that there is nothing new, which must not end any trouble.
        if first.entries.is_empty() && standing.lock().error.is_some() {
            self.client.pulse_of(self.cooperative).await?;
        }
        let open = |entries| self.names.open(network, entries);
        unsent.extend(open(first.entries).await);
        let mut sizing = Sizing::default();
        let mut delivered = self.client.statements(series, ())?.cursor(after).await?;
        loop {
            {
                let standing = &mut *standing.lock();
                (standing.delivered, standing.waiting_since_ms, standing.error) =
                    (delivered, None, None);
            }
            if unsent.is_empty() {
                unsent.extend(open(feed.next().await?.entries).await);
            }
            // A feed brings one block at a time, and more may have come during the last delivery.
            while unsent.len() < most
                && let Some(Ok(statement)) = feed.next().now_or_never()
            {
                unsent.extend(open(statement.entries).await);
            }
            standing.lock().waiting_since_ms = Some(unsent[0].entry.time_ms);
            let make = |max_bytes| match endpoint.batch {
                Some(most) => Message::batch(network, stream, unsent.iter().take(most), max_bytes),
                None => Message::single(network, stream, &unsent[0]),
            };
            let taken = self.deliver(stream, receiver, &mut sizing, make).await;
            let Entry { number, height, .. } = unsent[taken - 1].entry;
            unsent.drain(..taken);
            cursor.move_to(number, network.epoch());
            delivered = cursor_of(network, self.cooperative, number, height);
        }
    }

    /// Whether a stream is proved to have no event from before a time.
    async fn began_after(&self, stream: Stream, time_ms: u64) -> Result<bool, client::Error> {
        self.client.pulse_of(self.cooperative).await?;
        let statements = self.client.statements(stream.of(self.cooperative), ())?;
        match statements.stretches(0, &(0..time_ms)).await {
            Err(client::Error::TooOld { .. }) => Ok(false),
            earlier => Ok(earlier?.is_empty()),
        }
    }

    /// Tells of each resume since the cursor, and returns the number after which delivery goes on.
    ///
    /// It does so even if the cursor's own entry was kept. The receiver may have had later ones, by an attempt
    /// that seemed to fail, before a crash, or from another gateway.
    async fn announce_resumes(
        &self,
        network: &Network,
        stream: Stream,
        receiver: &Receiver,
        cursor: &Cursor,
    ) -> Result<u64, client::Error> {
        let series = stream.of(self.cooperative);
        let statements = self.client.statements(series, ())?;
        let own = self.cooperative;
        for (place, (epoch, _)) in
            network.resumes_of(own).enumerate().skip(cursor.resumes(network, own))
        {
            let kept = statements.kept_by_resume(place, u64::MAX).await?;
            let undone = kept..(place as u64 + 1) * CURSOR_STEP;
            let make = |_| Message::undone(network, stream, series, undone.clone());
            self.deliver(stream, receiver, &mut Sizing::default(), make).await;
            cursor.move_to((kept % CURSOR_STEP).min(cursor.delivered() % CURSOR_STEP), *epoch);
        }
        let is_known = cursor.resumes(network, own) <= network.resumes_of(own).count();
        Ok(if is_known { cursor.delivered() % CURSOR_STEP } else { cursor.delivered() })
    }

    /// Posts what `make` fits in some bytes, however long the receiver fails, and returns how many events it has taken.
    async fn deliver(
        &self,
        stream: Stream,
        receiver: &Receiver,
        sizing: &mut Sizing,
        make: impl Fn(usize) -> Message,
    ) -> usize {
        let (mut message, mut pause) = (make(sizing.bytes), FIRST_PAUSE);
        while let Err(failure) = receiver.post(&message).await {
            let is_cut = sizing.note_failure(&message, &failure);
            if is_cut {
                message = make(sizing.bytes);
            }
            let Failure { why, retry_after, is_too_large } = failure;
            self.note_failure(stream, why);
            sleep(pause.mul_f64(rand::random_range(0.5..=1.0)).max(retry_after)).await;
            if !(is_cut && is_too_large) {
                pause = LONGEST_PAUSE.min(pause * 2);
            }
        }
        sizing.note_success();
        message.events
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
