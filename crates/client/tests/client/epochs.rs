//! Learning amendments from replicas, which may lie or lose a frame.

use rand::{SeedableRng, rngs::StdRng};
use tallyport_client::{Config, Credentials};
use tallyport_ledger::Ledger;
use tallyport_protocol::{
    Absence, AccountId, Amendment, BalanceProof, Certified, Change, CooperativeId, Council,
    Enactment, Finality, Fork, Header, Inputs, Limits, Rekey, RequestId, RequestKey, SecretKey,
    ShardId, Signed, Stamp, Step, Verified, term,
    wire::{Status, ToClient, ToReplica},
};

use crate::{
    shards::Shards,
    stage::{HOME, Stage, frames_in, pass, still_waits},
};

const ACCOUNT: AccountId = AccountId::new(0, 3);
const ABROAD: ShardId = ShardId(1);

/// Home's word for a first amendment of this round, and a balance of its epoch.
fn first_epoch(stage: &Stage, round: u32) -> (Box<Enactment>, Box<BalanceProof>) {
    let mut ledger = Ledger::genesis(stage.shards.network.clone(), HOME, None).unwrap();
    let enactment = execute(stage, &mut ledger, founding(stage, round));
    let balance =
        ledger.prove(ACCOUNT, &enactment.proof.as_ref().unwrap().certified.certificate).unwrap();
    (enactment, balance.into())
}

pub fn key(seed: u8) -> SecretKey {
    SecretKey::generate(&mut StdRng::seed_from_u64(u64::from(seed) + 70))
}

/// Names a council, whose only member has key 7.
pub fn founding(stage: &Stage, round: u32) -> Signed<Amendment> {
    let network = &stage.shards.network;
    let cooperatives = (0..network.manifest().cooperatives.len() as u32).map(CooperativeId);
    let limits =
        cooperatives.map(|cooperative| Change::Limits { cooperative, limits: Limits::default() });
    let council = Council::new(vec![key(7).public()]);
    let motion =
        Amendment::after(network, round, limits.chain([Change::Council(council)]).collect());
    Signed::by(motion, network, &stage.shards.keyring.replicas).unwrap()
}

fn execute(stage: &Stage, ledger: &mut Ledger, signed: Signed<Amendment>) -> Box<Enactment> {
    for step in [Some(Step::Amendment { signed: signed.into(), executed_by: None }), None] {
        let view = ledger.header().view + 1;
        let inputs = Inputs { amendment: step.map(Box::new), ..Inputs::default() };
        ledger.finalize(ledger.settled().execute(view, 1, Verified::vouched_by_quorum(&inputs)));
    }
    let certificate = stage.shards.certify(ledger.header().clone()).certificate;
    let (amendments, proof) =
        (ledger.network().amendments_after(0), ledger.prove_books(&certificate));
    Enactment { amendments, proof: Some(proof) }.into()
}

/// Another shard tells the client that home's first replicas have been replaced. Each has the key of its index.
pub async fn retire(stage: &Stage, count: u8) {
    let mut ledger = Ledger::genesis(stage.shards.network.clone(), ABROAD, None).unwrap();
    let mut enactment = execute(stage, &mut ledger, founding(stage, 0));
    for (seat, new) in (0..count).map(|index| (HOME.replica(index), key(index).public())) {
        let (address, site) = (format!("{seat}:1"), "local".to_owned());
        for change in
            [Change::Nominate { seat, key: new, address, site }, Change::Seat { seat, key: new }]
        {
            let motion = Amendment::after(ledger.network(), 0, vec![change]);
            let signed = Signed::by(motion, ledger.network(), &[key(7)]).unwrap();
            enactment = execute(stage, &mut ledger, signed);
        }
    }
    stage.say(ABROAD.replica(0), ToClient::Amended(enactment));
    pass(10).await;
    assert_eq!(stage.client.network().term_epoch(HOME), 1 + 2 * u32::from(count));
}

/// Another shard tells the client that `lost` has been halted, and resumed from its genesis.
pub async fn resume(stage: &Stage, lost: ShardId) {
    let backup = Ledger::genesis(stage.shards.network.clone(), lost, None).unwrap();
    resume_from(stage, backup.header()).await;
}

/// The same, from this block.
pub async fn resume_from(stage: &Stage, backup: &Header) {
    let lost = backup.shard;
    let (other, network) = (if lost == HOME { ABROAD } else { HOME }, &stage.shards.network);
    let mut ledger = Ledger::genesis(network.clone(), other, None).unwrap();
    let mut enactment = execute(stage, &mut ledger, founding(stage, 0));
    let keys = std::array::from_fn(|index| key(index as u8).public());
    for change in [Change::Halt { shard: lost }, Change::resume(backup, keys)] {
        let motion = Amendment::after(ledger.network(), 0, vec![change]);
        let signed = Signed::by(motion, ledger.network(), &[key(7)]).unwrap();
        enactment = execute(stage, &mut ledger, signed);
    }
    stage.say(other.replica(0), ToClient::Amended(enactment));
    pass(10).await;
    assert_eq!(stage.client.network().term_epoch(lost), 3);
}

#[tokio::test(start_paused = true)]
async fn a_client_forgets_the_height_and_the_header_that_a_resume_has_undone() {
    let stage = Stage::new();
    let balance = stage.shards.balance(ACCOUNT, 5);
    stage.script(move |_, message| {
        let ToReplica::Read { serial, .. } = message else { return None };
        Some(ToClient::Balance(*serial, balance.clone()))
    });
    assert_eq!(stage.client.balance(ACCOUNT).await.unwrap().height, 5);
    resume(&stage, HOME).await;
    assert_eq!((stage.client.height(HOME), stage.client.latest(HOME)), (0, None));
    assert!(stage.client.balance(ACCOUNT).await.is_err());
}

/// A low block of home's present term, after so many have been [retired](retire).
fn present_tip(stage: &Stage, retired: u8) -> Certified {
    let network = stage.client.network();
    let (stamp, view) = (Stamp::under(network), term::first_view(network.epoch()) + 1);
    let mut tip = stage.shards.certify(Header {
        stamp,
        view,
        ..stage.shards.ledger(HOME, 3).header().clone()
    });
    let vote = tip.header.finalize_vote().digest(network);
    (0..retired).for_each(|at| tip.certificate.signatures[usize::from(at)] = key(at).sign(&vote));
    tip
}

fn showing(tip: &Certified, message: &ToReplica) -> Option<ToClient> {
    let ToReplica::Status(serial) = *message else { return None };
    Some(ToClient::Status(serial, Status { tip: Some(tip.clone()), ..Status::default() }.into()))
}

/// Replicas 1 and 2 lie. Replicas 3 and 4 have gone on with them and the retired key, and then find the true chain.
#[tokio::test(start_paused = true)]
async fn a_replica_that_a_retired_key_has_misled_is_no_voucher() {
    let stage = Stage::new();
    retire(&stage, 1).await;
    let request = stage.transfer(&[0]);
    let call = tokio::spawn(stage.client.lookup(request.request.key));
    for (misled, vouching) in [(3..5, 1..5), (0..0, 1..3)] {
        let false_tip = stage.shards.certify(stage.shards.ledger(HOME, 10).header().clone());
        let tips = [present_tip(&stage, 1), false_tip];
        stage.script(move |it, message| {
            showing(&tips[usize::from(misled.contains(&it.index))], message)
        });
        for index in vouching.clone().chain(vouching) {
            stage.client.status(HOME.replica(3)).await.unwrap();
            stage.say(HOME.replica(index), stage.shards.commit(HOME, 10, &request));
            stage.say(HOME.replica(index), ToClient::Requests(vec![request.clone()]));
            assert!(still_waits(&call).await);
        }
    }
}

/// Two correct replicas may have voted to finalize a block that was then given up. Two liars and one retired key make that five.
#[tokio::test(start_paused = true)]
async fn what_retired_keys_could_have_forged_needs_the_word_of_three_present_replicas() {
    for retired in [3, 1] {
        let stage = Stage::new();
        retire(&stage, retired).await;
        let (request, tip) = (stage.transfer(&[0]), present_tip(&stage, retired));
        stage.script(move |_, message| showing(&tip, message));
        let call = tokio::spawn(stage.client.lookup(request.request.key));
        // Each one's first word only has it asked for its tip.
        for index in [5, 6, 0, 5, 6, 5, 0] {
            assert!(still_waits(&call).await);
            stage.say(HOME.replica(index), stage.shards.commit(HOME, 10, &request));
            stage.say(HOME.replica(index), ToClient::Requests(vec![request.clone()]));
        }
        assert!(!still_waits(&call).await);
        assert_eq!(stage.client.height(HOME), 10, "a later read could be older than the commit");
        assert_eq!(stage.client.latest(HOME).unwrap().header.height == 10, retired < 3);
    }
}

#[tokio::test(start_paused = true)]
async fn retired_keys_raise_no_alarm_with_headers_that_name_the_present_epoch() {
    let stage = Stage::new();
    retire(&stage, 5).await;
    let stamp = Stamp::under(stage.client.network());
    let header = Header { stamp, ..stage.shards.ledger(HOME, 3).header().clone() };
    let fork = Fork([1, 2].map(|time_ms| Finality {
        ancestors: Vec::new(),
        certified: stage.shards.certify(Header { time_ms, ..header.clone() }),
    }));
    stage.script(move |_, message| {
        let ToReplica::Status(serial) = *message else { return None };
        let status = Status { fork: Some(fork.clone().into()), ..Status::default() };
        Some(ToClient::Status(serial, status.into()))
    });
    assert_eq!(stage.client.status(HOME.replica(6)).await.unwrap().fork, None);
}

#[tokio::test(start_paused = true)]
async fn a_balance_that_retired_keys_could_have_forged_is_refused() {
    for (retired, is_believed) in [(0, true), (1, false), (3, false)] {
        let stage = Stage::new();
        if retired > 0 {
            retire(&stage, retired).await;
        }
        let balance = stage.shards.balance(ACCOUNT, 5);
        stage.script(move |_, message| {
            let ToReplica::Read { serial, .. } = message else { return None };
            Some(ToClient::Balance(*serial, balance.clone()))
        });
        assert_eq!(stage.client.balance(ACCOUNT).await.is_ok(), is_believed);
        // A height that no correct replica has signed could keep every true answer out.
        assert_eq!(stage.client.height(HOME), if retired < 3 { 5 } else { 0 });
    }
}

/// Until a resumed shard has its first block, no replica has another tip to show.
#[tokio::test(start_paused = true)]
async fn replicas_whose_tip_had_only_retired_signers_are_soon_heard_again() {
    let (stage, began) = (Stage::new(), tokio::time::Instant::now());
    retire(&stage, 5).await;
    let balance = stage.shards.balance(ACCOUNT, 5);
    stage.script(move |_, message| {
        let ToReplica::Read { serial, .. } = message else { return None };
        (began.elapsed().as_millis() < 500).then(|| ToClient::Balance(*serial, balance.clone()))
    });
    let _read = tokio::spawn(stage.client.balance(ACCOUNT));
    pass(2_000).await;
    let (request, tip) = (stage.transfer(&[0]), present_tip(&stage, 5));
    stage.script(move |_, message| showing(&tip, message));
    for replica in HOME.replicas() {
        stage.client.status(replica).await.unwrap();
    }
    assert!(began.elapsed().as_millis() < 2_100, "their tips were heard only after a wait");
    let call = tokio::spawn(stage.client.lookup(request.request.key));
    assert!(still_waits(&call).await);
    for replica in HOME.replicas() {
        stage.say(replica, stage.shards.commit(HOME, 10, &request));
        stage.say(replica, ToClient::Requests(vec![request.clone()]));
    }
    assert!(!still_waits(&call).await);
}

#[tokio::test(start_paused = true)]
async fn a_slice_counts_no_more_once_its_source_has_changed_a_seat() {
    let stage = Stage::new();
    let ledger = stage.shards.ledger(HOME, 3);
    let slice =
        ledger.slice(ABROAD, u32::MAX, &stage.shards.certify(ledger.header().clone()).certificate);
    let (inputs, proofs) =
        (Inputs { deliveries: vec![slice.delivery], ..Inputs::default() }, [slice.proof.into()]);
    let counts =
        || inputs.verify(stage.client.network(), ABROAD, &proofs, &mut rand::rng()).is_ok();
    assert!(counts());
    retire(&stage, 1).await;
    assert!(!counts());
}

#[tokio::test(start_paused = true)]
async fn a_certificate_of_absence_names_the_epoch_of_its_signers() {
    let stage = Stage::new();
    retire(&stage, 7).await;
    let network = stage.shards.network.clone();
    stage.script(move |replica, message| {
        let ToReplica::AttestAbsence(serial, id) = *message else { return None };
        Some(ToClient::Absent(serial, key(replica.index).sign(&Absence::digest(&network, id))))
    });
    let id = RequestKey { submitter: CooperativeId(0), id: RequestId::default() };
    let absence = Absence::from_file(&stage.client.absence(id).await.unwrap().to_file()).unwrap();
    let holds = |it: &Absence| it.verify(stage.client.network(), &mut rand::rng()).is_ok();
    assert!(holds(&absence) && !holds(&Absence { epoch: 0, ..absence }));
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
    let far = stage.shards.network.manifest().replicas.iter().next_back().unwrap().id;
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

#[tokio::test(start_paused = true)]
async fn a_client_whose_questions_about_an_amendment_were_lost_too_soon_asks_again() {
    let (stage, began) = (Stage::new(), tokio::time::Instant::now());
    let (enactment, balance) = first_epoch(&stage, 0);
    stage.script(move |_, message| match message {
        ToReplica::Read { serial, .. } => Some(ToClient::Balance(*serial, balance.clone())),
        ToReplica::Epoch(0) if began.elapsed().as_millis() > 100 => {
            Some(ToClient::Amended(enactment.clone()))
        }
        _ => None,
    });
    assert_eq!(stage.client.balance(ACCOUNT).await.unwrap().height, 2);
    assert!(began.elapsed().as_secs() < 3, "a liar is shunned for 10 s");
}

#[tokio::test(start_paused = true)]
async fn a_client_that_missed_the_news_of_its_own_key_asks_for_it_and_signs_again() {
    let (own, [new, recovery]) = (CooperativeId(0), [20, 21].map(key));
    let credentials = Credentials { cooperatives: [(own, new.clone())].into(), auditor: None };
    let stage = Stage::acting_for(credentials, Shards::new(16), Config::default(), 0);
    let mut ledger = Ledger::genesis(stage.shards.network.clone(), HOME, None).unwrap();
    execute(&stage, &mut ledger, founding(&stage, 0));
    let keys =
        Change::Keys { cooperative: own, key: key(22).public(), recovery: recovery.public() };
    let motion = Amendment::after(ledger.network(), 0, vec![keys]);
    let signed = Signed::by(motion, ledger.network(), &[key(7)]).unwrap();
    let enactment = execute(&stage, &mut ledger, signed);
    let rekey = Rekey::sign(ledger.network(), own, new.public(), 0, &recovery).unwrap();
    let network = ledger.network().with_rekeys([&rekey]);

    let _call = tokio::spawn(stage.client.submit(stage.transfer(&[0])));
    pass(10).await;
    let rekeys = network.rekeys().clone();
    stage.script(move |_, message| match message {
        ToReplica::Epoch(0) => Some(ToClient::Amended(enactment.clone())),
        ToReplica::Rekeys(news) => news.answer(&rekeys).map(ToClient::Rekeys),
        _ => None,
    });
    // That is too soon for a new attempt.
    let heard = stage.heard_after(1_000).await;
    let mut frames = heard.0.iter().flat_map(|it| frames_in(&it.1));
    assert!(frames.any(|it| it.check(&network, HOME).is_ok()));
}

/// Those are two liars, and a correct one that was started again after it had retired.
#[tokio::test(start_paused = true)]
async fn a_client_asks_other_shards_for_amendments_even_if_three_retired_replicas_still_listen() {
    let stage = Stage::new();
    let (enactment, _) = first_epoch(&stage, 0);
    stage.script(move |replica, message| {
        let is_asked = replica.shard != HOME && *message == ToReplica::Epoch(0);
        is_asked.then(|| ToClient::Amended(enactment.clone()))
    });
    (0..4).for_each(|index| stage.kill(HOME.replica(index)));
    pass(10).await;
    assert_eq!(stage.client.network().epoch(), 1);
}

#[tokio::test(start_paused = true)]
async fn the_links_that_such_a_search_closes_begin_no_other_search() {
    let stage = Stage::new();
    HOME.replicas().for_each(|replica| stage.kill(replica));
    for _ in 0..60 {
        stage.say(HOME.replica(0), ToClient::Witnessed);
        pass(1_000).await;
    }
    assert_eq!(stage.heard_after(0).await.by(|it| *it == ToReplica::Epoch(0)).len(), 7);
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_names_an_earlier_epoch_is_brought_the_amendments_and_the_header_once() {
    let stage = Stage::new();
    let (enactment, _) = first_epoch(&stage, 0);
    let tip = enactment.proof.clone().unwrap().certified;
    stage.say(HOME.replica(0), ToClient::Amended(enactment.clone()));
    let status = Status { tip: Some(tip.clone()), ..Status::default() };
    stage.script(move |_, message| match message {
        ToReplica::Status(serial) => Some(ToClient::Status(*serial, status.clone().into())),
        _ => None,
    });
    stage.client.status(HOME.replica(0)).await.unwrap();
    stage.heard_after(10).await;

    for _ in 0..3 {
        let none = Enactment { amendments: Vec::new(), proof: None };
        stage.say(HOME.replica(0), ToClient::Amended(none.into()));
    }
    let mut rest = enactment;
    let step = Step::Amendment { signed: rest.amendments.remove(0), executed_by: Some(rest) };
    let heard = Vec::from_iter(stage.heard_after(10).await.0.into_iter().map(|(_, it)| it));
    assert_eq!(heard, [ToReplica::Step(step.into()), ToReplica::Witness(tip.into())]);
}
