//! The log's promises, one at a time.

mod support;

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::FutureExt;
use support::{Driver, complete, poll, rng, stepped_disk};
use tallyport_store::{
    Disk, Log, LogConfig, MemoryDisk, Position, SECTOR_BYTES, StoreError, Syncs,
};

const SECTOR: u64 = SECTOR_BYTES as u64;
const CONFIG: LogConfig =
    LogConfig { segment_bytes: 8 * SECTOR, spare_segments: 2, buffer_bytes: 64 << 10 };
const FIRST_SEGMENT: &str = "log-0000000000";
const SEAL: &str = "log.end";

struct Store {
    disk: MemoryDisk,
    log: Log,
    driver: Driver,
}

impl Store {
    fn create(disk: MemoryDisk) -> Self {
        let (log, writer) = complete(Log::create(disk.clone(), CONFIG)).unwrap();
        let mut driver = Driver(writer.run().boxed());
        driver.step(20);
        Self { disk, log, driver }
    }

    /// A log with the records `[0]`, `[1]` and so on, a sector each.
    fn counting_to(count: u8) -> Self {
        let mut store = Self::create(stepped_disk());
        (0..count).for_each(|number| _ = store.commit(&[number]));
        store.driver.step(20);
        store
    }

    fn commit(&mut self, record: &[u8]) -> Position {
        let position = self.log.append(record);
        self.driver.until(self.log.sync());
        position
    }

    fn read(&self, position: Position) -> Option<Bytes> {
        complete(self.log.read(position)).unwrap()
    }
}

/// The records, and the log unless it is damaged.
fn replay(disk: MemoryDisk) -> (Vec<Bytes>, Option<Store>) {
    let mut replay = complete(Log::open(disk.clone(), CONFIG)).unwrap().unwrap();
    let records = std::iter::from_fn(|| complete(replay.next()).unwrap());
    let records = records.map(|(_, record)| record).collect();
    let opened = complete(replay.finish()).unwrap();
    (records, opened.map(|(log, writer)| Store { disk, log, driver: Driver(writer.run().boxed()) }))
}

fn assert_damaged_after(count: u8, disk: MemoryDisk) {
    let (records, store) = replay(disk);
    assert_eq!(records.concat(), Vec::from_iter(0..count));
    assert!(store.is_none());
}

#[test]
fn an_empty_folder_has_no_log() {
    assert!(complete(Log::open(stepped_disk(), CONFIG)).unwrap().is_none());
}

#[test]
fn creating_a_log_discards_the_old_one_and_no_other_file() {
    let recreated = |steps| {
        let disk = Store::counting_to(30).disk.crash();
        complete(disk.replace("snapshot", Bytes::from_static(b"kept"))).unwrap();
        let mut store = Store::create(disk.clone());
        store.commit(b"new");
        store.driver.step(steps);
        disk
    };
    // Only the spare may come later than the sync. The old log must be gone by then.
    for steps in 0..20 {
        let disk = recreated(steps).lose_power(&mut rng(steps as u64));
        assert!(disk.files().iter().all(|(name, _)| name.as_str() < "log-0000000002"
            || name == "snapshot"
            || name == SEAL));
        assert_eq!(replay(disk).0, [&b"new"[..]]);
    }
    let disk = recreated(20);
    assert_eq!(replay(disk.crash()).0, [&b"new"[..]]);
    let disk = disk.crash();
    assert_eq!(
        disk.files().len(),
        5,
        "the layout, the seal, a segment, its spare and the snapshot"
    );
    assert_eq!(complete(disk.read("snapshot")).unwrap().unwrap(), &b"kept"[..]);
}

#[test]
fn a_new_log_takes_two_segments() {
    let disk = stepped_disk();
    let (log, writer) = complete(Log::create(disk.clone(), LogConfig::default())).unwrap();
    let mut driver = Driver(writer.run().boxed());
    log.append(b"genesis");
    driver.until(log.sync());
    driver.step(100);
    assert!(disk.files().iter().map(|(_, bytes)| bytes).sum::<u64>() < 9 << 20);
}

#[test]
fn syncs_share_a_write_and_one_with_nothing_new_is_free() {
    let mut store = Store::counting_to(1);
    let before = store.disk.syncs();
    let mut syncs = Vec::from_iter((0..5).map(|number| {
        store.log.append(&[number]);
        store.log.sync()
    }));
    store.driver.step(1);
    syncs.push(store.log.sync());
    store.driver.until(futures::future::join_all(syncs));
    assert_eq!(store.log.sync().now_or_never(), Some(()));
    store.driver.step(20);
    assert_eq!(store.disk.syncs(), before + 1);
}

#[test]
fn appends_wait_in_memory_until_the_buffer_is_full() {
    let mut store = Store::counting_to(1);
    let small = store.log.append(b"small");
    store.driver.step(100);
    assert!(store.log.backlog_bytes() > 0);
    assert_eq!(store.read(small).unwrap(), &b"small"[..]);
    store.log.append(&vec![1; CONFIG.buffer_bytes]);
    store.driver.step(100);
    assert_eq!(store.log.backlog_bytes(), 0);
    assert_eq!(store.read(small).unwrap(), &b"small"[..]);
    assert_eq!(store.read(store.log.end()), None);
}

#[test]
fn after_a_failed_sync_none_resolves() {
    let store = Store::counting_to(1);
    store.disk.fail_syncs(true);
    store.log.append(b"lost");
    let mut sync = store.log.sync().boxed();
    let error = complete(store.driver.0);
    assert!(error.to_string().contains(FIRST_SEGMENT), "{error}");
    store.disk.fail_syncs(false);
    assert_eq!(poll(&mut sync, 100), None);
    assert_eq!(poll(&mut store.log.sync().boxed(), 100), None);
}

#[test]
fn a_full_disk_is_said_to_be_full_and_loses_nothing() {
    let store = Store::counting_to(3);
    // Without direct I/O its replay would wait for room.
    store.disk.set_direct();
    store.disk.set_capacity(Some(3 * CONFIG.segment_bytes));
    store.log.append(&[1; 200_000]);
    assert!(complete(store.driver.0).to_string().ends_with("the disk is full"));
    let (records, store) = replay(store.disk.lose_power(&mut rng(0)));
    assert_eq!(records.concat(), [0, 1, 2]);
    assert!(store.is_some());
}

#[test]
fn a_bad_sector_before_a_later_write_is_damage() {
    for sector in 0..8 {
        let disk = Store::counting_to(9).disk.crash();
        disk.corrupt(FIRST_SEGMENT, u64::from(sector) * SECTOR + 1_000);
        assert_damaged_after(sector, disk.clone());
        assert_damaged_after(sector, disk);
    }
}

#[test]
fn a_missing_file_is_damage_even_the_first_or_the_last() {
    let cases = [("log", 0), (FIRST_SEGMENT, 0), ("log-0000000001", 8), ("log-0000000002", 16)];
    for (file, good) in cases {
        let disk = Store::counting_to(20).disk.crash();
        complete(disk.remove(file)).unwrap();
        assert_damaged_after(good, disk);
    }
}

#[test]
fn harm_to_the_last_write_is_damage_once_that_was_synced() {
    let garbled = Store::counting_to(6).disk.crash();
    let blank = garbled.copy();
    garbled.corrupt(FIRST_SEGMENT, 5 * SECTOR + 30);
    complete(blank.write_sectors(FIRST_SEGMENT, 5 * SECTOR, vec![0; SECTOR_BYTES].into())).unwrap();
    [garbled, blank].into_iter().for_each(|disk| assert_damaged_after(5, disk));
}

/// Release 0.2.0 wrote none.
#[test]
fn a_log_without_a_seal_opens_whole_and_gets_one() {
    let disk = Store::counting_to(6).disk.crash();
    complete(disk.remove(SEAL)).unwrap();
    let (records, store) = replay(disk);
    assert_eq!(records.len(), 6);
    let disk = store.unwrap().disk.crash();
    disk.corrupt(FIRST_SEGMENT, 5 * SECTOR);
    assert_damaged_after(5, disk);
}

#[test]
fn a_truncated_segment_is_damage() {
    let disk = Store::counting_to(6).disk.crash();
    let start = complete(disk.read_at(FIRST_SEGMENT, 0..2 * SECTOR)).unwrap();
    complete(disk.replace(FIRST_SEGMENT, start)).unwrap();
    assert_damaged_after(2, disk);
}

#[test]
fn a_record_that_rots_is_an_error_to_read() {
    let mut store = Store::counting_to(0);
    let position = store.commit(&[1; 10_000]);
    store.disk.corrupt(FIRST_SEGMENT, 9_000);
    assert!(matches!(complete(store.log.read(position)), Err(StoreError::Corrupt { .. })));
}

#[test]
fn what_lay_beyond_a_tear_never_comes_back() {
    let mut store = Store::counting_to(1);
    let seal = complete(store.disk.read(SEAL)).unwrap().unwrap();
    (0..8).for_each(|_| _ = store.log.append(&[9; 1_000]));
    store.commit(b"beyond");
    let disk = store.disk.crash();
    // A write that is torn has not been sealed.
    complete(disk.replace(SEAL, seal)).unwrap();
    disk.corrupt(FIRST_SEGMENT, SECTOR);
    let mut store = replay(disk).1.unwrap();
    store.commit(&[1]);
    assert_eq!(replay(store.disk.crash()).0.concat(), [0, 1]);
}

#[test]
fn what_replay_yielded_survives_a_power_cut() {
    for seed in 0..20 {
        // The write fills its segment, so nothing else that recovery does would sync that file.
        let store = Store::counting_to(7);
        store.disk.fail_syncs(true);
        store.log.append(&[7]);
        drop(store.log.sync());
        complete(store.driver.0);
        store.disk.fail_syncs(false);
        let (records, _) = replay(store.disk.crash());
        assert_eq!(records.len(), 8);
        assert_eq!(replay(store.disk.lose_power(&mut rng(seed))).0, records);
    }
}

#[test]
fn a_payload_made_of_real_sectors_is_only_a_payload() {
    let donor = Store::counting_to(8).disk;
    let sectors = complete(donor.read_at(FIRST_SEGMENT, 2 * SECTOR..6 * SECTOR)).unwrap();
    // Some shift would put the copies on sector boundaries, if payloads could lie there.
    for shift in 0..SECTOR_BYTES {
        let mut store = Store::counting_to(1);
        store.commit(&[&vec![0; shift], &sectors[..]].concat());
        let disk = store.disk.crash();
        complete(disk.remove(SEAL)).unwrap();
        disk.corrupt(FIRST_SEGMENT, SECTOR);
        let (records, store) = replay(disk);
        assert_eq!(records.concat(), [0]);
        assert!(store.is_some());
    }
}

#[test]
fn pruned_segments_are_reused_and_their_records_stay_gone() {
    let mut store = Store::counting_to(0);
    let mut positions = Vec::new();
    for number in 0..203 {
        positions.push(store.commit(&[number]));
        store.log.prune(positions[positions.len().saturating_sub(10)]);
    }
    store.driver.step(100);
    assert_eq!(store.read(positions[191]), None);
    assert!(
        store.disk.files().iter().all(|(name, _)| name.as_str() < "log-0000000006" || name == SEAL)
    );
    assert_eq!(replay(store.disk.crash()).0.concat(), Vec::from_iter(192..203));
}

#[test]
fn pruning_frees_all_but_the_spares() {
    let mut store = Store::counting_to(100);
    store.log.prune(store.log.end());
    store.driver.step(100);
    assert_eq!(store.disk.files().len(), 3 + CONFIG.spare_segments);
}

#[test]
fn nothing_is_pruned_before_what_replaces_it_is_durable() {
    for steps in 0..30 {
        let mut store = Store::counting_to(20);
        let before = store.log.end();
        store.log.append(&[99; 60_000]);
        store.log.prune(before);
        store.driver.step(steps);
        let (records, _) = replay(store.disk.lose_power(&mut rng(0)));
        assert!(records[0][0] == 0 || records.last().unwrap()[0] == 99);
    }
}

#[test]
fn many_records_are_read_together_whatever_their_size_order_or_durability() {
    let mut store = Store::create(stepped_disk());
    let sizes = [1, 9_000, 0, 300_000, 70, 200_000, 100_000, 5];
    let records =
        Vec::from_iter((0..).zip(sizes).map(|(byte, size)| Bytes::from(vec![byte; size])));
    let mut positions = Vec::from_iter(records[..7].iter().map(|record| store.commit(record)));
    positions.push(store.log.append(&records[7]));
    let log = store.log.clone();
    for order in [[0, 1, 2, 3, 4, 5, 6, 7], [7, 2, 1, 6, 0, 3, 5, 4]] {
        let read = complete(log.read_all(&order.map(|at| positions[at]))).unwrap();
        assert!(read == Some(order.map(|at| records[at].clone()).into()));
    }
    log.prune(positions[4]);
    store.commit(&[]);
    store.driver.step(200);
    assert_eq!(complete(log.read_all(&positions)).unwrap(), None);
}

#[test]
fn a_sync_is_timed_while_it_lasts_and_a_pause_is_not() {
    let (log, writer) = complete(Log::create(stepped_disk(), CONFIG)).unwrap();
    let (seconds, clock) = (Duration::from_secs, Arc::new(AtomicU64::new(10)));
    let shown = clock.clone();
    let mut driver = Driver(writer.timed_by(move || seconds(shown.load(Relaxed))).run().boxed());
    driver.step(20);
    assert_eq!(log.syncs(seconds(10)), Syncs::default());

    log.append(b"vote");
    let synced = log.sync();
    driver.step(1);
    assert_eq!(log.syncs(seconds(12)), Syncs { count: 0, time: seconds(2) });
    clock.store(13, Relaxed);
    driver.until(synced);
    assert_eq!(log.syncs(seconds(60)), Syncs { count: 1, time: seconds(3) });
}
