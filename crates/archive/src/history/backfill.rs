//! Getting from peers what is neither on the disk nor in the store, newest first.
//!
//! A replica lacks what it jumped over by a snapshot, and whatever its disk or its store has lost.
//! The catalog says exactly what that is. Peers are asked for blocks, and not for whole segments,
//! since each of them may have only some of a segment. One question is out at a time.
//!
//! The store is tried first, but peers never wait for it for long. Once it has missed its head start,
//! it is searched beside them, until it is prompt again. Nor does an answer wait for a store that is silent.
//!
//! While the store is down, what is fetched stays on the disk. A segment that peers have archived is
//! then fetched only into a quarter of the room, so that old history does not slow the shard. Any
//! other may be on nothing but disks, and is fetched for as long as this disk has space.
//!
//! A new store does not say what was pruned before it was made. If no peer has a segment, and more than can be faulty
//! say that it has been pruned, the replica notes that in its store. A store with its oldest segment takes no such note, so
//! a first segment that is old enough to be pruned is fetched only once all others are here.
//!
//! A replica *gives up* a segment that its store denies, and that no peer gives in a slow round. It still asks for it in every round.
//! The segment is *gone* while a quorum of peers say that they have given it up too. Three of those are correct, and have each asked everyone.

use std::{
    convert::Infallible,
    iter, mem,
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::channel::{mpsc, oneshot};
use rangemap::RangeSet;
use tallyport_net::{MAX_FRAME_BYTES, window::LONG_BYTES};
use tallyport_protocol::{
    BlockDecisions, Digest, FAULTS, Finality, Header, QUORUM, REPLICAS, ReplicaId, SignatureBatch,
    catalog::{Catalog, Closing, Index, Summary},
};

use super::{
    Health, History, Reach,
    entries::overlap,
    loose::Block,
    pieces::{Gathering, Piece, Progress, is_long},
    walk::{Step, Walk},
};
use crate::{ArchiveError, Flaw};

/// The size of an answer, which is checked between two blocks.
const ANSWER_BYTES: usize = 256 << 10;

/// For each block of an answer. A liar could pad true proofs with ever later headers, and so fill
/// the history. So a longer proof is taken only if no peer has a shorter one.
const USUAL_ANCESTORS: usize = 4;

/// Half of a frame, so that no padding can make a proof too long to send to a client.
const MAX_ANCESTORS: usize = MAX_FRAME_BYTES / 2 / size_of::<Header>();

/// How long a peer has to answer. An answer that is arriving then gets as much more as a [window](tallyport_net::Window) gives it.
const PATIENCE: Duration = Duration::from_secs(1);

/// The same, for a second round: it may have had to go to a slow store.
const SLOW_PATIENCE: Duration = Duration::from_secs(5);

/// Both run from a peer's oldest unanswered question, so one that is dead gets only this for the others.
const LEAST_PATIENCE: Duration = Duration::from_millis(250);

/// An answer that was seen arriving has filled the line. Votes then get so many times as long, up to that many [`PATIENCE`]s.
const REST_FACTOR: u32 = 3;

/// The pause when nothing is missing, or all that is has been tried.
const PAUSE: Duration = Duration::from_secs(1);

/// How long the store has to produce a segment before peers are asked for it.
const HEAD_START: Duration = Duration::from_millis(500);

/// After so many segments that were not to be had, the newest are tried again. It doubles each time.
const FIRST_FAILURES: u64 = 16;

/// The backfill waits while so many segments have no file. A disk that syncs can be slower than a peer.
const MAX_UNWRITTEN: usize = 8;

/// What one replica asks of another.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Want {
    /// The first of the blocks with these decisions.
    Blocks(Range<u64>),
    /// The next piece of the long block whose first decision has this number.
    Piece(u64, Progress),
    /// The index with this digest, which that segment carries.
    Index(u64, Digest),
    /// The number below which the other's store has every segment.
    Archived,
    /// The number below which the other's segments have been pruned.
    Horizon,
    /// Whether the other has given up this segment.
    GivenUp(u64),
}

/// The answer. It is empty if the other has nothing to give.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "each answers the `Want` of its name")]
pub enum Offer {
    Blocks(Vec<BlockDecisions>),
    /// A first piece also answers [`Want::Blocks`], if the first of those is long.
    Piece(Option<Box<Piece>>),
    Index(Option<Index>),
    Archived(u64),
    Horizon(u64),
    GivenUp(Option<u64>),
}

/// The questions that a history has, each with the peer to ask.
pub type Wants = mpsc::UnboundedReceiver<(u8, Want)>;

/// The backfill's memory of its peers.
pub(super) struct Asking {
    /// The last one that helped, or was asked.
    peer: u8,
    patience: Duration,
    /// How many entries the segment has whose blocks are being asked for.
    pub most_entries: u64,
}

impl Asking {
    /// Has another peer asked first.
    pub fn pass_over(&mut self) {
        self.peer = (self.peer + 1) % REPLICAS as u8;
    }
}

impl History {
    /// Takes a peer's answer.
    pub fn heard(&self, peer: u8, offer: Offer) {
        self.0.unanswered.lock().remove(&peer);
        if let Some((_, reply)) = self.0.asked.lock().take_if(|(asked, _)| *asked == peer) {
            _ = reply.send(offer);
        }
    }

    /// Notes what is [arriving](tallyport_net::Links::arriving) from peers. It should be called several times a second.
    pub fn look(&self, arriving: impl Fn(ReplicaId) -> usize) {
        self.0.window.lock().look(arriving, self.now());
    }

    /// Answers a peer.
    pub async fn offer(&self, catalog: &Catalog, want: Want) -> Offer {
        match want {
            Want::Blocks(numbers) => self.first_blocks(catalog, numbers).await,
            Want::Piece(first, sent) => Offer::Piece(self.piece(catalog, first, sent).await),
            Want::Index(carrier, digest) => {
                let index = self.index_for_peer(catalog, carrier, digest).await;
                Offer::Index(index.map(Arc::unwrap_or_clone))
            }
            Want::Archived => Offer::Archived(self.archived_below()),
            Want::Horizon => Offer::Horizon(self.holdings().horizon),
            Want::GivenUp(number) => {
                Offer::GivenUp(self.holdings().has_given_up(number).then_some(number))
            }
        }
    }

    /// The answer to [`Want::Archived`], which must not wait behind a read of a store that hangs.
    pub fn archived_below(&self) -> u64 {
        self.holdings().archived_below()
    }

    pub(super) async fn backfill(&self) -> Infallible {
        let mut asking = Asking { peer: self.0.setup.index, patience: PATIENCE, most_entries: 0 };
        let (mut tried, mut failures, mut most_failures) = (RangeSet::new(), 0, FIRST_FAILURES);
        let (mut open_tried, mut archived_below, mut unfound) = (None, None, RangeSet::new());
        loop {
            while self.holdings().unwritten() >= MAX_UNWRITTEN {
                self.0.backfilling.notified().await;
            }
            let catalog = self.holdings().catalog.clone();
            let open = catalog.summaries().next_back().expect("one segment is open");
            if open_tried.replace(open.last_segment()) != Some(open.last_segment()) {
                self.review(&mut asking).await;
                failures += u64::from(self.fetch_blocks(open, &mut asking).await.is_none());
            }
            let missing = self.holdings().newest_missing(&tried);
            if let Some(number) = missing
                && failures < most_failures
                && (number > 0 || unfound.is_empty() || !self.is_old_enough_to_prune())
                && self.has_room_for(number, &mut archived_below, &mut asking).await
            {
                tried.insert(number..number + 1);
                if self.restore(number, &mut asking).await.is_none() {
                    failures += 1;
                    if self.give_up(number, &asking).await {
                        continue;
                    }
                    unfound.insert(number..number + 1);
                    // Otherwise each silent peer would be waited for once more for every pruned segment.
                    if !unfound.contains(&(number + 1)) {
                        self.note_pruned(unfound.clone(), &mut asking).await;
                    }
                }
            } else {
                self.note_pruned(mem::take(&mut unfound), &mut asking).await;
                asking.patience = if failures > 0 { SLOW_PATIENCE } else { PATIENCE };
                most_failures =
                    if failures < most_failures { FIRST_FAILURES } else { 2 * failures };
                (tried, failures) = (RangeSet::new(), 0);
                (open_tried, archived_below) = (None, None);
                self.sleep(PAUSE).await;
            }
        }
    }

    /// Whether it lacks only segments that are gone.
    pub fn has_all_that_is_left(&self) -> bool {
        self.holdings().has_all_that_is_left()
    }

    /// Gives up a segment that was not to be had, if peers had the time. Returns whether it is gone, and so was not pruned.
    async fn give_up(&self, number: u64, asking: &Asking) -> bool {
        if asking.patience < SLOW_PATIENCE || !self.holdings().give_up(number) {
            return false;
        }
        let mut peers = 0;
        let count = |_, offer| {
            peers += usize::from(matches!(offer, Offer::GivenUp(Some(it)) if it == number));
            (peers >= QUORUM).then_some(())
        };
        // No store is read for the answer.
        let mut prompt = Asking { patience: PATIENCE, ..*asking };
        let is_gone = self.ask(Want::GivenUp(number), &mut prompt, count).await.is_some();
        self.holdings().note_gone(number, is_gone);
        is_gone
    }

    /// Looks for missing segments in a store that the backfill no longer waits for.
    pub(super) async fn search_slow_store(&self) -> Infallible {
        loop {
            let mut tried = RangeSet::new();
            let next = |tried: &RangeSet<u64>| self.holdings().newest_missing(tried);
            while self.0.is_store_slow.load(Relaxed)
                && let Some(number) = next(&tried)
            {
                tried.insert(number..number + 1);
                let began = self.now();
                self.find_in_store(number).await;
                self.0.is_store_slow.store(self.now() - began > HEAD_START, Relaxed);
            }
            self.sleep(PAUSE).await;
        }
    }

    /// How far a read for a peer may go. The peer would not wait for a store that is silent for so long.
    pub(super) fn reach_for_peers(&self) -> Reach {
        if self.0.store.silence() > SLOW_PATIENCE { Reach::Disk } else { Reach::Store }
    }

    /// It asks how far peers have archived if that matters, and is not known yet.
    async fn has_room_for(
        &self,
        number: u64,
        archived_below: &mut Option<u64>,
        asking: &mut Asking,
    ) -> bool {
        let Health { unarchived_bytes, room_bytes, .. } = self.health();
        if unarchived_bytes <= room_bytes / 4 || self.holdings().loose.contains_key(&number) {
            return true;
        }
        if archived_below.is_none() {
            *archived_below = Some(self.archived_by_peers(&[], asking).await);
        }
        Some(number) >= *archived_below
            && unarchived_bytes < self.holdings().health(u64::MAX).room_bytes
    }

    /// A number below which the store of some correct peer has every segment, leaving out these peers.
    async fn archived_by_peers(&self, left_out: &[u8], asking: &mut Asking) -> u64 {
        self.believed(Want::Archived, left_out, asking).await
    }

    /// The highest number that some correct peer's answer reaches, leaving out these peers.
    async fn believed(&self, want: Want, left_out: &[u8], asking: &mut Asking) -> u64 {
        let mut claims = Vec::new();
        let note = |peer, offer| {
            if let (Want::Archived, Offer::Archived(below)) | (Want::Horizon, Offer::Horizon(below)) =
                (&want, offer)
                && !left_out.contains(&peer)
            {
                claims.push(below);
            }
            None::<()>
        };
        self.ask(want.clone(), asking, note).await;
        claims.sort_unstable();
        claims.into_iter().nth_back(FAULTS).unwrap_or(0)
    }

    /// Whether history began longer ago than some retention that the network has had.
    fn is_old_enough_to_prune(&self) -> bool {
        let first_ms = self.holdings().catalog.summaries().next().map(|it| it.dates.earliest_ms);
        let retention_ms = self.network().shortest_retention_ms(0);
        first_ms.is_some_and(|it| it.saturating_add(retention_ms) < self.0.setup.clock.unix_ms())
    }

    /// Gives up the newest of these segments that a correct peer has pruned, with all before it. Peers must have had time
    /// to go to their stores. A store that has its oldest segment is one whose operator has chosen to keep more.
    async fn note_pruned(&self, unfound: RangeSet<u64>, asking: &mut Asking) -> Option<()> {
        let horizon = self.holdings().horizon;
        let may_be_pruned = !unfound.is_empty()
            && asking.patience == SLOW_PATIENCE
            && self.is_old_enough_to_prune()
            && matches!(self.get(horizon).await, Err(ArchiveError::Missing(_)));
        may_be_pruned.then_some(())?;
        let pruned = self.believed(Want::Horizon, &[], asking).await;
        let below = unfound.iter().rfind(|run| run.start < pruned)?.end.min(pruned);
        let raise = async {
            if self.archive().pruned().await? < below {
                self.archive().set_pruned(below).await
            } else {
                Ok(())
            }
        };
        raise.await.inspect_err(|failure| self.failed(failure)).ok()
    }

    /// Finds a segment in the store, or else gathers its blocks for the writer.
    async fn restore(&self, number: u64, asking: &mut Asking) -> Option<()> {
        if !self.0.is_store_slow.load(Relaxed) {
            tokio::select! {
                biased;
                is_found = self.find_in_store(number) => if is_found { return Some(()) },
                () = self.sleep(HEAD_START) => self.0.is_store_slow.store(true, Relaxed),
            }
        }
        let (summary, indexes) = self.describe(number, Some(asking)).await?;
        self.fetch_blocks(&summary, asking).await?;
        let closing = Closing { decisions: summary.decisions, indexes };
        self.holdings().loose.entry(number).and_modify(|loose| loose.closing = Some(closing));
        self.0.writing.notify_one();
        Some(())
    }

    /// Reads and proves a segment that has ended. Returns whether the store has it, or need not.
    pub(super) async fn find_in_store(&self, number: u64) -> bool {
        self.learn_horizon().await;
        if number < self.holdings().horizon {
            return true;
        }
        let is_whole = match self.describe(number, None).await {
            Some((summary, indexes)) => self.fetch(&summary).await.map(|it| it.1 == indexes),
            // Without its index it cannot be proved, but the store can still deny having it.
            None => match self.read_range(number, 0..1, Reach::Store).await {
                Ok(_) => return false,
                Err(error) => Err(error),
            },
        };
        match is_whole {
            Ok(true) => {
                if let Err(failure) = self.archive().sync(number).await {
                    self.failed(&failure);
                    return false;
                }
                self.verified(number, false);
                self.0.writing.notify_one();
                return true;
            }
            Ok(false) => self.lose(number, &ArchiveError::Spoiled(number, Flaw::Incomplete)),
            Err(error @ ArchiveError::Missing(_)) => {
                self.holdings().found_lacking(number);
                self.lose_if_archived(number, &error);
            }
            Err(error) => self.lose(number, &error),
        }
        false
    }

    /// A segment's summary, and the indexes that it must carry. What the disk lacks comes from peers,
    /// or from the store if there is no `asking`.
    pub(super) async fn describe(
        &self,
        number: u64,
        mut asking: Option<&mut Asking>,
    ) -> Option<(Summary, Vec<Index>)> {
        let reach = if asking.is_some() { Reach::Disk } else { Reach::Store };
        let has_it = |summary: &&Summary| summary.segments.contains(&number);
        let mut summary = self.holdings().catalog.summaries().find(has_it)?.clone();
        let mut carried = Vec::new();
        while let Some(digest) = summary.index() {
            let carrier = summary.last_segment();
            let index = match self.index(carrier, digest, reach).await {
                Some(index) => index,
                None => {
                    let is_it = |_, offer| match offer {
                        Offer::Index(index) => index.filter(|index| index.digest() == digest),
                        _ => None,
                    };
                    self.keep_index(
                        digest,
                        self.ask(Want::Index(carrier, digest), asking.as_deref_mut()?, is_it)
                            .await?,
                    )
                }
            };
            summary = index.0.iter().find(has_it)?.clone();
            carried.extend((carrier == number).then(|| Index::clone(&index)));
        }
        carried.reverse();
        Some((summary, carried))
    }

    /// Fills the gaps among a segment's loose blocks, unless some block is not to be had.
    async fn fetch_blocks(&self, summary: &Summary, asking: &mut Asking) -> Option<()> {
        let number = summary.last_segment();
        asking.most_entries = summary.entry_count();
        let mut fetched = Vec::new();
        let mut next = summary.decisions.start;
        let result = loop {
            let Some(gap) = self.holdings().gap(number, next..summary.decisions.end) else {
                break Some(());
            };
            let mut found = self.ask_for_blocks(number, &gap, asking).await;
            if found.is_none() && self.reach_for_peers() == Reach::Store {
                found = tokio::select! {
                    biased;
                    copied = self.unended(number, &gap) => copied.and_then(|it| self.check_blocks(Offer::Blocks(it), &gap)),
                    () = self.sleep(asking.patience) => None,
                };
            }
            let Some(blocks) = found else { break None };
            next = blocks.last().map_or(gap.end, |last| last.numbers().end);
            fetched.extend(blocks.into_iter().map(Block::new));
        };
        if result.is_some() && !fetched.is_empty() {
            let mut whole = self.holdings().in_memory(number).cloned().unwrap_or_default();
            fetched.iter().for_each(|block| whole.insert(block.clone()));
            if self.are_forged(summary, &Vec::from_iter(whole.blocks().cloned())) {
                // The fault may be with blocks that were fetched earlier.
                self.holdings().in_doubt.get_or_insert(number);
                asking.pass_over();
                return None;
            }
        }
        self.holdings().add_fetched(number, fetched, result.is_some());
        self.0.writing.notify_one();
        result
    }

    /// The first blocks of a gap, from the first peer whose proofs are short, or else each with its shortest.
    ///
    /// Long proofs that only liars may have sent are the last resort. The other peers must have had time
    /// to go to their stores, and no correct one may be known to have the segment there.
    pub(super) async fn ask_for_blocks(
        &self,
        number: u64,
        gap: &Range<u64>,
        asking: &mut Asking,
    ) -> Option<Vec<BlockDecisions>> {
        let (mut shortest, mut senders) = (Vec::<BlockDecisions>::new(), Vec::new());
        let take = |peer, offer| {
            let blocks = self.check_blocks(offer, gap)?;
            if ancestors(&blocks) <= USUAL_ANCESTORS * blocks.len() {
                return Some(blocks);
            }
            senders.push(peer);
            // A liar's proof of a block that another peer left out would have no rival.
            let rivals = mem::take(&mut shortest);
            shortest = if rivals.is_empty() {
                blocks
            } else {
                iter::zip(rivals, blocks).map(shorter).collect()
            };
            None
        };
        let short = self.ask(Want::Blocks(gap.clone()), asking, take).await;
        if short.is_some() || shortest.is_empty() {
            return short;
        }
        let is_best = senders.len() > FAULTS
            || (asking.patience == SLOW_PATIENCE
                && self.archived_by_peers(&senders, asking).await <= number);
        is_best.then_some(shortest)
    }

    /// The blocks of an offer, if they are true, and the first of those in the gap.
    fn check_blocks(&self, offer: Offer, gap: &Range<u64>) -> Option<Vec<BlockDecisions>> {
        let Offer::Blocks(blocks) = offer else { return None };
        let (mut batch, mut next) = (SignatureBatch::default(), gap.start);
        let is_next = |block: &BlockDecisions| {
            let numbers = block.numbers();
            let follows = numbers.start == next && !numbers.is_empty() && numbers.end <= gap.end;
            next = numbers.end;
            follows && block.check(self.network(), self.shard(), &mut batch).is_ok()
        };
        let are_true = !blocks.is_empty()
            && ancestors(&blocks) <= MAX_ANCESTORS
            && blocks.iter().all(is_next)
            && batch.verify(&mut self.rng());
        are_true.then_some(blocks)
    }

    /// Asks each peer in turn, until `take` makes something of an answer.
    async fn ask<T>(
        &self,
        want: Want,
        asking: &mut Asking,
        mut take: impl FnMut(u8, Offer) -> Option<T>,
    ) -> Option<T> {
        for _ in 0..REPLICAS {
            if asking.peer != self.0.setup.index {
                let began = self.now();
                let offer = match (self.ask_one(want.clone(), asking).await, &want) {
                    (Some(Offer::Piece(Some(first))), Want::Blocks(gap)) => {
                        let block = self.gather(*first, gap, asking).await;
                        block.map(|block| Offer::Blocks(vec![block]))
                    }
                    (offer, _) => offer,
                };
                if let Some(taken) = offer.and_then(|offer| take(asking.peer, offer)) {
                    // A liar could give one true block at a time, each as late as it dares.
                    asking.peer = (asking.peer + u8::from(self.now() - began > PATIENCE / 4))
                        % REPLICAS as u8;
                    return Some(taken);
                }
            }
            asking.pass_over();
        }
        None
    }

    /// Asks the peer whose turn it is.
    async fn ask_one(&self, want: Want, asking: &Asking) -> Option<Offer> {
        let (reply, answer) = oneshot::channel();
        *self.0.asked.lock() = Some((asking.peer, reply));
        _ = self.0.wants.unbounded_send((asking.peer, want));
        let (peer, window) = (self.shard().replica(asking.peer), &self.0.window);
        let asked = self.now();
        window.lock().asked(peer, asked);
        let since = *self.0.unanswered.lock().entry(asking.peer).or_insert(self.now());
        let patience = async {
            self.sleep(asking.patience.saturating_sub(self.now() - since).max(LEAST_PATIENCE))
                .await;
            let hold = window.lock().hold();
            if window.lock().is_arriving(peer, self.now()) {
                self.sleep(hold).await;
            }
        };
        let offer = tokio::select! {
            biased;
            offer = answer => offer.ok(),
            () = patience => None,
        };
        let was_arriving = window.lock().is_arriving(peer, self.now());
        if let Some(Offer::Blocks(_) | Offer::Piece(_)) = offer {
            window.lock().answered(peer, LONG_BYTES, self.now());
            if was_arriving {
                self.sleep(((self.now() - asked) * REST_FACTOR).min(PATIENCE * REST_FACTOR)).await;
            }
        } else {
            window.lock().give_up(self.now());
        }
        offer
    }

    /// Asks the same peer for the rest of a gap's first block, which is not checked.
    async fn gather(
        &self,
        mut piece: Piece,
        gap: &Range<u64>,
        asking: &Asking,
    ) -> Option<BlockDecisions> {
        let is_near =
            |it: &Finality| it.ancestors.len() <= MAX_ANCESTORS && it.header().decided <= gap.end;
        let outline = piece.outline.take().filter(|(finality, ..)| is_near(finality))?;
        let home = (self.network(), self.shard());
        let mut gathering =
            Gathering::new(outline, gap.start, asking.most_entries, home, &mut self.rng())?;
        loop {
            let is_last = !piece.is_full();
            gathering.add(piece, home)?;
            if is_last {
                return Some(gathering.block);
            }
            let want = Want::Piece(gap.start, gathering.progress());
            let Offer::Piece(next) = self.ask_one(want, asking).await? else { return None };
            piece = *next?;
        }
    }

    /// The segment with this decision, and how far to go for it on a peer's behalf.
    async fn segment_for_peer(&self, catalog: &Catalog, decision: u64) -> Option<(Summary, Reach)> {
        let has_it = |summary: &Summary| summary.decisions.contains(&decision);
        let mut walk = Walk::oldest_first(catalog, self.reach_for_peers(), has_it);
        let Step::Segment(summary, reach) = walk.next(self, has_it).await? else { return None };
        Some((summary, reach))
    }

    async fn piece(&self, catalog: &Catalog, first: u64, sent: Progress) -> Option<Box<Piece>> {
        let (summary, reach) = self.segment_for_peer(catalog, first).await?;
        let mut blocks = self.select_in_memory(&summary, |own, _| own.contains(&first)).blocks;
        if blocks.is_empty() {
            blocks = self.block_with(&summary, reach, first).await.into_iter().collect();
        }
        Some(Box::new(Piece::of(&blocks.first()?.contents, sent)))
    }

    async fn first_blocks(&self, catalog: &Catalog, numbers: Range<u64>) -> Offer {
        let Some((summary, reach)) = self.segment_for_peer(catalog, numbers.start).await else {
            return Offer::Blocks(Vec::new());
        };
        let is_wanted = |own: Range<u64>, _| overlap(&own, &numbers);
        let mut blocks = self.select_in_memory(&summary, is_wanted).blocks;
        if blocks.first().is_none_or(|first| first.contents.numbers().start != numbers.start) {
            blocks = self.select(&summary, reach, is_wanted).await.blocks;
        }
        if let Some(Block { contents: first, .. }) = blocks.first().map(Arc::as_ref)
            && first.numbers().start == numbers.start
            && is_long(first)
        {
            return Offer::Piece(Some(Box::new(Piece::of(first, Progress::default()))));
        }
        let (mut bytes, mut next) = (0, numbers.start);
        let fitting = blocks.into_iter().take_while(|block| {
            let fits = bytes < ANSWER_BYTES && block.contents.numbers().start == next;
            bytes += borsh::object_length(&block.contents).expect("counting cannot fail");
            next = block.contents.numbers().end;
            fits && !is_long(&block.contents)
        });
        Offer::Blocks(fitting.map(|block| Arc::unwrap_or_clone(block).contents).collect())
    }

    /// Only an index that the catalog names is looked for, so a liar cannot have a segment called spoiled.
    async fn index_for_peer(
        &self,
        catalog: &Catalog,
        carrier: u64,
        digest: Digest,
    ) -> Option<Arc<Index>> {
        let has_it = |summary: &&Summary| summary.segments.contains(&carrier);
        let mut summary = catalog.summaries().find(has_it)?.clone();
        loop {
            let index = self
                .index(summary.last_segment(), summary.index()?, self.reach_for_peers())
                .await?;
            if summary.index() == Some(digest) {
                return Some(index);
            }
            summary = index.0.iter().find(has_it)?.clone();
        }
    }
}

/// Of two copies of one block, that with the shorter proof.
fn shorter((one, other): (BlockDecisions, BlockDecisions)) -> BlockDecisions {
    if other.finality.ancestors.len() < one.finality.ancestors.len() { other } else { one }
}

/// How many headers their proofs have, besides those that are certified.
fn ancestors(blocks: &[BlockDecisions]) -> usize {
    blocks.iter().map(|block| block.finality.ancestors.len()).sum()
}
