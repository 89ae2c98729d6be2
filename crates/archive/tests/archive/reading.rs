//! What a read costs, and what it says of history that has been pruned.

use std::sync::atomic::Ordering::Relaxed;

use tallyport_archive::{
    Segment,
    history::{Entries, MAX_SEGMENTS_PER_LOOKUP, Reach},
    open_store,
    segment::{Head, Part},
};
use tallyport_protocol::{
    AccountId, CooperativeId, Receipt, RequestId, RequestKey, ShardProof,
    catalog::{FANOUT, Summary},
    wire::{MAX_TRAIL, TrailRequest},
};

use crate::{
    books::{Books, START_MS, rng},
    rig::{DAY_MS, Rig, Watched, pass},
};

/// An id that differs from this one only in its last bit.
fn neighbour(mut key: RequestKey) -> RequestKey {
    key.id.0[15] ^= 1;
    key
}

#[tokio::test(start_paused = true)]
async fn each_reach_finds_what_the_last_left_unsearched() {
    let rig = Rig::new(20).keeping(40 << 10).run(0..1).await;
    for (segment, nearest) in [(20, Reach::Memory), (16, Reach::Disk), (2, Reach::Store)] {
        let keys = vec![rig.key_in(segment), neighbour(rig.key_in(segment))];
        for reach in [Reach::Memory, Reach::Disk, Reach::Store] {
            let lookup = rig.history(0).look_up(rig.catalog(), keys.clone(), reach).await;
            let counts = [lookup.found.len(), lookup.absent.len(), lookup.unsearched.len()];
            assert_eq!(
                counts,
                if reach < nearest { [0, 0, 2] } else { [1, 1, 0] },
                "{segment} {reach:?}"
            );
        }
    }
    let others = RequestKey { submitter: CooperativeId(5), ..rig.key_in(2) };
    assert!(others != rig.key_in(2) && rig.look_up(0, others).await.absent == [others]);
}

#[tokio::test(start_paused = true)]
async fn a_trail_has_an_accounts_entries_from_memory_disk_and_store_within_its_bounds() {
    let (mut books, cooperative) = (Books::new(1), CooperativeId(0));
    for _ in 0..60 {
        books.now_ms += 1_000;
        let requests = [1, 2, 3]
            .map(|it| books.transfer(books.now_ms, AccountId::new(0, it), &[AccountId::new(2, 1)]));
        books.block(0, requests.into());
    }
    let count = books.ledgers[0].entry_count(cooperative).unwrap();
    let rig = Rig::of(books).keeping(16 << 10).run(0..1).await;
    let (history, mut all) = (rig.history(0), Vec::new());
    while (all.len() as u64) < count {
        let numbers = all.len() as u64 + 1..count + 1;
        let read = history.entries(rig.catalog(), cooperative, numbers, Reach::Store).await;
        let Entries::Proved(extracts) = read else { panic!("{read:?}") };
        all.extend(extracts.iter().flat_map(|it| it.entries()));
    }
    all.retain(|it| it.account.member == 2);
    all.reverse();
    let trail = async |newest, after, most, reach| {
        let request = TrailRequest { cooperative, newest, after, most };
        let (proofs, mut number) = (history.trail(rig.catalog(), request, reach).await, newest);
        Vec::from_iter(proofs.iter().map(|proof| {
            proof.open(cooperative, number).inspect(|it| number = it.previous).unwrap()
        }))
    };
    let newest = all[0].number;
    assert_eq!(trail(newest, 0, u8::MAX, Reach::Store).await, all[..MAX_TRAIL]);
    assert_eq!(trail(newest, 0, 3, Reach::Store).await, all[..3]);
    assert_eq!(trail(newest, all[5].number, 9, Reach::Store).await, all[..5]);
    let oldest = &all[all.len() - 5..];
    assert_eq!(trail(oldest[0].number, 0, 9, Reach::Store).await, oldest);
    assert!((1..MAX_TRAIL).contains(&trail(newest, 0, u8::MAX, Reach::Disk).await.len()));
    for absent in [0, count + 1, u64::MAX] {
        assert_eq!(trail(absent, 0, 9, Reach::Store).await, []);
    }
}

#[tokio::test(start_paused = true)]
async fn each_id_of_a_long_block_is_found_with_its_request_and_none_that_is_nearly_like_it() {
    let (mut books, payer) = (Books::new(1), AccountId::new(0, 1));
    books.now_ms += 1_000;
    let dates_ms = (0..300).map(|count| START_MS + count * 7 % 100);
    let mut requests =
        Vec::from_iter(dates_ms.map(|id_ms| books.transfer(id_ms, payer, &[AccountId::new(2, 1)])));
    requests.sort_by_key(|signed| signed.request.key.id);
    let wanted = Vec::from_iter(requests.iter().step_by(3).map(|signed| signed.request.key));
    books.block(0, requests);
    let rig = Rig::of(books).run(0..1).await;

    let alike = |&key| [key, neighbour(key), RequestKey { submitter: CooperativeId(2), ..key }];
    let keys = wanted.iter().flat_map(alike).collect();
    let lookup = rig.history(0).look_up(rig.catalog(), keys, Reach::Store).await;
    let proofs = lookup.found.iter().flat_map(|(_, proofs)| proofs);
    assert_eq!(Vec::from_iter(proofs.map(|proof| proof.decision.key)), wanted);
    assert_eq!(Vec::from_iter(lookup.requests.iter().map(|signed| signed.request.key)), wanted);
    assert_eq!(lookup.absent.len(), 2 * wanted.len());
}

#[tokio::test(start_paused = true)]
async fn one_lookup_reads_a_bounded_number_of_segments_and_asking_again_finds_the_rest() {
    let rig = Rig::new(3 * MAX_SEGMENTS_PER_LOOKUP as u64).run(0..1).await;
    let mut keys = Vec::from_iter((0..rig.catalog().open_segment()).map(|it| rig.key_in(it)));
    let mut lookups = 0;
    while !keys.is_empty() {
        let lookup = rig.history(0).look_up(rig.catalog(), keys, Reach::Store).await;
        assert!(
            lookup.absent.is_empty() && (1..=MAX_SEGMENTS_PER_LOOKUP).contains(&lookup.found.len())
        );
        (keys, lookups) = (lookup.unsearched, lookups + 1);
    }
    assert!(lookups >= 3);
}

#[tokio::test(start_paused = true)]
async fn ids_that_come_late_are_found_and_do_not_slow_the_lookups_of_others() {
    let (mut books, payer) = (Books::new(1), AccountId::new(0, 1));
    for count in 0..100 {
        books.now_ms += 1_000;
        let [late, timely] = [START_MS - DAY_MS + count, books.now_ms]
            .map(|id_ms| books.transfer(id_ms, payer, &[AccountId::new(2, 1)]));
        books.block(0, vec![late, timely]);
    }
    let rig = Rig::of(books).run(0..1).await;
    let between = RequestKey { id: RequestId::new(START_MS + 500, &mut rng()), ..rig.key_in(0) };
    rig.stores[0].segment_reads.store(0, Relaxed);
    assert_eq!(rig.look_up(0, between).await.absent, [between]);
    assert_eq!(rig.stores[0].segment_reads.load(Relaxed), 0);
    rig.assert_whole(0).await;
}

#[tokio::test(start_paused = true)]
async fn segments_that_could_hold_ids_but_do_not_leave_a_lookup_room_for_those_that_do() {
    let (mut books, payer) = (Books::new(1), AccountId::new(0, 1));
    let (mut keys, late_ms) = (Vec::new(), START_MS - DAY_MS);
    for count in 0..4 * MAX_SEGMENTS_PER_LOOKUP as u64 {
        books.now_ms += 1_000;
        let requests = [late_ms + count, late_ms - 60_000, late_ms + 60_000]
            .map(|id_ms| books.transfer(id_ms, payer, &[AccountId::new(2, 1)]));
        keys.push(requests[0].request.key);
        books.block(0, requests.into());
    }
    let rig = Rig::of(books).run(0..1).await;
    let newer = keys.split_off(2 * MAX_SEGMENTS_PER_LOOKUP);
    let lookup = rig.history(0).look_up(rig.catalog(), newer, Reach::Store).await;
    assert_eq!([lookup.found.len(), lookup.unsearched.len()], [MAX_SEGMENTS_PER_LOOKUP; 2]);

    let unused = Vec::from_iter(keys.into_iter().map(neighbour));
    let lookup = rig.history(0).look_up(rig.catalog(), unused.clone(), Reach::Store).await;
    assert_eq!(lookup.absent, unused);
}

/// They are more than one lookup reads, and than the rosters remember, together.
#[tokio::test(start_paused = true)]
async fn asking_again_ends_a_lookup_however_many_segments_could_hold_its_id() {
    let (mut books, payer) = (Books::new(1), AccountId::new(0, 1));
    let late_ms = START_MS - DAY_MS;
    for _ in 0..6_300 {
        books.now_ms += 10;
        let late = books.transfer(late_ms, payer, &[AccountId::new(2, 1)]);
        books.block(0, vec![late]);
    }
    let rig = Rig::of(books).run(0..1).await;
    let (decided, lost) = (rig.key_in(6_299), rig.key_in(3));
    let ask = async |mut keys: Vec<_>| {
        let (mut found, mut absent) = (0, Vec::new());
        for _ in 0..8 {
            let mut lookup = rig.history(0).look_up(rig.catalog(), keys, Reach::Store).await;
            (found, keys) = (found + lookup.found.len(), lookup.unsearched);
            absent.append(&mut lookup.absent);
        }
        (found, absent)
    };
    assert_eq!(ask(vec![decided, neighbour(decided)]).await, (1, vec![neighbour(decided)]));

    // A segment that could not be read is neither ruled out, nor in the way of those after it.
    let mut rig = rig;
    rig.start(0).await;
    rig.record(0, 0..0);
    rig.archive(0).store().delete(&rig.archive(0).segment_name(3)).await.unwrap();
    let (mut keys, mut found) = (vec![lost, decided], 0);
    for _ in 0..8 {
        let lookup = rig.history(0).look_up(rig.catalog(), keys, Reach::Store).await;
        (found, keys) = (found + lookup.found.len(), lookup.unsearched);
    }
    assert_eq!((found, keys), (1, vec![lost]));
}

#[tokio::test(start_paused = true)]
async fn segments_that_rule_ids_out_count_toward_a_lookups_bound() {
    let rig = Rig::new(3 * MAX_SEGMENTS_PER_LOOKUP as u64).run(0..1).await;
    let unused = (0..rig.catalog().open_segment()).map(|it| neighbour(rig.key_in(it))).collect();
    let lookup = rig.history(0).look_up(rig.catalog(), unused, Reach::Store).await;
    assert!(!lookup.absent.is_empty() && lookup.absent.len() <= MAX_SEGMENTS_PER_LOOKUP);
}

#[tokio::test(start_paused = true)]
async fn segments_whose_spans_overlap_are_not_read_again_for_ids_that_they_lack() {
    let (mut books, payer) = (Books::new(1), AccountId::new(0, 1));
    for count in 0..60 {
        books.now_ms += 1_000;
        let late = [START_MS - DAY_MS + count, START_MS - 2 * DAY_MS + count]
            .map(|id_ms| books.transfer(id_ms, payer, &[AccountId::new(2, 1)]));
        books.block(0, late.into());
    }
    let rig = Rig::of(books).run(0..1).await;
    let unused = neighbour(rig.key_in(0));
    assert_eq!(rig.look_up(0, unused).await.absent, [unused]);

    let decided = [20, 30, 40].map(|segment| rig.key_in(segment));
    let keys = [decided, decided.map(neighbour)].concat();
    rig.stores[0].segment_reads.store(0, Relaxed);
    let lookup = rig.history(0).look_up(rig.catalog(), keys, Reach::Store).await;
    assert_eq!([lookup.found.len(), lookup.absent.len()], [3, 3]);
    assert_eq!(rig.stores[0].segment_reads.load(Relaxed), 3);
}

#[tokio::test(start_paused = true)]
async fn a_block_that_was_just_searched_is_not_put_together_again_for_its_next_id() {
    let rig = Rig::new(20).run(0..1).await;
    for segment in [0, 0].into_iter().chain(1..20) {
        assert_eq!(rig.look_up(0, rig.key_in(segment)).await.found.len(), 1);
    }
    rig.stores[0].segment_reads.store(0, Relaxed);
    let next = rig.books.blocks_of(0)[0].decisions[1];
    assert_eq!(rig.look_up(0, next.key).await.found[0].1[0].decision, next);
    assert_eq!(rig.stores[0].segment_reads.load(Relaxed), 0);
}

#[tokio::test(start_paused = true)]
async fn a_cooperatives_entries_are_read_without_the_others() {
    let mut books = Books::new(256 << 10);
    books.fill(4, 60);
    let (rig, whose) = (Rig::of(books).run(0..1).await, CooperativeId(2));
    let first = rig.catalog().summaries().next().unwrap().entries(whose);
    rig.stores[0].read_bytes.store(0, Relaxed);
    assert!(matches!(rig.entries(0, whose, first).await, Entries::Proved(_)));
    let segment = rig.books.segment(0);
    let needed =
        [Part::Proofs, Part::Series(whose.into())].map(|it| segment.part(it).unwrap().len() as u64);
    assert_eq!(rig.stores[0].read_bytes.load(Relaxed), 4_096 + needed[0] + needed[1]);
}

/// A feed drops an answer that takes 10 s, and asks again for the same entries.
#[tokio::test(start_paused = true)]
async fn a_slow_store_makes_answers_shorter_and_not_too_late() {
    let (rig, whose) = (Rig::new(40).run(0..1).await, CooperativeId(0));
    rig.stores[0].read_ms.store(1_000, Relaxed);
    let asked = tokio::time::Instant::now();
    assert!(matches!(rig.entries(0, whose, 1..1_000).await, Entries::Proved(_)));
    assert!(asked.elapsed().as_secs() < 10, "{:?}", asked.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_segment_with_the_entries_of_very_many_cooperatives_is_read_from_disk_and_store() {
    for history_bytes in [1 << 30, 0] {
        let mut books = Books::among(2_000, 1);
        let payees = Vec::from_iter((1..1_000).map(|it| AccountId::new(2 * it, 1)));
        for _ in 0..4 {
            books.now_ms += 1_000;
            let payroll = books.transfer(books.now_ms, AccountId::new(0, 1), &payees);
            books.block(0, vec![payroll]);
        }
        assert!(Head::needed_bytes(books.segment(0).bytes()).unwrap() > Head::USUAL_BYTES);
        let mut rig = Rig::of(books).keeping(history_bytes).run(0..1).await;
        rig.stores[0].is_down.store(history_bytes > 0, Relaxed);
        rig.start(0).await;
        rig.record(0, 0..0);
        rig.assert_whole(0).await;
    }
}

/// Only the first segment and the indexes above it are real. The others would never be read.
#[tokio::test]
async fn a_year_old_receipt_takes_two_reads_of_a_folder_for_each_level_and_one_more() {
    const LEVELS: u32 = 4;
    let mut books = Books::new(1 << 20);
    books.fill(1, 50);
    let (folder, mut rig) = (tempfile::tempdir().unwrap(), Rig::of(books));
    rig.stores[0] = Watched::new(open_store(folder.path().to_str().unwrap()).unwrap());
    let (network, blocks) = (&rig.books.network.clone(), rig.books.blocks_of(0));
    rig.archive(0).put(&rig.books.segment(0)).await.unwrap();
    let mut catalog = rig.catalog().clone();
    for number in 1..(FANOUT as u64).pow(LEVELS) {
        let indexes = catalog.append(Summary::empty(number, 0)).indexes;
        if (FANOUT as u64).pow(indexes.len() as u32) == number + 1 {
            rig.archive(0).put(&Segment::build(network, number, &blocks, &indexes)).await.unwrap();
        }
    }
    rig.date_ms.store(START_MS + 366 * DAY_MS, Relaxed);
    rig.start(0).await;
    rig.stores[0].segment_reads.store(0, Relaxed);

    let is_local = |decision: &&tallyport_protocol::Decision| decision.shards == 1;
    let key = blocks[9].decisions.iter().find(is_local).unwrap().key;
    let began = std::time::Instant::now();
    let mut lookup = rig.history(0).look_up(&catalog, vec![key], Reach::Store).await;
    let ((finality, mut proofs), signed) = (lookup.found.remove(0), lookup.requests.remove(0));
    let proofs = vec![ShardProof { finality, decision: proofs.remove(0) }];
    Receipt { request: signed.request, proofs }.verify(network, &mut rng()).unwrap();
    println!("{} segments: {:?}", catalog.open_segment(), began.elapsed());
    assert_eq!(rig.stores[0].segment_reads.load(Relaxed), 2 * u64::from(LEVELS) + 1);
}

#[tokio::test(start_paused = true)]
async fn history_is_pruned_only_if_the_store_says_so_and_it_is_beyond_the_retention() {
    for (is_said, is_old) in [(true, true), (true, false), (false, true)] {
        let rig = Rig::new(40).run(0..2).await;
        let (archive, whose) = (rig.archive(0), CooperativeId(0));
        let retention_ms = rig.books.network.rules().retention_ms();
        rig.date_ms.store(START_MS + retention_ms + if is_old { DAY_MS } else { 0 }, Relaxed);
        archive.set_pruned(if is_said { 20 } else { 0 }).await.unwrap();
        for number in 0..20 {
            archive.store().delete(&archive.segment_name(number)).await.unwrap();
        }
        for _ in 0..2 {
            for number in 0..20 {
                assert!(rig.look_up(0, rig.key_in(number)).await.absent.is_empty());
            }
            pass(200).await;
        }
        if is_said && is_old {
            assert_eq!(rig.look_up(0, rig.key_in(3)).await.pruned, [rig.key_in(3)]);
            let Entries::Pruned(after) = rig.entries(0, whose, 1..9).await else { panic!() };
            assert_eq!(rig.entries(0, whose, after..after + 1).await, Entries::Pruned(after));
            assert!(matches!(
                rig.entries(0, whose, after + 1..after + 2).await,
                Entries::Proved(_)
            ));
            assert_eq!(Vec::from_iter(archive.list().await.unwrap()), [20..40; 1]);
        } else {
            rig.assert_whole(0).await;
        }
    }
}
