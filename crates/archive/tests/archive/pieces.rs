//! A long block is backfilled in pieces, of which liars can make no more than it has.

use std::cell::{Cell, RefCell};

use borsh::BorshSerialize;
use tallyport_archive::history::{Offer, Piece};
use tallyport_protocol::{AccountId, CooperativeId, KeptFrame, Signature, encode};

use crate::{
    books::{Books, SHARD},
    rig::{Rig, pass},
};

thread_local! {
    static LIES: Cell<usize> = const { Cell::new(0) };
    static LAST_FULL: RefCell<Option<Box<Piece>>> = const { RefCell::new(None) };
}

/// A short block, and then one with over a piece of requests and another of extracts. Their segment has ended.
fn books() -> Books {
    let mut books = Books::new(1 << 20);
    books.step(2);
    let staff = Vec::from_iter((0..9).map(|member| AccountId::new(2, member)));
    let pay = |member: u32| {
        books.transfer(books.now_ms, AccountId::new(0, u64::from(member % 1_000)), &staff)
    };
    let payrolls = Vec::from_iter((0..3_200).map(pay));
    books.block(SHARD.0, payrolls);
    books.fill(2, 40);
    books
}

/// Replica 0 has a new disk, replica 1 is the first that it asks, and replica 2 is correct.
async fn assert_backfilled_beside(lie: fn(&mut Offer)) {
    let mut rig = Rig::of(books()).run(1..3).await;
    rig.wires.lock().lies[1] = Some(lie);
    rig.wires.lock().lies[2] = Some(|offer| match offer {
        Offer::Blocks(blocks) => assert!(encode(blocks).len() < 3 << 19),
        Offer::Piece(piece) => assert!(encode(piece).len() < 3 << 19),
        Offer::Index(_) | Offer::Archived(_) | Offer::Horizon(_) | Offer::GivenUp(_) => {}
    });
    rig.start(0).await;
    rig.record(0, 0..0);
    pass(20).await;
    rig.assert_archived(0).await;
    assert!((1..10).contains(&LIES.take()));
}

/// Sends the last piece for which `is_it` held again and again.
fn repeat(offer: &mut Offer, is_it: fn(&Piece) -> bool) {
    let Offer::Piece(piece) = offer else { return };
    if let Some(last) = LAST_FULL.with_borrow(Clone::clone) {
        assert!(LIES.replace(LIES.get() + 1) < 10, "the pieces have no end");
        *piece = Some(last);
    } else {
        LAST_FULL.set(piece.clone().filter(|piece| is_it(piece)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_liar_that_repeats_decisions_loses_its_turn() {
    assert_backfilled_beside(|offer| repeat(offer, |piece| !piece.decisions.is_empty())).await;
}

#[tokio::test(start_paused = true)]
async fn so_does_one_whose_extracts_have_no_end() {
    assert_backfilled_beside(|offer| {
        if let Offer::Piece(Some(piece)) = offer
            && let Some(extract) = piece.extracts.first().cloned()
        {
            (piece.requests, piece.frames, piece.memos) = Default::default();
            piece.extracts = vec![extract.clone(); 1 + (1 << 20) / encode(&extract).len()];
            LIES.set(LIES.get().max(1));
        }
        repeat(offer, |piece| !piece.extracts.is_empty());
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn so_does_one_that_changes_a_balance_in_the_last_piece() {
    assert_backfilled_beside(|offer| {
        if let Offer::Piece(Some(piece)) = offer
            && let Some((extract, _)) = piece.extracts.last_mut()
        {
            extract.movements[0].1.balance.0 += 1;
            LIES.set(1);
        }
    })
    .await;
}

/// Answers every question with a full piece that has only what `fill` puts in it, made from the true first one.
fn flood(offer: &mut Offer, fill: fn(&Piece, &mut Piece)) {
    let Offer::Piece(Some(piece)) = offer else { return };
    let first = LAST_FULL.with_borrow_mut(|first| first.get_or_insert(piece.clone()).clone());
    assert!(LIES.replace(LIES.get() + 1) < 10, "the pieces have no end");
    if piece.outline.is_none() {
        (piece.decisions, piece.requests, piece.frames, piece.memos, piece.extracts) =
            Default::default();
        fill(&first, piece);
    }
}

/// Enough copies of the first item to fill a piece.
fn copies<T: Clone + BorshSerialize>(items: &[T]) -> Vec<T> {
    vec![items[0].clone(); 1 + (1 << 20) / encode(&items[0]).len()]
}

#[tokio::test(start_paused = true)]
async fn so_does_one_that_sends_nothing_but_more_decisions() {
    let lie = |offer: &mut _| flood(offer, |first, next| next.decisions = copies(&first.decisions));
    assert_backfilled_beside(lie).await;
}

#[tokio::test(start_paused = true)]
async fn so_does_one_that_sends_nothing_but_more_requests() {
    let lie = |offer: &mut _| flood(offer, |first, next| next.requests = copies(&first.requests));
    assert_backfilled_beside(lie).await;
}

#[tokio::test(start_paused = true)]
async fn so_does_one_that_sends_nothing_but_empty_frames() {
    let lie = |offer: &mut _| {
        flood(offer, |_, next| {
            let (submitter, items, signature) =
                (CooperativeId(0), Default::default(), Signature([0; 64]));
            next.frames =
                copies(&[KeptFrame { submitter, key_number: 0, start_by_ms: 0, items, signature }]);
        })
    };
    assert_backfilled_beside(lie).await;
}
