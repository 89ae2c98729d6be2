//! A store that returns far more than it was ever given.

use std::{
    fs,
    io::{Read, Write},
    net::TcpListener,
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
    thread::{self, JoinHandle},
};

use bytes::Bytes;
use futures::{
    FutureExt, StreamExt,
    future::ready,
    stream::{self, BoxStream},
};
use tallyport_archive::{Archive, ArchiveError, Reply, Store, StoreFailure, open_store};
use tallyport_protocol::CooperativeId;
use tempfile::TempDir;

use crate::{
    books::{Books, SHARD},
    rig::Rig,
};

/// Where a flood ends, so that a reader which never stops fails a test and not the machine.
const FLOOD_BYTES: usize = 512 << 20;

/// An S3 server that answers one read with these headers and then a flood. It returns how much was taken.
fn flood(headers: &'static str) -> (Archive, JoinHandle<usize>, TempDir) {
    let (listener, folder) = (TcpListener::bind("127.0.0.1:0").unwrap(), TempDir::new().unwrap());
    let (file, address) = (folder.path().join("store.toml"), listener.local_addr().unwrap());
    let settings = format!(
        "url = 's3://bucket'\nendpoint = 'http://{address}'\nallow_http = true\nskip_signature = true\n"
    );
    fs::write(&file, settings).unwrap();
    let server = thread::spawn(move || {
        let (mut stream, _) = listener.accept().unwrap();
        _ = stream.read(&mut [0; 4_096]).unwrap();
        write!(stream, "HTTP/1.1 {headers}\r\nContent-Length: {FLOOD_BYTES}\r\n\r\n").unwrap();
        let chunk = vec![0; 1 << 20];
        (0..FLOOD_BYTES >> 20).take_while(|_| stream.write_all(&chunk).is_ok()).count() << 20
    });
    let store = open_store(file.to_str().unwrap()).unwrap();
    (Archive::new(store, Books::new(1).network, SHARD), server, folder)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_segment_is_not_read_beyond_a_bound() {
    let (archive, server, _folder) = flood("200 OK");
    assert!(matches!(archive.get(0).await, Err(ArchiveError::Spoiled(0, _))));
    assert!(server.join().unwrap() < FLOOD_BYTES / 4);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_range_is_not_read_beyond_its_end() {
    let (archive, server, _folder) = flood("206 Partial Content\r\nContent-Range: bytes 0-31/99");
    assert_eq!(archive.pruned().await.unwrap(), 0);
    assert!(server.join().unwrap() < FLOOD_BYTES / 4);
}

#[tokio::test(start_paused = true)]
async fn a_head_that_claims_gigabytes_is_not_asked_for_them() {
    let rig = Rig::new(4).run(0..1).await;
    let mut bytes = vec![0; FLOOD_BYTES];
    bytes[..24].copy_from_slice(b"tallyport segment 1\n\xff\xff\xff\xff");
    let archive = rig.archive(0);
    archive.store().put(&archive.segment_name(0), bytes.into()).await.unwrap();
    rig.stores[0].read_bytes.store(0, Relaxed);
    rig.entries(0, CooperativeId(0), 1..2).await;
    assert!(rig.stores[0].read_bytes.load(Relaxed) < 1 << 20);
}

/// It lists so many segments, no two of them neighbours, and has none.
struct Gappy(u64);

impl Store for Gappy {
    fn get_range(&self, _: &str, _: Range<u64>) -> Reply<Option<Bytes>> {
        ready(Ok(None)).boxed()
    }

    fn put(&self, _: &str, _: Bytes) -> Reply<()> {
        ready(Ok(())).boxed()
    }

    fn delete(&self, _: &str) -> Reply<()> {
        ready(Ok(())).boxed()
    }

    fn list(&self, folder: &str) -> BoxStream<'static, Result<(String, u64), StoreFailure>> {
        let folder = folder.to_owned();
        let name = move |number| Ok((format!("{folder}/{number:06}/000/000"), 0));
        stream::iter((0..self.0).map(name)).boxed()
    }
}

#[tokio::test]
async fn a_list_of_segments_with_no_end_of_gaps_is_a_failure() {
    let list = async |count| {
        Archive::new(Arc::new(Gappy(count)), Books::new(1).network, SHARD).list().await
    };
    assert_eq!(list(1_000).await.unwrap().len(), 1_000);
    assert!(list(300_000).await.is_err());
}
