//! A store that is slow to take the backup or loses some of it, or that has forgeries where a start looks for later blocks.

use std::{
    ops::Range,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, TryFutureExt, future::ready, stream::BoxStream};
use rand::{SeedableRng, rngs::StdRng};
use tallyport_archive::{Archive, MemoryStore, Reply, Segment, Store, StoreFailure};
use tallyport_protocol::{Action, Outcome::Committed, catalog::SEGMENT_AGE_MS, encode};
use tallyport_replica::{Limits, backup::Findings};
use tokio::{runtime, time::sleep};

use crate::{
    shard::{ALL, Shard},
    wires::SHARD,
};

const MIB: usize = 1 << 20;

#[derive(Clone, Default)]
struct Watched {
    inner: MemoryStore,
    /// How long a snapshot takes to be read or deleted.
    snapshot_time: Duration,
    /// The most bytes that one read has given.
    longest_read: Arc<AtomicUsize>,
    /// Whether every read of a snapshot but the first is cut short.
    garbles: bool,
    snapshot_reads: Arc<AtomicUsize>,
    /// Whether every read of anything is, for now.
    garbles_all: Arc<AtomicBool>,
    /// Whether all that is written is zeroed, for now.
    spoils_writes: Arc<AtomicBool>,
    /// Whether a write of the head is lost, for now.
    loses_heads: Arc<AtomicBool>,
    /// Reads of this object break off.
    unreadable: Arc<OnceLock<String>>,
    /// Reads of this object are refused.
    refused: Arc<OnceLock<String>>,
    /// This object is listed, and gone when it is read.
    vanished: Arc<OnceLock<String>>,
    /// Whether the next snapshot is gone at once, and another of its block with a greater serial is there.
    overtakes: Arc<AtomicBool>,
    /// Whether every read fails, for now.
    is_down: Arc<AtomicBool>,
}

impl Watched {
    async fn shard(&self, round_trip_ms: u16) -> (Shard, Archive) {
        let shard = Shard::with(round_trip_ms, Limits::default(), Arc::new(self.clone())).await;
        let archive = Archive::new(shard.store.clone(), shard.wires.network.clone(), SHARD);
        (shard, archive)
    }

    /// A shard that has stalled at the block of its only snapshot, and that block's height.
    async fn stalled_shard(&self) -> (Shard, Archive, u64) {
        let (mut shard, archive) = self.shard(20).await;
        assert_eq!(shard.pay().await, Some(Committed));
        shard.wires.tap(|_, _, _, _| false);
        sleep(Duration::from_secs(30)).await;
        self.inner.objects().clear();
        sleep(Duration::from_secs(30)).await;
        let height = self.rebuilt(&archive).await.unwrap();
        (shard, archive, height)
    }

    /// The height that its objects lead to, however badly it reads them.
    async fn rebuilt(&self, archive: &Archive) -> Option<u64> {
        let inner = Archive::new(Arc::new(self.inner.clone()), archive.network().clone(), SHARD);
        let findings = Findings::of(&[inner], &mut StdRng::seed_from_u64(0)).await.unwrap();
        findings.rebuilt.map(|it| it.ledger.header().height)
    }

    fn has(&self, part: &str) -> bool {
        self.inner.objects().keys().any(|name| name.contains(part))
    }
}

impl Store for Watched {
    fn get_range(&self, name: &str, range: Range<u64>) -> Reply<Option<Bytes>> {
        let is = |object: &OnceLock<String>| object.get().is_some_and(|it| it == name);
        if self.is_down.load(Relaxed) || is(&self.refused) {
            return ready(Err(StoreFailure::Failed("403".to_owned()))).boxed();
        } else if is(&self.unreadable) {
            return ready(Err(StoreFailure::BrokenOff(name.to_owned()))).boxed();
        } else if is(&self.vanished) {
            return ready(Ok(None)).boxed();
        }
        let is_garbled = self.garbles
            && name.contains("snapshot")
            && self.snapshot_reads.fetch_add(1, Relaxed) > 0;
        let range = if is_garbled || self.garbles_all.load(Relaxed) { 0..1 } else { range };
        let (read, longest) = (self.inner.get_range(name, range), self.longest_read.clone());
        let time = if name.contains("snapshot") { self.snapshot_time } else { Duration::ZERO };
        let note = move |bytes: &Option<Bytes>| {
            longest.fetch_max(bytes.as_ref().map_or(0, Bytes::len), Relaxed);
        };
        sleep(time).then(|()| read).inspect_ok(note).boxed()
    }

    fn put(&self, name: &str, bytes: Bytes) -> Reply<()> {
        if self.loses_heads.load(Relaxed) && name.ends_with("head") {
            return ready(Ok(())).boxed();
        }
        if name.contains("snapshot") && self.overtakes.swap(false, Relaxed) {
            return self.inner.put(&name.replace("snapshot-0", "snapshot-1"), bytes);
        }
        let is_spoiled = self.spoils_writes.load(Relaxed);
        self.inner.put(name, if is_spoiled { vec![0; bytes.len()].into() } else { bytes })
    }

    fn delete(&self, name: &str) -> Reply<()> {
        let delete = self.inner.delete(name);
        sleep(self.snapshot_time).then(|()| delete).boxed()
    }

    fn list(&self, folder: &str) -> BoxStream<'static, Result<(String, u64), StoreFailure>> {
        self.inner.list(folder)
    }
}

/// Their turns overlap, and each has its own certificate for the shard's last block.
#[tokio::test(start_paused = true)]
async fn replicas_that_save_the_same_snapshot_do_not_delete_it_for_each_other() {
    let store = Watched { snapshot_time: Duration::from_millis(2_500), ..Watched::default() };
    let (mut shard, _) = store.shard(20).await;
    assert_eq!(shard.pay().await, Some(Committed));
    shard.wires.tap(|_, _, _, _| false);
    sleep(Duration::from_secs(30)).await;
    // Each time another replica is the first to find the store empty.
    for _ in 0..14 {
        store.inner.objects().clear();
        sleep(Duration::from_secs(61)).await;
        assert!(store.has("head") && store.has("snapshot"), "{:?}", store.inner.objects().keys());
    }
}

#[tokio::test(start_paused = true)]
async fn nor_does_one_that_cannot_read_back_what_a_head_rests_on() {
    let snapshot_time = Duration::from_millis(2_500);
    let store = Watched { snapshot_time, garbles: true, ..Watched::default() };
    let (mut shard, _) = store.shard(20).await;
    assert_eq!(shard.pay().await, Some(Committed));
    shard.wires.tap(|_, _, _, _| false);
    sleep(Duration::from_secs(30)).await;
    store.inner.objects().clear();
    store.snapshot_reads.store(0, Relaxed);
    for _ in 0..1_200 {
        sleep(Duration::from_millis(100)).await;
        assert!(store.has("snapshot") || !store.has("head"), "a head rests on nothing");
    }
    assert!(store.has("head"));
}

/// The shard has stalled at the block of its only snapshot.
#[tokio::test(start_paused = true)]
async fn nor_does_one_that_cannot_read_the_head_either() {
    let store = Watched::default();
    let (mut shard, _) = store.shard(20).await;
    assert_eq!(shard.pay().await, Some(Committed));
    shard.wires.tap(|_, _, _, _| false);
    sleep(Duration::from_secs(30)).await;
    store.inner.objects().clear();
    sleep(Duration::from_secs(30)).await;
    assert!(store.has("snapshot"));
    store.garbles_all.store(true, Relaxed);
    sleep(Duration::from_secs(15)).await;
    assert!(store.has("snapshot"), "the only snapshot has been deleted");
}

#[tokio::test(start_paused = true)]
async fn a_store_that_spoils_writes_keeps_its_only_snapshot_and_does_not_grow() {
    for garbles_reads in [false, true] {
        let store = Watched::default();
        let (_shard, archive, height) = store.stalled_shard().await;
        store.inner.objects().insert(archive.name("backup/head"), vec![0; 9].into());
        let before = store.inner.objects().len();
        store.spoils_writes.store(true, Relaxed);
        store.garbles_all.store(garbles_reads, Relaxed);
        sleep(Duration::from_millis(70_500)).await;
        assert_eq!(store.rebuilt(&archive).await, Some(height));
        assert!(store.inner.objects().len() <= before + 1, "{:?}", store.inner.objects().keys());
    }
}

/// The head stays behind, so each turn has the same blocks to ship.
#[tokio::test(start_paused = true)]
async fn nor_does_it_lose_a_log_upload_that_is_due_again() {
    let store = Watched::default();
    let (mut shard, archive) = store.shard(0).await;
    sleep(Duration::from_secs(10)).await;
    store.loses_heads.store(true, Relaxed);
    assert_eq!(shard.pay().await, Some(Committed));
    shard.wires.tap(|_, _, _, _| false);
    sleep(Duration::from_secs(15)).await;
    let (height, before) = (store.rebuilt(&archive).await, store.inner.objects().clone());
    store.spoils_writes.store(true, Relaxed);
    sleep(Duration::from_secs(15)).await;
    assert_eq!(store.rebuilt(&archive).await, height);
    let is_log_upload = |name: &&String| name.contains("blocks");
    assert!(
        store.inner.objects().keys().filter(is_log_upload).eq(before.keys().filter(is_log_upload))
    );
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_is_left_alone_until_it_cannot_be_read() {
    let store = Watched::default();
    let (_shard, ..) = store.stalled_shard().await;
    let snapshots = || {
        Vec::from_iter(store.inner.objects().keys().filter(|it| it.contains("snapshot")).cloned())
    };
    let before = snapshots();
    sleep(Duration::from_secs(130)).await;
    assert_eq!((snapshots(), before.len()), (before.clone(), 1));
    store.unreadable.set(before[0].clone()).unwrap();
    sleep(Duration::from_secs(100)).await;
    assert!(snapshots().len() == 1 && snapshots() != before, "{:?}", snapshots());
}

#[tokio::test(start_paused = true)]
async fn one_that_is_refused_is_counted_and_neither_that_nor_one_that_has_just_gone_is_replaced() {
    for is_refused in [true, false] {
        let store = Watched::default();
        let (shard, ..) = store.stalled_shard().await;
        let before = store.inner.objects().clone();
        let snapshot = before.keys().find(|it| it.contains("snapshot")).unwrap().clone();
        if is_refused { &store.refused } else { &store.vanished }.set(snapshot).unwrap();
        sleep(Duration::from_secs(200)).await;
        assert_eq!(*store.inner.objects(), before);
        assert_eq!(shard.gauges(0).await.failures > 0, is_refused);
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_names_its_format_and_one_of_a_later_format_is_left_alone() {
    let store = Watched::default();
    let (shard, archive, _) = store.stalled_shard().await;
    assert!(store.has("backup/format-4"));
    store.inner.objects().insert(archive.name("backup/format-5"), Bytes::new());
    store.inner.objects().values_mut().for_each(|bytes| *bytes = "tallyport segment 5\n".into());
    let is_its_own = |name: &String, _: &mut Bytes| !name.contains("verified");
    store.inner.objects().retain(is_its_own);
    let before = store.inner.objects().clone();
    sleep(Duration::from_secs(200)).await;
    store.inner.objects().retain(is_its_own);
    assert_eq!(*store.inner.objects(), before);
    assert!(shard.gauges(0).await.failures > 0);
}

#[tokio::test(start_paused = true)]
async fn a_turn_whose_snapshot_another_replica_has_made_needless_raises_no_alarm() {
    let store = Watched::default();
    let (shard, archive, height) = store.stalled_shard().await;
    store.inner.objects().clear();
    store.overtakes.store(true, Relaxed);
    sleep(Duration::from_secs(15)).await;
    assert!(store.has("head") && !store.overtakes.load(Relaxed));
    assert_eq!(store.rebuilt(&archive).await, Some(height));
    for index in ALL {
        assert_eq!(shard.gauges(index).await.failures, 0);
    }
}

/// A garbled head has each replica plan another turn in between.
#[tokio::test(start_paused = true)]
async fn a_log_upload_that_is_due_again_some_turns_later_is_not_written_over() {
    let store = Watched::default();
    let (mut shard, archive) = store.shard(0).await;
    sleep(Duration::from_secs(10)).await;
    store.loses_heads.store(true, Relaxed);
    assert_eq!(shard.pay().await, Some(Committed));
    shard.wires.tap(|_, _, _, _| false);
    sleep(Duration::from_secs(15)).await;
    let height = store.rebuilt(&archive).await;
    store.spoils_writes.store(true, Relaxed);
    for garbles in [true, false] {
        store.garbles_all.store(garbles, Relaxed);
        sleep(Duration::from_secs(15)).await;
    }
    assert_eq!(store.rebuilt(&archive).await, height);
}

/// The store is that replica's alone, so no other saves a snapshot for it.
#[tokio::test(start_paused = true)]
async fn a_replica_replaces_its_own_snapshot_that_cannot_be_read() {
    let store = Watched::default();
    let (mut shard, ..) = store.stalled_shard().await;
    ALL.skip(1).for_each(|index| shard.kill(index));
    store.inner.objects().clear();
    sleep(Duration::from_secs(15)).await;
    let snapshot = || store.inner.objects().keys().find(|it| it.contains("snapshot")).cloned();
    let unreadable = snapshot().unwrap();
    store.unreadable.set(unreadable.clone()).unwrap();
    sleep(Duration::from_secs(120)).await;
    assert!(snapshot().is_some_and(|it| it != unreadable), "{:?}", store.inner.objects().keys());
}

/// The store is down for a turn in each minute, and a pass takes longer than that.
#[tokio::test(start_paused = true)]
async fn a_scrub_goes_on_where_an_outage_stopped_it() {
    let store = Watched::default();
    let (mut shard, archive) = store.shard(0).await;
    let log_uploads =
        || Vec::from_iter(store.inner.objects().keys().filter(|it| it.contains("blocks")).cloned());
    while log_uploads().len() < 100 {
        assert_eq!(shard.pay().await, Some(Committed));
        sleep(Duration::from_secs(1)).await;
    }
    shard.wires.tap(|_, _, _, _| false);
    sleep(Duration::from_secs(15)).await;
    let height = store.rebuilt(&archive).await;
    for minute in 0..8 {
        for (is_down, seconds) in [(true, 8), (false, 52)] {
            store.is_down.store(is_down, Relaxed);
            sleep(Duration::from_secs(seconds)).await;
        }
        if minute == 0 {
            let spoiled = log_uploads().swap_remove(95);
            store.inner.objects().insert(spoiled, vec![0; 9].into());
        }
    }
    assert_eq!(store.rebuilt(&archive).await, height);
}

/// Its name and its length stay.
#[tokio::test(start_paused = true)]
async fn a_backup_with_a_spoiled_object_is_whole_again_within_two_minutes() {
    let mut broken = Vec::new();
    for spoiled in ["snapshot", "blocks"] {
        let store = Watched::default();
        let (mut shard, archive) = store.shard(0).await;
        assert_eq!(shard.pay().await, Some(Committed));
        sleep(Duration::from_secs(10)).await;
        shard.wires.tap(|_, _, _, _| false);
        let height = shard.status(0).await.tip.unwrap().header.height;
        if let Some((_, bytes)) = store.inner.objects().iter_mut().find(|it| it.0.contains(spoiled))
        {
            *bytes = vec![0; bytes.len()].into();
        }

        sleep(Duration::from_secs(120)).await;
        let findings = Findings::of(&[archive], &mut StdRng::seed_from_u64(0)).await.unwrap();
        let reached = findings.rebuilt.map(|it| it.ledger.header().height);
        broken.extend((reached < Some(height)).then_some((spoiled, reached, height)));
    }
    assert_eq!(broken, []);
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_loses_an_object_is_whole_again_within_two_minutes() {
    for (lost, is_stalled) in [("snapshot", false), ("blocks", false), ("snapshot", true)] {
        let store = Watched::default();
        let (mut shard, archive) = store.shard(0).await;
        assert_eq!(shard.pay().await, Some(Committed));
        shard.wires.tap(move |_, _, _, _| !is_stalled);
        sleep(Duration::from_secs(10)).await;
        let height = shard.status(0).await.tip.unwrap().header.height;
        store.inner.objects().retain(|name, _| !name.contains(lost));

        sleep(Duration::from_secs(120)).await;
        let findings = Findings::of(&[archive], &mut StdRng::seed_from_u64(0)).await.unwrap();
        let reached = findings.rebuilt.map(|it| it.ledger.header().height);
        assert!(reached >= Some(height), "without its {lost} it reaches {reached:?} of {height}");
    }
}

/// With two peers down nothing becomes final without it, so it must hear its store before it votes.
async fn restart_when_needed(shard: &mut Shard) {
    ALL.take(2).for_each(|index| shard.kill(index));
    shard.restart(6).await;
    assert_eq!(shard.pay().await, Some(Committed));
}

#[tokio::test(start_paused = true)]
async fn a_start_never_holds_all_of_a_forged_log_upload() {
    let store = Watched::default();
    let (mut shard, archive) = store.shard(0).await;
    let forged = encode(&vec![(vec![0_u8; MIB], false); 64]);
    let name = archive.name("backup/blocks-000000000001-999999999999");
    archive.store().put(&name, forged.into()).await.unwrap();
    restart_when_needed(&mut shard).await;
    let longest = store.longest_read.load(Relaxed);
    assert!((MIB..8 * MIB).contains(&longest), "it read {longest} bytes at once");
}

#[test]
fn nor_does_it_decode_the_records_of_a_forged_segment() {
    let runtime = runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    let (runtime, store) = (runtime.unwrap(), Watched::default());
    let (mut shard, stored) = runtime.block_on(async {
        let (mut shard, archive) = store.shard(0).await;
        assert_eq!(shard.pay().await, Some(Committed));
        sleep(Duration::from_millis(SEGMENT_AGE_MS + 5_000)).await;
        let segment = archive.get(0).await.unwrap();
        let mut block = segment.blocks(archive.network(), |_, _| true).unwrap().remove(0);
        let mut hollow = block.requests[0].clone();
        let Action::Transfer(transfer) = &mut hollow.request.action else { unreachable!() };
        (transfer.debits, transfer.credits) = Default::default();
        hollow.signatures = Vec::new();
        block.decisions.extend(vec![block.decisions[0]; 200_000]);
        block.requests.extend(vec![hollow; 200_000]);
        block.finality.certified.header.decided += 200_000;
        let forged = Segment::build(archive.network(), 1, &[block], &[]);
        archive.put(&forged).await.unwrap();
        (shard, forged.bytes().len())
    });
    let restart = || runtime.block_on(restart_when_needed(&mut shard));
    let taken = allocation_counter::measure(restart).bytes_max as usize;
    assert_eq!(store.longest_read.load(Relaxed), stored);
    assert!(taken < 4 * stored, "an object of {stored} bytes took {taken}");
}
