//! Real ledgers, usually two, that pay each other. The tests keep the history of shard 0.

use std::sync::Arc;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyport_archive::Segment;
use tallyport_ledger::Ledger;
use tallyport_protocol::{
    AccountChange, AccountId, Action, Amount, BlockDecisions, Certificate, Certified, Finality,
    Header, Inputs, Keyring, Leg, Manifest, Network, Opening, QUORUM, REPLICAS, Request, RequestId,
    Rules, SealedNames, ShardId, SignedRequest, Transfer, Verified, catalog::Filing,
};

pub const SHARD: ShardId = ShardId(0);
pub const START_MS: u64 = 1_800_000_000_000;

/// The even ones are on [`SHARD`].
pub const COOPERATIVES: u32 = 6;
const MEMBERS: u32 = 1_000;

pub fn rng() -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(0)
}

pub struct Books {
    pub network: Arc<Network>,
    pub ledgers: Vec<Ledger>,
    pub now_ms: u64,
    /// Every block of [`SHARD`], with or without decisions.
    pub blocks: Vec<(Filing, BlockDecisions)>,
    /// Whether new transfers ask every shard first.
    pub full_vote: bool,
    /// Whether payments with one payee carry sealed names.
    pub has_names: bool,
    pub keys: Keyring,
    rng: ChaCha8Rng,
}

impl Books {
    pub fn new(segment_bytes: u32) -> Self {
        Self::among(COOPERATIVES, segment_bytes)
    }

    pub fn among(cooperatives: u32, segment_bytes: u32) -> Self {
        Self::on(2, cooperatives, segment_bytes)
    }

    pub fn on(shards: u16, cooperatives: u32, segment_bytes: u32) -> Self {
        Self::in_format(tallyport_protocol::format::NEWEST, shards, cooperatives, segment_bytes)
    }

    pub fn in_format(format: u32, shards: u16, cooperatives: u32, segment_bytes: u32) -> Self {
        let opening =
            Opening::Generated { accounts_per_cooperative: MEMBERS, balance: Amount(1_000_000) };
        let rules = Rules { segment_bytes, ..Rules::new(shards, MEMBERS) };
        let (manifest, keys) =
            Manifest::generate(shards, cooperatives, opening, rules, 20_000, &mut rng());
        let network = Arc::new(Network::new(manifest.in_format(format)).unwrap());
        let genesis = |shard| Ledger::genesis(network.clone(), shard, None).unwrap();
        let ledgers = network.shards().map(genesis).collect();
        Self {
            network,
            ledgers,
            now_ms: START_MS,
            blocks: Vec::new(),
            full_vote: false,
            has_names: false,
            keys,
            rng: rng(),
        }
    }

    /// Runs until so many segments have ended, with `each` requests in each shard's blocks.
    pub fn fill(&mut self, segments: u64, each: usize) {
        while self.ledgers[0].catalog().open_segment() < segments {
            self.step(each);
        }
    }

    /// Adds a block to each shard.
    pub fn step(&mut self, each: usize) {
        self.now_ms += 60;
        for shard in [1, 0] {
            let requests = Vec::from_iter((0..each).map(|_| self.any_request(shard)));
            self.block(shard, requests);
        }
    }

    pub fn block(&mut self, shard: u16, requests: Vec<SignedRequest>) {
        let ledger = &self.ledgers[usize::from(shard)];
        let others = self.ledgers.iter().filter(|other| other.header().shard != ShardId(shard));
        let slices =
            others.map(|it| it.slice(ShardId(shard), u32::MAX, &self.certify(it.header(), 0)));
        let deliveries = slices.map(|slice| slice.delivery).collect();
        let frames =
            self.keys.frames(&self.network, ledger.settled().elapsed_ms(self.now_ms), requests);
        let inputs = Inputs { deliveries, frames, ..Inputs::default() };
        let (view, inputs) = (ledger.header().view + 1, Verified::vouched_by_quorum(&inputs));
        let draft = ledger.settled().execute(view, self.now_ms, inputs);
        let (header, certificate) = (draft.header().clone(), self.certify(draft.header(), 0));
        let decisions = self.ledgers[usize::from(shard)].finalize(draft);
        let finality =
            Finality { ancestors: Vec::new(), certified: Certified { header, certificate } };
        if ShardId(shard) == SHARD {
            self.blocks.push((decisions.filing.clone(), decisions.with_finality(finality)));
        }
    }

    /// Adds so many blocks without requests. The last of them is the only one so far with a certificate.
    pub fn pile_up(&mut self, blocks: usize) {
        (0..blocks).for_each(|_| self.step(0));
        let mut headers =
            Vec::from_iter(self.blocks.iter().map(|it| it.1.finality.header().clone()));
        let certified = self.blocks.last().unwrap().1.finality.certified.clone();
        headers.pop();
        for (at, (_, block)) in self.blocks.iter_mut().enumerate() {
            if !block.decisions.is_empty() {
                let (ancestors, certified) = (headers[at..].to_vec(), certified.clone());
                block.finality = Finality { ancestors, certified };
            }
        }
    }

    /// The votes of the quorum that begins with replica `first`.
    pub fn certify(&self, header: &Header, first: usize) -> Certificate {
        let digest = header.finalize_vote().digest(&self.network);
        let keys = &self.keys.replicas[header.shard.index() * REPLICAS + first..];
        let signatures = std::array::from_fn(|index| keys[index].sign(&digest));
        Certificate { signers: ((1 << QUORUM) - 1) << first, signatures }
    }

    /// A transfer of one amount to each payee, whose id has this time.
    pub fn transfer(
        &mut self,
        id_ms: u64,
        payer: AccountId,
        payees: &[AccountId],
    ) -> SignedRequest {
        // One in twenty is more than anybody has.
        let amount =
            self.rng.random_range(1..500) << if self.rng.random_ratio(1, 20) { 30 } else { 0 };
        let debit = Leg { account: payer, amount: Amount(amount * payees.len() as u64) };
        let credits =
            payees.iter().map(|&account| Leg { account, amount: Amount(amount) }).collect();
        let reference =
            if self.rng.random_ratio(1, 4) { format!("№ {amount}") } else { String::new() };
        let transfer = Transfer {
            debits: vec![debit].into(),
            credits,
            reference,
            full_vote: self.full_vote,
            end_to_end: if amount % 7 == 0 { "é".repeat(35) } else { String::new() },
            ..Default::default()
        };
        let has_names = self.has_names && transfer.can_have_names();
        let names =
            SealedNames::new(vec![amount as u8; amount as usize % 1_200]).filter(|_| has_names);
        let transfer = Transfer { names, ..transfer };
        self.sign(id_ms, payer, Action::Transfer(transfer))
    }

    /// The blocks of a segment that have decisions.
    pub fn blocks_of(&self, number: u64) -> Vec<BlockDecisions> {
        let own = self.blocks.iter().filter(|(filing, _)| filing.segment == number);
        own.map(|(_, block)| block).filter(|it| !it.decisions.is_empty()).cloned().collect()
    }

    pub fn segment(&self, number: u64) -> Segment {
        self.build(number, &self.blocks_of(number))
    }

    /// A segment with its true indexes, and any blocks.
    pub fn build(&self, number: u64, blocks: &[BlockDecisions]) -> Segment {
        let (last, _) = self.blocks.iter().rfind(|(filing, _)| filing.segment == number).unwrap();
        Segment::build(&self.network, number, blocks, &last.closing.as_ref().unwrap().indexes)
    }

    fn any_request(&mut self, shard: u16) -> SignedRequest {
        let (rng, half) = (&mut self.rng, MEMBERS / 2);
        let home = rng.random_range(0..COOPERATIVES / 2) * 2 + u32::from(shard);
        let payer = AccountId::new(home, u64::from(rng.random_range(0..half)));
        if rng.random_ratio(1, 30) {
            return self.sign(self.now_ms, payer, Action::Account(payer, AccountChange::Unfreeze));
        }
        let first = rng.random_range(half..MEMBERS - 3);
        let members = first..first + rng.random_range(1..=2);
        let payees = Vec::from_iter(
            members.map(|it| AccountId::new(rng.random_range(0..COOPERATIVES), u64::from(it))),
        );
        self.transfer(self.now_ms, payer, &payees)
    }

    fn sign(&mut self, id_ms: u64, own: AccountId, action: Action) -> SignedRequest {
        let request =
            Request::new(own.cooperative, RequestId::new(id_ms, &mut self.rng), 30_000, action);
        request.sign(&self.network, |payer| self.keys.cooperatives.get(payer.0 as usize)).unwrap()
    }
}
