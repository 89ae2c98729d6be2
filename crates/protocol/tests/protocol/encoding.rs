//! Decoding within a bound on memory.

use tallyport_protocol::{
    AccountId, Batch, CooperativeId, Digest, Frame, Item, Message, OnceKey, OnceName, OnceRange,
    OnceTable, RequestId, RequestKey, ShardId, Signature, Ticket, decode, decode_within, encode,
    wire::{EntriesRequest, ToReplica, TrailRequest},
};

#[test]
fn lists_that_each_fit_the_room_are_refused_if_together_they_do_not() {
    let batch = Batch { messages: vec![Message::Abort(Ticket(1)); 1_000], paid: 0 };
    let room_bytes = size_of_val(&batch.messages[..]) * 5 / 2;
    let (two, three) = (vec![batch.clone(); 2], vec![batch; 3]);
    assert_eq!(decode_within::<Vec<Batch>>(&encode(&two), room_bytes).unwrap(), two);
    assert!(decode_within::<Vec<Batch>>(&encode(&three), room_bytes).is_err());
    assert_eq!(decode::<Vec<Batch>>(&encode(&three)).unwrap(), three, "the bound has ended");
}

#[test]
fn one_list_is_refused_if_it_outgrows_the_room_though_its_encoding_fits() {
    let batch = Batch { messages: vec![Message::Abort(Ticket(1)); 100_000], paid: 0 };
    let (bytes, needed_bytes) = (encode(&batch), size_of_val(&batch.messages[..]));
    assert!(bytes.len() < needed_bytes / 2);
    assert!(decode_within::<Batch>(&bytes, needed_bytes / 2).is_err());
    assert_eq!(decode_within::<Batch>(&bytes, needed_bytes * 2).unwrap(), batch);
}

#[test]
fn a_frame_takes_no_more_memory_than_its_room_whatever_length_it_claims() {
    let frame = |count| Frame {
        submitter: CooperativeId(1),
        home: ShardId(2),
        key_number: 3,
        start_by_ms: 4,
        items: vec![Item::LeftOut(Digest([5; 32])); count],
        signature: Signature([6; 64]),
        tags: None,
    };
    for count in [0, 1, Frame::MAX_ITEMS, 5 * Frame::MAX_ITEMS + 1] {
        let (bytes, room_bytes) =
            (encode(&frame(count)), size_of::<Frame>() + count * size_of::<Item>());
        let decoded = decode_within::<Frame>(&bytes, room_bytes).unwrap();
        assert_eq!((decoded.items.capacity(), decoded), (count, frame(count)));
        assert!(count == 0 || decode_within::<Frame>(&bytes, room_bytes / 2).is_err());
    }
    let mut cut = encode(&frame(10_000));
    cut.truncate(100);
    let used = allocation_counter::measure(|| assert!(decode::<Frame>(&cut).is_err()));
    assert!(used.bytes_max as usize <= (Frame::MAX_ITEMS + 4) * size_of::<Item>());
}

#[test]
fn reads_are_told_from_a_payers_messages_without_decoding() {
    let (account, key) =
        (AccountId::new(0, 1), RequestKey { submitter: CooperativeId(0), id: RequestId([0; 16]) });
    let series = account.cooperative.into();
    let first = OnceKey { name: OnceName([0; 16]), line: 0 };
    let range = OnceRange {
        cooperative: account.cooperative,
        table: OnceTable::Payments,
        first,
        last: first,
    };
    let reads = [
        ToReplica::Read { serial: 1, account, min_height: 0 },
        ToReplica::List { serial: 1, first: account, min_height: 0 },
        ToReplica::OnceKeys { serial: 1, range, min_height: 0 },
        ToReplica::Entries(
            1,
            EntriesRequest { series, after: 0, until: 1, wait: false, sequels: 0 },
        ),
        ToReplica::AttestAbsence(1, key),
        ToReplica::Trail(
            1,
            TrailRequest { cooperative: key.submitter, newest: 1, after: 0, most: 1 },
        ),
    ];
    let others = [
        ToReplica::Frames(Vec::new()),
        ToReplica::SpareFrames(Vec::new()),
        ToReplica::Withdrawals(Vec::new()),
        ToReplica::Follow(true),
        ToReplica::Ping(1),
        ToReplica::Lookup(vec![key]),
        ToReplica::IsUnused(1, key),
    ];
    assert!(reads.iter().all(|it| ToReplica::is_read(&encode(it))));
    assert!(!others.iter().any(|it| ToReplica::is_read(&encode(it))));
}
