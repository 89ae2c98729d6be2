//! A folder and the store in memory behave alike.

use std::{
    fs,
    os::unix::fs::symlink,
    process::Command,
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use tallyport_archive::{Archive, ArchiveError, MemoryStore, Store, open_store};
use tokio::time::timeout;

use crate::books::{Books, SHARD};

async fn keeps_a_shards_segments(store: Arc<dyn Store>) {
    let mut books = Books::new(1);
    books.fill(3, 2);
    let archive = Archive::new(store.clone(), books.network.clone(), SHARD);
    assert!(archive.list().await.unwrap().is_empty());
    for number in [0, 2] {
        archive.put(&books.segment(number)).await.unwrap();
    }
    store.put(&archive.name("segments/000000/000/1"), Bytes::new()).await.unwrap();
    assert_eq!(Vec::from_iter(archive.list().await.unwrap()), [0..1, 2..3]);
    assert!(matches!(archive.get(1).await, Err(ArchiveError::Missing(1))));

    let (name, whole) = (archive.segment_name(2), archive.get(2).await.unwrap().bytes().clone());
    let end = whole.len() as u64;
    for (range, expected) in [(3..9, &whole[3..9]), (3..end + 9, &whole[3..]), (end..end + 9, &[])]
    {
        assert_eq!(store.get_range(&name, range).await.unwrap().unwrap(), expected);
    }
    store.put(&name, Bytes::new()).await.unwrap();
    assert_eq!(store.get_range(&name, 0..9).await.unwrap(), Some(Bytes::new()));
    assert!(matches!(archive.get(2).await, Err(ArchiveError::Spoiled(2, _))));
    for _ in 0..2 {
        store.delete(&name).await.unwrap();
    }
    assert_eq!(store.get_range(&name, 0..9).await.unwrap(), None);

    assert_eq!(archive.pruned().await.unwrap(), 0);
    archive.set_pruned(7).await.unwrap();
    assert_eq!(archive.pruned().await.unwrap(), 7);
}

#[tokio::test]
async fn a_folder_keeps_a_shards_segments() {
    let folder = tempfile::tempdir().unwrap();
    keeps_a_shards_segments(open_store(folder.path().join("new").to_str().unwrap()).unwrap()).await;
}

#[tokio::test]
async fn so_does_one_that_is_named_through_links_and_parents() {
    let scratch = tempfile::tempdir().unwrap();
    let path = |name| scratch.path().join(name);
    ["far/replica", "far/store"].map(path).iter().for_each(|it| fs::create_dir_all(it).unwrap());
    symlink(path("far/replica"), path("replica")).unwrap();
    symlink("store", path("far/archive")).unwrap();
    let store = open_store(path("replica/../archive/./new/").to_str().unwrap()).unwrap();
    keeps_a_shards_segments(store).await;
    assert!(path("far/store/new").is_dir());
}

#[tokio::test]
async fn memory_keeps_a_shards_segments() {
    keeps_a_shards_segments(Arc::new(MemoryStore::default())).await;
}

/// Opening a pipe that nobody writes to blocks its thread, as a mount that hangs does.
#[test]
fn a_folder_that_hangs_leaves_threads_for_the_replicas_own_disk() {
    let folder = tempfile::tempdir().unwrap();
    assert!(Command::new("mkfifo").arg(folder.path().join("pipe")).status().unwrap().success());
    let store = open_store(folder.path().to_str().unwrap()).unwrap();
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.max_blocking_threads(64).enable_all().build().unwrap();
    let has_a_thread = runtime.block_on(async {
        for _ in 0..100 {
            timeout(Duration::from_millis(2), store.get("pipe", 1)).await.unwrap_err();
        }
        timeout(Duration::from_secs(10), tokio::task::spawn_blocking(|| ())).await.is_ok()
    });
    runtime.shutdown_background();
    assert!(has_a_thread);
}

#[tokio::test]
async fn a_folder_loses_the_writes_that_were_killed_long_ago_and_no_other() {
    let folder = tempfile::tempdir().unwrap();
    let store = open_store(folder.path().to_str().unwrap()).unwrap();
    store.put("backup/old", Bytes::new()).await.unwrap();
    let long_ago = SystemTime::UNIX_EPOCH + Duration::from_secs(1);
    let files = [
        ("killed#1", Some(long_ago), false),
        ("killed#12", Some(long_ago), false),
        ("under-way#1", None, true),
        ("object", Some(long_ago), true),
        ("note#a", Some(long_ago), true),
        ("note#", Some(long_ago), true),
    ];
    let path = |name| folder.path().join("backup").join(name);
    for (name, modified, _) in files {
        let file = fs::File::create(path(name)).unwrap();
        modified.into_iter().for_each(|time| file.set_modified(time).unwrap());
    }
    store.delete("backup/old").await.unwrap();
    for (name, _, stays) in files {
        assert_eq!(path(name).exists(), stays, "{name}");
    }
}
