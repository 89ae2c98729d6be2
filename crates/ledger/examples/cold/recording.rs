//! The blocks of a busy network: transfers among accounts of Zipf 0.9 popularity.

use std::{collections::VecDeque, iter, ops::Range, sync::Arc};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Zipf;
use tallyport_ledger::Ledger;
use tallyport_protocol::{
    AccountId, Action, Amount, Certificate, CooperativeId, Evidence, Few, Frame, Inheritance,
    InheritedTable, Inputs, Keyring, Leg, MAX_LIFETIME_MS, Manifest, Network, Once, OnceName,
    OnceRecord, OnceState, OnceTable, Opening, OpeningBalances, QUORUM, REPLICAS, ReplicaId,
    Request, RequestId, Rules, SecretKey, ShardId, Signature, SignedRequest, Slice, TagKeys,
    TaggedHead, Tagger, Transfer, Verified, encode,
};

use crate::Load;

const START_MS: u64 = 1_800_000_000_000;
const BALANCE: Amount = Amount(100_000_000);
const BLOCK_MS: u64 = 60;
const KEYS_UNTIL_MS: u64 = START_MS + 5 * 86_400_000;

const COOPERATIVES_PER_SHARD: u32 = 10;

/// Ids are dated this far back, and few are kept, so that forgetting starts within the warm-up.
const ID_AGE_MS: u64 = MAX_LIFETIME_MS - 1_500;
const REMEMBERED_IDS: u32 = 64;

const UNSIGNED: Signature = Signature([0; 64]);
const UNCERTIFIED: Certificate =
    Certificate { signers: (1 << QUORUM) - 1, signatures: [UNSIGNED; QUORUM] };

const NUMBERINGS: [fn(u64) -> u64; 3] = [
    |serial| serial,
    |serial| {
        let shifted = (10_000_000 + serial) * 100;
        shifted + 98 - shifted % 97
    },
    |serial| serial.wrapping_mul(0x9e37_79b9_7f4a_7c15),
];

impl Load {
    fn account(&self, cooperative: u32, serial: u32) -> AccountId {
        AccountId::new(cooperative, NUMBERINGS[self.numbering](serial.into()))
    }

    fn cooperatives(&self) -> Range<u32> {
        0..u32::from(self.shards) * COOPERATIVES_PER_SHARD
    }

    fn opening(&self, rng: &mut ChaCha8Rng) -> OpeningBalances {
        let accounts = |whose| (0..self.members).map(move |serial| self.account(whose, serial));
        let lines = self.cooperatives().flat_map(accounts).map(|it| (it, BALANCE));
        let mut balances = OpeningBalances::new(lines.collect()).unwrap();
        let record = OnceRecord {
            holder: RequestId::default(),
            state: OnceState::Committed,
            tag: 0,
            until_ms: KEYS_UNTIL_MS,
            kept_until_ms: KEYS_UNTIL_MS,
            steady_until_ms: KEYS_UNTIL_MS - START_MS,
        };
        balances.inheritance = self.keys.map(|count| {
            let tables = self.cooperatives().map(|whose| {
                let records = (0..count).map(|_| (OnceName(rng.random()).line(0), record));
                let table = InheritedTable { floor_ms: 0, records: records.collect() };
                ((CooperativeId(whose), OnceTable::Payments), table)
            });
            Inheritance { tables: tables.collect(), ..Inheritance::default() }
        });
        balances
    }

    fn transfer(
        &self,
        network: &Network,
        home: ShardId,
        time_ms: u64,
        rng: &mut ChaCha8Rng,
    ) -> Request {
        let accounts = u64::from(COOPERATIVES_PER_SHARD * self.members);
        let popularity = Zipf::new(accounts as f64, 0.9).unwrap();
        let (is_crossing, count) = (rng.random_bool(self.crossing), rng.random_range(1..=3));
        let mut named = Vec::new();
        while named.len() <= if is_crossing { count } else { 1 } {
            let step =
                if is_crossing && !named.is_empty() { rng.random_range(1..self.shards) } else { 0 };
            let residents = network.residents(ShardId((home.0 + step) % self.shards));
            // A large prime scatters the popular accounts over cooperatives and pages.
            let place = (rng.sample(popularity) as u64 * 2_654_435_761 % accounts) as u32;
            let account =
                self.account(residents[(place / self.members) as usize].0, place % self.members);
            if !named.contains(&account) {
                named.push(account);
            }
        }
        let credits =
            Few::from_iter(named[1..].iter().map(|&account| Leg { account, amount: Amount(100) }));
        let debit = Leg { account: named[0], amount: Amount(100 * credits.len() as u64) };
        let transfer = Transfer { debits: vec![debit].into(), credits, ..Default::default() };
        let id = RequestId::new(time_ms - ID_AGE_MS - rng.random_range(0..BLOCK_MS), rng);
        let request =
            Request::new(named[0].cooperative, id, MAX_LIFETIME_MS, Action::Transfer(transfer));
        let once = Once::new(OnceTable::Payments, OnceName(rng.random()), 0, KEYS_UNTIL_MS);
        if self.keys.is_some() { request.with_once(once) } else { request }
    }
}

pub struct Recording {
    pub network: Arc<Network>,
    keyring: Keyring,
    /// Each shard's genesis and its encoded proposals.
    pub shards: Vec<(Ledger, Vec<Vec<u8>>)>,
}

impl Recording {
    /// A slice is taken two rounds of blocks after the one that it comes from.
    pub fn new(load: &Load, rounds: usize) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(0);
        let balances = (load.numbering > 0 || load.keys.is_some()).then(|| load.opening(rng));
        let generated =
            Opening::Generated { accounts_per_cooperative: load.members, balance: BALANCE };
        let opening = balances.as_ref().map_or(generated, OpeningBalances::opening);
        let (manifest, keyring) = manifest(load.shards, load.members, opening, rng);
        let network = &Arc::new(Network::new(manifest).unwrap());
        let genesis = |shard| Ledger::genesis(network.clone(), shard, balances.as_ref()).unwrap();
        let mut ledgers = Vec::from_iter(network.shards().map(genesis));
        let shards = ledgers.iter().map(|ledger| (ledger.clone(), Vec::new())).collect();
        let mut recording = Self { network: network.clone(), keyring, shards };

        let replicas = network.shards().flat_map(ShardId::replicas);
        let replicas = Vec::from_iter(replicas.map(|id| recording.tag_keys(id)));
        let cooperatives =
            network.manifest().cooperatives.iter().zip(&recording.keyring.cooperatives);
        let taggers = Vec::from_iter(
            cooperatives.map(|(c, key)| (key.clone(), Tagger::new(network, key, c.shard))),
        );
        let mut in_flight = VecDeque::from([vec![Vec::new(); ledgers.len()]]);
        for view in 1..=rounds as u64 {
            let time_ms = START_MS + view * BLOCK_MS;
            let homes = network.shards().flat_map(|home| iter::repeat_n(home, load.transfers));
            let requests = homes.map(|home| load.transfer(network, home, time_ms, rng));
            let inputs =
                submit(network, &taggers, ledgers[0].settled().elapsed_ms(time_ms), requests);
            let sent = network.shards().map(|shard| slices(network, &replicas, &ledgers, shard));
            in_flight.push_back(sent.collect());
            let arrived = inputs.into_iter().zip(in_flight.pop_front().unwrap());
            for (shard, (inputs, slices)) in arrived.enumerate() {
                let proposal = propose(&mut ledgers[shard], view, time_ms, inputs, &slices);
                recording.shards[shard].1.push(proposal);
            }
        }
        recording
    }

    pub fn tag_keys(&self, id: ReplicaId) -> TagKeys {
        let key = &self.keyring.replicas[id.shard.index() * REPLICAS + usize::from(id.index)];
        TagKeys::new(self.network.clone(), id, key.clone())
    }
}

fn manifest(
    shards: u16,
    members: u32,
    opening: Opening,
    rng: &mut ChaCha8Rng,
) -> (Manifest, Keyring) {
    let rules =
        Rules { remembered_ids: REMEMBERED_IDS, outage_grace_ms: 0, ..Rules::new(shards, members) };
    let cooperatives = u32::from(shards) * COOPERATIVES_PER_SHARD;
    Manifest::generate(shards, cooperatives, opening, rules, 20_000, rng)
}

/// Each shard's frames, given each cooperative's key and tagger.
fn submit(
    network: &Network,
    taggers: &[(SecretKey, Tagger)],
    start_by_ms: u64,
    requests: impl Iterator<Item = Request>,
) -> Vec<Inputs> {
    let mut inputs = vec![Inputs::default(); network.shards().len()];
    let mut requests = Vec::from_iter(requests.map(SignedRequest::from));
    requests.sort_by_key(|signed| signed.request.key);
    // Under the brief's load a frame has two requests.
    let least = requests.len() / network.shards().len() / 36;
    for lot in requests.chunks(least.max(1) + 1).flat_map(|it| Frame::lots(it.to_vec())) {
        let (key, tagger) = &taggers[lot[0].request.key.submitter.0 as usize];
        let frame = Frame::sign(network, key, Some(tagger), start_by_ms, lot);
        inputs[frame.home.index()].frames.push(frame);
    }
    inputs
}

/// What every other shard would send `receiver` now, given each replica's keys.
fn slices(
    network: &Network,
    keys: &[TagKeys],
    ledgers: &[Ledger],
    receiver: ShardId,
) -> Vec<Slice> {
    let tagged = |ledger: &Ledger| {
        let header = ledger.header();
        let head = TaggedHead::digests(network, [ledger.settled().tagged_head(receiver)])[0];
        let quorum = &keys[header.shard.index() * REPLICAS..][..QUORUM];
        let mut slice = ledger.slice(receiver, u32::MAX, &UNCERTIFIED);
        slice.proof.tags = (0..).zip(quorum.iter().map(|keys| keys.tag(receiver, &head))).collect();
        slice
    };
    ledgers.iter().filter(|ledger| ledger.header().shard != receiver).map(tagged).collect()
}

/// Adds a block to `ledger`, and returns it as a leader would send it.
fn propose(
    ledger: &mut Ledger,
    view: u64,
    time_ms: u64,
    inputs: Inputs,
    slices: &[Slice],
) -> Vec<u8> {
    let state = ledger.settled();
    let fresh = |slice: &Slice| slice.trimmed(state.received(slice.delivery.source), u32::MAX);
    let slices = slices
        .iter()
        .filter_map(fresh)
        .filter(|slice| !slice.delivery.batches.is_empty())
        .map(|slice| (slice.delivery, Evidence::from(slice.proof).for_replica(0)));
    let (deliveries, proofs): (_, Vec<_>) = slices.unzip();
    let inputs = Inputs { deliveries, ..inputs };
    let draft = state.execute(view, time_ms, Verified::vouched_by_quorum(&inputs));
    let proposal = encode(&(draft.header(), inputs, proofs));
    ledger.finalize(draft);
    proposal
}
