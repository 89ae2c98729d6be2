//! A fingerprint is found in the log that it was taken of, and in no other.

#[expect(dead_code, reason = "other suites use the rest")]
mod support;

use futures::FutureExt;
use support::{Driver, complete, stepped_disk};
use tallyport_store::{Fingerprint, Log, LogConfig, MemoryDisk, SECTOR_BYTES};

const CONFIG: LogConfig =
    LogConfig { segment_bytes: 4 * SECTOR_BYTES as u64, spare_segments: 2, buffer_bytes: 64 << 10 };

/// A log with a sector for each of these records, and its fingerprint after the tenth.
fn log_of(records: impl IntoIterator<Item = u8>, is_pruned: bool) -> (MemoryDisk, Fingerprint) {
    let (disk, mut fingerprint) = (stepped_disk(), Fingerprint::default());
    let (log, writer) = complete(Log::create(disk.clone(), CONFIG)).unwrap();
    let mut driver = Driver(writer.run().boxed());
    for (count, record) in (1..).zip(records) {
        let position = log.append(&[record]);
        driver.until(log.sync());
        if count == 10 {
            fingerprint = log.fingerprint();
            is_pruned.then(|| log.prune(position));
        }
    }
    driver.step(100);
    (disk, fingerprint)
}

fn is_found(fingerprint: &Fingerprint, disk: MemoryDisk) -> bool {
    let mut replay = complete(Log::open(disk, CONFIG)).unwrap().unwrap();
    replay.look_for(fingerprint.clone());
    while complete(replay.next()).unwrap().is_some() {}
    replay.has_found()
}

#[test]
fn it_is_found_in_a_log_that_has_since_grown_or_been_pruned() {
    for (length, is_pruned) in [(10, false), (15, false), (10, true), (15, true)] {
        let (disk, fingerprint) = log_of(0..length, is_pruned);
        assert!(is_found(&fingerprint, disk), "{length}, {is_pruned}");
    }
}

#[test]
fn it_is_not_found_in_a_shorter_log_or_in_one_with_any_other_record() {
    let (_, fingerprint) = log_of(0..10, false);
    assert!(!is_found(&fingerprint, log_of(0..9, false).0));
    for changed in 0..10 {
        let records = (0..12).map(|record| if record == changed { 99 } else { record });
        assert!(!is_found(&fingerprint, log_of(records, false).0), "record {changed}");
    }
}
