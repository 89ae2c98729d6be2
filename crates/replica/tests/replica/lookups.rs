//! What a replica says of ids that only its history remembers.

use std::{collections::BTreeSet, iter::repeat_with, sync::Arc, time::Duration};

use rand::{SeedableRng, rngs::StdRng};
use tallyport_protocol::{
    AccountId, Action, Amount, Block, CooperativeId, Inputs, Leg, MAX_LIFETIME_MS,
    MAX_REFERENCE_BYTES, Request, RequestId, RequestKey, SignedRequest, Transfer, Verified,
    wire::{ToClient, ToReplica},
};
use tallyport_replica::messages::PeerMessage;
use tallyport_store::MAX_PAGES_PER_LOOKUP;

use crate::stage::{START_MS, Stage};

const SUBMITTER: CooperativeId = CooperativeId(0);

/// So many transfers fill a page of history.
const BLOCK_TRANSFERS: usize = 1_100;

/// After so many more blocks the ledger has forgotten a block's ids.
const REMEMBERED_BLOCKS: usize = 15;

/// A payment with the longest reference. The number says which way it goes.
fn payment(number: u32, id: RequestId) -> SignedRequest {
    let leg = |member| vec![Leg { account: AccountId::new(0, member), amount: Amount(1) }].into();
    let (debits, credits) = (leg(number % 2), leg(1 - number % 2));
    let transfer = Transfer { debits, credits, reference: "x".repeat(MAX_REFERENCE_BYTES) };
    let request = Request::new(SUBMITTER, id, MAX_LIFETIME_MS, Action::Transfer(transfer));
    SignedRequest { request, signatures: Default::default(), tags: None }
}

/// Gives the replica final blocks of payments, and returns an id from each.
async fn catch_up(stage: &mut Stage, blocks: usize, rng: &mut StdRng) -> Vec<RequestKey> {
    let (mut ledger, mut keys) = (stage.genesis(), Vec::new());
    for view in 1..=blocks as u64 {
        let time_ms = START_MS - 1_000_000 + view * 9_000;
        let ids = repeat_with(|| RequestId::new(time_ms, rng)).take(BLOCK_TRANSFERS);
        let requests = (0..).zip(ids).map(|(number, id)| payment(number, id)).collect();
        let inputs = Inputs { requests, ..Inputs::default() };
        keys.push(inputs.requests[0].request.key);
        let draft = ledger.settled().execute(view, time_ms, Verified::vouched_by_quorum(&inputs));
        let certified = stage.certify(draft.header().clone());
        ledger.finalize(draft);
        let block = Arc::new(Block { header: certified.header, inputs });
        stage.say(1, &PeerMessage::Chain(vec![(block, Some(certified.certificate))]));
        stage.play(Duration::from_millis(1), |_, _| None).await;
    }
    stage.play(Duration::from_secs(5), nothing_new).await;
    keys
}

fn nothing_new(_: u8, question: PeerMessage) -> Option<PeerMessage> {
    matches!(question, PeerMessage::WantChain(_)).then(|| PeerMessage::Chain(Vec::new()))
}

/// The ids whose decisions the replica proves, and those that it calls too old.
async fn look_up(stage: &mut Stage, keys: Vec<RequestKey>) -> [BTreeSet<RequestKey>; 2] {
    stage.ask(&ToReplica::Lookup(keys));
    let [mut proved, mut too_old] = [BTreeSet::new(), BTreeSet::new()];
    for answer in stage.play(Duration::from_secs(1), nothing_new).await {
        match answer {
            ToClient::Decisions { proofs, .. } => {
                proved.extend(proofs.iter().map(|proof| proof.decision.key));
            }
            ToClient::Requests(_) => {}
            ToClient::TooOld(keys) | ToClient::Never(keys) => too_old.extend(keys),
            other => panic!("{other:?}"),
        }
    }
    [proved, too_old]
}

#[tokio::test(start_paused = true)]
async fn an_id_is_not_too_old_just_because_one_lookup_did_not_reach_its_page() {
    let (mut stage, rng) = (Stage::new().await, &mut StdRng::seed_from_u64(0));
    let forgotten = MAX_PAGES_PER_LOOKUP + 4;
    let mut keys = catch_up(&mut stage, forgotten + REMEMBERED_BLOCKS, rng).await;
    keys.truncate(forgotten);
    let unused = RequestKey { id: RequestId::new(keys[0].id.time_ms(), rng), ..keys[0] };

    let [proved, too_old] = look_up(&mut stage, [&keys[..], &[unused]].concat()).await;
    assert_eq!(too_old, [unused].into());
    keys.retain(|key| !proved.contains(key));
    assert!(!keys.is_empty(), "one lookup reached them all");
    assert_eq!(look_up(&mut stage, keys.clone()).await, [BTreeSet::from_iter(keys), [].into()]);
}

#[tokio::test(start_paused = true)]
async fn an_id_is_not_too_old_just_because_its_page_is_found_to_be_damaged() {
    let (mut stage, rng) = (Stage::new().await, &mut StdRng::seed_from_u64(0));
    let forgotten = catch_up(&mut stage, 2 + REMEMBERED_BLOCKS, rng).await[0];
    let unused = RequestKey { id: RequestId::new(forgotten.id.time_ms(), rng), ..forgotten };
    assert_eq!(
        look_up(&mut stage, vec![forgotten, unused]).await,
        [[forgotten].into(), [unused].into()]
    );

    assert!(stage.disk.corrupt("history-0000000000", 100_000));
    assert_eq!(look_up(&mut stage, vec![forgotten]).await, [[].into(), [].into()]);
}
