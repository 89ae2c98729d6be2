//! Fetching a snapshot, when that is quicker than peers' logs, or they do not reach back far enough, or do not go on from a tip that is [superseded](Chain::is_superseded).
//!
//! A snapshot can only be checked when it is whole, so a liar could send one that is slow or has no
//! end, or one that is true and old. Each try therefore has a budget of time, bytes and memory. However it
//! ends, that peer is passed over until more have tried than can be faulty. Only then do the budgets
//! double, until this replica has caught up. No try holds up the next for more than a second: up to
//! f + 1 run at once, so one of them is always free for a correct peer. A replica that has many accounts already begins
//! with as much more time and bytes, or every peer would make a snapshot in vain.
//!
//! While a chunk is arriving it is not asked for again, and its try's time stands still. A whole chunk renews that time. A liar that trickles for ever
//! keeps only its own place among the f + 1.
//!
//! Tries share one line, so a try *yields* while one that has less left gets whole chunks at least half as fast as it did itself. A liar that
//! makes a correct peer yield can thus waste at most twice the time that this peer's snapshot would take.
//!
//! A snapshot has no decisions, so some correct replica must execute each block and see it final,
//! or its outcomes are lost. Three correct replicas have logged each final block. None of them jumps
//! over a block that it has logged, unless more than f peers say that they hold its history. Until
//! then no later block is final without the vote of one of the three. That one holds all the blocks,
//! and takes only the certificate of a snapshot.
//!
//! A peer volunteers the latest stretch of history that it holds. If that does not cover the blocks
//! at risk, it is asked about just those, so that a gap anywhere else keeps nobody out.
//!
//! If their history was lost later, and the peers have had new disks since, nobody will ever vouch for
//! it. The last resort is a *landmark*: a final block that got its votes only within the
//! [working depth](WORKING_DEPTH), and is that far beyond the blocks at risk. One of its voters is among
//! the three, and had already gone past them. The first of the three to do so saw them final, or had a
//! correct peer's word. The nonce of a replica that waits makes landmarks even in an idle shard.

use std::{collections::BTreeMap, mem, ops::Range, sync::Arc, time::Duration};

use rand::CryptoRng;
use tallyport_archive::history::Custody;
use tallyport_ledger::Ledger;
use tallyport_net::Window;
use tallyport_protocol::{
    Block, Certificate, Certified, FAULTS, REPLICAS, usual_room,
    wire::{CHUNK_BYTES, Chunk, ChunkRequest, MAX_SNAPSHOT_BYTES},
};

use super::{
    Synchronizer,
    blocks::is_final,
    exports::{IDLE, UNFINISHED_IDLE},
};
use crate::{
    chain::{Chain, WORKING_DEPTH, needs_finality},
    host::Host,
    messages::{Envelope, PeerMessage, Post},
};

/// The time and the bytes that one peer gets for its snapshot, before another peer has its turn.
const FIRST_TIME_BUDGET: Duration = Duration::from_secs(2);
const FIRST_BYTE_BUDGET: u64 = 64 << 20;

/// After this long a question is put again. It may have been lost.
const FIRST_PATIENCE: Duration = Duration::from_millis(250);

/// For how long a try runs before another may begin beside it.
const HEAD_START: Duration = Duration::from_secs(1);

/// How often a jump that goes on being refused is logged.
const WARNING_PAUSE: Duration = Duration::from_secs(10);

/// How long peers have to vouch for the blocks at risk, before a landmark will do.
const VOUCHING_TIME: Duration = Duration::from_secs(2);

/// A snapshot seldom has more for an account.
const ACCOUNT_BYTES: u64 = 12;

/// The budgets double each time that three peers have been tried, up to 8 GiB and 256 s.
const MAX_DOUBLINGS: u32 = 7;
const _: () = assert!(FIRST_BYTE_BUDGET << MAX_DOUBLINGS == MAX_SNAPSHOT_BYTES);

#[derive(Default)]
pub(super) struct Downloads {
    /// By peer.
    current: BTreeMap<u8, Download>,
    /// A bit for each peer that has had its turn in this round.
    tried: u8,
    doublings: u32,
    /// How many more of the time and the bytes this replica's own state calls for.
    scale: u32,
    /// The decision up to which each peer has said that it holds all history beyond the tip.
    vouched: [u64; REPLICAS],
    /// When a jump was first refused for want of their word.
    refused: Option<Duration>,
    /// When that was last logged.
    warned: Option<Duration>,
    /// The height that the voters of a landmark had reached.
    passed: u64,
}

struct Download {
    began: Duration,
    deadline: Duration,
    /// The question that is open, and when it was last put.
    asked: (ChunkRequest, Duration),
    /// Whether its answer is arriving, and when that was last looked at.
    window: Window,
    looked: Duration,
    /// Since when that answer has been coming. A first one waits for its snapshot to be made.
    coming: Option<Duration>,
    /// While it yields: since when, and how long its last chunk took. The question has not been put.
    yielding: Option<(Duration, Duration)>,
    /// How much is left, and when the last whole chunk came.
    progress: Option<(u64, Duration)>,
    /// The verified header, once the first chunk has come.
    certified: Option<Certified>,
    bytes: Vec<u8>,
}

impl Downloads {
    /// Whether a correct peer is sending a snapshot, or anyone is quickly sending a large one.
    pub fn is_under_way(&self, now: Duration) -> bool {
        let is_quick = |it: &Download| it.progress.is_some_and(|it| now < it.1 + HEAD_START);
        self.current.len() > FAULTS || (self.scale > 0 && self.current.values().any(is_quick))
    }

    /// How many times the first budgets of time and bytes a try has.
    fn budgets(&self) -> u32 {
        1 << (self.scale + self.doublings).min(MAX_DOUBLINGS)
    }

    /// Each repeat brings another copy, which a slow link has no room for. So this grows with the
    /// budgets, as far as it can without the peer letting go of its snapshot.
    fn patience(&self) -> Duration {
        (FIRST_PATIENCE * self.budgets()).min(IDLE / 2)
    }

    fn may_try(&self, peer: u8, now: Duration) -> bool {
        self.tried & (1 << peer) == 0
            && !self.current.contains_key(&peer)
            && self.current.len() <= FAULTS
            && self
                .current
                .values()
                .all(|download| download.began + HEAD_START * (1 << self.scale) <= now)
    }

    /// When a try that has less left than this peer's last got a whole chunk.
    fn rivals_progress(&self, peer: u8) -> Option<Duration> {
        let (own_bytes, _) = self.current[&peer].progress?;
        let rivals = self.current.iter().filter_map(|(&other, it)| Some((other, it.progress?)));
        let ahead = rivals.filter(|&(other, (bytes, _))| (bytes, other) < (own_bytes, peer));
        ahead.map(|(_, (_, when))| when).max()
    }

    /// The questions of the tries that yield no longer. One whose peer has let go of its snapshot ends, and keeps its turn in this round.
    fn resume(&mut self, now: Duration) -> Vec<Envelope> {
        let peers = Vec::from_iter(self.current.keys().copied());
        let resume = |peer| {
            let (since, took) = self.current[&peer].yielding?;
            (self.rivals_progress(peer).unwrap_or(since).max(since) + took * 2 <= now)
                .then_some(())?;
            let mut download =
                self.current.remove(&peer).filter(|_| now < since + UNFINISHED_IDLE)?;
            (download.yielding, download.coming, download.asked.1) = (None, Some(now), now);
            let question = PeerMessage::WantChunk(download.asked.0);
            self.current.insert(peer, download);
            Some(Envelope::to_peer(peer, question))
        };
        peers.into_iter().filter_map(resume).collect()
    }

    fn refuse(&mut self, decisions: Range<u64>, now: Duration) {
        self.refused.get_or_insert(now);
        if *self.warned.get_or_insert(now) + WARNING_PAUSE <= now {
            self.warned = Some(now);
            tracing::warn!(
                ?decisions,
                "not taking a snapshot: too few peers hold the history of blocks in this log"
            );
        }
    }

    fn end_turn(&mut self, peer: u8) {
        self.tried |= self.current.remove(&peer).map_or(0, |_| 1 << peer);
        if self.tried.count_ones() as usize > FAULTS {
            (self.tried, self.doublings) = (0, (self.doublings + 1).min(MAX_DOUBLINGS));
        }
    }
}

/// What is to be done after a chunk has come.
pub(crate) enum Sequel {
    Nothing,
    Ask(ChunkRequest),
    /// The chain has jumped to the snapshot, which is not on the disk.
    Jumped,
}

impl Synchronizer {
    pub fn heard_custody(&mut self, chain: &Chain, peer: u8, custody: Custody) {
        if custody.from_segment <= chain.unproved_segment() {
            let vouched = &mut self.downloads.vouched[usize::from(peer)];
            *vouched = custody.until_decision.max(*vouched);
        }
    }

    pub fn heard_landmark(
        &mut self,
        host: &Host,
        (block, certificate): (Arc<Block>, Certificate),
        rng: &mut impl CryptoRng,
    ) {
        let (downloads, passed) =
            (&mut self.downloads, block.header.height.saturating_sub(WORKING_DEPTH));
        if downloads.refused.is_some_and(|since| since + VOUCHING_TIME <= host.clock.elapsed())
            && passed > downloads.passed
            && needs_finality(&block.inputs)
            && is_final(host, &[(block, Some(certificate))], rng)
        {
            downloads.passed = passed;
        }
    }

    /// The question for a peer that has yet to vouch for the blocks that a jump would drop.
    pub fn ask_for_custody(&self, chain: &Chain, peer: u8) -> Option<Envelope> {
        let vouched = self.downloads.vouched[usize::from(peer)].max(chain.proved_decisions());
        let wanted = self.is_fetching().then(|| chain.at_risk())?;
        (wanted.until_decision > vouched)
            .then(|| Envelope::to_peer(peer, PeerMessage::WantCustody(wanted)))
    }

    /// Ends tries that are over their time, and repeats questions that have gone unanswered.
    pub fn tend_download(&mut self, host: &Host, post: &Post) -> Vec<Envelope> {
        let now = host.clock.elapsed();
        let (patience, mut late) = (self.downloads.patience(), Vec::new());
        if !self.is_fetching() {
            self.downloads = Downloads::default();
        }
        let mut repeats = self.downloads.resume(now);
        for (&peer, download) in &mut self.downloads.current {
            let Download { deadline, asked: (request, when), window, looked, coming, .. } =
                download;
            let since = now - mem::replace(looked, now);
            window.look(|it| post.arriving(it), now);
            if download.yielding.is_some() {
                *deadline += since;
            } else if window.is_arriving(host.me.shard.replica(peer), now) {
                coming.get_or_insert(now);
                (*deadline, *when) = (*deadline + since, now);
            } else if *deadline <= now {
                late.push(peer);
            } else if *when + patience <= now {
                repeats.push(Envelope::to_peer(peer, PeerMessage::WantChunk(*request)));
                *when = now;
            }
        }
        for peer in late {
            let bytes = self.downloads.current[&peer].bytes.len();
            tracing::info!(from = peer, bytes, "a snapshot came too slowly");
            self.downloads.end_turn(peer);
        }
        repeats
    }

    /// Begins a try with a peer that has told this replica to take a snapshot, if it is that one's turn.
    pub fn on_pruned(
        &mut self,
        chain: &Chain,
        min_height: u64,
        peer: u8,
        now: Duration,
    ) -> Option<Envelope> {
        let likely_bytes = chain.ledger().account_count() * ACCOUNT_BYTES;
        self.downloads.scale = likely_bytes.div_ceil(FIRST_BYTE_BUDGET).next_power_of_two().ilog2();
        if !self.downloads.may_try(peer, now) || !self.is_fetching() {
            return None;
        }
        let (start, deadline) = (
            ChunkRequest::Start { min_height },
            now + FIRST_TIME_BUDGET * self.downloads.budgets(),
        );
        let mut window = Window::new(Duration::ZERO);
        window.asked(chain.tip().shard.replica(peer), now);
        self.downloads.current.insert(
            peer,
            Download {
                began: now,
                deadline,
                asked: (start, now),
                window,
                looked: now,
                coming: None,
                yielding: None,
                progress: None,
                certified: None,
                bytes: Vec::new(),
            },
        );
        Some(Envelope::to_peer(peer, PeerMessage::WantChunk(start)))
    }

    #[must_use]
    pub fn on_chunk(
        &mut self,
        host: &Host,
        chain: &mut Chain,
        peer: u8,
        chunk: Option<Box<Chunk>>,
        rng: &mut impl CryptoRng,
    ) -> Sequel {
        // A question that was put twice may be answered twice.
        let is_next =
            |d: &Download| chunk.as_ref().is_none_or(|c| c.offset == d.bytes.len() as u64);
        if !self.downloads.current.get(&peer).is_some_and(is_next) {
            return Sequel::Nothing;
        }
        chunk.and_then(|chunk| self.take_chunk(host, chain, peer, *chunk, rng)).unwrap_or_else(
            || {
                self.downloads.end_turn(peer);
                Sequel::Nothing
            },
        )
    }

    /// `None` if the peer has failed.
    fn take_chunk(
        &mut self,
        host: &Host,
        chain: &mut Chain,
        peer: u8,
        chunk: Chunk,
        rng: &mut impl CryptoRng,
    ) -> Option<Sequel> {
        let most_bytes = FIRST_BYTE_BUDGET * u64::from(self.downloads.budgets());
        let time = FIRST_TIME_BUDGET * self.downloads.budgets();
        let download = self.downloads.current.get_mut(&peer)?;
        if download.certified.is_none() {
            // All who signed the block that a resume names are retired, but the council vouches for it.
            let is_named = host.network.resumed_from(&chunk.certified.header).is_some();
            (is_named || !chunk.certified.is_forgeable(&host.network)).then_some(())?;
            chunk.certified.verify_in_term(&host.network, host.me.shard, rng).ok()?;
        }
        let Certified { header, certificate } = download.certified.get_or_insert(chunk.certified);
        if chain.leads_to(header.digest()) {
            chain.add_certificate(header.view, header.digest(), certificate.clone());
            self.downloads.end_turn(peer);
            return Some(Sequel::Nothing);
        }
        let is_ahead = header.height > chain.tip().height && header.view > chain.tip().view;
        (is_ahead || chain.yields_to(&host.network, header.view)).then_some(())?;
        let at_risk = chain.logged_decisions().min(header.decided);
        let guarantors = self.downloads.vouched.iter().filter(|&&until| at_risk <= until).count();
        let is_passed = chain.logged_height() <= self.downloads.passed;
        if at_risk > chain.proved_decisions() && guarantors <= FAULTS && !is_passed {
            self.downloads.refuse(chain.proved_decisions()..at_risk, host.clock.elapsed());
            // The peer has not failed, so it keeps its turn in this round.
            self.downloads.current.remove(&peer);
            return Some(Sequel::Nothing);
        }
        (chunk.total_bytes <= most_bytes).then_some(())?;
        // A list that grew by doubling would briefly be there twice.
        let rest = (chunk.total_bytes as usize).saturating_sub(download.bytes.len());
        download.bytes.try_reserve(rest).ok()?;
        let is_whole = chunk.bytes.len() >= CHUNK_BYTES;
        download.bytes.extend(chunk.bytes);

        let offset = download.bytes.len() as u64;
        if offset < chunk.total_bytes {
            let next = ChunkRequest::Continue { height: header.height, offset };
            let now = host.clock.elapsed();
            download.asked = (next, now);
            if is_whole {
                download.deadline = now + time;
            }
            download.progress = is_whole.then_some((chunk.total_bytes - offset, now));
            let began = download.coming.replace(now).unwrap_or(now);
            if self.downloads.rivals_progress(peer) > Some(began) {
                self.downloads.current.get_mut(&peer)?.yielding = Some((now, now - began));
                return Some(Sequel::Nothing);
            }
            return Some(Sequel::Ask(next));
        }
        let room_bytes = usual_room(download.bytes.len()) << self.downloads.doublings;
        let state = Ledger::check(
            host.network.latest().clone(),
            header.clone(),
            &download.bytes,
            room_bytes,
        )
        .ok()?;
        tracing::info!(height = header.height, from = peer, "installed a snapshot");
        chain.install(state, certificate.clone());
        (self.downloads.refused, self.downloads.warned) = (None, None);
        self.downloads.end_turn(peer);
        Some(Sequel::Jumped)
    }
}
