//! The only module that knows commonware's Simplex.
//!
//! The engine orders digests and nothing else. It asks the rest of the replica to propose, verify
//! and certify them through [`Call`]s, and is given our own signatures (`scheme`), links
//! (`channels`), disk (`journal`), clock (`time`) and tasks (`context`).

mod application;
mod channels;
mod context;
mod journal;
mod scheme;
mod time;

use std::{num::NonZeroUsize, sync::Arc, time::Duration};

use commonware_consensus::{
    simplex::{self, ForwardPolicy, SkipPolicy},
    types::{Epoch, ViewDelta},
};
use commonware_parallel::Sequential;
use commonware_runtime::buffer::paged::CacheRef;
use commonware_utils::{NZU16, NZUsize, NonZeroDuration};
use futures::{FutureExt, channel::mpsc, future::BoxFuture};
use tallyport_net::Clock;
use tallyport_protocol::{Network, ReplicaId};

pub use self::scheme::{read_vote, write_vote};
use self::{
    application::Application,
    channels::{Inbound, Sender},
    context::Context,
    scheme::{Rotation, Scheme},
    time::{FOR_EVER, Time},
};
pub(crate) use self::{
    application::{Call, Phase, Reply},
    channels::MAX_MESSAGE_BYTES,
    journal::{Journal, Sections},
    scheme::{write_finalization, write_notarization},
};
use crate::{
    Signer,
    chain::Floor,
    messages::{Channel, PeerMessage, Post},
};

/// How many messages may wait in each of the engine's queues.
const QUEUE: NonZeroUsize = NZUsize!(256);

/// What the engine is started with.
#[derive(Clone)]
pub(crate) struct Setup {
    pub network: Arc<Network>,
    pub me: ReplicaId,
    pub signer: Arc<dyn Signer>,
    pub clock: Arc<dyn Clock>,
    pub post: Post,
    /// Makes a message of the bytes that it sends by itself.
    pub wrap: fn(Channel, Vec<u8>) -> PeerMessage,
    pub journal: Journal,
    pub calls: mpsc::UnboundedSender<Call>,
    pub seed: [u8; 32],
}

/// A running engine.
pub(crate) struct Engine {
    inbound: Inbound,
    journal: Journal,
    time: Time,
}

impl Engine {
    /// Starts an engine that never votes at or below the view of `floor`. It runs while the returned future is polled.
    pub fn start(setup: Setup, floor: Floor) -> (Self, BoxFuture<'static, ()>) {
        let Setup { network, me, signer, clock, post, wrap, journal, calls, seed } = setup;
        let retry = Duration::from_millis(network.timing().leader_timeout_ms.into());
        // The last term's engine may have ended while it saved a vote.
        journal.vote_sent();
        let time = Time::new(clock.clone());
        let (context, tasks) = Context::new(time.clone(), journal.clone(), seed);
        let (inbound, receivers) = Inbound::new(clock);
        let application = Application::new(calls.clone());
        let sender =
            Sender { channel: Channel::Votes, me, post, wrap, journal: journal.clone(), calls };
        let config = simplex::Config {
            scheme: Scheme::new(network, me, signer, journal.clone(), &floor),
            elector: Rotation(me.shard),
            blocker: inbound.blocker(),
            automaton: application.clone(),
            relay: application.clone(),
            reporter: application,
            track_historical_votes: false,
            strategy: Sequential,
            partition: "votes".to_owned(),
            mailbox_size: QUEUE,
            epoch: Epoch::new(0),
            floor: scheme::floor(&floor),
            replay_buffer: NZUsize!(4096),
            write_buffer: NZUsize!(2048),
            // With its checksum, such a page has 256 bytes.
            page_cache: CacheRef::new(NZU16!(244), NZUsize!(16)),
            leader_timeout: FOR_EVER * 2,
            certification_timeout: FOR_EVER * 3,
            timeout_retry: retry,
            view_retention: ViewDelta::new(4),
            skip: SkipPolicy::Disabled,
            fetch_timeout: NonZeroDuration::new_panic(retry * 4),
            fetch_retry_delay: retry / 4,
            forward: ForwardPolicy::Disabled,
        };
        let [votes, certificates, resolver] = receivers;
        let stopped = simplex::Engine::new(context, config).start(
            (sender.clone(), votes),
            (Sender { channel: Channel::Certificates, ..sender.clone() }, certificates),
            (Sender { channel: Channel::Resolver, ..sender }, resolver),
        );
        let running = futures::future::select(stopped, tasks).map(drop).boxed();
        (Self { inbound, journal, time }, running)
    }

    /// Hands the engine a peer's message, and returns whether it took it.
    pub fn receive(&mut self, from: u8, channel: Channel, bytes: Vec<u8>) -> bool {
        self.inbound.deliver(from, channel, bytes)
    }

    /// Makes the engine vote to nullify the view that it is in, if it still may.
    pub fn give_up(&self) {
        self.time.leap(FOR_EVER * 4);
    }

    /// Whether it is waiting for the disk.
    pub fn is_saving_vote(&self) -> bool {
        self.journal.has_vote()
    }
}
