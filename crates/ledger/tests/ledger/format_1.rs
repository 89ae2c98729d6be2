//! Shards of format 1 stop in the middle of everything, and go on in the present format.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyport_format_1::{self as format_1, data as old, recode};
use tallyport_ledger::{Admission, Ledger};
use tallyport_protocol::{
    AccountChange, AccountId, Action, Amount, Batch, Certified, CooperativeId, Decision, Delivery,
    Digest, Domain, InvalidInputs, MAX_LIFETIME_MS, Network, Outcome, ProofError, Request,
    RequestId, Salt, ShardId, Slice, SliceProof, StreamHead, merkle::Tree,
};

use crate::harness::{OPENING_BALANCE, World};

/// Three shards of format 1, under random traffic.
struct Past {
    /// It lends its network, its keys and its clock.
    world: World,
    ledgers: Vec<format_1::Ledger>,
    blocks: Vec<format_1::Block>,
    requests: Vec<old::SignedRequest>,
    decisions: Vec<(ShardId, Decision)>,
    rng: ChaCha8Rng,
}

impl Past {
    fn run(seed: u64, blocks: u64) -> Self {
        let network = Arc::new(Network::from_toml(include_str!("format_1.toml")).unwrap());
        let mut world = World::new();
        world.network = network;
        let genesis =
            |shard| format_1::Ledger::genesis(world.network.clone(), shard, None).unwrap();
        let ledgers = world.network.shards().map(genesis).collect();
        let rng = ChaCha8Rng::seed_from_u64(seed);
        let mut past =
            Self { world, ledgers, blocks: vec![], requests: vec![], decisions: vec![], rng };
        (0..blocks).for_each(|_| past.step());
        past
    }

    fn step(&mut self) {
        self.world.now_ms += self.rng.random_range(0..40);
        let submitter = self.rng.random_range(0..6);
        let requests = Vec::from_iter((0..3).map(|_| self.request(submitter)));
        let [home, other] = [submitter, submitter + 1].map(|it| ShardId(it as u16 % 3));
        if self.rng.random_ratio(1, 3) {
            self.block(other, old::Inputs { previews: requests.clone(), ..Default::default() });
        }
        self.block(home, old::Inputs { requests, ..Default::default() });
    }

    fn block(&mut self, shard: ShardId, mut inputs: old::Inputs) {
        let others = self.ledgers.iter().filter(|it| it.header().shard != shard);
        let heard = others.filter(|_| self.rng.random_ratio(1, 2));
        inputs.deliveries = heard.map(|source| source.delivery(shard)).collect();
        inputs.salt = Salt(self.rng.random());
        let ledger = &mut self.ledgers[shard.index()];
        let (block, decided) = ledger.extend(ledger.header().view + 1, self.world.now_ms, inputs);
        self.blocks.push(block);
        self.decisions.extend(decided.list.into_iter().map(|decision| (shard, decision)));
    }

    fn request(&mut self, submitter: u32) -> old::SignedRequest {
        use AccountChange::{Close, Freeze, Open, Unfreeze};
        let rng = &mut self.rng;
        let leg = |cooperative, member, amount| old::Leg {
            account: old::AccountId::new(cooperative, member),
            amount: Amount(amount),
        };
        let action = if rng.random_ratio(1, 6) {
            let change = [Open, Open, Close, Close, Freeze, Unfreeze][rng.random_range(0..6)];
            old::Action::Account(old::AccountId::new(submitter, rng.random_range(9..14)), change)
        } else {
            let amount = rng.random_range(1..30);
            let mut debits = vec![leg(submitter, rng.random_range(0..3), amount)];
            if rng.random_ratio(1, 4) {
                debits.push(leg(rng.random_range(0..6), rng.random_range(3..6), amount));
            }
            let credit =
                leg(rng.random_range(0..6), rng.random_range(6..11), amount * debits.len() as u64);
            old::Action::Transfer(old::Transfer {
                debits: debits.into_iter().collect(),
                credits: [credit].into_iter().collect(),
                reference: "rent".repeat(rng.random_range(0..2)),
                full_vote: rng.random_ratio(1, 4),
            })
        };
        let id = u128::from(self.world.now_ms) << 80 | self.requests.len() as u128;
        let request = old::Request::new(
            CooperativeId(submitter),
            RequestId(id.to_be_bytes()),
            MAX_LIFETIME_MS,
            action,
        );
        let key_of = |payer: CooperativeId| self.world.keys.cooperatives.get(payer.0 as usize);
        let signed = request.sign(&self.world.network, key_of).unwrap();
        self.requests.push(signed.clone());
        signed
    }
}

/// The ledger of 02298fda arrived at the same roots from the same inputs.
#[test]
fn the_frozen_machine_has_not_changed() {
    let roots = Past::run(0, 1_000).blocks.into_iter().map(|block| {
        let header = block.header;
        [header.inputs, header.residents, header.books, header.decisions, header.streams]
    });
    let digest = Domain::new("tallyport formats").hash(&Vec::from_iter(roots));
    assert_eq!(
        digest.to_string(),
        "b779c16edb22a02c3664b265771c6f1a3aabf761ab48ec13fd72537659cb2866"
    );
}

#[test]
fn blocks_replay_on_a_snapshot_and_one_that_does_not_fit_changes_nothing() {
    let (early, late) = (Past::run(1, 40), Past::run(1, 80));
    let (network, saved) = (&late.world.network, &early.ledgers[0]);
    let mut ledger =
        format_1::Ledger::restore(network.clone(), saved.header().clone(), &saved.snapshot())
            .unwrap();
    for block in late.blocks[early.blocks.len()..].iter().filter(|it| it.header.shard.0 == 0) {
        let mut forged = block.clone();
        forged.header.residents.0[0] ^= 1;
        assert!(ledger.replay(&forged).is_err());
        ledger.replay(block).unwrap();
        assert!(ledger.replay(block).is_err());
    }
    assert!(ledger.snapshot() == late.ledgers[0].snapshot());
}

#[test]
fn whatever_was_under_way_ends_once_and_on_every_shard() {
    let mut in_flight = BTreeSet::new();
    for seed in 0..150 {
        let Past { mut world, ledgers, requests, mut decisions, .. } = Past::run(seed, 5 + seed);
        for (source, receiver) in ledgers.iter().flat_map(|it| (0..3).map(move |to| (it, to))) {
            for batch in source.delivery(ShardId(receiver)).batches {
                in_flight.extend(batch.messages.iter().map(|it| tallyport_protocol::encode(it)[0]));
            }
        }
        world.ledgers = ledgers.iter().map(Ledger::from_format_1).collect();
        for (old, new) in ledgers.iter().zip(&world.ledgers) {
            assert!(old.accounts().map(|(id, it)| (id.into(), it.into())).eq(new.accounts()));
        }
        let shards = Vec::from_iter(world.network.shards());
        for &shard in &shards {
            world.block(shard, &[], &[]);
            world.restart(shard);
        }
        world.settle(&shards);
        let totals = world.audit();
        assert_eq!((totals.held, totals.in_flight), (0, 0), "seed {seed}");
        for &shard in &shards {
            decisions.extend(world.decisions(shard).map(|&decision| (shard, decision)));
        }
        let requests = Vec::from_iter(requests.iter().map(|signed| recode(&signed.request)));
        assert_applied_as_decided(&world, &requests, &decisions);
    }
    assert_eq!(in_flight.len(), 11, "some kind of message was never in flight: {in_flight:?}");
}

/// Both formats hash a stream alike, and a payer can choose a batch whose bytes are a batch in each.
#[test]
fn a_leader_cannot_deliver_format_1s_bytes_as_other_messages() {
    let (mut past, [home, other]) = (Past::run(0, 0), [0, 1].map(ShardId));
    let [debits, credits] = [0, 1].map(|cooperative| {
        [old::Leg { account: old::AccountId::new(cooperative, 7), amount: Amount(1) }]
            .into_iter()
            .collect()
    });
    let transfer = old::Transfer { debits, credits, reference: "\0".repeat(10), full_vote: true };
    let request =
        old::Request { action: old::Action::Transfer(transfer), ..past.request(0).request };
    let signed = request.sign(&past.world.network, |_| past.world.keys.cooperatives.first());
    past.block(home, old::Inputs { requests: vec![signed.unwrap()], ..Default::default() });
    let Past { mut world, ledgers, .. } = past;
    world.ledgers = ledgers.iter().map(Ledger::from_format_1).collect();
    let shards = Vec::from_iter(world.network.shards());
    shards.iter().for_each(|&shard| world.block(shard, &[], &[]));

    // The amount becomes the upper half of the member's number, and the reference's length that of the amount.
    let misread: Batch = recode(&ledgers[0].delivery(other).batches[0]);
    let thief = AccountId::new(1, 1 << 32 | 7);
    let open = world.request(Action::Account(thief, AccountChange::Open));
    world.submit(&[open.into()]);

    let (header, salt) = (ledgers[0].header().clone(), ledgers[0].books.salt);
    let links = [Digest::ZERO, StreamHead::extend(Digest::ZERO, misread.digest()), Digest::ZERO];
    let sealed = StreamHead::seal_each(&links, salt).into_iter().zip([0, 1, 0]);
    let heads = Tree::new(sealed.map(|(link, sent)| StreamHead { sent, link, received: 0 }.leaf()));
    assert_eq!(heads.root(), header.streams);
    let (batches, view) = (vec![misread.into()], header.view);
    let certificate = world.certify(home, &header.finalize_vote());
    let slice = Slice {
        delivery: Delivery {
            source: home,
            first: 0,
            batches,
            acknowledged: 0,
            sent: 1,
            view,
            epoch: 0,
        },
        proof: SliceProof {
            certified: Certified { header, certificate },
            link: Digest::ZERO,
            later: vec![],
            blind: salt.blind(1, links[1]),
            path: heads.path(1),
            tags: vec![],
        },
    };
    let verdict = world.try_block(other, &[], &[slice]);
    world.settle(&shards);
    let balances = [thief, AccountId::new(1, 7)].map(|it| world.account(it).balance.0);
    assert_eq!(balances, [0, OPENING_BALANCE + 1]);
    assert_eq!(verdict, Err(InvalidInputs::Proof(ProofError::Path)));
}

fn assert_applied_as_decided(
    world: &World,
    requests: &[Request],
    decisions: &[(ShardId, Decision)],
) {
    let (mut moved, mut legs) = (BTreeMap::<AccountId, i64>::new(), 0);
    for request in requests {
        let home = &world.ledgers[world.home(request.key).index()];
        assert_eq!(home.settled().admission(request.key, world.now_ms), Some(Admission::Used));
        let own = Vec::from_iter(decisions.iter().filter(|(_, it)| it.key == request.key));
        let decision = own[0].1;
        assert_eq!(decision.request, request.digest(&world.network));
        assert!(own.len() == usize::from(decision.shards) && own.iter().all(|it| it.1 == decision));
        if let (Some(transfer), Outcome::Committed) = (request.transfer(), decision.outcome) {
            for (side, sign) in [(&transfer.debits, -1), (&transfer.credits, 1)] {
                for leg in side {
                    *moved.entry(leg.account).or_default() += sign * leg.amount.0 as i64;
                    legs += 1;
                }
            }
        }
    }
    for (id, account) in world.ledgers.iter().flat_map(Ledger::accounts) {
        let opening = if id.member < 10 { OPENING_BALANCE as i64 } else { 0 };
        assert_eq!(account.balance.0 as i64, opening + moved.get(&id).unwrap_or(&0), "{id}");
    }
    let entries = |it| world.ledgers[it as usize % 3].entry_count(CooperativeId(it)).unwrap();
    assert_eq!((0..6).map(entries).sum::<u64>(), legs);
}
