//! History's answers, its retention, and its recovery from damage.

mod support;

use futures::FutureExt;
use proptest::{collection::vec, prelude::*, sample::Index};
use rand::seq::SliceRandom;
use support::{Driver, complete, poll, rng, stepped_disk};
use tallyport_protocol::{
    Amount, BlockDecisions, BlockEntries, Certified, CooperativeId, Decision, Digest, Finality,
    Header, Movement, Outcome, PackedExtract, RequestId, RequestKey, Side, encode,
};
use tallyport_store::{History, MAX_PAGES_PER_LOOKUP, MemoryDisk, StoreError};

const START_MS: u64 = 1_000_000;
const ID_LEAD_MS: u32 = 300;
const ROOMY: u64 = 1 << 30;
const TIGHT: u64 = 200_000;

/// A block every 100 ms, with these numbers of decisions. Ids are dated as late as the rules
/// allow, except that each block's last is ancient.
fn chain(sizes: impl IntoIterator<Item = usize>) -> Vec<BlockDecisions> {
    let (mut rng, mut decided) = (rng(0), 0);
    let blank: Certified = tallyport_protocol::decode_first(&mut &[0; 1024][..]).unwrap();
    let blocks = (0..).zip(sizes).map(|(height, size)| {
        let time_ms = START_MS + height * 100;
        let decisions = Vec::from_iter((1..=size).map(|nth| {
            let id_time_ms = if nth == size { 1 } else { time_ms + u64::from(ID_LEAD_MS) };
            let id = RequestId::new(id_time_ms, &mut rng);
            let key = RequestKey { submitter: CooperativeId(nth as u32 % 3), id };
            Decision { key, request: Digest::ZERO, outcome: Outcome::Committed, shards: 1 }
        }));
        decided += size as u64;
        let root = Decision::tree(&decisions).root();
        let header = Header { height, time_ms, decided, decisions: root, ..blank.header.clone() };
        let certified = Certified { header, ..blank.clone() };
        let finality = Finality { ancestors: Vec::new(), certified };
        BlockDecisions { finality, decisions, requests: Vec::new(), entries: Default::default() }
    });
    blocks.collect()
}

/// Blocks of one transfer each, which gives each of `cooperatives` this many entries.
fn payrolls(blocks: usize, cooperatives: u32, each: u64) -> Vec<BlockDecisions> {
    let (amount, balance) = (Amount(1), Amount(1));
    let movement = Movement {
        leg: 0,
        side: Side::Credit,
        member: 0,
        amount,
        balance,
        previous: Default::default(),
    };
    let mut blocks = chain(vec![1; blocks]);
    for (earlier, block) in (0..).zip(&mut blocks) {
        let extracts = (0..cooperatives).map(CooperativeId).map(|cooperative| PackedExtract {
            cooperative,
            first: earlier * each + 1,
            era: 0,
            movements: vec![(0, movement); each as usize],
        });
        let references = Default::default();
        block.entries = BlockEntries::new(extracts.collect(), references, &block.decisions);
        block.finality.certified.header.books = block.entries.roots.digest();
    }
    blocks
}

fn decided(blocks: &[BlockDecisions]) -> u64 {
    blocks.last().map_or(0, |block| block.finality.header().decided)
}

struct Store {
    disk: MemoryDisk,
    history: History,
    driver: Driver,
}

impl Store {
    fn open(disk: MemoryDisk, max_bytes: u64) -> Self {
        let (history, writer) =
            complete(History::open(disk.clone(), max_bytes, ID_LEAD_MS)).unwrap();
        Self { disk, history, driver: Driver(writer.run().boxed()) }
    }

    /// A history of these blocks, synced after every `per_sync`.
    fn of(blocks: &[BlockDecisions], per_sync: usize, max_bytes: u64) -> Self {
        let mut store = Self::open(stepped_disk(), max_bytes);
        for blocks in blocks.chunks(per_sync) {
            store.record(blocks);
            store.sync();
        }
        store
    }

    fn record(&self, blocks: &[BlockDecisions]) {
        blocks.iter().for_each(|block| self.history.record(block.clone()));
    }

    fn sync(&mut self) {
        self.driver.until(self.history.sync());
    }

    fn disk_bytes(&self) -> u64 {
        self.disk.files().iter().map(|(_, bytes)| bytes).sum()
    }

    /// The decisions that a lookup proves.
    fn lookup(&self, keys: impl IntoIterator<Item = RequestKey>) -> Vec<Decision> {
        let mut decisions = Vec::new();
        for (finality, proofs) in complete(self.history.lookup(Vec::from_iter(keys))).unwrap().found
        {
            for proof in proofs {
                proof.check(finality.header()).unwrap();
                decisions.push(proof.decision);
            }
        }
        decisions
    }

    /// Whether this block's first and last decisions are found. Finding one is finding both.
    fn has(&self, block: &BlockDecisions) -> bool {
        let mut ends = vec![block.decisions[0], *block.decisions.last().unwrap()];
        ends.dedup();
        let found = self.lookup(ends.iter().map(|decision| decision.key));
        assert!(found.is_empty() || found == ends);
        !found.is_empty()
    }

    /// How far cooperative 1's entries can be proved without a gap, beginning after this one.
    fn read_on(&self, mut cursor: u64) -> u64 {
        loop {
            let proofs = complete(self.history.extracts(CooperativeId(1), cursor + 1..u64::MAX));
            let before = cursor;
            for proof in proofs.unwrap() {
                proof.check().unwrap();
                for entry in proof.into_entries().filter(|entry| entry.number > before) {
                    cursor += 1;
                    assert_eq!((entry.number, entry.account.cooperative.0), (cursor, 1));
                }
            }
            if cursor == before {
                return cursor;
            }
        }
    }

    /// Asks a peer for what is missing, until nothing is.
    fn refill(&self, peer: &Self, decided: u64) {
        for _ in 0..=decided {
            let Some(gap) = self.history.missing(decided) else { return };
            self.record(&complete(peer.history.fetch(gap, 20_000)).unwrap());
        }
        panic!("refilling does not end");
    }
}

#[test]
fn a_decision_is_found_at_once_and_after_a_restart() {
    let blocks = chain([300; 200]);
    let mut store = Store::open(stepped_disk(), ROOMY);
    store.record(&blocks);
    assert!(blocks.iter().all(|block| store.has(block)));
    store.sync();
    let store = Store::open(store.disk.lose_power(&mut rng(1)), ROOMY);
    assert!(blocks.iter().all(|block| store.has(block)));
    assert_eq!(store.history.missing(decided(&blocks)), None);
}

#[test]
fn another_cooperatives_use_of_an_id_is_not_found() {
    let blocks = chain([5]);
    let key = RequestKey { submitter: CooperativeId(9), ..blocks[0].decisions[0].key };
    assert_eq!(Store::of(&blocks, 1, ROOMY).lookup([key]), []);
}

#[test]
fn repeats_and_empty_blocks_take_no_room() {
    let blocks = chain([10, 20]);
    let mut store = Store::of(&blocks, 2, ROOMY);
    let before = store.disk_bytes();
    store.record(&blocks);
    store.record(&chain([10, 20, 0]));
    store.sync();
    assert_eq!(store.disk_bytes(), before);
}

#[test]
fn recent_decisions_are_found_without_the_disk() {
    let blocks = chain([300; 200]);
    let store = Store::of(&blocks, 50, ROOMY);
    let _ = store.disk.crash();
    assert!(blocks[150..].iter().all(|block| store.has(block)));
    assert!(complete(store.history.lookup(vec![blocks[0].decisions[0].key])).is_err());
}

#[test]
fn ids_that_widen_every_page_do_not_hide_the_oldest() {
    let blocks = chain([50; 4 * MAX_PAGES_PER_LOOKUP]);
    let store = Store::open(Store::of(&blocks, 1, ROOMY).disk.crash(), ROOMY);
    assert!(store.has(&blocks[0]));
}

#[test]
fn one_lookup_searches_a_bounded_number_of_pages() {
    let blocks = chain([2; 2 * MAX_PAGES_PER_LOOKUP]);
    let found = Store::of(&blocks, 1, ROOMY).lookup(blocks.iter().map(|b| b.decisions[0].key));
    let newest = blocks.iter().rev().take(MAX_PAGES_PER_LOOKUP).map(|block| block.decisions[0]);
    assert_eq!(found, Vec::from_iter(newest));
}

#[test]
fn nothing_is_synced_until_asked() {
    let mut store = Store::open(stepped_disk(), ROOMY);
    store.record(&chain([300; 100]));
    store.driver.step(100);
    assert!(store.disk_bytes() > 1 << 20);
    assert_eq!(store.disk.syncs(), 0);
}

#[test]
fn opening_trusts_synced_pages_until_a_read_finds_the_damage() {
    let blocks = chain([100; 3]);
    let disk = Store::of(&blocks, 1, ROOMY).disk.crash();
    let (file, bytes) = disk.files().remove(0);
    disk.corrupt(&file, bytes / 2);
    let store = Store::open(disk, ROOMY);
    assert_eq!(store.history.missing(300), None);
    assert!(!store.has(&blocks[1]));
    assert_eq!(store.history.missing(300), Some(100..200));
}

#[test]
fn a_torn_page_stays_missing_after_later_syncs() {
    let blocks = chain([100; 4]);
    let disk = Store::of(&blocks[..2], 1, ROOMY).disk.crash();
    let (file, bytes) = disk.files().remove(0);
    disk.corrupt(&file, bytes - 1);
    let mut store = Store::open(disk, ROOMY);
    for block in blocks[2..].chunks(1) {
        store.record(block);
        store.sync();
    }
    assert_eq!(Store::open(store.disk.crash(), ROOMY).history.missing(400), Some(100..200));
}

#[test]
fn a_dropped_id_is_too_old_although_block_time_lagged_far_behind_it() {
    let mut blocks = chain([10; 300]);
    blocks.iter_mut().for_each(|block| block.finality.certified.header.time_ms -= START_MS);
    let store = Store::of(&blocks, 10, TIGHT);
    assert!(!store.has(&blocks[0]));
    for block in &blocks {
        assert_eq!(store.history.too_old(block.decisions[0].key.id), !store.has(block));
    }
}

#[test]
fn an_old_block_that_does_not_fit_evicts_nothing_newer() {
    let blocks = chain([10; 300]);
    let store = Store::open(stepped_disk(), TIGHT);
    let mut kept = 0;
    for block in blocks.iter().rev() {
        store.history.record(block.clone());
        kept += usize::from(store.has(block));
    }
    assert!((100..200).contains(&kept));
    assert!(blocks.iter().rev().take(kept).all(|block| store.has(block)));
}

#[test]
fn the_newest_gap_is_missing_first() {
    let blocks = chain([10; 5]);
    let store = Store::of(&[blocks[1].clone(), blocks[3].clone()], 1, ROOMY);
    let gaps = [50, 40, 25, 20, 0].map(|decided| store.history.missing(decided));
    assert_eq!(gaps, [Some(40..50), Some(20..30), Some(20..25), Some(0..10), None]);
}

#[test]
fn a_lower_cap_takes_effect_on_opening() {
    let blocks = chain([50; 200]);
    let mut store = Store::open(Store::of(&blocks, 10, 4 * TIGHT).disk.crash(), TIGHT);
    store.sync();
    assert!(store.disk_bytes() <= TIGHT && store.has(&blocks[199]));
}

#[test]
fn a_full_disk_stops_the_writer_and_no_sync_resolves() {
    let store = Store::open(stepped_disk(), ROOMY);
    store.disk.set_capacity(Some(100));
    store.record(&chain([10]));
    let mut sync = store.history.sync().boxed();
    assert!(matches!(complete(store.driver.0), StoreError::Full { .. }));
    assert_eq!(poll(&mut sync, 10), None);
}

#[test]
fn entries_are_read_up_to_a_gap_and_past_it_once_it_is_refilled() {
    let blocks = payrolls(300, 3, 10);
    let store = Store::of(&[&blocks[..100], &blocks[200..]].concat(), 7, ROOMY);
    assert_eq!(
        [0, 15, 1_000, 2_000].map(|after| store.read_on(after)),
        [1_000, 1_000, 1_000, 3_000]
    );
    assert_eq!(store.history.keeps_entries_after(CooperativeId(1), 3_000), 2_000);
    let mut store = Store::open(store.disk.crash(), ROOMY);
    store.refill(&Store::of(&blocks, 50, ROOMY), 300);
    assert_eq!(store.read_on(0), 3_000);
    store.sync();
    assert_eq!(Store::open(store.disk.crash(), ROOMY).read_on(0), 3_000);
}

#[test]
fn a_page_with_the_entries_of_very_many_cooperatives_opens_again() {
    let disk = Store::of(&payrolls(4, 1_000, 1), 2, ROOMY).disk.crash();
    assert_eq!(Store::open(disk, ROOMY).read_on(0), 4);
}

#[test]
fn a_history_full_of_payrolls_never_drops_most_of_its_entries_at_once() {
    let (mut store, mut latest) = (Store::open(stepped_disk(), TIGHT), 0);
    for block in payrolls(100, 2, 119).chunks(1) {
        store.record(block);
        store.sync();
        latest += 119;
        let kept_after = store.history.keeps_entries_after(CooperativeId(1), latest);
        assert!(store.disk_bytes() <= TIGHT && latest - kept_after >= latest.min(1_588));
        assert_eq!(store.read_on(kept_after), latest);
    }
    assert_eq!(store.read_on(0), 0);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn a_fetch_gives_the_newest_blocks_that_fit_whatever_their_order_on_disk(
        sizes in vec(1..50usize, 1..60),
        (start, end, max_bytes) in (0..500u64, 0..1_500u64, 0..60_000usize),
        seed: u64,
    ) {
        let blocks = chain(sizes);
        let mut shuffled = blocks.clone();
        shuffled.shuffle(&mut rng(seed));
        let (synced, unsynced) = shuffled.split_at(shuffled.len() * 3 / 4);
        let store = Store::of(synced, 4, ROOMY);
        store.record(unsynced);

        let (mut expected, mut bytes) = (Vec::new(), 0);
        for block in blocks.iter().rev() {
            let last = block.finality.header().decided;
            if (last - block.decisions.len() as u64..last).any(|n| (start..end).contains(&n)) {
                bytes += encode(block).len();
                if bytes <= max_bytes || expected.is_empty() {
                    expected.push(block.clone());
                }
            }
        }
        assert!(complete(store.history.fetch(start..end, max_bytes)).unwrap() == expected);
    }

    #[test]
    fn the_cap_holds_and_only_ids_called_too_old_are_dropped(
        sizes in vec(1..100usize, 150..200),
        per_sync in 1..40usize,
    ) {
        let blocks = chain(sizes);
        let store = Store::open(Store::of(&blocks, per_sync, TIGHT).disk.crash(), TIGHT);
        assert!((TIGHT * 8 / 10..=TIGHT).contains(&store.disk_bytes()));
        assert_eq!(store.history.missing(decided(&blocks)), None);
        let kept = blocks.iter().rev().take_while(|block| store.has(block)).count();
        for (age, block) in blocks.iter().rev().enumerate() {
            assert_eq!(store.has(block), age < kept);
            if block.decisions.len() > 1 {
                assert_eq!(store.history.too_old(block.decisions[0].key.id), age >= kept);
            }
        }
    }

    #[test]
    fn refilling_ends_and_never_evicts_anything_newer(
        sizes in vec(1..100usize, 150..200),
        (stale, live) in (0..60usize, 1..20usize),
    ) {
        let blocks = chain(sizes);
        let peer = Store::of(&blocks, 10, ROOMY);
        let mut store = Store::of(&blocks[..stale], 10, TIGHT);
        store.record(&blocks[blocks.len() - live..]);
        store.refill(&peer, decided(&blocks));
        store.sync();

        assert!(store.disk_bytes() <= TIGHT);
        let kept = blocks.iter().rev().take_while(|block| store.has(block));
        let kept_bytes: usize = kept.map(|block| encode(block).len()).sum();
        assert!(kept_bytes as u64 > TIGHT * 8 / 10);
        let is_known = |block| store.has(block) || store.history.too_old(block.decisions[0].key.id);
        assert!(blocks.iter().all(is_known));
    }

    #[test]
    fn recording_again_what_was_not_synced_mends_any_crash(
        rounds in vec((vec(1..2_000usize, 0..8), any::<[bool; 2]>(), 0..6usize), 1..8),
        seed: u64,
    ) {
        let blocks = chain(rounds.iter().flat_map(|(sizes, ..)| sizes.clone()));
        let (mut disk, mut rng) = (stepped_disk(), rng(seed));
        let (mut synced, mut recorded) = (0, 0);
        for (sizes, [syncs, power_fails], steps) in rounds {
            let mut store = Store::open(disk, ROOMY);
            recorded += sizes.len();
            store.record(&blocks[synced..recorded]);
            let sync = syncs.then(|| store.history.sync());
            store.driver.step(steps);
            if sync.and_then(FutureExt::now_or_never).is_some() {
                synced = recorded;
            }
            disk = if power_fails { store.disk.lose_power(&mut rng) } else { store.disk.crash() };
        }
        let store = Store::open(disk.lose_power(&mut rng), ROOMY);
        store.record(&blocks[synced..]);
        assert!(blocks.iter().all(|block| store.has(block)));
    }

    #[test]
    fn a_corrupt_byte_costs_a_refill_and_never_a_wrong_answer(
        sizes in vec(1..20usize, 1..40),
        places in vec(any::<(Index, Index)>(), 1..4),
    ) {
        let blocks = chain(sizes);
        let peer = Store::of(&blocks, 3, TIGHT);
        let disk = peer.disk.copy();
        for (file, offset) in places {
            let (name, len) = file.get(&disk.files()).clone();
            disk.corrupt(&name, offset.index(len as usize) as u64);
        }
        let mut store = Store::open(disk, TIGHT);
        blocks.iter().for_each(|block| _ = store.has(block));
        store.refill(&peer, decided(&blocks));
        store.sync();
        let store = Store::open(store.disk.crash(), TIGHT);
        assert!(blocks.iter().all(|block| store.has(block)));
        let mut fetched = complete(store.history.fetch(0..u64::MAX, usize::MAX)).unwrap();
        fetched.reverse();
        assert!(fetched == blocks);
    }
}
