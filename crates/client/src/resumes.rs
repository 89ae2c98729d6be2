//! **Nothing that was learnt before a resume is used after it.**
//!
//! A [resume](tallyport_protocol::Resume) undoes a shard's last blocks, and nobody can say what they had. So no
//! cache works out what it must forget. It is [`Remembered`] as a whole, and made anew. Work that is under
//! way [ends](Client::unless_resumed), and a caller's [cursor](crate::cursor_of) says which resumes came before it.

use std::{future::poll_fn, pin::pin, task::Poll, time::Duration};

use tallyport_protocol::{CooperativeId, LiveNetwork, Network, Resume};

use crate::{Client, Error};

/// How often work that is waiting looks for a resume. Any thread may learn of one.
const LOOKING_PAUSE: Duration = Duration::from_secs(1);

/// What has been learnt from the ledger since the last resume of any shard.
pub struct Remembered<T> {
    network: LiveNetwork,
    /// With how many resumes there had been when it was made.
    value: Option<(usize, T)>,
}

impl<T> Remembered<T> {
    /// Nothing, so far.
    pub fn new(network: LiveNetwork) -> Self {
        Self { network, value: None }
    }

    /// The only way to it. It is made at the first call, and again at the first after each resume.
    pub fn get(&mut self, make: impl FnOnce() -> T) -> &mut T {
        let resumes = count(&self.network);
        self.value.take_if(|(then, _)| *then != resumes);
        &mut self.value.get_or_insert_with(|| (resumes, make())).1
    }
}

impl Client {
    /// An empty memory that follows this client's network.
    pub fn remembered<T>(&self) -> Remembered<T> {
        Remembered::new(self.network.clone())
    }

    /// A [cooperative's height](tallyport_protocol::Directory::height_for) that somebody else has seen. If a resume may have undone that block, it is no more than
    /// the shard's present height, which reflects all that was kept.
    pub async fn unless_undone(&self, id: CooperativeId, height: u64) -> Result<u64, Error> {
        let is_below =
            |(epoch, it): &(u32, Resume)| self.network.height_in(id, *epoch, it.height) < height;
        if self.height_of(id) < height && self.network.resumes_of(id).any(is_below) {
            self.pulse_of(id).await?;
            return Ok(self.height_of(id).min(height));
        }
        Ok(height)
    }

    /// Does `work` while the client knows of no resume that `network` lacks. After that the work takes
    /// no further step, its result is dropped, and this fails with [`Error::Resumed`].
    pub async fn unless_resumed<F: Future>(
        &self,
        network: &Network,
        work: F,
    ) -> Result<F::Output, Error> {
        let clock = &self.shared.clock;
        let looking = async {
            loop {
                clock.sleep_until(clock.elapsed() + LOOKING_PAUSE).await;
            }
        };
        let (mut work, mut looking) = (pin!(work), pin!(looking));
        let has_resumed = || count(&self.network) != count(network);
        poll_fn(|context| {
            let polled = if has_resumed() { Poll::Pending } else { work.as_mut().poll(context) };
            match polled {
                _ if has_resumed() => Poll::Ready(Err(Error::Resumed)),
                Poll::Ready(output) => Poll::Ready(Ok(output)),
                Poll::Pending => looking.as_mut().poll(context),
            }
        })
        .await
    }
}

fn count(network: &Network) -> usize {
    network.bylaws().resumes.len()
}
