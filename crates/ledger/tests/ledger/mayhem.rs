//! Random blocks under tight rules, with every input that a liar may choose, and dates that jump.
//!
//! Blocks are executed as drafts of one another, and again one by one from snapshots. Some are also
//! executed on a state long past, as a slow replica may be made to do.

use std::collections::BTreeSet;

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tallyport_ledger::{Admission, Draft, Ledger};
use tallyport_protocol::{
    AccountId, Action, Amount, Inputs, Purpose, RequestKey, ShardId, SignedRequest, Transfer,
    Verified,
};

use crate::harness::{START_MS, World, action, start_by_ms, unsigned_frames};

struct Mayhem {
    world: World,
    rng: ChaCha8Rng,
    dates_ms: [u64; 3],
    requests: Vec<SignedRequest>,
    reserves: bool,
    past: Vec<Ledger>,
    /// The ids whose absence a replica would have signed.
    absent: BTreeSet<RequestKey>,
}

impl Mayhem {
    fn new(seed: u64, reserves: bool) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let world = World::with(|manifest| {
            // Only format 2 takes ids that are bound to an era.
            *manifest = manifest.clone().in_format(if seed < 40 { 2 + seed as u32 % 2 } else { 4 });
            let rules = &mut manifest.rules;
            rules.remembered_ids = rng.random_range(0..3);
            rules.id_limit = *[40, 80, 1 << 20].choose(&mut rng).unwrap();
            rules.stream_weight = *[24, 10_000].choose(&mut rng).unwrap();
            rules.standing_vote_ms = *[0, 1_500, 600_000].choose(&mut rng).unwrap();
        });
        let (requests, past, absent) = Default::default();
        Self { world, rng, dates_ms: [START_MS; 3], requests, reserves, past, absent }
    }

    fn sign(&mut self) {
        let rng = &mut self.rng;
        let accounts = Vec::from_iter((0..6).flat_map(|c| [0, 9, 10].map(|m| format!("{c}:{m}"))));
        let [a, b, c, d] = accounts.sample_array(rng).unwrap();
        let text = match rng.random_range(0..12) {
            0 => format!("{} {a}", ["open", "freeze", "unfreeze", "close"].choose(rng).unwrap()),
            1..=3 => format!("{a}=100 -> {b}=100"),
            4..=6 => format!("{a}=2 -> {b}=1 {c}=1"),
            7..=9 => format!("{a}=1 {b}=1 -> {c}=2"),
            _ => format!("{a}=1 {b}=1 {c}=1 -> {d}=3"),
        };
        let home = usize::from(a.as_bytes()[0] - b'0') % 3;
        self.world.now_ms = self.dates_ms[home] + rng.random_range(0..3_000) - 2_000;
        if rng.random_ratio(1, 10) {
            self.world.now_ms -= rng.random_range(0..300_000);
        }
        let mut request = self.world.request(action(&text));
        if let Action::Transfer(transfer) = &mut request.action {
            transfer.full_vote = rng.random_ratio(1, 5);
        }
        match (rng.random_range(0..20), self.requests.choose(rng)) {
            (0, _) => request = request.cancellation(),
            (1, Some(other)) => request = other.request.clone().cancellation(),
            (2 | 3, _) => {
                let era = self.world.entry_count(request.key.submitter).resident.era;
                request.key.id = era.bind(request.key.id);
            }
            _ => {}
        }
        self.requests.push(self.world.sign(request));
    }

    /// Signs a reservation, or an answer to a recent one.
    fn sign_for_reservations(&mut self) {
        let rng = &mut self.rng;
        let made = self
            .requests
            .iter()
            .rev()
            .take(40)
            .filter_map(|it| Some((it.request.key, it.request.transfer()?)));
        let made =
            Vec::from_iter(made.filter(|(_, it)| matches!(it.purpose, Purpose::Reserve { .. })));
        let transfer = match made.choose(rng).filter(|_| rng.random_ratio(2, 3)) {
            Some(&(of, it)) => {
                let purpose =
                    *[Purpose::Accept { of }, Purpose::Reject { of }].choose(rng).unwrap();
                Transfer::between(
                    it.debits[0].account,
                    it.credits[0].account,
                    Amount(rng.random_range(1..4)),
                    purpose,
                )
            }
            None => {
                let [payer, payee] =
                    [0, 9].map(|member| AccountId::new(rng.random_range(0..6), member));
                Transfer::between(
                    payer,
                    payee,
                    Amount(2),
                    Purpose::Reserve { seconds: rng.random_range(1..20) },
                )
            }
        };
        let action = Action::Transfer(transfer);
        self.world.now_ms =
            self.dates_ms[action.first_account().unwrap().cooperative.0 as usize % 3];
        self.requests.push(self.world.request(action).into());
    }

    fn inputs(&mut self, shard: ShardId) -> Inputs {
        let Self { world, rng, requests, dates_ms, .. } = self;
        let recent = &requests[requests.len().saturating_sub(12)..];
        let mut some = Vec::from_iter(recent.sample(rng, 6).cloned());
        some.extend(requests.sample(rng, 3).cloned());
        let (requests, previews): (Vec<_>, _) =
            some.into_iter().partition(|it| world.home(it.request.key) == shard);
        let sources = world.network.shards().filter(|&it| it != shard && rng.random_ratio(3, 4));
        let mut deliveries = Vec::from_iter(sources.map(|it| world.slice(it, shard).delivery));
        deliveries.iter_mut().for_each(|it| it.batches.truncate(rng.random_range(0..8)));
        let ahead_ms = *[0, 0, 0, u16::MAX].choose(rng).unwrap();
        let stale_view = if rng.random_ratio(1, 10) { u64::MAX } else { 0 };
        // Some deadlines have passed, and some are too far off.
        let usual_ms = start_by_ms(world.ledgers[shard.index()].settled(), dates_ms[shard.index()]);
        let frames = requests.into_iter().flat_map(|signed| {
            unsigned_frames(shard, usual_ms + rng.random_range(0..12_000) - 4_000, [signed])
        });
        Inputs {
            deliveries,
            frames: frames.collect(),
            previews,
            ahead_ms,
            stale_view,
            ..Inputs::default()
        }
    }

    fn pass_time(&mut self) {
        let (dates_ms, rng) = (&mut self.dates_ms, &mut self.rng);
        let step_ms = match rng.random_range(0..40) {
            0 => 70_000,
            1 => 4_000,
            _ => rng.random_range(0..150),
        };
        dates_ms.iter_mut().for_each(|date_ms| *date_ms += step_ms);
        match rng.random_range(0..60) {
            0 => dates_ms[rng.random_range(0..3)] += rng.random_range(0..200_000),
            1 => dates_ms[rng.random_range(0..3)] -= rng.random_range(0..200_000),
            2..=5 => *dates_ms = [dates_ms[rng.random_range(0..3)]; 3],
            _ => {}
        }
    }

    fn add_blocks(&mut self, shard: ShardId) {
        let mut twin = self.world.ledgers[shard.index()].clone();
        let mut drafts = Vec::<Draft>::new();
        for _ in 0..self.rng.random_range(1..4) {
            self.sign();
            if self.reserves {
                self.sign_for_reservations();
            }
            self.pass_time();
            let (inputs, date_ms) = (self.inputs(shard), self.dates_ms[shard.index()]);
            let view = twin.header().view + self.rng.random_range(1..3);
            let (verified, ancestors) =
                (Verified::vouched_by_quorum(&inputs), Vec::from_iter(&drafts));
            let branch = self.world.ledgers[shard.index()].after(&ancestors);
            let draft = branch.execute(view, date_ms, verified.clone());
            let (network, header) = (self.world.network.clone(), twin.header().clone());
            twin = Ledger::restore(network, header, &twin.snapshot()).unwrap();
            twin.finalize(twin.settled().execute(view, date_ms, verified));
            assert_eq!(twin.header(), draft.header());
            drafts.push(draft);
        }
        drafts.into_iter().for_each(|draft| self.world.finalize(draft));
        assert_eq!(twin.snapshot(), self.world.ledgers[shard.index()].snapshot());
        self.world.audit();
        self.past.push(twin);
    }

    fn execute_on_the_past(&mut self) {
        let mut ledger = self.past.choose(&mut self.rng).unwrap().clone();
        for _ in 0..3 {
            let (shard, view) = (ledger.header().shard, ledger.header().view + 1);
            let dates_ms = [0, ledger.header().time_ms, self.dates_ms[shard.index()], u64::MAX];
            let (date_ms, inputs) = (*dates_ms.choose(&mut self.rng).unwrap(), self.inputs(shard));
            let inputs = Verified::vouched_by_quorum(&inputs);
            ledger.finalize(ledger.settled().execute(view, date_ms, inputs));
        }
    }

    fn note_absences(&mut self, shard: ShardId) {
        let settled = self.world.ledgers[shard.index()].settled();
        let decided = self.world.decisions(shard).map(|it| it.key);
        let started = BTreeSet::from_iter(decided.chain(settled.undecided()));
        let keys = self.requests.iter().map(|it| it.request.key);
        for key in keys.filter(|&key| self.world.home(key) == shard) {
            let is_absent =
                settled.admission(key, 0) == Some(Admission::Forgotten) && !started.contains(&key);
            assert!(is_absent || !self.absent.contains(&key), "{key:?} is absent no longer");
            self.absent.extend(is_absent.then_some(key));
        }
    }
}

#[test]
fn no_block_stops_a_replica_or_parts_two_or_gives_an_id_a_second_outcome() {
    run(false);
}

#[test]
fn no_block_gives_a_reservation_a_second_end() {
    run(true);
}

fn run(reserves: bool) {
    for seed in 0..60 {
        println!("seed {seed}");
        let mut it = Mayhem::new(seed, reserves);
        for _ in 0..150 {
            let shard = ShardId(it.rng.random_range(0..3));
            it.add_blocks(shard);
            it.note_absences(shard);
            it.execute_on_the_past();
        }
        it.world.submitted.extend(it.requests.iter().map(|signed| signed.request.clone()));
        if reserves {
            it.world.now_ms = it.world.ledgers.iter().map(|it| it.header().time_ms).max().unwrap();
            // From format 4 on a step of over 10 s ages no reservation, and the date first makes its short falls up.
            let (step_ms, rounds) = if seed < 40 { (20_000, 4) } else { (10_000, 16) };
            let round = format!("settle \n wait {step_ms} \n block 0 0 0 1 1 1 2 2 2 \n");
            it.world.play(&round.repeat(rounds));
        }
        it.world.aftermath();
    }
}
