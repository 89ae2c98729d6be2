//! The blocks of a busy network: two-leg transfers among accounts of Zipf 0.9 popularity.

use std::{collections::VecDeque, sync::Arc};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Zipf;
use tallyport_ledger::Ledger;
use tallyport_protocol::{
    AccountId, Action, Amount, Certificate, Evidence, Frame, Inputs, Keyring, Leg, MAX_LIFETIME_MS,
    Manifest, Network, Opening, OpeningBalances, QUORUM, REPLICAS, ReplicaId, Request, RequestId,
    Rules, SecretKey, ShardId, Signature, SignedRequest, Slice, TagKeys, TaggedHead, Tagger,
    Transfer, Verified, encode,
};

pub const BLOCK_MS: u64 = 50;

const COOPERATIVES_PER_SHARD: u32 = 10;

/// Ids are dated this far back, and few are kept, so that forgetting starts within the warm-up.
const ID_AGE_MS: u64 = MAX_LIFETIME_MS - 1_500;
const REMEMBERED_IDS: u32 = 64;

const UNSIGNED: Signature = Signature([0; 64]);
const UNCERTIFIED: Certificate =
    Certificate { signers: (1 << QUORUM) - 1, signatures: [UNSIGNED; QUORUM] };

/// The accounts of each cooperative.
#[derive(Clone, Copy)]
pub struct Members {
    pub count: u32,
    /// Makes a member number of a serial number.
    pub number: fn(u64) -> u64,
}

impl Members {
    /// The account at this place among all cooperatives'.
    fn account(self, place: u32) -> AccountId {
        AccountId::new(place / self.count, (self.number)((place % self.count).into()))
    }
}

pub struct Recording {
    pub network: Arc<Network>,
    keyring: Keyring,
    /// Each shard's genesis and its encoded proposals.
    pub shards: Vec<(Ledger, Vec<Vec<u8>>)>,
}

impl Recording {
    /// All shards together take `transfers` in each round of blocks. A slice is taken two rounds
    /// after the block that it comes from.
    pub fn new(shards: u16, members: Members, transfers: usize, rounds: usize) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(0);
        let places = 0..u32::from(shards) * COOPERATIVES_PER_SHARD * members.count;
        let lines = places.map(|place| (members.account(place), Amount(100_000_000)));
        let balances = OpeningBalances::new(lines.collect()).unwrap();
        let (manifest, keyring) = manifest(shards, members.count, balances.opening(), rng);
        let network = &Arc::new(Network::new(manifest).unwrap());
        let genesis = |shard| Ledger::genesis(network.clone(), shard, Some(&balances)).unwrap();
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
            let time_ms = 1_800_000_000_000 + view * BLOCK_MS;
            let requests = (0..transfers).map(|_| transfer(network, members, time_ms, rng));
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

fn transfer(network: &Network, members: Members, time_ms: u64, rng: &mut ChaCha8Rng) -> Request {
    let accounts = network.manifest().cooperatives.len() as u64 * u64::from(members.count);
    let popularity = Zipf::new(accounts as f64, 0.9).unwrap();
    let mut leg = || {
        // A large prime scatters the popular accounts over cooperatives and pages.
        let number = (rng.sample(popularity) as u64 * 2_654_435_761 % accounts) as u32;
        Leg { account: members.account(number), amount: Amount(100) }
    };
    let debit = leg();
    let credit = std::iter::repeat_with(leg).find(|leg| *leg != debit).unwrap();
    let transfer =
        Transfer { debits: vec![debit].into(), credits: vec![credit].into(), ..Default::default() };
    let id = RequestId::new(time_ms - ID_AGE_MS - rng.random_range(0..BLOCK_MS), rng);
    let submitter = debit.account.cooperative;
    Request::new(submitter, id, MAX_LIFETIME_MS, Action::Transfer(transfer))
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
    for lot in Frame::lots(requests) {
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
        .map(|slice| (slice.delivery, Evidence::from(slice.proof).for_replica(0)));
    let (deliveries, proofs): (_, Vec<_>) = slices.unzip();
    let inputs = Inputs { deliveries, ..inputs };
    let draft = state.execute(view, time_ms, Verified::vouched_by_quorum(&inputs));
    let proposal = encode(&(draft.header(), inputs, proofs));
    ledger.finalize(draft);
    proposal
}
