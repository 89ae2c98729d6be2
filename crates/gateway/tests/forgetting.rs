//! What the register and the archive forget, over months of block time.

use std::time::Duration;

use prometheus_client::metrics::histogram::Histogram;
use tallyport_client::unix_ms;
use tallyport_gateway::{
    archive::{Archive, Gap, Selection},
    entry::{Entry, Side},
    record::{Record, Stage},
    register::{Entered, Register},
};
use tallyport_protocol::{
    AccountChange, AccountId, Action, CooperativeId, Decision, DecisionProof, Digest, Finality,
    Outcome, Request, RequestId, ShardId, ShardProof,
};
use tempfile::{TempDir, tempdir};

const DAY_MS: u64 = 86_400_000;
const RETENTION: Duration = Duration::from_millis(30 * DAY_MS);

const HOME: ShardId = ShardId(0);
const PARTICIPANT: ShardId = ShardId(1);

async fn open_register() -> (Register, TempDir) {
    let folder = tempdir().unwrap();
    let register = Register::open(folder.path(), (Digest::ZERO, 0), HOME, Histogram::new([]));
    (register.await.unwrap(), folder)
}

/// The register checks no proof, so this one is blank but for its block's place and time.
fn proof(request: &Request, (shard, time_ms): (ShardId, u64)) -> ShardProof {
    let mut finality: Finality = tallyport_protocol::decode_first(&mut &[0; 4_096][..]).unwrap();
    let header = &mut finality.certified.header;
    (header.shard, header.height, header.time_ms) = (shard, time_ms, time_ms);
    let decisions = [Decision {
        key: request.key,
        request: Digest::ZERO,
        outcome: Outcome::Committed,
        shards: 1,
    }];
    ShardProof {
        finality,
        decision: DecisionProof::new(&decisions, &Decision::tree(&decisions), 0),
    }
}

/// Files a request of this date, and settles it now with proofs from these blocks.
async fn settle(register: &Register, key: &str, made_ms: u64, blocks: &[(ShardId, u64)]) -> Record {
    let id = RequestId::new(made_ms, &mut rand::rng());
    let action = Action::Account(AccountId::new(0, 0), AccountChange::Open);
    let request = Request::new(CooperativeId(0), id, 1_000, action);
    let proofs = Vec::from_iter(blocks.iter().map(|&block| proof(&request, block)));
    let stage = Stage::Signed { signatures: Default::default(), tags: None, too_old: false };
    let record = Record { key: key.to_owned(), request, stage };
    register.enter(key.to_owned(), Some(record)).await.unwrap();
    // Two tasks may race for one request.
    register.decide(id, proofs.clone()).await.unwrap();
    register.decide(id, proofs).await.unwrap().unwrap()
}

async fn sweep_at(register: &Register, time_ms: u64) {
    settle(register, &time_ms.to_string(), time_ms, &[(HOME, time_ms)]).await;
    register.forget(RETENTION).await.unwrap();
}

async fn knows(register: &Register, key: &str) -> bool {
    matches!(register.enter(key.to_owned(), None).await.unwrap(), Entered::Known(_))
}

async fn has_receipt(register: &Register, record: &Record) -> bool {
    register.receipt(record.clone()).await.unwrap().is_some()
}

/// Its caller has had only 202s, and is still repeating the key.
#[tokio::test]
async fn a_request_that_is_settled_late_is_kept_for_the_whole_retention() {
    let ((register, _folder), now_ms) = (open_register().await, unix_ms());
    let made_ms = now_ms - 40 * DAY_MS;
    let late = settle(&register, "late", made_ms, &[(HOME, made_ms)]).await;
    sweep_at(&register, now_ms + 29 * DAY_MS).await;
    assert!(knows(&register, "late").await && has_receipt(&register, &late).await);
    sweep_at(&register, now_ms + 31 * DAY_MS).await;
    assert!(!knows(&register, "late").await && !has_receipt(&register, &late).await);
}

#[tokio::test]
async fn a_block_is_kept_as_long_as_any_receipt_needs_it_however_its_time_lagged() {
    let ((register, _folder), now_ms) = (open_register().await, unix_ms());
    let (lagging, later_ms) = ((PARTICIPANT, now_ms - DAY_MS), now_ms + 2 * DAY_MS);
    settle(&register, "first", now_ms, &[(HOME, now_ms), lagging]).await;
    let second = settle(&register, "second", later_ms, &[(HOME, later_ms), lagging]).await;
    sweep_at(&register, now_ms + 31 * DAY_MS).await;
    assert!(!knows(&register, "first").await);
    assert!(has_receipt(&register, &second).await);
}

fn entry(cursor: u64, time_ms: u64) -> Entry {
    Entry {
        cursor,
        account: AccountId::new(0, 0),
        side: Side::Credit,
        amount: 1,
        balance: cursor,
        transfer: RequestId::default(),
        submitter: 0,
        reference: String::new(),
        height: cursor,
        time_ms,
    }
}

#[tokio::test]
async fn a_page_without_a_cursor_begins_with_the_oldest_entry_beyond_any_number_of_gaps() {
    let folder = tempdir().unwrap();
    let archive = Archive::open(folder.path(), Histogram::new([])).await.unwrap();
    archive.append([entry(1, 0)].into_iter()).await.unwrap();
    archive.skip(Gap { after: 1, until: 5 }).await.unwrap();
    archive.skip(Gap { after: 5, until: 9 }).await.unwrap();
    archive.append([entry(10, 31 * DAY_MS)].into_iter()).await.unwrap();
    archive.forget(RETENTION).await.unwrap();

    let page = archive.page(Selection { account: None, after: None, limit: 10 }).await.unwrap();
    assert_eq!(Vec::from_iter(page.unwrap().entries.iter().map(|entry| entry.cursor)), [10]);
}
