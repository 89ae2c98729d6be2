//! When a replica that has started may vote.
//!
//! A disk that was rolled back looks like a good one, so unless its [marker](crate::storage::marker) shows otherwise,
//! a replica assumes that it may have forgotten votes. It follows the shard without voting, until one of two things happens.
//!
//! **Its nonce is final.** It draws a nonce, and asks its peers to put it in a block. The engine
//! starts above that block's view. That is safe whatever became of the disk. The block was proposed
//! after the start. Had the replica ever been in a later view, that block's view would already have
//! been nullified, or notarized with another block, and it could not have become final.
//!
//! **It trusts its log.** A shard that needs this replica cannot finalize the nonce, and liars can
//! make any shard need it. So the wait has an end that no liar can put off: four peers have each
//! named their latest final block twice, with time for a nonce in between, and it has those blocks.
//! Nor may [its store, another shard or a client](super::witnesses) know of a later one, and it must have any
//! [notarized block](super::leads) for which a peer shows it a vote that the log has lost.
//! The engine starts above them. If the log was in fact rolled back, and no block has
//! become final beyond the votes that it lost, the replica is one of the shard's f faults until
//! one does. Whether blocks still come does not matter, since liars decide that too.
//!
//! A replica never trusts a log that it knows to be incomplete:
//!
//! - It has [amnesia](crate::storage::recovery), because the log was lost or damaged.
//! - A certificate has its own signature, in a view later than any that the log has. That gives it
//!   amnesia too. Liars cannot forge this evidence, so they cannot use it to keep a replica out.
//! - It has yet to reach a block that its log calls final. It has then lost its snapshot, and the
//!   log need not have its votes from before that.
//!
//! Amnesia ends with a snapshot that is beyond the nonce, and the replica votes only after that. It counts as
//! correct from its first vote, so from then on a restart must not cost it the right to trust its log.
//!
//! **A marker speaks only for its own disk.** Its replica may have missed a block that three others have lost, and have
//! the only witnesses that know of it. So it asks them while it votes, and until it has signed a final block it votes for
//! none while it lacks one that they show. If more than f peers start before then, it stops and rejoins
//! with them. Liars alone cannot bring that about, and a shard of which four have started was stalled anyway.
//!
//! **A late witness still counts.** A replica that votes without its nonce goes on asking those that have not answered,
//! and any shard that it learns of later. A header then [stops it or proves a fork](super::shown), and another shard's lasting objection makes it rejoin.

use std::{collections::VecDeque, mem, time::Duration};

use rand::{CryptoRng, Rng, RngExt};
use tallyport_protocol::{
    Block, Certificate, Digest, FAULTS, Network, Nonce, QUORUM, REPLICAS, ReplicaId, SignatureBatch,
};
use tallyport_store::Log;

use super::{
    Synchronizer,
    leads::Leads,
    witnesses::{PATIENCE, Witnesses},
};
use crate::{
    chain::{Chain, Reach},
    host::Host,
    messages::{Channel, Envelope, PeerMessage},
    storage::backup::Look,
    votes::{
        Notarization,
        wire::{MAX_MESSAGE_BYTES, write_notarization},
    },
};

/// How many leader timeouts a nonce is given: a faulty leader's, and a correct one's. With a second
/// faulty replica the shard may be waiting for this one.
const NONCE_TIMEOUTS: u32 = 2;

/// How many of each peer's latest certificates are kept for the engine.
const OVERHEARD: usize = 32;

pub(super) struct Rejoin {
    nonce: Nonce,
    is_final: bool,
    nonce_time: Duration,
    /// The latest view that the log knew of at the start.
    logged_view: u64,
    peers: [Witness; REPLICAS],
    /// Whether it votes by its marker, and has yet to sign a final block.
    is_spared: bool,
    /// Since when another shard has objected, while this replica votes.
    objected: Option<Duration>,
    witnesses: Witnesses,
    leads: Leads,
    /// Whether the operator has been told that a missing block keeps this replica from voting.
    has_warned: bool,
    /// Unchecked. With them the engine starts in its peers' view, and need not fetch its way there.
    overheard: [VecDeque<Vec<u8>>; REPLICAS],
}

/// What a peer has said of its latest final block.
///
/// A restart can take that block's certificate from the peer, so a lower claim replaces a higher one.
/// A liar gains nothing by that, since it could have made the lower claim at once.
#[derive(Clone, Copy, Default)]
enum Witness {
    #[default]
    Unheard,
    /// It was at this view. Higher claims are ignored, since liars can keep new blocks coming.
    First { view: u64 },
    /// This replica has had that block since this time.
    Level { since: Duration },
    /// After the wait for the nonce, it was at this view.
    Second { view: u64 },
}

impl Rejoin {
    pub fn new(logged_view: u64, host: &Host, rng: &mut impl Rng) -> Self {
        let (timing, witnesses) =
            (host.network.timing(), Witnesses::new(&host.network, host.me.shard));
        let nonce_time = Duration::from_millis(timing.leader_timeout_ms.into()) * NONCE_TIMEOUTS;
        let (nonce, (is_final, peers, leads, has_warned, overheard)) =
            (rng.random(), Default::default());
        Self {
            nonce,
            is_final,
            nonce_time,
            logged_view,
            peers,
            is_spared: false,
            objected: None,
            witnesses,
            leads,
            has_warned,
            overheard,
        }
    }

    fn heard_tip(&mut self, peer: u8, view: u64, own_view: u64, now: Duration) {
        let witness = &mut self.peers[usize::from(peer)];
        *witness = match *witness {
            Witness::Unheard if view > own_view => Witness::First { view },
            Witness::Unheard => Witness::Level { since: now },
            Witness::First { view: was } if view.min(was) <= own_view => {
                Witness::Level { since: now }
            }
            Witness::First { view: was } => Witness::First { view: view.min(was) },
            Witness::Second { view: was } => Witness::Second { view: view.min(was) },
            Witness::Level { since } if since + self.nonce_time <= now => Witness::Second { view },
            unchanged => unchanged,
        };
        let is_level = |it: &&Witness| matches!(it, Witness::Level { .. } | Witness::Second { .. });
        self.witnesses.heard_peers(self.peers.iter().filter(is_level).count(), now);
    }

    fn saw_final(&mut self, block: &Block) {
        self.is_final |= block.inputs.nonces.contains(&self.nonce);
    }

    fn overhear(&mut self, peer: u8, channel: Channel, bytes: Vec<u8>) {
        if channel == Channel::Certificates && bytes.len() <= MAX_MESSAGE_BYTES {
            let overheard = &mut self.overheard[usize::from(peer)];
            overheard.push_back(bytes);
            overheard.drain(..overheard.len().saturating_sub(OVERHEARD));
        }
    }

    fn has_waited(&self, own_view: u64) -> bool {
        let is_reached =
            |it: &&Witness| matches!(it, Witness::Second { view } if *view <= own_view);
        self.peers.iter().filter(is_reached).count() >= QUORUM - 1
    }

    fn has_lost(&self, host: &Host, view: u64, certificate: &Certificate) -> bool {
        let has_our_seat = certificate.signers & (1 << host.me.index) != 0;
        !self.is_final && view > self.logged_view && has_our_seat && host.is_seated_in(view)
    }

    fn may_trust_log(&mut self, host: &Host, chain: &Chain, now: Duration) -> bool {
        if !self.has_waited(chain.tip().view) {
            return false;
        }
        let has_lost = |it: &Notarization| self.has_lost(host, it.view, &it.certificate);
        let is_behind = chain.is_behind() || self.leads.open().any(has_lost);
        let reach = chain.reach();
        let shards = self.witnesses.objectors(&reach);
        let is_lost = is_behind || !shards.is_empty();
        if is_lost && self.witnesses.is_overdue(now) && !mem::replace(&mut self.has_warned, true) {
            tracing::warn!(
                is_behind,
                ?shards,
                "not voting without a block that others know to be final"
            );
        }
        !is_lost && self.witnesses.is_wait_over(&reach, now)
    }
}

impl Synchronizer {
    /// Our nonce for the peers until this replica votes, and our questions for the witnesses until they answer.
    pub fn ask_to_rejoin(&mut self, chain: &Chain, now: Duration) -> Vec<Envelope> {
        let nonce = self.rejoin.as_ref().map(|it| Envelope::Shard(PeerMessage::Rejoin(it.nonce)));
        let questions = self.witnesses().map(|it| it.ask(&chain.reach(), now));
        nonce.into_iter().chain(questions.unwrap_or_default()).collect()
    }

    /// The witnesses, while this replica waits or may yet have to.
    pub(super) fn witnesses(&mut self) -> Option<&mut Witnesses> {
        self.rejoin.as_mut().or(self.heeding.as_mut()).map(|rejoin| &mut rejoin.witnesses)
    }

    /// The looks at the store that the caller must begin now.
    pub fn due_looks(&mut self, now: Duration) -> Vec<Look> {
        self.witnesses().map(|it| it.due_looks(now)).unwrap_or_default()
    }

    /// Notes that a look at the store has ended.
    pub fn on_look(&mut self, look: Look, has_failed: bool, now: Duration) {
        self.witnesses().into_iter().for_each(|it| it.looked(look, has_failed, now));
    }

    /// Takes the word of another shard's replica for what it has seen of this shard.
    pub fn on_seen(&mut self, outsider: ReplicaId, seen: Reach) {
        self.witnesses().into_iter().for_each(|it| it.heard_outsider(outsider, seen));
    }

    /// Whether this replica still hears witnesses, and has only now learnt of this epoch.
    pub fn is_new_epoch(&mut self, network: &Network, now: Duration) -> bool {
        if let Some(heeded) = self.heeded.take_if(|it| it.witnesses.lack_a_shard(network)) {
            self.heeding = Some(heeded);
        }
        self.witnesses().is_some_and(|it| it.heard_epoch(network, now))
    }

    /// Whether this replica has just started, and must first get a block that a witness has shown.
    pub fn awaits_shown(&self, chain: &Chain) -> bool {
        let starting = self.rejoin.as_ref().or(self.heeding.as_ref().filter(|it| it.is_spared));
        starting.is_some_and(|it| chain.tip().view < it.witnesses.shown_view())
    }

    /// Takes the latest notarization of a peer, or of this replica, if its block may be needed.
    pub fn on_notarized(
        &mut self,
        host: &Host,
        chain: &Chain,
        peer: u8,
        notarization @ Notarization { view, certificate, .. }: &Notarization,
        rng: &mut impl CryptoRng,
    ) {
        let Some(rejoin) = &mut self.rejoin else { return };
        let (vote, mut batch) = (notarization.vote(chain.tip()), SignatureBatch::default());
        if *view > chain.tip().view
            && rejoin.leads.has_room(peer, *view)
            && (rejoin.has_lost(host, *view, certificate)
                || !rejoin.witnesses.objectors(&chain.reach()).is_empty())
            && certificate.check(&host.network, &vote, &mut batch).is_ok()
            && batch.verify(rng)
        {
            rejoin.leads.add(chain, peer, notarization.clone());
        }
    }

    /// See [`Leads::follow`].
    pub fn follow_leads(&mut self, chain: &mut Chain, log: &Log, missing: &mut Vec<Digest>) {
        self.rejoin.iter_mut().for_each(|rejoin| rejoin.leads.follow(chain, log, missing));
    }

    /// Takes a peer's word that it has no final block beyond this view.
    pub fn on_tip(&mut self, chain: &Chain, peer: u8, view: u64, now: Duration) {
        if let Some(rejoin) = &mut self.rejoin {
            rejoin.heard_tip(peer, view, chain.tip().view, now);
        }
    }

    /// Looks for our nonce in a final block.
    pub fn saw_final(&mut self, block: &Block) {
        self.rejoin.iter_mut().for_each(|rejoin| rejoin.saw_final(block));
    }

    /// Takes what a peer's engine says while ours has yet to start.
    pub fn overhear(&mut self, peer: u8, channel: Channel, bytes: Vec<u8>) {
        if let Some(rejoin) = &mut self.rejoin {
            rejoin.overhear(peer, channel, bytes);
        }
    }

    /// Whether our nonce is final, which puts the tip beyond every vote that the log may have lost.
    pub fn is_past_lost_votes(&self) -> bool {
        self.rejoin.as_ref().is_some_and(|rejoin| rejoin.is_final)
    }

    /// The view of a verified certificate, if that has a vote of ours which the log has lost, and that still matters.
    pub fn lost_vote(&self, host: &Host, view: u64, certificate: &Certificate) -> Option<u64> {
        self.rejoin.as_ref()?.has_lost(host, view, certificate).then_some(view)
    }

    /// Ends the wait before it has begun, for a replica that has lost no vote.
    pub fn carry_on(&mut self, chain: &Chain, now: Duration) {
        tracing::info!(height = chain.tip().height, by_the_marker = true, "voting");
        self.heeding = self.rejoin.take().map(|it| Rejoin { is_spared: true, ..it });
        self.witnesses().into_iter().for_each(|it| it.start_waiting(now));
    }

    /// The peers that have not answered our nonce.
    pub fn silent_peers(&self) -> Vec<u8> {
        let peers = self.rejoin.iter().flat_map(|it| (0..).zip(it.peers));
        peers.filter(|(_, it)| matches!(it, Witness::Unheard)).map(|(peer, _)| peer).collect()
    }

    pub fn is_rejoining(&self) -> bool {
        self.rejoin.is_some()
    }

    /// Takes the tip's certificate. A vote in it that the log did not have at the start is this process's.
    pub fn saw_signers(&mut self, host: &Host, view: u64, certificate: &Certificate) {
        if let Some(heeding) = self.heeding.as_mut().filter(|it| it.is_spared) {
            heeding.is_spared = !heeding.has_lost(host, view, certificate);
        }
    }

    /// Notes that a peer has started. Returns whether this replica must now rejoin, in spite of its marker.
    #[must_use]
    pub fn on_started(&mut self, peer: u8) -> bool {
        let are_many = self.witnesses().is_some_and(|it| it.heard_start(peer) > FAULTS);
        let spared = self.heeding.take_if(|it| it.is_spared && are_many);
        spared.map(|it| self.rejoin_again(it, "three peers have started too")).is_some()
    }

    /// Returns whether this replica must stop voting and rejoin, since it has not got as far as another shard has seen.
    #[must_use]
    pub fn is_overruled(&mut self, chain: &Chain, now: Duration) -> bool {
        let is_done = |it: &mut Rejoin| !it.is_spared && it.witnesses.are_satisfied(&chain.reach());
        self.heeded = self.heeding.take_if(is_done).or(self.heeded.take());
        let overruled = self.heeding.take_if(|it| {
            let objects = !it.witnesses.objectors(&chain.reach()).is_empty();
            it.objected = objects.then(|| it.objected.unwrap_or(now));
            it.objected.is_some_and(|since| since + PATIENCE <= now)
        });
        overruled.map(|it| self.rejoin_again(it, "another shard has seen more")).is_some()
    }

    fn rejoin_again(&mut self, mut earlier: Rejoin, reason: &str) {
        tracing::info!(reason, "not voting until the witnesses are heard");
        earlier.witnesses.wait_again();
        let (peers, is_spared, objected) = Default::default();
        // A vote that a certificate shows may be this process's own.
        self.rejoin = Some(Rejoin { logged_view: u64::MAX, peers, is_spared, objected, ..earlier });
    }

    /// Ends the wait, once voting is safe or necessary. Returns the notarizations that count, and
    /// the certificates that each peer has sent meanwhile, with which the caller must start the engine.
    pub fn rejoin_if_ready(
        &mut self,
        host: &Host,
        chain: &Chain,
        amnesia: bool,
        now: Duration,
    ) -> Option<impl Iterator<Item = (u8, Vec<u8>)> + use<>> {
        let mut rejoin = self.rejoin.take_if(|rejoin| {
            !amnesia && (rejoin.is_final || rejoin.may_trust_log(host, chain, now))
        })?;
        tracing::info!(height = chain.tip().height, trusting_the_log = !rejoin.is_final, "voting");
        let notarizations = mem::take(&mut rejoin.leads).into_notarizations();
        let written = notarizations.map(|it| write_notarization(chain.tip(), &it));
        // They come in our own name, since an engine that was only held up may have muted any peer.
        let first = Vec::from_iter(written.map(|bytes| (host.me.index, bytes)));
        let overheard = (0..).zip(mem::take(&mut rejoin.overheard));
        self.heeding = Some(rejoin).filter(|it| !it.is_final);
        let rest = overheard.flat_map(|(peer, its)| its.into_iter().map(move |it| (peer, it)));
        Some(first.into_iter().chain(rest))
    }
}
