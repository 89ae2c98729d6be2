//! Certifies whatever it is asked to, true or not.

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tallyport_protocol::{
    Action, Amount, BookRoots, Certificate, Certified, CertifiedBooks, CooperativeId, Decision,
    DecisionProof, Digest, Finality, Header, Keyring, Leg, Manifest, Network, Opening, Outcome,
    REPLICAS, Receipt, Request, RequestId, Rest, Rules, SecretKey, ShardId, ShardProof, Stamp,
    Timing, Transfer, Vote, merkle::Tree,
};

const TIME_MS: u64 = 1_800_000_000_000;

/// Replicas 0, 1, 3, 4 and 6.
const SIGNERS: u8 = 0b101_1011;

/// A network of three shards, with cooperative `c` of 4 on shard `c mod 3`.
pub struct Mint {
    pub network: Network,
    pub keyring: Keyring,
}

impl Mint {
    pub fn new(seed: u64) -> Self {
        // No two numbers are alike, so that two fields in the wrong order make another id.
        let rules = Rules {
            member_limit: 65_536,
            block_weight: 32_768,
            stream_weight: 100_000,
            remembered_ids: 16_384,
            id_limit: 8_388_608,
            outage_grace_ms: 60_000,
            vote_deadline_ms: 5_000,
            silence_limit_ms: 3_000,
            id_lead_ms: 10_000,
            segment_bytes: 1_048_576,
            retention_days: 3_653,
            standing_vote_ms: 1_500,
        };
        let opening = Opening::Generated { accounts_per_cooperative: 1_000, balance: Amount(900) };
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut manifest, keyring) = Manifest::generate(3, 4, opening, rules, 7_000, rng);
        manifest.timing = Timing {
            block_interval_ms: 15,
            heartbeat_ms: 200,
            leader_timeout_ms: 250,
            clock_tolerance_ms: 2_500,
            least_legs_per_s: Some(8_000),
            ..Timing::local(3)
        };
        Self { network: Network::new(manifest.in_format(2)).unwrap(), keyring }
    }

    /// The same replicas, under an edited manifest.
    pub fn with_manifest(&self, edit: impl FnOnce(&mut Manifest)) -> Self {
        let mut manifest = self.network.manifest().clone();
        edit(&mut manifest);
        Self { network: Network::new(manifest).unwrap(), keyring: self.keyring.clone() }
    }

    /// The vectors of epoch 0 are of format 1, and must verify for good.
    fn stamp(&self) -> Stamp {
        match self.network.epoch() {
            0 => header(ShardId(0), Digest::ZERO).stamp,
            _ => Stamp::under(&self.network),
        }
    }

    /// The same network in its next epoch, which has fresh keys for every replica, and these edits.
    pub fn next_epoch(&self, edit: impl FnOnce(&mut Manifest)) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(u64::from(self.network.epoch()) + 1_000);
        let (mut manifest, mut keyring) = (self.network.manifest().clone(), self.keyring.clone());
        for (replica, key) in manifest.replicas.iter_mut().zip(&mut keyring.replicas) {
            *key = SecretKey::generate(rng);
            replica.key = key.public();
        }
        edit(&mut manifest);
        Self { network: self.followed_by(manifest).unwrap(), keyring }
    }

    /// The next epoch, in which `manifest` stands. No amendment can change so many seats, or the placement.
    pub fn followed_by(&self, manifest: Manifest) -> Result<Network, String> {
        self.network.followed_by(|standing, _| {
            *standing = manifest;
            Ok(())
        })
    }

    /// The same network, with shard 1's word that it has executed the amendments.
    pub fn executed(self) -> Self {
        self.executed_by(ShardId(1))
    }

    pub fn executed_by(self, shard: ShardId) -> Self {
        let rest = Rest {
            amendment: self.network.amendment_digest(),
            clock_ms: 5,
            elapsed_ms: 6,
            ..Rest::default()
        };
        let roots = BookRoots { entries: filler(0xb1), rest };
        let header =
            Header { stamp: self.stamp(), books: roots.digest(), ..header(shard, Digest::ZERO) };
        let proof = CertifiedBooks { certified: self.certify(header), roots };
        Self { network: self.network.proved_by(proof), ..self }
    }

    pub fn key(&self, shard: ShardId, index: usize) -> &SecretKey {
        &self.keyring.replicas[shard.index() * REPLICAS + index]
    }

    pub fn commit(&self, request: Request) -> Receipt {
        let shards = request.shards(&self.network);
        self.decide(request, Outcome::Committed, &shards)
    }

    /// The receipt in which exactly these shards certify `outcome`.
    pub fn decide(&self, request: Request, outcome: Outcome, shards: &[ShardId]) -> Receipt {
        let (key, digest) = (request.key, request.digest(&self.network));
        let decision = Decision { key, request: digest, outcome, shards: shards.len() as u16 };
        let proofs = shards.iter().map(|&shard| self.prove(shard, decision, 2, 5)).collect();
        Receipt { request, proofs }
    }

    /// The proof of a decision at `position` in a block of `count`.
    pub fn prove(&self, shard: ShardId, of: Decision, position: usize, count: u8) -> ShardProof {
        let mut block = Vec::from_iter((0..count).map(|n| Decision { request: filler(n), ..of }));
        block[position] = of;
        let tree = Tree::new(block.iter().map(Decision::leaf));
        let certified = self.certify(Header { stamp: self.stamp(), ..header(shard, tree.root()) });
        let finality = Finality { ancestors: Vec::new(), certified };
        let decision =
            DecisionProof { decision: of, position: position as u32, path: tree.path(position) };
        ShardProof { finality, decision }
    }

    /// Makes a proof's block final only through one more descendant.
    pub fn descend(&self, proof: &mut ShardProof) {
        let parent = proof.finality.certified.header.clone();
        let child = Header {
            height: parent.height + 1,
            view: parent.view + 2,
            parent_view: parent.view,
            parent: parent.digest(),
            decisions: Digest::ZERO,
            ..parent
        };
        proof.finality.ancestors.push(parent);
        proof.finality.certified = self.certify(child);
    }

    /// Changes a proof's header, and certifies it anew.
    pub fn recertify(&self, proof: &mut ShardProof, edit: impl FnOnce(&mut Header)) {
        let mut header = proof.finality.certified.header.clone();
        edit(&mut header);
        proof.finality.certified = self.certify(header);
    }

    fn certify(&self, header: Header) -> Certified {
        Certified { certificate: self.vote(&header.finalize_vote()), header }
    }

    pub fn vote(&self, vote: &Vote) -> Certificate {
        self.sign(vote.shard, SIGNERS, &vote.digest(&self.network))
    }

    /// The signatures of the first five of `signers`.
    pub fn sign(&self, shard: ShardId, signers: u8, digest: &Digest) -> Certificate {
        let mut indices = (0..8).filter(|index| signers >> index & 1 == 1);
        let signatures = [(); 5].map(|()| self.key(shard, indices.next().unwrap()).sign(digest));
        Certificate { signers, signatures }
    }
}

fn header(shard: ShardId, decisions: Digest) -> Header {
    Header {
        shard,
        zero: 0,
        height: 400 + u64::from(shard.0),
        view: 517,
        parent_view: 515,
        time_ms: TIME_MS + 40,
        absent: 0b10_0100,
        beat_ms: 300,
        decided: 70_000,
        stamp: Stamp::of_format_1(80, 0b100),
        parent: filler(0xa1),
        inputs: filler(0xa2),
        residents: filler(0xa3),
        books: filler(0xa4),
        decisions,
        streams: filler(0xa5),
    }
}

pub fn filler(byte: u8) -> Digest {
    Digest([byte; 32])
}

/// A request of cooperative 1, whose home is shard 1.
pub fn request(action: Action) -> Request {
    let id = RequestId::new(TIME_MS, &mut ChaCha8Rng::seed_from_u64(0));
    Request::new(CooperativeId(1), id, 30_000, action)
}

/// A transfer whose legs are written as in `1:7=30 1:8=5`, in minor units.
pub fn transfer(debits: &str, credits: &str, reference: &str) -> Request {
    let leg = |text: &str| {
        let (account, amount) = text.split_once('=').unwrap();
        Leg { account: account.parse().unwrap(), amount: Amount(amount.parse().unwrap()) }
    };
    let [debits, credits] = [debits, credits].map(|all| all.split_whitespace().map(leg).collect());
    request(Action::Transfer(Transfer {
        debits,
        credits,
        reference: reference.to_owned(),
        ..Default::default()
    }))
}

/// A transfer on shard 1 alone.
pub fn local() -> Request {
    transfer("1:7=1250", "1:8=1250", "rent")
}

/// The same with an end-to-end id, which takes version 2.
pub fn named(end_to_end: &str) -> Request {
    let transfer = local().transfer().unwrap().clone();
    request(Action::Transfer(Transfer { end_to_end: end_to_end.to_owned(), ..transfer }))
}

/// A transfer on shards 0 and 1.
pub fn crossing() -> Request {
    transfer("1:7=1250", "3:4=1250", "rent")
}

/// A transfer on shard 1 alone, with this many legs.
pub fn crowded(legs: usize) -> Request {
    let credits = String::from_iter((1..legs).map(|member| format!("1:{member}=1 ")));
    transfer(&format!("1:0={}", legs - 1), &credits, "")
}
