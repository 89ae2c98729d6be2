//! A relay of shard 0, its clients, and sources that are played by the test.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use rand::{SeedableRng, rngs::StdRng};
use tallyport_ledger::Ledger;
use tallyport_net::ClientId;
use tallyport_protocol::{
    AccountId, Action, Amount, Certificate, Certified, CooperativeId, Decision, DecisionProof,
    Finality, Header, Keyring, Leg, Manifest, Network, Opening, Outcome, REPLICAS, ReplicaId,
    Request, RequestId, Rules, ShardId, Timing, Transfer,
};

use super::{Collector, Effect, Subscribers};
use crate::messages::{Proofs, Subscription};

const ME: ReplicaId = ReplicaId { shard: ShardId(0), index: 0 };
const CLIENT: ClientId = ClientId(0);
const ABROAD: ShardId = ShardId(1);

/// Replica `i` of each shard is in site `i mod 4`, so 0 and 4 are near. Cooperative `c` is on shard `c mod 3`.
struct Scene {
    network: Arc<Network>,
    keyring: Keyring,
    collector: Collector,
    now: Duration,
    rng: StdRng,
}

/// Whom a relay has subscribed to, whose subscription it has ended, and whose proofs went to which client.
#[derive(Debug, Default, PartialEq)]
struct Done {
    subscribed: Vec<ReplicaId>,
    ended: Vec<ReplicaId>,
    passed_on: Vec<(ClientId, ShardId)>,
}

impl Scene {
    fn new() -> Self {
        Self::with(Timing::local(3))
    }

    fn with(timing: Timing) -> Self {
        let opening = Opening::Generated { accounts_per_cooperative: 1, balance: Amount(1) };
        let mut rng = StdRng::seed_from_u64(0);
        let (mut manifest, keyring) =
            Manifest::generate(3, 6, opening, Rules::new(3, 1), 1, &mut rng);
        manifest.replicas.iter_mut().for_each(|it| it.site = (it.id.index % 4).to_string());
        let network = Arc::new(Network::new(Manifest { timing, ..manifest }).unwrap());
        let mut collector = Collector::new(&network.clone().into(), ME, Default::default());
        collector.serve(CLIENT, &[CooperativeId(0)].into());
        Self { network, keyring, collector, now: Duration::from_secs(100), rng }
    }

    /// A transfer from cooperative 0, and its commit.
    fn transfer(&mut self, payees: &[u32]) -> (Decision, Request) {
        let leg = |cooperative| Leg { account: AccountId::new(cooperative, 0), amount: Amount(1) };
        let (debits, credits) = (vec![leg(0)].into(), payees.iter().copied().map(leg).collect());
        let action = Action::Transfer(Transfer { debits, credits, ..Default::default() });
        let body = Request::new(CooperativeId(0), RequestId::new(1, &mut self.rng), 1, action);
        let (request, shards) =
            (body.digest(&self.network), body.shards(&self.network).len() as u16);
        (Decision { key: body.key, request, outcome: Outcome::Committed, shards }, body)
    }

    fn decide(&mut self, (decision, request): &(Decision, Request)) {
        self.collector.decided([(decision, request)].into_iter(), self.now, &mut self.rng);
    }

    fn commit(&mut self, payees: &[u32]) -> Decision {
        let transfer = self.transfer(payees);
        self.decide(&transfer);
        transfer.0
    }

    /// Commits a transfer to the first other shard, and returns the source that it is awaited from.
    fn first_commit(&mut self) -> (Decision, ReplicaId) {
        let decision = self.commit(&[1]);
        let [source] = self.after(0).subscribed.try_into().unwrap();
        (decision, source)
    }

    fn proof(&self, shard: ShardId, decision: Decision) -> Proofs {
        let tree = Decision::tree(&[decision]);
        let genesis = Ledger::genesis(self.network.clone(), shard, None).unwrap().header().clone();
        let header = Header { decisions: tree.root(), ..genesis };
        let vote = header.finalize_vote().digest(&self.network);
        let keys = &self.keyring.replicas[shard.index() * REPLICAS..];
        let certificate =
            Certificate { signers: 31, signatures: std::array::from_fn(|i| keys[i].sign(&vote)) };
        let finality =
            Finality { ancestors: Vec::new(), certified: Certified { header, certificate } };
        Proofs { finality, proofs: vec![DecisionProof::new(&[decision], &tree, 0)] }
    }

    fn hear(&mut self, from: ReplicaId, block: Proofs) -> Done {
        self.collector.received(from, vec![block], self.now, &mut self.rng);
        self.after(0)
    }

    fn prove(&mut self, from: ReplicaId, decision: Decision) -> Done {
        self.hear(from, self.proof(from.shard, decision))
    }

    /// What the relay does, from now until `ms` have passed.
    fn after(&mut self, ms: u64) -> Done {
        let (end, mut done) = (self.now + Duration::from_millis(ms), Done::default());
        loop {
            for effect in self.collector.poll(self.now) {
                match effect {
                    Effect::Subscribe(to, it) if it.cooperatives.is_empty() => done.ended.push(to),
                    Effect::Subscribe(to, _) => done.subscribed.push(to),
                    Effect::PassOn(to, it) => done.passed_on.push((to, it.finality.header().shard)),
                }
            }
            if self.now == end {
                return done;
            }
            self.now = self.collector.next_due().unwrap_or(end).min(end);
        }
    }

    fn patience_ms(&self) -> u64 {
        self.network.timing().proof_delay_ms()
    }
}

fn is_near(replica: ReplicaId) -> bool {
    replica.index.is_multiple_of(4)
}

#[test]
fn one_subscription_to_a_near_replica_serves_every_later_commit() {
    let mut scene = Scene::new();
    let (first, source) = scene.first_commit();
    assert!(source.shard == ABROAD && is_near(source));
    let passed_on = || Done { passed_on: vec![(CLIENT, ABROAD)], ..Done::default() };
    assert_eq!(scene.prove(source, first), passed_on());
    assert_eq!(scene.after(60_000), Done::default());
    let second = scene.commit(&[1]);
    assert_eq!(scene.prove(source, second), passed_on());
    assert!(!scene.collector.owes_anything());
}

#[test]
fn a_busy_clients_proofs_wait_for_homes_next_block_and_no_longer_than_that_should_take() {
    let timing = Timing { block_interval_ms: 60, read_ahead_ms: 3, ..Timing::local(3) };
    for next_block_comes in [true, false] {
        let mut scene = Scene::with(timing.clone());
        let block = [(); 3].map(|()| scene.transfer(&[1]));
        scene.collector.decided(block.iter().map(|it| (&it.0, &it.1)), scene.now, &mut scene.rng);
        let [source] = scene.after(20).subscribed.try_into().unwrap();
        assert_eq!(scene.prove(source, block[0].0).passed_on, []);
        assert_eq!(scene.after(42).passed_on, []);
        if next_block_comes {
            scene.collector.decided([].into_iter(), scene.now, &mut scene.rng);
        }
        assert_eq!(scene.after((!next_block_comes).into()).passed_on, [(CLIENT, ABROAD)]);
        assert_eq!(scene.prove(source, block[1].0).passed_on, [(CLIENT, ABROAD)]);

        let lone = scene.commit(&[1]);
        assert_eq!(scene.prove(source, lone).passed_on, [(CLIENT, ABROAD)]);
    }
}

#[test]
fn a_client_is_not_woken_for_half_a_receipt_unless_the_rest_is_overdue() {
    let mut scene = Scene::new();
    let decision = scene.commit(&[1, 2]);
    let [one, other] = scene.after(0).subscribed.try_into().unwrap();
    assert_eq!(scene.prove(one, decision).passed_on, []);
    assert_eq!(scene.prove(other, decision).passed_on.len(), 2);

    let decision = scene.commit(&[1, 2]);
    assert_eq!(scene.prove(one, decision).passed_on, []);
    assert_eq!(scene.after(scene.patience_ms()).passed_on, [(CLIENT, one.shard)]);
}

/// Cooperative 5 stands for cooperative 1 after a move to shard 2.
#[test]
fn a_proof_stays_owed_though_its_payee_has_moved_by_the_time_of_a_lookup() {
    let mut scene = Scene::new();
    let decision = scene.commit(&[1, 2]);
    let [former, other] = scene.after(0).subscribed.try_into().unwrap();
    let (_, moved) = scene.transfer(&[5, 2]);
    scene.collector.looked_up(CLIENT, [(&decision, &moved)].into_iter(), scene.now);
    let passed_on = [other, former].map(|it| scene.prove(it, decision).passed_on.len());
    assert_eq!(passed_on, [0, 2]);
    assert!(!scene.collector.owes_anything());
}

#[test]
fn a_relay_that_lags_gives_its_source_that_much_longer_for_each_of_two_blocks() {
    let mut scene = Scene::new();
    scene.collector.allow_for_lag(Duration::from_millis(20));
    scene.first_commit();
    assert_eq!(scene.after(scene.patience_ms() + 39).subscribed, []);
    assert_eq!(scene.after(1).subscribed.len(), 2);
}

#[test]
fn a_source_that_withholds_one_proof_loses_its_place_however_many_others_it_sends() {
    let mut scene = Scene::new();
    let (withheld, liar) = scene.first_commit();
    let racers = scene.after(scene.patience_ms()).subscribed;
    assert_eq!(BTreeSet::from_iter(racers.iter().chain([&liar])).len(), 3);
    let other = scene.commit(&[1]);
    assert_eq!(scene.prove(liar, other).passed_on.len(), 1);
    assert_eq!(scene.prove(racers[1], withheld).passed_on.len(), 1);

    let next = scene.commit(&[1]);
    assert_eq!(scene.prove(liar, next), Done { ended: vec![liar], ..Done::default() });
    assert_eq!(scene.prove(racers[1], next).passed_on.len(), 1);
}

#[test]
fn a_source_that_dawdles_earns_no_patience() {
    let mut scene = Scene::new();
    let (mut decision, liar) = scene.first_commit();
    for _ in 0..20 {
        assert_eq!(scene.after(scene.patience_ms() - 1), Done::default());
        scene.prove(liar, decision);
        decision = scene.commit(&[1]);
    }
    assert_eq!(scene.after(scene.patience_ms()).subscribed.len(), 2);
}

#[test]
fn a_shard_that_is_slow_whoever_is_asked_is_soon_left_in_peace() {
    let mut scene = Scene::new();
    let (mut decision, source) = scene.first_commit();
    let mut asked = Vec::new();
    for _ in 0..5 {
        asked.push(scene.after(1_000).subscribed.len());
        scene.prove(source, decision);
        decision = scene.commit(&[1]);
    }
    assert!(asked[0] > 0 && asked[3..] == [0, 0], "{asked:?}");
}

#[test]
fn a_source_that_leaves_is_replaced_at_once_and_a_near_one_is_tried_again_later() {
    let mut scene = Scene::new();
    let (decision, _) = scene.first_commit();
    for near in ABROAD.replicas().filter(|&it| is_near(it)) {
        scene.collector.source_left(near, scene.now);
    }
    let [far] = scene.after(20).subscribed.try_into().unwrap();
    scene.prove(far, decision);
    scene.after(5_000);
    let (decision, near) = scene.first_commit();
    assert!(is_near(near) && !is_near(far));
    assert_eq!(scene.prove(near, decision).passed_on.len(), 1);
    assert_eq!(scene.prove(far, decision).ended, [far]);
}

#[test]
fn a_proof_of_anything_else_is_not_passed_on_and_its_source_is_replaced() {
    type Forgery = fn(&Scene, Decision) -> Proofs;
    let forgeries: [Forgery; 3] = [
        |scene, decision| scene.proof(ShardId(2), decision),
        |scene, decision| scene.proof(ABROAD, Decision { shards: 3, ..decision }),
        |scene, decision| {
            let other = scene.proof(ABROAD, Decision { shards: 3, ..decision });
            Proofs { finality: other.finality, ..scene.proof(ABROAD, decision) }
        },
    ];
    for forge in forgeries {
        let mut scene = Scene::new();
        let (decision, liar) = scene.first_commit();
        assert_eq!(scene.hear(liar, forge(&scene, decision)).passed_on, []);
        let asked = scene.after(9_000).subscribed;
        assert!(!asked.is_empty() && !asked.contains(&liar));
    }
}

#[test]
fn certificates_are_checked_once_a_client_has_had_a_false_one() {
    let mut scene = Scene::new();
    let transfer = scene.transfer(&[1]);
    scene.decide(&transfer);
    let [liar] = scene.after(0).subscribed.try_into().unwrap();
    let mut forgery = scene.proof(ABROAD, transfer.0);
    forgery.finality.certified.certificate.signatures[0].0[0] ^= 1;
    assert_eq!(scene.hear(liar, forgery.clone()).passed_on.len(), 1);

    scene.collector.distrust(CLIENT, scene.now);
    scene.collector.looked_up(CLIENT, [(&transfer.0, &transfer.1)].into_iter(), scene.now);
    assert_eq!(scene.after(20).subscribed, [liar]);
    assert_eq!(scene.hear(liar, forgery).passed_on, []);
    let [successor] = scene.after(20).subscribed.try_into().unwrap();
    assert_eq!(scene.prove(successor, transfer.0).passed_on.len(), 1);
}

#[test]
fn a_proof_that_overtakes_homes_commit_is_kept_for_it() {
    let mut scene = Scene::new();
    let (first, source) = scene.first_commit();
    scene.prove(source, first);
    let transfer = scene.transfer(&[1]);
    assert_eq!(scene.prove(source, transfer.0), Done::default());
    scene.decide(&transfer);
    assert_eq!(scene.after(0).passed_on, [(CLIENT, ABROAD)]);
}

#[test]
fn a_proof_that_no_commit_follows_is_soon_dropped() {
    let mut scene = Scene::new();
    let (first, source) = scene.first_commit();
    scene.prove(source, first);
    let transfer = scene.transfer(&[1]);
    scene.prove(source, transfer.0);
    scene.after(1_000);
    scene.decide(&transfer);
    assert_eq!(scene.after(0).passed_on, []);
}

#[test]
fn a_cooperative_cannot_multiply_its_proofs_by_its_connections() {
    let mut scene = Scene::new();
    let transfer = scene.transfer(&[1]);
    (1..32).for_each(|client| scene.collector.serve(ClientId(client), &[CooperativeId(0)].into()));
    scene.decide(&transfer);
    for client in (32..64).map(ClientId) {
        scene.collector.looked_up(client, [(&transfer.0, &transfer.1)].into_iter(), scene.now);
    }
    let [source] = scene.after(0).subscribed.try_into().unwrap();
    assert_eq!(scene.prove(source, transfer.0).passed_on.len(), 8);
}

#[test]
fn every_gateway_of_the_submitter_gets_the_proofs_and_no_other_client() {
    let mut scene = Scene::new();
    scene.collector.serve(ClientId(1), &[CooperativeId(0)].into());
    scene.collector.serve(ClientId(2), &[CooperativeId(3)].into());
    let (decision, source) = scene.first_commit();
    assert_eq!(scene.prove(source, decision).passed_on, [(CLIENT, ABROAD), (ClientId(1), ABROAD)]);
}

#[test]
fn a_subscription_ends_when_its_clients_have_gone_and_a_dead_shard_is_given_up_on() {
    let mut scene = Scene::new();
    let (decision, source) = scene.first_commit();
    scene.prove(source, decision);
    scene.commit(&[2]);
    scene.collector.client_left(CLIENT);
    let (unwanted, _) = scene.transfer(&[1]);
    scene.prove(source, unwanted);
    let done = scene.after(12_000);
    assert!(done.ended == [source] && done.subscribed.len() < 40, "{done:?}");
    assert_eq!((scene.collector.owes_anything(), scene.collector.next_due()), (false, None));
}

#[test]
fn a_relay_may_ask_only_about_its_own_shards_cooperatives() {
    let mut scene = Scene::new();
    let (decision, _) = scene.transfer(&[1]);
    let subscription =
        Subscription { cooperatives: vec![CooperativeId(0)], keys: vec![decision.key] };
    let ask = |relay| Subscribers::default().subscribe(&scene.network, relay, subscription.clone());
    assert_eq!([ME, ShardId(2).replica(0)].map(ask), [vec![decision.key], vec![]]);
}

/// The relay checks no certificate, and sends each of its clients a copy. A few such proofs would
/// fill their links, and a client that is hung up on is forgotten along with its warning.
#[test]
fn a_proof_that_a_source_pads_with_made_up_headers_is_not_passed_on() {
    let mut scene = Scene::new();
    let (decision, source) = scene.first_commit();
    let mut padded = scene.proof(ABROAD, decision);
    let Finality { ancestors, certified } = &mut padded.finality;
    for _ in 0..8_000 {
        ancestors.push(certified.header.clone());
        certified.header.parent = certified.header.digest();
    }
    assert_eq!(scene.hear(source, padded).passed_on, []);
    assert_eq!(scene.prove(source, decision).passed_on, [(CLIENT, ABROAD)]);
}
