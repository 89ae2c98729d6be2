//! A reader is told exactly where a resume's gap begins.

use tallyport_client::Error;
use tallyport_protocol::{Inputs, Verified, term};

use super::{BLOCKS, Books, OWN, hourly};
use crate::{
    epochs::{key, resume_from},
    stage::Stage,
};

const LAST_KEPT: u64 = 2 * BLOCKS;

#[tokio::test(start_paused = true)]
async fn an_undone_cursor_is_above_the_last_kept_one_even_if_that_is_pruned() {
    let stage = Stage::new();
    stage.stop_telling_the_time();
    let books = Books::new(&stage, hourly);
    resume_from(&stage, books.ledger.header()).await;
    let (network, nothing) = (stage.client.network(), Inputs::default());
    let mut ledger = books.ledger.with_resumes_of(network.clone());
    let verified = Verified::vouched_by_quorum(&nothing);
    ledger.finalize(ledger.settled().execute(term::first_view(3), hourly(BLOCKS + 1), verified));
    let (vote, mut certificate) =
        (ledger.header().finalize_vote().digest(network), books.certificate);
    certificate.signatures = std::array::from_fn(|index| key(index as u8).sign(&vote));
    Books { ledger, certificate, kept_after: LAST_KEPT, ..books }.serve(&stage);

    let said = stage.client.statements(OWN, ()).unwrap().number(LAST_KEPT + 1).await;
    assert!(matches!(said, Err(Error::Undone { resume_after: LAST_KEPT })), "{said:?}");
}
