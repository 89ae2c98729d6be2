//! A leader's queues in front of three real ledgers. Cooperatives 0, 3, … 27 are on its shard.

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use rand::{SeedableRng, rngs::StdRng};
use tallyport_ledger::Ledger;
use tallyport_protocol::{
    AccountId, Action, Amount, Certificate, CooperativeId, Inputs, Keyring, Leg, Manifest, Opening,
    Outcome, RequestKey, Rules, ShardId, Signature, SignedRequest, Transfer, Verified,
};

use super::*;
use crate::mempool::{is_fresh, queues::Queues};

const CARTEL: [u32; 9] = [0, 3, 6, 9, 12, 15, 18, 21, 24];
const NEIGHBOUR: u32 = 27;

struct Bench {
    network: Arc<Network>,
    keys: Keyring,
    ledgers: Vec<Ledger>,
    queues: Queues,
    date_ms: u64,
    rng: StdRng,
}

impl Bench {
    fn new() -> Self {
        let opening =
            Opening::Generated { accounts_per_cooperative: 1_000, balance: Amount(1 << 30) };
        let mut rng = StdRng::seed_from_u64(0);
        let rules = Rules { stream_weight: 8_000, ..Rules::new(40, 1_000) };
        let (manifest, keys) = Manifest::generate(3, 30, opening, rules, 20_000, &mut rng);
        let network = Arc::new(Network::new(manifest).unwrap());
        let ledgers =
            network.shards().map(|it| Ledger::genesis(network.clone(), it, None).unwrap());
        Self {
            ledgers: ledgers.collect(),
            network,
            keys,
            queues: Queues::new(32_768),
            date_ms: 1_000,
            rng,
        }
    }

    /// Queues `count` transfers to so many members of each of these cooperatives. Returns the last one's key.
    fn queue(&mut self, payer: u32, count: usize, payees: &[u32], members: u16) -> RequestKey {
        let leg = |of, member: u16, amount| Leg {
            account: AccountId::new(of, member.into()),
            amount: Amount(amount),
        };
        let credits = Vec::from_iter(
            payees.iter().flat_map(|&of| (1..=members).map(move |it| leg(of, it, 1))),
        );
        let (debits, credits) = (vec![leg(payer, 0, credits.len() as u64)].into(), credits.into());
        let action = Action::Transfer(Transfer { debits, credits, ..Default::default() });
        let ids = (0..count).map(|_| RequestId::new(self.date_ms, &mut self.rng));
        let requests = Vec::from_iter(
            ids.map(|id| Request::new(CooperativeId(payer), id, 60_000, action.clone())),
        );
        let (key, start_by_ms) = (requests[count - 1].key, self.date_ms + Frame::START_WITHIN_MS);
        for frame in
            self.keys.frames(&self.network, start_by_ms, requests.into_iter().map(From::from))
        {
            self.queues.insert(Via::Peer(1), frame.clone(), Duration::ZERO);
            self.queues.insert(Via::Client, frame, Duration::ZERO);
        }
        key
    }

    /// Empties the queues, and returns each request that was in them.
    fn take_requests(&mut self) -> Vec<SignedRequest> {
        let queues = mem::replace(&mut self.queues, Queues::new(32_768));
        let requests = queues.frames().flat_map(Frame::requests);
        BTreeMap::from_iter(requests.map(|it| (it.request.key, it.clone()))).into_values().collect()
    }

    fn sign(&self, requests: Vec<SignedRequest>) -> Frame {
        let key = &self.keys.cooperatives[requests[0].request.key.submitter.0 as usize];
        Frame::sign(&self.network, key, None, self.date_ms + Frame::START_WITHIN_MS, requests)
    }

    fn assert_next_block_is_valid(&mut self) {
        let mut inputs = Inputs::default();
        self.fill(&mut inputs, 1, 12_288);
        assert_ne!(inputs.frames, []);
        assert_eq!(inputs.verify(&self.network, ShardId(0), &[], &mut self.rng).err(), None);
    }

    fn fill(&self, inputs: &mut Inputs, view: u64, room: u32) {
        let (parent, lines) = (self.ledgers[0].settled(), self.queues.lines());
        let is_wanted = |request: &Request| is_fresh(parent, request, self.date_ms);
        let forecast = parent.forecast(view, self.date_ms, inputs);
        let picks = Serving::new(
            lines,
            (forecast, &is_wanted),
            view,
            [room, room / 2, 32_768, share(room, 60)],
        )
        .picks;
        inputs.frames = picks.into_iter().map(|pick| pick.to_frame(&self.network)).collect();
    }

    /// The weight of each cooperative's requests in a block.
    fn shares(&self, view: u64, room: u32) -> BTreeMap<u32, u32> {
        let (mut inputs, mut shares) = (Inputs::default(), BTreeMap::new());
        self.fill(&mut inputs, view, room);
        for request in inputs.requests().map(|signed| &signed.request) {
            *shares.entry(request.key.submitter.0).or_default() += request.weight();
        }
        shares
    }

    /// Adds a block that takes this much from one other shard. Returns the ids that it commits.
    fn block(&mut self, shard: usize, source: usize, weight: u32) -> Vec<RequestKey> {
        let unsigned = Certificate { signers: 0, signatures: [Signature([0; 64]); _] };
        let slice = self.ledgers[source].slice(ShardId(shard as u16), weight, &unsigned);
        let mut inputs = Inputs { deliveries: vec![slice.delivery], ..Inputs::default() };
        let view = self.ledgers[shard].header().view + 1;
        if shard == 0 {
            self.fill(&mut inputs, view, 12_288);
        }
        let ledger = &mut self.ledgers[shard];
        let draft =
            ledger.settled().execute(view, self.date_ms, Verified::vouched_by_quorum(&inputs));
        let decisions = ledger.finalize(draft).list;
        assert!(decisions.iter().all(|decision| decision.outcome == Outcome::Committed));
        let home = self.ledgers[0].settled();
        assert!(
            !inputs.requests().any(|it| home.is_unused(it.request.key)),
            "the forecast was wrong"
        );
        inputs.frames.iter().for_each(|frame| self.queues.settle(&self.network, home, frame));
        self.queues.sweep(home, Duration::ZERO);
        decisions.iter().map(|decision| decision.key).collect()
    }

    /// In 60 ms the cartel sends nine times what one of the other shards then takes. They answer by turns.
    fn flood(&mut self) -> Vec<RequestKey> {
        self.date_ms += 60;
        let other = 1 + (self.date_ms / 60 % 2) as usize;
        CARTEL.into_iter().for_each(|payer| _ = self.queue(payer, 2, &[other as u32], 999));
        self.block(other, 0, 2_000);
        self.block(0, other, u32::MAX)
    }

    /// How many of home's blocks a transfer of the neighbour's takes, or none if it lapses.
    fn blocks_for(&mut self, payees: &[u32], members: u16) -> Option<usize> {
        let key = self.queue(NEIGHBOUR, 1, payees, members);
        (1..=60).find(|_| self.flood().contains(&key))
    }
}

#[test]
fn a_light_cooperative_gets_all_that_it_asks_for_and_the_heavy_ones_equal_parts() {
    let mut bench = Bench::new();
    for (payer, count) in [(0, 3_000), (3, 9_000), (6, 40), (9, 3_000)] {
        bench.queue(payer, count, &[payer], 1);
    }
    for view in 0..4 {
        let shares = bench.shares(view, 6_224);
        assert_eq!(shares[&6], 80);
        assert!([0, 3, 9].iter().all(|it| shares[it].abs_diff(2_048) <= 512), "{shares:?}");
        assert_eq!(shares.values().sum::<u32>(), 6_224);
        assert_eq!(bench.shares(view, 500)[&6], 80, "in a block that one frame would fill");
    }
}

#[test]
fn a_flood_that_came_first_does_not_go_ahead_of_a_light_cooperative() {
    let mut bench = Bench::new();
    bench.queue(0, 3_000, &[0], 1);
    bench.queue(3, 3_000, &[3], 1);
    bench.date_ms += 60;
    bench.queue(6, 40, &[6], 1);
    for view in 0..3 {
        assert_eq!(bench.shares(view, 4_000).get(&6), Some(&80), "view {view}");
    }
}

#[test]
fn a_payroll_gets_into_blocks_that_are_smaller_than_it_and_keeps_nobody_out() {
    let mut bench = Bench::new();
    for (payer, count, members) in [(0, 3_000, 1), (3, 1, 999), (6, 1, 1)] {
        bench.queue(payer, count, &[payer], members);
    }
    let shares = [0, 1, 2].map(|view| bench.shares(view, 500));
    assert_eq!(shares.each_ref().map(|it| it.get(&3).copied()), [None, Some(1_000), None]);
    assert!(shares.iter().all(|it| it[&6] == 2));
}

#[test]
fn one_flood_has_only_a_share_of_a_block() {
    let mut bench = Bench::new();
    bench.queue(0, 12_000, &[0], 1);
    assert!((4_000..4_512).contains(&bench.shares(0, 12_288)[&0]), "the shard is slow");
    assert!((14_800..15_512).contains(&bench.shares(0, 32_768)[&0]), "it has all its room");
}

#[test]
fn a_share_grows_with_the_time_since_the_parent_and_always_leaves_room_for_others() {
    let shares = [0, 16, 60, 1_000, u64::MAX].map(|since_ms| share(32_768, since_ms));
    assert_eq!(shares, [4_000, 4_000, 15_000, 22_768, 22_768]);
}

#[test]
fn a_cartel_that_keeps_two_streams_full_costs_a_neighbour_no_transfer_of_any_size() {
    let mut bench = Bench::new();
    for _ in 0..3 {
        (0..60).for_each(|_| _ = bench.flood());
        assert_eq!(bench.blocks_for(&[1], 1), Some(1), "it fits its reserve");
        assert!(bench.blocks_for(&[1], 999).is_some_and(|blocks| blocks <= 20));
        assert!(bench.blocks_for(&[1, 2], 499).is_some_and(|blocks| blocks <= 20));
    }
}

/// Each copy has one of three payrolls, so each is light enough, and truly signed.
#[test]
fn copies_of_a_frame_never_add_up_to_one_that_no_block_may_have() {
    let mut bench = Bench::new();
    bench.queue(0, 3, &[0], 999);
    let payrolls = bench.take_requests();
    let heavy = bench.sign(payrolls);
    for kept in 0..3 {
        let copy = heavy.only(&bench.network, |place, _| place == kept);
        assert_eq!(copy.check(&bench.network, ShardId(0)), Ok(()));
        bench.queues.insert(Via::Client, copy, Duration::ZERO);
    }
    bench.assert_next_block_is_valid();
}

/// A signer chooses the first half of its signature, so two true frames can have it in common.
#[test]
fn frames_whose_signatures_begin_alike_are_not_taken_for_copies() {
    let mut bench = Bench::new();
    let [first, mut second] = [(); 2].map(|()| {
        bench.queue(0, 2, &[0], 1);
        let mut requests = bench.take_requests();
        requests[1].request.key.id = RequestId::new(1 << 40, &mut bench.rng);
        bench.sign(requests)
    });
    second.signature.0[..32].copy_from_slice(&first.signature.0[..32]);
    // No block takes a request that is dated ahead, so this signature need not be true here.
    let second = second.only(&bench.network, |place, _| place == 1);
    for frame in [second, first] {
        bench.queues.insert(Via::Client, frame, Duration::ZERO);
    }
    bench.assert_next_block_is_valid();
}

/// Its forgeries are dated ahead, so no leader picks them, and none finds them out.
#[test]
fn a_lying_peer_makes_no_queue_count_as_overloaded() {
    let mut bench = Bench::new();
    bench.queue(NEIGHBOUR, 40, &[NEIGHBOUR], 999);
    for mut signed in bench.take_requests() {
        signed.request.key.id = RequestId::new(1 << 40, &mut bench.rng);
        let mut forgery = bench.sign(vec![signed]);
        forgery.signature.0[40] ^= 1;
        bench.queues.insert(Via::Peer(1), forgery, Duration::ZERO);
    }
    while bench.queues.frames().next().is_some() {
        bench.date_ms += 100;
        assert_eq!(bench.block(0, 1, 0), []);
    }
    assert_eq!(Vec::from_iter(bench.queues.overloaded(Duration::ZERO)), []);
}

/// They are the oldest, and so go first. None of them sends the other shard anything.
#[test]
fn what_expired_in_an_outage_takes_no_room_in_a_stream_from_what_is_new() {
    let mut bench = Bench::new();
    bench.queue(0, 1_700, &[1], 1);
    let expired = bench.take_requests();
    bench.date_ms += 61_000;
    for lot in Frame::lots(expired) {
        bench.queues.insert(Via::Client, bench.sign(lot), Duration::ZERO);
    }
    bench.queue(0, 1, &[1], 1);
    assert_eq!(bench.shares(1, 12_288)[&0], 2 * 1_701);
}

#[test]
fn small_frames_that_would_fill_every_block_do_not_keep_out_a_large_one() {
    let mut bench = Bench::new();
    bench.queue(NEIGHBOUR, 200, &[NEIGHBOUR], 1);
    for payer in CARTEL {
        (0..100).for_each(|_| _ = bench.queue(payer, 2, &[payer], 1));
    }
    assert!((1..=10).all(|view| bench.shares(view, 600).contains_key(&NEIGHBOUR)));
}

#[test]
fn cancellations_take_a_third_of_the_room_of_their_requests_and_have_room_of_their_own() {
    let mut bench = Bench::new();
    bench.queue(NEIGHBOUR, 10_000, &[NEIGHBOUR], 1);
    let cancellations =
        bench.take_requests().into_iter().map(|it| it.request.cancellation().into());
    for lot in Frame::lots(cancellations) {
        bench.queues.insert(Via::Client, bench.sign(lot), Duration::ZERO);
    }
    CARTEL.into_iter().for_each(|payer| _ = bench.queue(payer, 1_000, &[payer], 1));
    let mut shares = bench.shares(1, 6_000);
    let (cancelled, others) = (shares.remove(&NEIGHBOUR).unwrap(), shares.values().sum::<u32>());
    assert!((8_000..10_000).contains(&cancelled) && others >= 5_500, "{cancelled}, {others}");
}

#[test]
fn among_equal_payrolls_the_oldest_go_first_but_for_the_one_whose_turn_it_is() {
    let mut bench = Bench::new();
    for payer in CARTEL.into_iter().rev() {
        bench.queue(payer, 1, &[payer], 999);
        bench.date_ms += 60;
    }
    assert_eq!(Vec::from_iter(bench.shares(0, 3_600).into_keys()), [0, 21, 24]);
}
