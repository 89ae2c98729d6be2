//! Forged segments with true checksums, which are short to store and long to hold.

use std::sync::atomic::Ordering::Relaxed;

use futures::future::join_all;
use tallyport_archive::Segment;
use tallyport_protocol::{
    Action, BlockDecisions, Certified, CooperativeId, Finality, Header, RequestKey, encode,
};
use tokio::{runtime, time::Instant};

use crate::{books::Books, rig::Rig};

/// The first segment, with its first block changed.
fn forge(rig: &Rig, change: impl Fn(&mut BlockDecisions)) -> Segment {
    let mut blocks = rig.books.blocks_of(0);
    change(&mut blocks[0]);
    rig.books.build(0, &blocks)
}

/// Adds requests with no legs and no signatures.
fn add_hollow_requests(block: &mut BlockDecisions, count: usize) {
    let at = block.requests.iter().position(|it| it.request.transfer().is_some()).unwrap();
    let mut signed = block.requests[at].clone();
    let decision = *block.decisions.iter().find(|it| it.key == signed.request.key).unwrap();
    let Action::Transfer(transfer) = &mut signed.request.action else { unreachable!() };
    (transfer.debits, transfer.credits, transfer.reference) = Default::default();
    signed.signatures = Vec::new();
    block.decisions.extend(vec![decision; count]);
    block.requests.extend(vec![signed; count]);
}

fn whose(rig: &Rig) -> CooperativeId {
    let mut requests = rig.books.blocks_of(0).remove(0).requests.into_iter();
    requests.find(|it| it.request.transfer().is_some()).unwrap().request.key.submitter
}

#[test]
fn hollow_requests_take_little_more_memory_than_their_object() {
    let runtime = runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    let runtime = runtime.unwrap();
    let rig = runtime.block_on(Rig::new(6).run(0..1));
    let forged = forge(&rig, |block| add_hollow_requests(block, 200_000));
    runtime.block_on(rig.archive(0).put(&forged)).unwrap();

    let read = || {
        runtime.block_on(rig.entries(0, whose(&rig), 1..2));
        assert!(runtime.block_on(rig.look_up(0, rig.key_in(0))).found.is_empty());
    };
    let (taken, stored) = (allocation_counter::measure(read).bytes_max, forged.bytes().len());
    assert!(taken < 4 * stored as u64, "an object of {stored} bytes took {taken}");
}

#[tokio::test(start_paused = true)]
async fn many_questions_read_a_long_object_one_at_a_time() {
    const READERS: u64 = 10;
    let rig = Rig::new(6).run(0..1).await;
    let forged = forge(&rig, |block| add_hollow_requests(block, 100_000));
    rig.archive(0).put(&forged).await.unwrap();
    rig.stores[0].read_ms.store(1_000, Relaxed);

    let began = Instant::now();
    join_all((0..READERS).map(|_| rig.look_up(0, rig.key_in(0)))).await;
    assert!(began.elapsed().as_secs() >= READERS);
    let began = Instant::now();
    join_all((0..READERS).map(|_| rig.entries(0, whose(&rig), 1..2))).await;
    assert!(began.elapsed().as_secs() >= READERS);
}

/// Each empty index takes four bytes to store, and a hash to rule out.
#[tokio::test(start_paused = true)]
async fn a_copy_is_searched_for_no_more_indexes_than_a_segment_can_carry() {
    let rig = Rig::new(17).run(0..1).await;
    let (archive, digest) = (rig.archive(0), rig.catalog().summaries().next().unwrap().index());
    let search = async || archive.copied_index(15, digest.unwrap()).await.unwrap();
    let (name, index) = (archive.indexes_name(15).unwrap(), search().await.unwrap());
    let padded = [vec![0; 2 << 20], encode(&index)].concat();
    archive.store().put(&name, padded.into()).await.unwrap();
    assert_eq!(search().await, None);
}

/// Gives a block's first request another id, and returns the true one.
fn rename_first_request(block: &mut BlockDecisions) -> RequestKey {
    let key = block.requests[0].request.key;
    let decision = block.decisions.iter_mut().find(|it| it.key == key).unwrap();
    decision.key.id.0[15] ^= 1;
    block.requests[0].request.key = decision.key;
    key
}

/// One segment of many blocks, which only the store has.
async fn archived() -> Rig {
    let mut books = Books::new(64 << 10);
    books.fill(4, 12);
    Rig::of(books).run(0..1).await
}

#[tokio::test(start_paused = true)]
async fn a_lookup_proves_only_the_block_that_has_its_id_but_all_before_it_calls_an_id_absent() {
    let rig = archived().await;
    let mut blocks = rig.books.blocks_of(0);
    let (hidden, sound) = (rename_first_request(&mut blocks[0]), blocks[2].decisions[0]);
    rig.archive(0).put(&rig.books.build(0, &blocks)).await.unwrap();
    assert_eq!(rig.look_up(0, sound.key).await.found[0].1[0].decision, sound);
    assert_eq!(rig.look_up(0, hidden).await.unsearched, [hidden]);
    let made_up = blocks[0].requests[0].request.key;
    assert_eq!(rig.look_up(0, made_up).await.unsearched, [made_up]);
}

/// As retired keys could make it.
#[tokio::test(start_paused = true)]
async fn a_certified_block_that_the_catalog_does_not_have_is_not_served() {
    let rig = archived().await;
    let mut blocks = rig.books.blocks_of(0);
    let block = &mut blocks[0];
    rename_first_request(block);
    let request = &block.requests[0].request;
    let decision = block.decisions.iter_mut().find(|it| it.key == request.key).unwrap();
    decision.request = request.digest(&rig.books.network);
    let (made_up, decisions) = (request.key, block.tree().root());
    let header = Header { decisions, ..block.finality.header().clone() };
    let certified = Certified { certificate: rig.books.certify(&header, 0), header };
    block.finality = Finality { ancestors: Vec::new(), certified };
    rig.archive(0).put(&rig.books.build(0, &blocks)).await.unwrap();
    assert_eq!(rig.look_up(0, made_up).await.unsearched, [made_up]);
}
