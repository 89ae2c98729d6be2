//! Disks that run out of room while the store is away.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, stream::BoxStream};
use tallyport_archive::{MemoryStore, Reply, Store, StoreFailure};
use tallyport_protocol::Outcome::Committed;
use tallyport_replica::Limits;
use tallyport_store::{Disk, MemoryDisk};
use tokio::time::sleep;

use crate::shard::{ALL, Shard};

const MIB: u64 = 1 << 20;

/// A queue that takes four of each second's payrolls. A disk of 2.5 MiB then holds the log and two
/// copies of the open segment, which is what a sync of the history needs.
const FOUR_PAYROLLS: u32 = 4_000;

/// A store that takes 20 ms over everything, and fails while it is away.
#[derive(Default)]
struct Remote {
    objects: MemoryStore,
    is_away: AtomicBool,
}

impl Remote {
    fn answer<T: 'static>(&self, reply: Reply<T>) -> Reply<T> {
        let is_away = self.is_away.load(Relaxed);
        let answer = async move {
            sleep(Duration::from_millis(20)).await;
            if is_away { Err(StoreFailure::Failed("it is away".to_owned())) } else { reply.await }
        };
        answer.boxed()
    }
}

impl Store for Remote {
    fn get_range(&self, name: &str, range: Range<u64>) -> Reply<Option<Bytes>> {
        self.answer(self.objects.get_range(name, range))
    }

    fn put(&self, name: &str, bytes: Bytes) -> Reply<()> {
        self.answer(self.objects.put(name, bytes))
    }

    fn delete(&self, name: &str) -> Reply<()> {
        self.answer(self.objects.delete(name))
    }

    fn list(&self, folder: &str) -> BoxStream<'static, Result<(String, u64), StoreFailure>> {
        self.objects.list(folder)
    }
}

/// A short log, and no file of a segment that the store has.
async fn small_shard() -> (Shard, Arc<Remote>) {
    small_shard_with(Limits::default().queue_weight).await
}

async fn small_shard_with(queue_weight: u32) -> (Shard, Arc<Remote>) {
    let limits = Limits {
        queue_weight,
        snapshot_interval_bytes: 256 << 10,
        log_segment_bytes: 64 << 10,
        history_bytes: 0,
        ..Limits::default()
    };
    let store = Arc::new(Remote::default());
    (Shard::with(0, limits, store.clone()).await, store)
}

fn used_bytes(disk: &MemoryDisk) -> u64 {
    disk.files().iter().map(|(_, bytes)| bytes).sum()
}

/// Each second, sends so many payrolls, and starts the replicas that have ended. Returns how many had.
///
/// The payrolls move no money, since most of their payees do not exist, and history keeps them whole.
async fn supervise(shard: &mut Shard, seconds: u32, payrolls: usize) -> usize {
    let mut stops = 0;
    for _ in 0..seconds {
        let date_ms = shard.wires.true_date_ms();
        let payrolls = Vec::from_iter((0..payrolls).map(|_| shard.transfer(date_ms, 999)));
        payrolls.into_iter().for_each(|it| shard.submit([it]));
        sleep(Duration::from_secs(1)).await;
        for index in ALL {
            if shard.has_stopped(index) {
                shard.restart(index).await;
                stops += 1;
            }
        }
    }
    stops
}

#[tokio::test(start_paused = true)]
async fn three_disks_that_filled_while_the_store_was_away_come_back_with_it() {
    assert_three_disks_come_back(FOUR_PAYROLLS, 5 * MIB / 2).await;
}

#[tokio::test(start_paused = true)]
async fn so_they_do_under_all_that_a_default_queue_takes() {
    assert_three_disks_come_back(Limits::default().queue_weight, 5 * MIB).await;
}

#[tokio::test(start_paused = true)]
async fn so_they_do_without_room_for_two_copies_of_the_open_segment() {
    assert_three_disks_come_back(Limits::default().queue_weight, 4 * MIB).await;
}

async fn assert_three_disks_come_back(queue_weight: u32, disk_bytes: u64) {
    let (mut shard, store) = small_shard_with(queue_weight).await;
    shard.disks[..3].iter().for_each(|disk| disk.set_size(disk_bytes));
    assert_eq!(supervise(&mut shard, 30, 10).await, 0, "they have room while the store is up");

    store.is_away.store(true, Relaxed);
    assert!(supervise(&mut shard, 120, 10).await > 0, "no disk has filled");
    store.is_away.store(false, Relaxed);
    let stops = supervise(&mut shard, 120, 0).await;
    let outcome = shard.pay().await;
    assert!(
        outcome == Some(Committed),
        "with the store back they stopped {stops} more times, and a payment ends in {outcome:?}"
    );
    for index in ALL {
        assert!(shard.status(index).await.voting, "replica {index} does not vote");
    }
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_ran_out_of_room_goes_on_once_its_disks_are_larger() {
    let (mut shard, store) = small_shard().await;
    store.is_away.store(true, Relaxed);
    supervise(&mut shard, 360, 10).await;
    // Something else takes most of the room, such as another replica of the machine.
    shard.disks.iter().for_each(|disk| disk.set_size(used_bytes(disk) + 3 * MIB / 2));
    assert_eq!(supervise(&mut shard, 30, 1).await, 0, "no disk is full");
    assert_eq!(shard.pay().await, None, "history has three quarters of each disk");

    shard.disks.iter().for_each(|disk| disk.set_size(1_024 * MIB));
    sleep(Duration::from_secs(30)).await;
    assert_eq!(shard.pay().await, Some(Committed), "30 s after each disk grew");
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_waits_for_room_without_restarting_and_needs_no_store_once_it_has_some() {
    for (queue_weight, disk_bytes) in
        [(FOUR_PAYROLLS, 5 * MIB / 2), (Limits::default().queue_weight, 5 * MIB)]
    {
        let (mut shard, store) = small_shard_with(queue_weight).await;
        shard.disks[0].set_size(disk_bytes);
        store.is_away.store(true, Relaxed);
        supervise(&mut shard, 120, 10).await;
        assert!((1..=2).contains(&supervise(&mut shard, 90, 0).await), "it tries once a minute");

        shard.disks[0].set_size(1_024 * MIB);
        supervise(&mut shard, 10, 0).await;
        assert!(shard.status(0).await.voting);
    }
}

/// Starts replica 0 again, on a disk that has no room for the first thing that it writes.
async fn start_without_room(shard: &mut Shard) {
    shard.disks[0].remove("identity").await.unwrap();
    shard.disks[0].set_size(used_bytes(&shard.disks[0]));
    shard.start(0);
}

/// The write that finds a disk full leaves such a file.
#[tokio::test(start_paused = true)]
async fn a_torn_file_does_not_hold_up_the_end_of_a_replica_whose_disk_is_full() {
    let (mut shard, _) = small_shard().await;
    shard.kill(0);
    shard.disks[0].write_at("history-000000000001", 0, Bytes::new()).await.unwrap();
    start_without_room(&mut shard).await;
    sleep(Duration::from_millis(100)).await;
    assert!(shard.has_stopped(0), "it waits, with nothing to upload");
    assert!(shard.last_words(0).await.ends_with("the disk is full"));
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_has_room_again_if_others_have_freed_it_and_not_for_its_own_uploads() {
    for is_freed in [true, false] {
        let (mut shard, store) = small_shard().await;
        store.is_away.store(true, Relaxed);
        supervise(&mut shard, 90, 10).await;
        shard.kill(0);
        start_without_room(&mut shard).await;
        sleep(Duration::from_millis(2_050)).await;
        assert!(!shard.has_stopped(0), "it waits for its store");

        let full_bytes = used_bytes(&shard.disks[0]);
        if is_freed {
            shard.disks[0].set_size(full_bytes + 2 * MIB);
            sleep(Duration::from_millis(200)).await;
            assert!(shard.has_stopped(0), "it still waits");
        }
        store.is_away.store(false, Relaxed);
        let said = shard.last_words(0).await;
        assert_eq!(said.ends_with("it has room again"), is_freed, "{said}");
        assert!(is_freed || used_bytes(&shard.disks[0]) + MIB < full_bytes, "it uploaded little");
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_disk_without_room_for_the_log_and_two_copies_of_the_open_segment_is_refused() {
    let (mut shard, _) = small_shard().await;
    shard.kill(0);
    shard.disks[0] = Arc::default();
    shard.disks[0].set_size(4 * MIB);
    shard.start(0);
    sleep(Duration::from_secs(1)).await;
    assert!(shard.has_stopped(0), "it runs until the disk is full");
    let said = shard.last_words(0).await;
    assert!(said.contains("two copies of the open segment"), "{said}");

    shard.disks[0].set_size(5 * MIB);
    shard.start(0);
    sleep(Duration::from_secs(10)).await;
    assert!(shard.status(0).await.voting);
}
