//! A block with very many entries, and a forged segment that takes far more to read than to store.

use tallyport_archive::{Segment, history::Offer, segment::Part};
use tallyport_net::MAX_FRAME_BYTES;
use tallyport_protocol::{AccountId, CooperativeId, encode, wire::MAX_EXTRACTS};
use tokio::runtime;

use crate::{
    books::{Books, SHARD},
    rig::{Rig, pass},
};

/// As a link does.
fn drop_if_over_a_frame(offer: &mut Offer) {
    if let Offer::Blocks(blocks) = offer
        && encode(blocks).len() > MAX_FRAME_BYTES
    {
        blocks.clear();
    }
}

/// Thirty cooperatives send fifteen payrolls each. Every payroll has one payee on the other shard,
/// which pauses for a second and then votes on all.
#[tokio::test(start_paused = true)]
async fn payrolls_that_all_get_their_votes_in_one_block_can_be_backfilled() {
    let mut books = Books::among(64, 1 << 20);
    let staff = (0..998).map(|member| AccountId::new(2, member));
    let payees = Vec::from_iter(staff.chain([AccountId::new(1, 0)]));
    for member in 0..15 {
        books.now_ms += 60;
        let pay = |home| books.transfer(books.now_ms, AccountId::new(home, member), &payees);
        let payrolls = Vec::from_iter((4..64).step_by(2).map(pay));
        books.block(SHARD.0, payrolls);
    }
    assert_backfilled(books).await;
}

/// Each of 38 homes has 15 payrolls for this shard, with one more payee on a shard that pauses and then
/// votes on all. A commit has a weight of one, so this shard takes them all in one block.
#[tokio::test(start_paused = true)]
async fn payrolls_whose_commits_all_reach_a_participant_in_one_block_can_be_backfilled() {
    let mut books = Books::on(40, 200, 1 << 20);
    books.full_vote = true;
    let staff = (0..998).map(|member| AccountId::new(0, member));
    let payees = Vec::from_iter(staff.chain([AccountId::new(1, 0)]));
    for payer in (0..200).filter(|payer| payer % 40 > 1) {
        let pay = |member| books.transfer(books.now_ms, AccountId::new(payer, member), &payees);
        let payrolls = Vec::from_iter((0..3).map(pay));
        books.block(payer as u16 % 40, payrolls);
        books.block(SHARD.0, Vec::new());
    }
    (1..40).for_each(|shard| books.block(shard, Vec::new()));
    assert_backfilled(books).await;
}

async fn assert_backfilled(mut books: Books) {
    (0..200).for_each(|_| books.step(0));
    let mut rig = Rig::of(books).run(1..2).await;
    rig.wires.lock().lies[1] = Some(drop_if_over_a_frame);
    rig.start(0).await;
    rig.record(0, 0..0);
    pass(60).await;
    let largest = rig.books.blocks.iter().map(|(_, block)| encode(block).len()).max().unwrap();
    assert_eq!(rig.history(0).health().missing_segments, 0, "a block has {largest} bytes");
    rig.assert_archived(0).await;
}

/// The first segment, with 2 MiB of made-up headers in each block's proof, and with a cooperative's
/// part repeated as often as an answer has extracts. Its checksums hold.
fn forge(books: &Books, whose: CooperativeId) -> Segment {
    let mut blocks = books.blocks_of(0);
    for block in &mut blocks {
        let header = block.finality.header().clone();
        block.finality.ancestors = vec![header.clone(); (2 << 20) / encode(&header).len()];
    }
    let padded = books.build(0, &blocks);
    let parts = [(Part::Proofs, 1), (Part::Series(whose.into()), MAX_EXTRACTS)];
    let parts = parts.map(|(part, times)| (part, padded.part(part).unwrap().repeat(times)));
    let places = parts.iter().map(|(part, it)| (*part, it.len() as u32, crc32fast::hash(it)));
    let head = padded.head();
    let names = (head.network, head.shard, head.number);
    let head = encode(&(names, &head.decisions, head.dates, Vec::from_iter(places)));
    let magic = padded.bytes().split_inclusive(|&byte| byte == b'\n').next().unwrap();
    let mut checksum = crc32fast::Hasher::new_with_initial(books.network.format() - 1);
    checksum.update(&head);
    let prelude = encode(&(head.len() as u32, checksum.finalize()));
    let bytes = [magic, &prelude, &head, &parts[0].1, &parts[1].1].concat();
    Segment::parse(&books.network, SHARD, 0, bytes.into()).unwrap()
}

#[test]
fn a_forged_segment_in_the_store_does_not_take_a_replicas_memory() {
    let runtime = runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    let (runtime, whose, mut books) = (runtime.unwrap(), CooperativeId(0), Books::new(1));
    let payees = [AccountId::new(0, 1)];
    while books.ledgers[0].catalog().open_segment() < 4 {
        let payment = books.transfer(books.now_ms, AccountId::new(0, 0), &payees);
        books.block(SHARD.0, vec![payment]);
    }
    let forged = forge(&books, whose);
    let rig = runtime.block_on(async { Rig::of(books).run(0..1).await });
    runtime.block_on(rig.archive(0).put(&forged)).unwrap();

    let read = || _ = runtime.block_on(rig.entries(0, whose, 1..2));
    let (taken, stored) = (allocation_counter::measure(read).bytes_max, forged.bytes().len());
    assert!(taken < 25 * stored as u64, "an object of {stored} bytes took {taken}");
}
