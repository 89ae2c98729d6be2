//! Learning amendments from replicas, which may lie or lose a frame.

use rand::{SeedableRng, rngs::StdRng};
use tallyport_ledger::Ledger;
use tallyport_protocol::{
    AccountId, Amendment, BalanceProof, Change, CooperativeId, Council, Enactment, Inputs, Limits,
    SecretKey, Signed, Step, Verified,
    wire::{ToClient, ToReplica},
};

use crate::stage::{HOME, Stage, pass};

const ACCOUNT: AccountId = AccountId::new(0, 3);

/// Home's word for a first amendment of this round, and a balance of its epoch.
fn first_epoch(stage: &Stage, round: u32) -> (Box<Enactment>, Box<BalanceProof>) {
    let network = &stage.shards.network;
    let cooperatives = (0..network.manifest().cooperatives.len() as u32).map(CooperativeId);
    let limits =
        cooperatives.map(|cooperative| Change::Limits { cooperative, limits: Limits::default() });
    let council = Council::new(vec![SecretKey::generate(&mut StdRng::seed_from_u64(77)).public()]);
    let motion =
        Amendment::after(network, round, limits.chain([Change::Council(council)]).collect());
    let signed = Signed::by(motion, network, &stage.shards.keyring.replicas).unwrap().into();
    let mut ledger = Ledger::genesis(network.clone(), HOME, None).unwrap();
    for (view, step) in [(1, Some(Step::Amendment { signed, executed_by: None })), (2, None)] {
        let inputs = Inputs { amendment: step.map(Box::new), ..Inputs::default() };
        ledger.finalize(ledger.settled().execute(view, 1, Verified::vouched_by_quorum(&inputs)));
    }
    let certificate = stage.shards.certify(ledger.header().clone()).certificate;
    let (amendments, proof) =
        (ledger.network().amendments_after(0), ledger.prove_books(&certificate));
    (Enactment { amendments, proof }.into(), ledger.prove(ACCOUNT, &certificate).unwrap().into())
}

#[tokio::test(start_paused = true)]
async fn a_client_that_missed_an_amendment_asks_for_it_and_then_names_its_epoch() {
    let stage = Stage::new();
    let (enactment, balance) = first_epoch(&stage, 0);
    stage.script(move |_, message| match message {
        ToReplica::Read { serial, .. } => Some(ToClient::Balance(*serial, balance.clone())),
        ToReplica::Epoch(0) => Some(ToClient::Amended(enactment.clone())),
        _ => None,
    });
    assert_eq!(stage.client.balance(ACCOUNT).await.unwrap().height, 2);
    let far = stage.shards.network.manifest().replicas.last().unwrap().id;
    drop(stage.client.status(far));
    assert!(stage.heard_after(10).await.by(|it| *it == ToReplica::Epoch(1)).contains(&far));
}

#[tokio::test(start_paused = true)]
async fn a_liar_cannot_lead_a_client_to_an_amendment_that_was_given_up() {
    let stage = Stage::new();
    let [(mut hidden, _), (executed, _)] = [0, 1].map(|round| first_epoch(&stage, round));
    hidden.proof = executed.proof.clone();
    stage.say(HOME.replica(0), ToClient::Amended(hidden));
    stage.say(HOME.replica(1), ToClient::Amended(executed.clone()));
    pass(10).await;
    assert_eq!(stage.client.network().amendments_after(0), executed.amendments);
}
