//! Blocks that became final only with a far later one, and so have very long proofs.
//!
//! Two liars who notarize and never finalize make such a pile while one correct replica is away.

use tallyport_archive::history::Entries;
use tallyport_net::MAX_FRAME_BYTES;
use tallyport_protocol::{CooperativeId, encode};

use crate::{
    books::Books,
    rig::{Rig, pass},
};

const PILE: usize = 2_400;

fn busy(blocks: usize) -> Books {
    let mut books = Books::new(1 << 20);
    (0..blocks).for_each(|_| books.step(12));
    books
}

/// So many blocks with work, under a pile of those without.
fn pile(blocks: usize) -> Rig {
    let mut books = busy(blocks);
    books.pile_up(PILE);
    Rig::of(books)
}

#[tokio::test(start_paused = true)]
async fn every_answer_about_their_entries_fits_a_frame() {
    let whose = CooperativeId(0);
    for history_bytes in [0, u64::MAX] {
        let mut rig = pile(32).keeping(history_bytes).run(0..1).await;
        let end = rig.books.ledgers[0].entry_count(whose).unwrap() + 1;
        for _from_memory_and_then_not in 0..2 {
            let mut next = 1;
            while next < end {
                let Entries::Proved(proofs) = rig.entries(0, whose, next..end).await else {
                    panic!("entry {next} is not served")
                };
                let bytes = encode(&proofs).len();
                assert!(bytes < MAX_FRAME_BYTES, "the answer has {bytes} bytes");
                for proof in proofs {
                    assert_eq!(proof.extract.first, next);
                    next += proof.extract.lines.len() as u64;
                }
            }
            rig.history(0).sync().await;
            rig.start(0).await;
            rig.record(0, 0..0);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_lacks_them_gets_them_from_its_peers() {
    let mut rig = pile(2).run(1..2).await;
    rig.start(0).await;
    rig.record(0, 0..0);
    pass(300).await;
    assert_eq!(rig.history(0).health().missing_segments, 0);
    rig.assert_archived(0).await;
}

#[tokio::test(start_paused = true)]
async fn a_proof_that_a_liar_made_long_is_not_kept_while_a_peer_has_a_shorter_one() {
    let mut rig = pile(2).run(1..2).await;
    rig.books = busy(2);
    (0..PILE).for_each(|_| rig.books.step(0));
    let mut rig = rig.run(2..3).await;
    rig.start(0).await;
    rig.record(0, 0..0);
    pass(300).await;
    rig.assert_archived(0).await;
}
