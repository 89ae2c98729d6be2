//! The way from format 1 to format 2.
//!
//! A shard that was stopped under load has unequal tips, and blocks that are final with their
//! certificates on no disk. So no replica can tell alone where format 1 ends, and the shard agrees on that:
//!
//! 1. `tallyport upgrade` [marks](disk) a stopped replica's disk, which keeps its votes and blocks.
//! 2. The replica goes on in format 1's run of Simplex, and [votes](voting) only for a *repeat* of the parent.
//! 3. Format 1 is over when a quorum finalizes a repeat. Its block, the *last block*, extends every final one.
//! 4. A replica that has the last block and its ancestors makes a [*handover*](Handover) of them.
//!    At least three correct replicas can. The others [download](download) one.
//! 5. The ordinary node starts. It takes the converted state as the genesis of a new term.
//!
//! A *latecomer* finds that its peers have gone on. It keeps the history of its own blocks, and then
//! fetches a snapshot of format 2, like any replica that has lost its own.
//!
//! | File | Is about |
//! |---|---|
//! | This one | The loop that runs before the node |
//! | `hearing` | The store, other shards and clients, as witnesses |
//! | `voting` | Rejoining, and voting for repeats |
//! | `download` | Fetching a peer's handover |
//!
//! Its files are in [`storage::format_1`](crate::storage::format_1), and its messages in [`messages::upgrade`](crate::messages::upgrade).

mod download;
mod hearing;
mod voting;

use std::{mem, pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use tallyport_archive::{Archive, Store, history::History};
use tallyport_net::{Event, Events, Peer};
use tallyport_protocol::{Certificate, Certified, FAULTS, REPLICAS, Vote, decode};
use tallyport_store::{Disk, Replay};

use self::{download::Download, hearing::Hearing, voting::Voting};
use crate::{
    Error, MarkerStore, OpeningFile, Signer,
    host::{Host, chores::yield_now},
    messages::{
        Envelope, PeerMessage, Post,
        upgrade::{Ending, Message, Offer, Standing},
    },
    records::Identity,
    storage::{
        Journal,
        format_1::{OldChain, disk, handover::Handover},
        marker::{self, Marker},
        recovery::{self, AMNESIA},
    },
};

/// How often each peer is asked how it stands. No more of its answers are checked.
const TICK: Duration = Duration::from_millis(100);

/// How often the wait is logged.
const REPORT_PAUSE: Duration = Duration::from_secs(10);

/// Those of a replica's [`Parts`](crate::Parts) that the upgrade borrows, besides the [`Host`].
pub(crate) struct Loan<'a> {
    pub post: &'a Post,
    pub events: &'a mut Events,
    pub disk: &'a Arc<dyn Disk>,
    pub marker: &'a Option<Arc<dyn MarkerStore>>,
    pub store: &'a Arc<dyn Store>,
    pub opening: Option<&'a OpeningFile>,
    /// `None` for a replica that must not vote.
    pub signer: Option<&'a Arc<dyn Signer>>,
    pub seed: [u8; 32],
}

/// Takes a disk that `tallyport upgrade` has marked to where the node can start from it. It leaves any other as it is.
pub(crate) async fn end_format_1(host: &Host, loan: Loan<'_>) -> Result<(), Error> {
    let Host { network, me, limits, clock, .. } = host;
    let Loan { post, events, disk, marker, store, opening, signer, seed } = loan;
    if !disk::is_due(network, *me, limits, disk, &**clock).await? {
        return Ok(());
    }
    let mut rng = ChaCha20Rng::from_seed(seed);
    // The node has the first two streams.
    rng.set_stream(2);
    let identity = Identity::of(network, *me);
    let is_named = identity.check(disk, &**clock).await?;
    let archive = Archive::new(store.clone(), network.clone(), me.shard);
    let (history, _) = recovery::open_history(&archive, *me, limits, disk, clock, &mut rng).await?;
    let sought = marker::sought(marker.as_deref());
    let disk::Replayed { chain, entries, votes, rest } = disk::replay(
        network.latest(),
        *me,
        opening,
        limits,
        (disk, sought.clone()),
        &history,
        &mut rng,
    )
    .await?;
    if !is_named {
        identity.claim(disk, &history).await?;
    }
    let found = sought.filter(|_| rest.as_ref().is_some_and(Replay::has_found));
    let (log, writer, is_intact) = recovery::reopen_log(rest, limits, disk, &history).await?;
    let entries = if is_intact { entries } else { Default::default() };
    let marker =
        Marker::new(marker.clone(), clock.clone(), log.clone(), found.filter(|_| is_intact));
    marker.mark_if_rolled_back(&**disk).await?;
    marker.withdraw();

    let amnesia = disk.read(AMNESIA).await?.is_some();
    let signer = signer.filter(|_| !amnesia).cloned();
    let (post, journal) = (post.clone(), Journal::new(log, marker, entries));
    tracing::info!(height = chain.tip().height, amnesia, "ending format 1");
    let mut upgrade = Upgrade {
        voting: Voting::new(host, &post, signer, journal, votes),
        hearing: Hearing::new(archive),
        lost_vote: None,
        latest: chain.certified(),
        ending: None,
        answers: Default::default(),
        offers: Default::default(),
        download: Download::default(),
        disk: disk.clone(),
        host,
        post,
        chain,
        history,
        rng,
    };
    upgrade.learn(disk::read_ending(disk).await);
    let handover = writer.run_beside(upgrade.run(events)).await??;
    upgrade.hearing.dismiss(&upgrade.post, Duration::MAX);
    let Upgrade { history, latest, ending, .. } = upgrade;
    let height = ending.as_ref().map(|it| it.last.height);
    history.flush().await?;
    disk::finish(disk, (latest, ending), handover).await?;
    tracing::info!(height, "format 1 is over");
    Ok(())
}

struct Upgrade<'a> {
    host: &'a Host,
    post: Post,
    disk: Arc<dyn Disk>,
    rng: ChaCha20Rng,
    chain: OldChain,
    history: History,
    voting: Voting,
    hearing: Hearing,
    /// The view of a vote that the log has lost, until the disk has the mark of that.
    lost_vote: Option<u64>,
    /// The latest block of format 1 that is known to have a certificate. It need not be here.
    latest: Option<Certified>,
    ending: Option<Ending>,
    /// Each peer's answer since the last tick, unchecked.
    answers: [Option<Box<Standing>>; REPLICAS],
    /// What each peer that has answered last offered.
    offers: [Option<Offer>; REPLICAS],
    download: Download,
}

impl Upgrade<'_> {
    /// Returns the handover, or `None` for a latecomer that can get none.
    async fn run(&mut self, events: &mut Events) -> Result<Option<Bytes>, Error> {
        let (clock, mut next_report) = (&self.host.clock, self.host.clock.elapsed() + REPORT_PAUSE);
        loop {
            self.tick().await?;
            self.hearing.dismiss(&self.post, clock.elapsed());
            let own = self.sound_ending().and_then(|it| Handover::encode(it, &self.chain));
            let gone_on = self.offers.iter().filter(|it| **it == Some(Offer::GoneOn)).count();
            if own.is_some() || gone_on > FAULTS {
                return Ok(own);
            }
            if next_report <= clock.elapsed() {
                next_report += REPORT_PAUSE;
                self.report();
            }
            let mut tick = pin!(clock.sleep_until(clock.elapsed() + TICK));
            loop {
                tokio::select! {
                    biased;
                    () = &mut tick => break,
                    call = self.voting.next_call() => {
                        let (seen_view, now) = (self.hearing.witnesses.seen_view(), clock.elapsed());
                        let proved = self.voting.on_call(call, &self.chain, seen_view, now);
                        self.learn(proved);
                    }
                    looked = self.hearing.next_look() => self.on_look(looked),
                    event = events.recv() => {
                        let event = event.ok_or(Error::Stopped("network"))?;
                        if let Some(handover) = self.on_event(event) {
                            return Ok(Some(handover));
                        }
                        yield_now().await;
                    }
                }
            }
        }
    }

    async fn tick(&mut self) -> Result<(), Error> {
        for (peer, answer) in mem::take(&mut self.answers).into_iter().enumerate() {
            let Some(Standing { latest, ending, your_vote, offer }) = answer.map(|it| *it) else {
                continue;
            };
            self.on_own_vote(your_vote);
            self.learn((latest, ending));
            self.offers[peer] = Some(offer);
        }
        if let Some(view) = self.lost_vote.take() {
            tracing::warn!(
                view,
                "the log was rolled back; not voting until the shard has moved on"
            );
            self.disk.replace(AMNESIA, Bytes::new()).await?;
        }
        self.post.to_shard(&Message::WantStanding.into());
        let now = self.host.clock.elapsed();
        let has_waited = self.ask_witnesses(now);
        self.voting.tick(has_waited, self.latest.as_ref(), &self.chain, now);
        if self.sound_ending().is_some() {
            let is_arriving = |peer| self.post.arriving(self.host.me.shard.replica(peer)) > 0;
            self.post.deliver(self.download.tick(&self.offers, is_arriving, now));
        }
        Ok(())
    }

    /// Takes what someone says that this replica has signed.
    fn on_own_vote(&mut self, shown: Option<(Vote, Certificate)>) {
        self.lost_vote =
            self.voting.find_lost_vote(self.host, shown, &mut self.rng).or(self.lost_vote);
    }

    /// Keeps whichever of these is true, and new.
    fn learn(&mut self, (certified, ending): (Option<Certified>, Option<Ending>)) {
        let (Host { network, me, .. }, rng) = (self.host, &mut self.rng);
        if let Some(certified @ Certified { header, .. }) = &certified
            && let is_later = self.latest.as_ref().is_none_or(|it| it.header.view < header.view)
            && (is_later || self.chain.leads_to(header.digest()))
            && header.format() == 1
            && certified.verify_in_term(network, me.shard, rng).is_ok()
        {
            let proved = self.chain.finalize(header.digest(), certified.certificate.clone());
            recovery::record(&self.history, proved);
            if is_later {
                self.voting.show_final(certified);
                self.latest = Some(certified.clone());
            }
        }
        if self.ending.is_none()
            && ending.as_ref().is_some_and(|it| it.holds(network, me.shard, rng))
        {
            self.voting.stop();
            self.ending = ending;
        }
    }

    /// The ending, unless it would undo a final block. That takes more than f faults.
    fn sound_ending(&self) -> Option<&Ending> {
        self.ending.as_ref().filter(|Ending { last, .. }| {
            let mut latest = self.latest.iter().map(|it| &it.header);
            latest.all(|it| it.height <= last.height && !it.conflicts_with(last))
        })
    }

    fn report(&self) {
        let peers = self.offers.iter().flatten().count();
        match (&self.ending, self.sound_ending()) {
            (None, _) => tracing::info!(peers, "format 1 ends once five upgraded replicas vote"),
            (Some(_), Some(_)) => tracing::info!(peers, "fetching the last state of format 1"),
            (Some(_), None) => {
                tracing::error!("peers have ended format 1 without a final block; not going on");
            }
        }
    }

    /// Returns a peer's handover, once that is whole and true.
    fn on_event(&mut self, event: Event) -> Option<Bytes> {
        let me = self.host.me;
        match event {
            Event::Joined(client, _) => self.hearing.joined(client, self.host.clock.elapsed()),
            Event::Frame(Peer::Client(client), frame) => self.on_client(client, &frame),
            Event::Frame(Peer::Replica(sender), frame) if sender.shard != me.shard => {
                match decode(&frame) {
                    Ok(PeerMessage::Seen(seen)) => {
                        self.hearing.witnesses.heard_outsider(sender, seen)
                    }
                    Ok(PeerMessage::WantReach) => {
                        let seen =
                            PeerMessage::Seen(self.chain.seen_of(&self.host.network, sender.shard));
                        self.post.deliver([Envelope::to_outsider(sender, seen)]);
                    }
                    _ => {}
                }
            }
            Event::Frame(Peer::Replica(sender), frame) if sender != me && !sender.is_guest() => {
                if let Ok(PeerMessage::Upgrade(message)) = decode(&frame) {
                    return self.on_peer(sender.index, message);
                }
            }
            Event::Frame(..) | Event::Left(_) | Event::Amended(_) => {}
        }
        None
    }

    fn on_peer(&mut self, peer: u8, message: Message) -> Option<Bytes> {
        let Host { network, me, clock, .. } = self.host;
        match message {
            Message::Engine(channel, bytes) => self.voting.receive(peer, channel, bytes),
            Message::WantStanding => {
                self.hearing.witnesses.heard_start(peer);
                let (latest, ending) = (self.latest.clone(), self.ending.clone());
                let your_vote = self.voting.latest_vote_of(peer);
                let standing = Standing { latest, ending, your_vote, offer: Offer::Nothing };
                self.post.to_peers([peer], &Message::Standing(standing.into()).into());
            }
            Message::Standing(standing) => self.answers[usize::from(peer)] = Some(standing),
            Message::WantHandover(_) => {}
            Message::Handover(offset, part) => {
                let whole = self.download.take(&self.post, peer, offset, part, clock.elapsed())?;
                let handover = Handover::decode(network.latest(), me.shard, &whole, &mut self.rng)?;
                let is_ours = handover.ending.last == self.sound_ending()?.last;
                self.learn((handover.base.and_then(|it| it.certified()), None));
                return is_ours.then_some(whole);
            }
        }
        None
    }
}
