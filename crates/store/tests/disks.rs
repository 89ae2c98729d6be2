//! The real disk, and the memory disk's likeness to it.

use std::collections::BTreeSet;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyport_store::{Disk, FileDisk, Log, LogConfig, MemoryDisk, SECTOR_BYTES, StoreError};

async fn keeps_the_contract(disk: impl Disk) -> Result<(), StoreError> {
    assert_eq!(disk.read("a").await?, None);
    assert_eq!(disk.read_at("a", 0..9).await?, "");
    disk.remove("a").await?;

    disk.replace("a", "a longer first".into()).await?;
    disk.replace("a", "second".into()).await?;
    assert_eq!(disk.read("a").await?.unwrap(), "second");

    disk.write_at("b", 0, "hello".into()).await?;
    disk.write_at("b", 4, "!!".into()).await?;
    disk.sync("b").await?;
    assert_eq!(disk.read_at("b", 2..99).await?, "ll!!");
    assert_eq!(disk.read_at("b", 50..99).await?, "");

    let sector = SECTOR_BYTES as u64;
    // Each round writes to a new file under the old name.
    for round in 1..=3 {
        match round {
            2 => disk.remove("c").await?,
            _ => disk.replace("c", "old".into()).await?,
        }
        disk.allocate("c", 2 * sector).await?;
        disk.write_sectors("c", sector, vec![round; SECTOR_BYTES].into()).await?;
        let expected = [[0; SECTOR_BYTES], [round; SECTOR_BYTES]].concat();
        assert_eq!(disk.read_sectors("c", 0..3 * sector).await?, expected);
    }

    disk.remove("a").await?;
    assert_eq!(disk.list().await?, [("b".to_owned(), 6), ("c".to_owned(), 2 * sector)]);
    Ok(())
}

#[tokio::test]
async fn both_disks_keep_one_contract() {
    let folder = tempfile::tempdir().unwrap();
    keeps_the_contract(FileDisk::open(folder.path().join("new/data")).unwrap()).await.unwrap();
    keeps_the_contract(MemoryDisk::new()).await.unwrap();
}

/// The real disk writes zeros ahead, so the later of these writes come up to sectors that are in use.
#[tokio::test]
async fn a_write_of_sectors_changes_no_others_and_not_the_length() -> Result<(), StoreError> {
    let folder = tempfile::tempdir().unwrap();
    let (disk, mut expected) = (FileDisk::open(folder.path())?, vec![0; 300 * SECTOR_BYTES]);
    disk.allocate("file", expected.len() as u64).await?;
    for (fill, sector) in (1..).zip([298, 290, 100, 101, 99, 0, 1, 70, 200]) {
        let (offset, bytes) = (sector * SECTOR_BYTES, vec![fill; SECTOR_BYTES]);
        expected[offset..][..SECTOR_BYTES].copy_from_slice(&bytes);
        disk.write_sectors("file", offset as u64, bytes.into()).await?;
        assert!(disk.read_sectors("file", 0..u64::MAX).await? == expected, "after sector {sector}");
    }
    Ok(())
}

#[test]
fn a_second_user_of_a_folder_is_refused_and_changes_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let first = FileDisk::open(folder.path()).unwrap();
    let unfinished = folder.path().join("snapshot.partial");
    std::fs::write(&unfinished, "half").unwrap();

    let error = FileDisk::open(folder.path()).unwrap_err().to_string();
    assert_eq!(error, format!("{} is in use by another process", folder.path().display()));
    assert!(unfinished.exists());

    drop(first);
    FileDisk::open(folder.path()).unwrap();
    assert!(!unfinished.exists());
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_really_full_disk_is_said_to_be_full() {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("full");
    std::os::unix::fs::symlink("/dev/full", &file).unwrap();
    let write = FileDisk::open(folder.path()).unwrap().write_at("full", 0, "x".into());
    let expected = format!("cannot write {}: the disk is full", file.display());
    assert_eq!(write.await.unwrap_err().to_string(), expected);
}

/// The device refuses direct I/O, as some file systems do. That it is full can only be learnt by a
/// write that has reached it.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_file_that_refuses_direct_io_is_read_and_written_without() {
    use std::os::unix::fs::{OpenOptionsExt, symlink};

    let (folder, sector) = (tempfile::tempdir().unwrap(), SECTOR_BYTES as u64);
    let (file, direct) = (folder.path().join("log"), rustix::fs::OFlags::DIRECT.bits());
    symlink("/dev/full", &file).unwrap();
    let refusal = std::fs::File::options().read(true).custom_flags(direct.cast_signed()).open(file);
    assert_eq!(refusal.unwrap_err().kind(), std::io::ErrorKind::InvalidInput);

    let disk = FileDisk::open(folder.path()).unwrap();
    assert!(!disk.is_direct("log").await.unwrap());
    assert_eq!(disk.read_sectors("log", 0..sector).await.unwrap(), "");
    let error = disk.write_sectors("log", 0, vec![1; SECTOR_BYTES].into()).await.unwrap_err();
    assert!(error.to_string().ends_with("the disk is full"), "{error}");
}

#[tokio::test]
async fn a_log_in_real_files_keeps_records_of_every_size() {
    let folder = tempfile::tempdir().unwrap();
    let disk = FileDisk::open(folder.path()).unwrap();
    let (log, writer) = Log::create(disk.clone(), LogConfig::default()).await.unwrap();
    let writer = tokio::spawn(writer.run());
    let (mut rng, mut records) = (ChaCha8Rng::seed_from_u64(0), Vec::new());
    for size in [30, 20_000, 16 << 20, 0, 100] {
        let mut record = vec![0; size];
        rng.fill_bytes(&mut record);
        let (position, record) = (log.append(&record), Bytes::from(record));
        log.sync().await;
        assert!(log.read(position).await.unwrap().unwrap() == record);
        records.push((position, record));
    }
    writer.abort();

    let mut replay = Log::open(disk, LogConfig::default()).await.unwrap().unwrap();
    for record in records {
        assert!(replay.next().await.unwrap().unwrap() == record);
    }
    assert_eq!(replay.next().await.unwrap(), None);
    assert!(replay.finish().await.unwrap().is_some());
}

#[tokio::test]
async fn a_power_cut_keeps_drops_or_tears_only_what_was_not_synced() {
    let original = MemoryDisk::new();
    original.replace("file", vec![1; 20_000].into()).await.unwrap();
    original.write_at("file", 10_000, vec![2; 10_000].into()).await.unwrap();
    let mut fates = BTreeSet::new();
    for seed in 0..50 {
        let old = original.copy();
        let new = old.lose_power(&mut ChaCha8Rng::seed_from_u64(seed));
        assert!(old.read("file").await.is_err());
        let bytes = new.read("file").await.unwrap().unwrap();
        assert_eq!(bytes[..10_000], [1; 10_000]);
        fates.insert(BTreeSet::from_iter(bytes.slice(10_000..)));
    }
    assert_eq!(fates, BTreeSet::from([[1].into(), [1, 2].into(), [2].into()]));
}

#[tokio::test]
async fn a_log_cut_off_inside_a_sector_is_damaged_and_not_an_error() {
    let folder = tempfile::tempdir().unwrap();
    let disk = FileDisk::open(folder.path()).unwrap();
    let (log, writer) = Log::create(disk.clone(), LogConfig::default()).await.unwrap();
    let writer = tokio::spawn(writer.run());
    for _ in 0..4 {
        log.append(b"a vote");
        log.sync().await;
    }
    writer.abort();

    let first = std::fs::File::options().write(true).open(folder.path().join("log-0000000000"));
    first.unwrap().set_len(5_000).unwrap();
    let replay = Log::open(disk, LogConfig::default()).await.unwrap().unwrap();
    assert!(replay.finish().await.unwrap().is_none());
}

#[tokio::test]
async fn a_large_file_takes_less_room_and_is_read_whether_it_is_compressed_plain_or_cut_short() {
    let folder = tempfile::tempdir().unwrap();
    let (disk, path) = (FileDisk::open(folder.path()).unwrap(), folder.path().join("large"));
    let contents = Bytes::from_iter((0..300_000_u64).flat_map(|n| (n / 8).to_le_bytes()));
    disk.replace("large", contents.clone()).await.unwrap();
    let kept = std::fs::read(&path).unwrap();
    assert!(kept.len() < contents.len() / 2, "{} bytes", kept.len());
    for (on_disk, is_whole) in [(&kept[..], true), (&contents, true), (&kept[..1_000], false)] {
        std::fs::write(&path, on_disk).unwrap();
        assert_eq!(disk.read("large").await.unwrap().unwrap() == contents, is_whole);
    }
}

#[tokio::test]
async fn a_short_file_does_not_expand_without_bound_and_a_huge_plain_one_is_still_read() {
    let folder = tempfile::tempdir().unwrap();
    let (disk, path) = (FileDisk::open(folder.path()).unwrap(), folder.path().join("large"));
    disk.replace("large", vec![0; 64 << 20].into()).await.unwrap();
    // Compressed frames that follow each other expand as one.
    let bomb = std::fs::read(&path).unwrap().repeat(16);
    std::fs::write(&path, &bomb).unwrap();
    assert_eq!(disk.read("large").await.unwrap().unwrap().len(), bomb.len());

    let huge = Bytes::from(vec![0; 260 << 20]);
    disk.replace("large", huge.clone()).await.unwrap();
    assert!(disk.read("large").await.unwrap().unwrap() == huge);
}

#[tokio::test]
async fn a_real_file_is_renewed_without_a_write_to_its_old_sectors() {
    let folder = tempfile::tempdir().unwrap();
    let disk = FileDisk::open(folder.path()).unwrap();
    let sector = |byte| Bytes::from(vec![byte; SECTOR_BYTES]);
    disk.allocate("file", 4 << 20).await.unwrap();
    disk.write_sectors("file", 0, sector(1)).await.unwrap();
    let old = std::fs::File::open(folder.path().join("file")).unwrap();
    old.set_modified(std::time::UNIX_EPOCH).unwrap();

    disk.renew("file", 0, sector(1)).await.unwrap();
    disk.write_sectors("file", SECTOR_BYTES as u64, sector(2)).await.unwrap();
    let read = disk.read_sectors("file", 0..2 * SECTOR_BYTES as u64).await.unwrap();
    assert_eq!(read, [sector(1), sector(2)].concat());
    assert_eq!(disk.list().await.unwrap(), [("file".to_owned(), 4 << 20)]);
    assert_eq!(old.metadata().unwrap().modified().unwrap(), std::time::UNIX_EPOCH);
}

/// The second sector was read from the cache, which has dropped it since. The disk never had it.
#[tokio::test]
async fn a_renewed_file_has_the_sectors_that_were_read_though_the_cache_has_dropped_them() {
    let folder = tempfile::tempdir().unwrap();
    let disk = FileDisk::open(folder.path()).unwrap();
    let sector = |byte| Bytes::from(vec![byte; SECTOR_BYTES]);
    disk.allocate("file", 4 << 20).await.unwrap();
    disk.write_sectors("file", 0, sector(1)).await.unwrap();

    disk.renew("file", SECTOR_BYTES as u64, sector(2)).await.unwrap();
    let read = disk.read_sectors("file", 0..3 * SECTOR_BYTES as u64).await.unwrap();
    assert!(read == [sector(1), sector(2), sector(0)].concat());
}
