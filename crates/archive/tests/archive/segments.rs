//! The bytes of a segment, and what they prove.

use tallyport_archive::{
    Flaw, Segment,
    segment::{self, Part, pack, unpack},
};
use tallyport_protocol::{
    AccountId, Action, Amount, BlockDecisions, CooperativeId, Frame, Item, KeptFrame,
    MAX_REFERENCE_BYTES, Outcome, ProofError, Purpose, Request, RequestId, Series, ShardId,
    Signature, Transfer,
    catalog::{Catalog, FANOUT, SEGMENT_AGE_MS},
    encode,
};

use crate::books::{Books, SHARD, rng};

fn books() -> Books {
    let mut books = Books::new(8 << 10);
    books.fill(2, 8);
    books
}

#[test]
fn segments_give_back_their_blocks_and_rebuild_the_ledgers_catalog() {
    let mut books = Books::new(3 << 10);
    let payees = Vec::from_iter((1..1_000).map(|member| AccountId::new(2, member)));
    let payrolls =
        [0, 1].map(|member| books.transfer(books.now_ms, AccountId::new(0, member), &payees));
    books.block(0, payrolls.into());
    assert!(books.blocks[0].1.entries.extracts.len() > 3, "a share with several extracts");
    let count = (FANOUT * FANOUT + FANOUT + 1) as u64;
    books.fill(count, 4);

    let mut catalog = Catalog::default();
    for number in 0..count {
        let bytes = books.segment(number).bytes().clone();
        let segment = Segment::parse(&books.network, SHARD, number, bytes).unwrap();
        let proved = segment.prove(&books.network, &mut rng()).unwrap();
        assert_eq!(proved.blocks, books.blocks_of(number));
        assert_eq!(catalog.append(proved.summary).indexes, proved.indexes);
    }
    assert_eq!(catalog.digest(), books.ledgers[0].catalog().digest());
    assert_eq!(catalog.summaries().count(), 4, "256, 16, 1, and the open one");
}

#[test]
fn a_segment_keeps_the_sealed_names_of_its_own_requests_and_of_other_shards_credits() {
    let mut books = Books::new(16 << 10);
    books.has_names = true;
    books.fill(2, 8);
    let proved = books.segment(1).prove(&books.network, &mut rng()).unwrap();
    assert_eq!(proved.blocks, books.blocks_of(1));
    let own = proved.blocks.iter().flat_map(|it| &it.requests);
    let own = own.filter(|it| it.request.transfer().is_some_and(|it| it.names.is_some())).count();
    let memos = proved.blocks.iter().flat_map(|it| it.entries.memos.values());
    assert!(own > 0 && memos.filter(|it| it.names.is_some()).count() > own);
}

#[test]
fn a_quiet_segment_ends_by_age_and_an_empty_one_never() {
    let mut books = Books::new(1 << 20);
    let request = books.transfer(books.now_ms, AccountId::new(0, 1), &[AccountId::new(2, 1)]);
    books.block(0, vec![request]);
    for (later_ms, ended) in [(SEGMENT_AGE_MS - 1, 0), (1, 1), (10 * SEGMENT_AGE_MS, 1)] {
        books.now_ms += later_ms;
        books.block(0, Vec::new());
        assert_eq!(books.ledgers[0].catalog().open_segment(), ended);
    }
}

#[test]
fn a_frame_that_decides_nothing_is_kept_with_the_next_decision_and_its_signature_holds() {
    let mut books = Books::new(1);
    books.full_vote = true;
    let request = books.transfer(books.now_ms, AccountId::new(0, 1), &[AccountId::new(1, 1)]);
    let digest = request.request.digest(&books.network);
    books.block(0, vec![request]);
    assert_eq!(books.blocks[0].1.decisions, []);
    let neighbours = books.transfer(books.now_ms, AccountId::new(2, 1), &[AccountId::new(2, 2)]);
    books.block(0, vec![neighbours]);

    let block = books.segment(0).prove(&books.network, &mut rng()).unwrap().blocks.remove(0);
    let items = Vec::from_iter(block.frames.iter().map(|frame| &frame.items[..]));
    assert_eq!(items, [[digest], [block.decisions[0].request]]);
    for KeptFrame { submitter, key_number, start_by_ms, items, signature } in block.frames {
        let items = items.iter().copied().map(Item::LeftOut).collect();
        let frame =
            Frame { submitter, home: SHARD, key_number, start_by_ms, items, signature, tags: None };
        let key = books.network.cooperative(submitter).unwrap().key;
        assert!(key.signed(&frame.digest(&books.network), &signature));
    }
}

#[test]
fn a_cooperatives_entries_are_proved_from_its_own_part() {
    let (books, cooperative) = (books(), CooperativeId(2));
    let segment = books.segment(0);
    let [proofs, own] =
        [Part::Proofs, Part::Series(cooperative.into())].map(|it| segment.part(it).unwrap());
    let read = |numbers| {
        segment::extracts(&books.network, cooperative.into(), numbers, 128, [&proofs, &own])
            .unwrap()
    };

    let mut expected = Vec::new();
    for BlockDecisions { finality, decisions, entries, .. } in &books.blocks_of(0) {
        let firsts = entries.extracts.iter().filter(|it| it.series.cooperative() == cooperative);
        expected.extend(
            firsts.map(|it| {
                entries.prove(cooperative.into(), it.first, decisions, finality).unwrap()
            }),
        );
    }
    assert!(expected.len() > 1);
    assert_eq!(read(1..u64::MAX), expected);
    let second = expected[1].extract.first;
    assert_eq!(read(second..second + 1), expected[1..2]);
}

#[test]
fn a_changed_byte_a_cut_or_a_wrong_place_is_noticed_without_any_proof() {
    let books = books();
    let bytes = books.segment(1).bytes().clone();
    let parse = |shard, number, bytes| Segment::parse(&books.network, shard, number, bytes).err();
    for at in 0..bytes.len() {
        let mut changed = bytes.to_vec();
        changed[at] ^= 1;
        assert!(parse(SHARD, 1, changed.into()).is_some(), "byte {at}");
        assert!(parse(SHARD, 1, bytes.slice(..at)).is_some(), "cut at {at}");
    }
    assert_eq!(parse(SHARD, 0, bytes.clone()), Some(Flaw::Misplaced));
    assert_eq!(parse(ShardId(1), 1, bytes), Some(Flaw::Misplaced));
}

#[test]
fn a_forgery_with_true_checksums_is_not_proved() {
    type Forgery = fn(&mut Vec<BlockDecisions>);
    let forgeries: [(&str, Forgery); 8] = [
        ("a block left out", |blocks| _ = blocks.remove(1)),
        ("an outcome", |blocks| {
            let outcome = Outcome::Aborted { reason: tallyport_protocol::Reason::Expired, leg: 0 };
            blocks[0].decisions[0].outcome = outcome;
        }),
        ("a body", |blocks| blocks[0].requests[0].request.expires_ms += 1),
        ("a submitter's signature", |blocks| blocks[0].frames[0].signature.0[0] ^= 1),
        ("a co-payer's signature", |blocks| {
            blocks[0].requests[0].signatures.push(Signature([1; 64]))
        }),
        ("a frame left out", |blocks| _ = blocks[0].frames.pop()),
        ("a balance", |blocks| blocks[0].entries.extracts[0].movements[0].1.balance = Amount(1)),
        ("a vote", |blocks| blocks[0].finality.certified.certificate.signatures[0].0[40] ^= 1),
    ];
    let books = books();
    for (what, forge) in forgeries {
        let mut blocks = books.blocks_of(0);
        assert!(blocks.len() > 2);
        forge(&mut blocks);
        let forged = books.build(0, &blocks);
        assert!(forged.prove(&books.network, &mut rng()).is_err(), "{what}");
        assert!(
            forged.check_against(&books.segment(0), &books.network, &mut rng()).is_err(),
            "{what}"
        );
    }
}

#[test]
fn another_replicas_copy_is_as_good_if_its_other_certificates_are_true() {
    let books = books();
    let (own, mut blocks) = (books.segment(0), books.blocks_of(0));
    let certified = &mut blocks[1].finality.certified;
    certified.certificate = books.certify(&certified.header, 2);
    let check =
        |blocks: &[_]| books.build(0, blocks).check_against(&own, &books.network, &mut rng());
    assert_eq!(check(&blocks), Ok(()));
    blocks[1].finality.certified.certificate.signatures.swap(0, 1);
    assert_eq!(check(&blocks), Err(ProofError::Signature.into()));
}

/// Each of a record's entries gets a copy of its reference, so a long one would cost its square.
#[test]
fn a_record_with_a_longer_reference_than_any_request_has_is_not_read() {
    let books = books();
    let mut blocks = books.blocks_of(0);
    let reference = "x".repeat(MAX_REFERENCE_BYTES + 1);
    for BlockDecisions { requests, .. } in &mut blocks {
        for signed in requests {
            let Action::Transfer(transfer) = &mut signed.request.action else { continue };
            transfer.reference.clone_from(&reference);
        }
    }
    let read = books.build(0, &blocks).blocks(&books.network, |_, _| true);
    assert_eq!(read.err(), Some(Flaw::Malformed));
}

/// The request that makes a reservation gives its submitter no entry, so only the notices' part has its memo.
#[test]
fn a_segment_gives_back_the_notices_of_a_reservation_and_of_its_expiry() {
    let mut books = Books::new(1 << 20);
    let transfer = Transfer::between(
        AccountId::new(0, 1),
        AccountId::new(2, 1),
        Amount(5),
        Purpose::Reserve { seconds: 1 },
    );
    let id = RequestId::new(books.now_ms, &mut rng());
    books.block(
        0,
        vec![Request::new(CooperativeId(0), id, 1_000, Action::Transfer(transfer)).into()],
    );
    books.fill(1, 0);
    let proved = books.segment(0).prove(&books.network, &mut rng()).unwrap();
    assert_eq!(proved.blocks, books.blocks_of(0));
    assert_eq!(proved.summary.entries(Series::notices(CooperativeId(2))), 1..3);
}

#[test]
fn blocks_are_packed_for_a_peer_in_fewer_bytes_and_no_changed_byte_is_unpacked() {
    let books = books();
    let blocks = books.blocks_of(1);
    let mut packed = pack(&books.network, &blocks).unwrap();
    assert!(
        packed.len() < encode(&blocks).len() * 2 / 3,
        "{} {}",
        packed.len(),
        encode(&blocks).len()
    );
    assert_eq!(unpack(&books.network, SHARD, packed.clone()), Some(blocks));
    *packed.last_mut().unwrap() ^= 1;
    assert_eq!(unpack(&books.network, SHARD, packed), None);
}
