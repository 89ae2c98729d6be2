//! What a network's shards could certify, made with their keys.

use std::sync::Arc;

use rand::{SeedableRng, rngs::StdRng};
use tallyport_ledger::Ledger;
use tallyport_protocol::{
    AccountId, Amount, BalanceProof, BookRoots, Certificate, Certified, CertifiedBooks, Decision,
    DecisionProof, Finality, Frame, Header, Inputs, Keyring, Manifest, Network, Opening, Outcome,
    QUORUM, REPLICAS, RequestKey, Rules, ShardId, SignedRequest, Timing, Verified, wire::ToClient,
};

pub const OPENING_BALANCE: Amount = Amount(1_000);

/// Three shards of two cooperatives each. Cooperative `c` is on shard `c mod 3`.
#[derive(Clone)]
pub struct Shards {
    pub network: Arc<Network>,
    pub keyring: Arc<Keyring>,
}

impl Shards {
    pub fn new(accounts_per_cooperative: u32) -> Self {
        Self::numbering(3, accounts_per_cooperative)
    }

    /// The same, with another `count` of shards.
    pub fn numbering(count: u16, accounts_per_cooperative: u32) -> Self {
        let opening = Opening::Generated { accounts_per_cooperative, balance: OPENING_BALANCE };
        let rules = Rules::new(count, accounts_per_cooperative);
        let (cooperatives, rng) = (2 * u32::from(count), &mut StdRng::seed_from_u64(0));
        let (manifest, keyring) =
            Manifest::generate(count, cooperatives, opening, rules, 20_000, rng);
        Self { network: Arc::new(Network::new(manifest).unwrap()), keyring: Arc::new(keyring) }
    }

    /// The same shards, with their replicas this far apart.
    pub fn apart(self, round_trip_ms: u16) -> Self {
        let block_interval_ms = u32::from(round_trip_ms) * 3 / 2 + 10;
        let timing = Timing { block_interval_ms, ..Timing::for_round_trip(3, round_trip_ms) };
        let manifest = Manifest { timing, ..self.network.manifest().clone() };
        Self { network: Arc::new(Network::new(manifest).unwrap()), ..self }
    }

    /// The same shards, with an edited manifest.
    pub fn edited(self, edit: impl FnOnce(Manifest) -> Manifest) -> Self {
        let manifest = edit(self.network.manifest().clone());
        Self { network: Arc::new(Network::new(manifest).unwrap()), ..self }
    }

    /// The same shards, whose manifest does not want frames timed.
    pub fn untimed(self) -> Self {
        let timing = Timing { send_ahead_ms: 0, ..self.network.timing().clone() };
        let manifest = Manifest { timing, ..self.network.manifest().clone() };
        Self { network: Arc::new(Network::new(manifest).unwrap()), ..self }
    }

    pub fn decision(&self, signed: &SignedRequest, outcome: Outcome) -> Decision {
        let (key, request) = (signed.request.key, signed.request.digest(&self.network));
        let shards = match outcome {
            Outcome::Committed => signed.request.shards(&self.network).len() as u16,
            Outcome::Aborted { .. } | Outcome::Void(_) => 1,
        };
        Decision { key, request, outcome, shards }
    }

    pub fn certify(&self, header: Header) -> Certified {
        let vote = header.finalize_vote().digest(&self.network);
        let keys = &self.keyring.replicas[header.shard.index() * REPLICAS..];
        let signatures = std::array::from_fn(|index| keys[index].sign(&vote));
        Certified { header, certificate: Certificate { signers: (1 << QUORUM) - 1, signatures } }
    }

    /// A block that recorded these decisions, in the view that has its height's number.
    pub fn block(&self, shard: ShardId, height: u64, decisions: &[Decision]) -> Block {
        let tree = Decision::tree(decisions);
        let genesis = self.ledger(shard, 0).header().clone();
        let header = Header { height, view: height, decisions: tree.root(), ..genesis };
        let proofs = (0..decisions.len()).map(|place| DecisionProof::new(decisions, &tree, place));
        let finality = Finality { ancestors: Vec::new(), certified: self.certify(header) };
        Block { finality, proofs: proofs.collect() }
    }

    pub fn commit(&self, shard: ShardId, height: u64, signed: &SignedRequest) -> Block {
        self.block(shard, height, &[self.decision(signed, Outcome::Committed)])
    }

    /// The clock of a block whose date and elapsed time are both `time_ms`.
    pub fn clock(&self, shard: ShardId, height: u64, time_ms: u64) -> Option<Box<CertifiedBooks>> {
        let (mut roots, genesis) = (BookRoots::default(), self.ledger(shard, 0).header().clone());
        roots.rest.elapsed_ms = time_ms;
        let header = Header { height, view: height, time_ms, books: roots.digest(), ..genesis };
        Some(CertifiedBooks { certified: self.certify(header), roots }.into())
    }

    /// The inputs with which the next block of a ledger starts this request, at its id's date.
    pub fn starting(&self, ledger: &Ledger, signed: SignedRequest) -> Inputs {
        let RequestKey { submitter, id } = signed.request.key;
        let (key, start_by_ms) = (
            &self.keyring.cooperatives[submitter.0 as usize],
            ledger.settled().elapsed_ms(id.time_ms()),
        );
        Inputs {
            frames: vec![Frame::sign(&self.network, key, None, start_by_ms, [signed])],
            ..Inputs::default()
        }
    }

    /// A shard's state after `height` empty blocks.
    pub fn ledger(&self, shard: ShardId, height: u64) -> Ledger {
        let mut ledger = Ledger::genesis(self.network.clone(), shard, None).unwrap();
        let nothing = Inputs::default();
        for view in 1..=height {
            let draft = ledger.settled().execute(view, 0, Verified::vouched_by_quorum(&nothing));
            ledger.finalize(draft);
        }
        ledger
    }

    pub fn balance(&self, account: AccountId, height: u64) -> Box<BalanceProof> {
        let ledger = self.ledger(self.network.shard_of(account.cooperative).unwrap(), height);
        let certificate = self.certify(ledger.header().clone()).certificate;
        Box::new(ledger.prove(account, &certificate).unwrap())
    }
}

/// A `Decisions` message, open to tampering.
#[derive(Clone)]
pub struct Block {
    pub finality: Finality,
    pub proofs: Vec<DecisionProof>,
}

impl From<Block> for ToClient {
    fn from(Block { finality, proofs }: Block) -> Self {
        Self::Decisions { finality, proofs }
    }
}
