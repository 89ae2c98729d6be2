//! Positions whose requests have to be fetched from a store that is slow, or pruned.

use tallyport_client::Period;
use tallyport_protocol::{QUORUM, Side, SignedRequest};

use super::*;
use crate::stage::pass;

const PAYMENTS: u64 = 100;

const PERIOD: Period = Period { after: 0, until: PAYMENTS, is_over: true, height: 1, time_ms: 0 };

/// A reader that has the debits of some payments to cooperative 2, and those requests. None can be guessed.
fn debits(stage: &Stage) -> (Statements<Kept>, Vec<SignedRequest>) {
    let entries = Books::new(stage, hourly).select(&Selection::default()).into_iter();
    let leg =
        |cooperative| vec![Leg { account: AccountId::new(cooperative, 0), amount: Amount(1) }];
    let (mut shelf, mut requests) = (Shelf::new(usize::MAX), Vec::new());
    for (number, debit) in (1..=PAYMENTS).zip(entries.filter(|it| it.side == Side::Debit)) {
        let transfer =
            Transfer { debits: leg(0).into(), credits: leg(2).into(), ..Default::default() };
        let request = Request::new(OWN, debit.key.id, 1_234, Action::Transfer(transfer));
        shelf.put(Entry { number, request: Some(request.digest(&stage.shards.network)), ..debit });
        requests.push(request.into());
    }
    (stage.client.statements(OWN, Kept(shelf)).unwrap(), requests)
}

#[tokio::test(start_paused = true)]
async fn they_wait_for_as_long_as_new_requests_keep_coming() {
    let stage = Stage::new();
    let (statements, requests) = debits(&stage);
    let trickle = async |requests: Vec<SignedRequest>| {
        for request in requests {
            pass(1_000).await;
            stage.say(HOME.replica(0), ToClient::Requests(vec![request]));
        }
    };
    let (positions, ()) = tokio::join!(statements.positions(PERIOD), trickle(requests.clone()));
    assert_eq!(positions.unwrap().against[&CooperativeId(2)].paid, PAYMENTS);

    // A liar gains no time by repeating one.
    tokio::select! {
        failed = statements.positions(PERIOD) => assert!(matches!(failed, Err(Error::Unavailable(HOME)))),
        () = trickle(vec![requests[0].clone(); 20]) => panic!("it still waits"),
    }
}

#[tokio::test(start_paused = true)]
async fn they_are_too_old_once_a_quorum_has_pruned_a_request() {
    for pruners in [QUORUM - 1, QUORUM] {
        let stage = Stage::new();
        let (statements, requests) = debits(&stage);
        let pruned = Vec::from_iter(requests[..40].iter().map(|it| it.request.key));
        stage.script(move |replica, message| {
            let ToReplica::Lookup(_) = message else { return None };
            (usize::from(replica.index) < pruners).then(|| ToClient::TooOld(pruned.clone()))
        });
        match statements.positions(PERIOD).await {
            Err(Error::TooOld { cooperative: OWN, resume_after: 40 }) => {
                assert_eq!(pruners, QUORUM)
            }
            Err(Error::Unavailable(HOME)) => assert!(pruners < QUORUM, "it is a silence"),
            other => panic!("{other:?}"),
        }
    }
}
