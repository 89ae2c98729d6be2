//! A liar pads the proofs of a backfill, and is the only one to answer, since the others need their stores.

use std::sync::{OnceLock, atomic::Ordering::Relaxed};

use tallyport_archive::history::Offer;
use tallyport_protocol::{Certified, Finality, REPLICAS};

use crate::{
    books::Books,
    rig::{Rig, Watched, pass},
};

const PADDING: usize = 256;
const LIAR: usize = 1;

/// Every block of the shard, from height 1.
static CHAIN: OnceLock<Vec<Certified>> = OnceLock::new();

fn pad(offer: &mut Offer) {
    let Offer::Blocks(blocks) = offer else { return };
    for block in blocks {
        let chain = &CHAIN.get().unwrap()[block.finality.header().height as usize - 1..];
        let ancestors = chain[..PADDING].iter().map(|it| it.header.clone()).collect();
        block.finality = Finality { ancestors, certified: chain[PADDING].clone() };
    }
}

/// Replica 0 has a new disk and a new store. The stores of its correct peers ail for a minute.
async fn backfill_while(ail: fn(&Watched, bool)) {
    let mut books = Books::new(4 << 10);
    books.fill(4, 4);
    (0..PADDING + 2).for_each(|_| books.step(0));
    CHAIN.get_or_init(|| books.blocks.iter().map(|it| it.1.finality.certified.clone()).collect());
    let mut rig = Rig::of(books).run(1..REPLICAS).await;
    rig.wires.lock().lies[LIAR] = Some(pad);
    rig.wires.lock().are_parallel = true;
    rig.stores[LIAR + 1..].iter().for_each(|store| ail(store, true));
    rig.start(0).await;
    rig.record(0, 0..0);
    pass(60).await;
    rig.stores.iter().for_each(|store| ail(store, false));
    pass(60).await;
    for number in 0..4 {
        let stored = rig.archive(0).get(number).await.unwrap().bytes().len();
        assert_eq!(
            stored,
            rig.books.segment(number).bytes().len(),
            "the bytes of segment {number}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_liar_cannot_inflate_a_backfill_while_the_stores_of_the_others_are_down() {
    backfill_while(|store, is_ailing| store.is_down.store(is_ailing, Relaxed)).await;
}

#[tokio::test(start_paused = true)]
async fn nor_while_they_are_slow() {
    backfill_while(|store, is_ailing| store.read_ms.store(1_500 * u64::from(is_ailing), Relaxed))
        .await;
}

#[tokio::test(start_paused = true)]
async fn nor_while_they_hang() {
    backfill_while(|store, is_ailing| store.read_ms.store(30_000 * u64::from(is_ailing), Relaxed))
        .await;
}
