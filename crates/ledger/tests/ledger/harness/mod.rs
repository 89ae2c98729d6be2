//! Several real ledgers with real keys, certificates and slices. Only consensus is left out: a
//! test says what each block holds, and a quorum's keys certify it.
//!
//! Unless a test says otherwise there are three shards and six cooperatives. Cooperative `c` is on
//! shard `c mod 3`, and its members 0 to 9 have 100 each.

mod aftermath;
pub mod council;
mod feeds;
mod script;

use std::{collections::BTreeMap, sync::Arc};

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tallyport_ledger::{Branch, Draft, Ledger};
use tallyport_protocol::{
    Account, AccountId, Action, Amount, BalanceProof, BlockDecisions, Certificate, Certified,
    CooperativeId, Decision, DecisionProof, Finality, Frame, Inputs, InvalidInputs, Item, Keyring,
    MAX_LIFETIME_MS, Manifest, Message, Network, Opening, Outcome, QUORUM, REPLICAS, Receipt,
    Request, RequestId, RequestKey, Rules, ShardId, ShardProof, Signature, SignedRequest, Slice,
    Verified, Vote,
};

pub use self::script::{action, action_among, play};

/// When every world begins.
pub const START_MS: u64 = 1_800_000_000_000;

/// What every account opens with.
pub const OPENING_BALANCE: u64 = 100;

/// Randomness that is the same on every run.
pub fn rng() -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(0)
}

/// The usual manifest, with this many shards.
pub fn manifest(shards: u16) -> (Manifest, Keyring) {
    manifest_among(shards, 2 * u32::from(shards))
}

/// Gives a manifest the standing votes that the usual one lacks.
pub fn with_standing_votes(manifest: &mut Manifest) {
    manifest.rules.standing_vote_ms = 1_500;
}

fn manifest_among(shards: u16, cooperatives: u32) -> (Manifest, Keyring) {
    let opening =
        Opening::Generated { accounts_per_cooperative: 10, balance: Amount(OPENING_BALANCE) };
    // Scripts pass time in single leaps, which are not meant as outages.
    let rules = Rules { member_limit: 64, outage_grace_ms: 0, ..Rules::new(shards, 10) };
    // Most tests are about the full vote.
    let rules = Rules { standing_vote_ms: 0, ..rules };
    Manifest::generate(shards, cooperatives, opening, rules, 20_000, &mut rng())
}

/// A whole network and its clock.
#[derive(Clone)]
pub struct World {
    pub network: Arc<Network>,
    pub keys: Keyring,
    pub now_ms: u64,
    /// What the date has gained while no time passed.
    jumped_ms: i64,
    pub ledgers: Vec<Ledger>,
    /// Each shard's final blocks, oldest first.
    pub history: Vec<Vec<BlockDecisions>>,
    /// Requests, by the names that scripts gave them.
    pub named: BTreeMap<String, SignedRequest>,
    /// What an eavesdropper recorded, and whom it was meant for.
    tapes: BTreeMap<String, (ShardId, Slice)>,
    /// Every request that has been in a block, and every expiry.
    pub submitted: Vec<Request>,
    ids_made: u64,
}

impl World {
    /// The usual world.
    pub fn new() -> Self {
        Self::with(|_| ())
    }

    /// A world with an edited manifest. Each shard has one empty block, and so a certificate.
    pub fn with(edit: impl FnOnce(&mut Manifest)) -> Self {
        Self::among(6, edit)
    }

    /// The same, with this many cooperatives.
    pub fn among(cooperatives: u32, edit: impl FnOnce(&mut Manifest)) -> Self {
        let (mut manifest, keys) = manifest_among(3, cooperatives);
        edit(&mut manifest);
        let network = Arc::new(Network::new(manifest).unwrap());
        let genesis = |shard| Ledger::genesis(network.clone(), shard, None).unwrap();
        let mut world = Self {
            ledgers: network.shards().map(genesis).collect(),
            history: network.shards().map(|_| Vec::new()).collect(),
            network,
            keys,
            now_ms: START_MS,
            jumped_ms: 0,
            named: BTreeMap::new(),
            tapes: BTreeMap::new(),
            submitted: Vec::new(),
            ids_made: 0,
        };
        world.network.shards().for_each(|shard| world.block(shard, &[], &[]));
        world
    }

    /// A request from the owner of its first account, dated now, with the longest lifetime.
    pub fn request(&mut self, action: Action) -> Request {
        self.ids_made += 1;
        request(self.now_ms, self.ids_made, action)
    }

    /// Signs with every co-payer's key.
    pub fn sign(&self, request: Request) -> SignedRequest {
        let key_of = |payer: CooperativeId| self.keys.cooperatives.get(payer.0 as usize);
        request.sign(&self.network, key_of).unwrap()
    }

    /// A new signed request, written as in a script.
    pub fn signed(&mut self, text: &str) -> SignedRequest {
        let request = self.request(action(text));
        self.sign(request)
    }

    /// Requests that have one home, in frames that their submitters sign now.
    pub fn frames(&self, requests: &[SignedRequest]) -> Vec<Frame> {
        let Some(first) = requests.first() else { return Vec::new() };
        let home = self.ledgers[self.home(first.request.key).index()].settled();
        self.keys.frames(&self.network, start_by_ms(home, self.now_ms), requests.to_vec())
    }

    /// Adds a final block of frames at their home, if they verify.
    pub fn try_frames(&mut self, frames: &[Frame]) -> Result<(), InvalidInputs> {
        let draft = self.draft_of_frames(frames[0].home, &[], frames.to_vec(), &[])?;
        self.finalize(draft);
        self.submitted.extend(frames.iter().flat_map(Frame::requests).map(|it| it.request.clone()));
        self.audit();
        Ok(())
    }

    /// The signatures of the first 2f + 1 replicas of `shard`.
    pub fn certify(&self, shard: ShardId, vote: &Vote) -> Certificate {
        let (digest, keys) = (vote.digest(&self.network), &self.keys.replicas);
        let signatures = std::array::from_fn(|i| keys[shard.index() * REPLICAS + i].sign(&digest));
        Certificate { signers: (1 << QUORUM) - 1, signatures }
    }

    /// Verifies and executes a block on top of `ancestors`, as a voter would.
    pub fn draft(
        &self,
        shard: ShardId,
        ancestors: &[&Draft],
        requests: &[SignedRequest],
        slices: &[Slice],
    ) -> Result<Draft, InvalidInputs> {
        let start_by_ms = start_by_ms(self.ledgers[shard.index()].after(ancestors), self.now_ms);
        let has_key =
            |it: &SignedRequest| self.network.shard_of(it.request.key.submitter).is_some();
        let frames = if requests.iter().all(has_key) {
            self.keys.frames(&self.network, start_by_ms, requests.to_vec())
        } else {
            unsigned_frames(shard, start_by_ms, requests.to_vec())
        };
        self.draft_of_frames(shard, ancestors, frames, slices)
    }

    /// The same, for frames that have been signed already.
    pub fn draft_of_frames(
        &self,
        shard: ShardId,
        ancestors: &[&Draft],
        frames: Vec<Frame>,
        slices: &[Slice],
    ) -> Result<Draft, InvalidInputs> {
        let (deliveries, proofs): (_, Vec<_>) =
            slices.iter().map(|slice| (slice.delivery.clone(), slice.proof.clone().into())).unzip();
        let branch = self.ledgers[shard.index()].after(ancestors);
        let ahead_ms = branch.header().ahead_of_ms(self.now_ms);
        let stopwatch_ms = branch.next_network().has_format_4().then(|| self.stopwatch_ms());
        let inputs = Inputs { deliveries, frames, ahead_ms, stopwatch_ms, ..Inputs::default() };
        let verified = inputs.verify(branch.next_network(), shard, &proofs, &mut rng())?;
        let floor = branch.next_term().unwrap_or(branch.header().view);
        Ok(branch.execute(floor + 1, self.now_ms, verified))
    }

    /// Makes a draft final.
    pub fn finalize(&mut self, draft: Draft) {
        let header = draft.header().clone();
        let shard = header.shard;
        let decisions = self.ledgers[shard.index()].finalize(draft);
        let requests = decisions.requests.iter().map(|signed| &signed.request);
        self.submitted.extend(requests.filter(|it| it.key.name().is_alias()).cloned());
        let certificate = self.certify(shard, &header.finalize_vote());
        let finality = Finality { ancestors: vec![], certified: Certified { header, certificate } };
        self.history[shard.index()].push(decisions.with_finality(finality));
    }

    /// Adds a final block if its inputs verify, and audits the network after it.
    pub fn try_block(
        &mut self,
        shard: ShardId,
        requests: &[SignedRequest],
        slices: &[Slice],
    ) -> Result<(), InvalidInputs> {
        let draft = self.draft(shard, &[], requests, slices)?;
        self.finalize(draft);
        self.submitted.extend(requests.iter().map(|signed| signed.request.clone()));
        self.audit();
        Ok(())
    }

    /// Adds a final block.
    pub fn block(&mut self, shard: ShardId, requests: &[SignedRequest], slices: &[Slice]) {
        self.try_block(shard, requests, slices).unwrap();
    }

    /// Sets the date, either way, while no time passes.
    pub fn jump(&mut self, step_ms: i64) {
        self.now_ms = self.now_ms.strict_add_signed(step_ms);
        self.jumped_ms += step_ms;
    }

    pub fn stopwatch_ms(&self) -> u64 {
        self.now_ms.saturating_sub_signed(self.jumped_ms)
    }

    /// Moves the clock, with an empty block after each 10 s but the last. Only those of the last minute are certified and kept.
    pub fn run(&mut self, shard: ShardId, time_ms: u64) {
        let (end_ms, inputs) = (self.now_ms + time_ms, Inputs::default());
        while self.now_ms + 10_000 < end_ms {
            self.now_ms += 10_000;
            if self.now_ms + 60_000 < end_ms {
                let ledger = &mut self.ledgers[shard.index()];
                let (view, inputs) =
                    (ledger.header().view + 1, Verified::vouched_by_quorum(&inputs));
                ledger.finalize(ledger.settled().execute(view, self.now_ms, inputs));
            } else {
                self.block(shard, &[], &[]);
            }
        }
        self.now_ms = end_ms;
    }

    /// Puts requests that have one home in one block there.
    pub fn submit(&mut self, requests: &[SignedRequest]) {
        self.block(self.home(requests[0].request.key), requests, &[]);
    }

    /// Adds a block of previews.
    pub fn preview(
        &mut self,
        shard: ShardId,
        previews: Vec<SignedRequest>,
    ) -> Result<(), InvalidInputs> {
        let inputs = Inputs { previews, ..Inputs::default() };
        let verified = inputs.verify(&self.network, shard, &[], &mut rng())?;
        let state = self.ledgers[shard.index()].settled();
        self.finalize(state.execute(state.header().view + 1, self.now_ms, verified));
        self.audit();
        Ok(())
    }

    /// What `source` has told `receiver` and has had no acknowledgement of.
    pub fn said(&self, source: u16, receiver: u16) -> Vec<Message> {
        self.ledgers[usize::from(source)]
            .unacknowledged_messages(ShardId(receiver))
            .cloned()
            .collect()
    }

    /// A shard's latest header and its certificate.
    pub fn tip(&self, shard: ShardId) -> &Certified {
        &self.history[shard.index()].last().unwrap().finality.certified
    }

    /// What `source` would send `receiver` now.
    pub fn slice(&self, source: ShardId, receiver: ShardId) -> Slice {
        let room = self.network.rules().block_weight;
        self.ledgers[source.index()].slice(receiver, room, &self.tip(source).certificate)
    }

    /// Adds a block at `receiver` that takes [`Self::slice`].
    pub fn deliver(&mut self, source: ShardId, receiver: ShardId) {
        self.block(receiver, &[], &[self.slice(source, receiver)]);
    }

    /// Delivers among these shards until all that they sent each other is acknowledged.
    pub fn settle(&mut self, shards: &[ShardId]) {
        let pairs = || shards.iter().flat_map(|&a| shards.iter().map(move |&b| (a, b)));
        for _ in 0..100 {
            let owes = |&(a, b): &(ShardId, ShardId)| {
                !self.ledgers[a.index()].unacknowledged(b).is_empty()
            };
            let busy = Vec::from_iter(pairs().filter(owes));
            if busy.is_empty() {
                return;
            }
            for (source, receiver) in busy {
                self.deliver(source, receiver);
                self.deliver(receiver, source);
            }
        }
        panic!("the streams never drain");
    }

    /// Replaces a shard's ledger with one restored from its snapshot.
    pub fn restart(&mut self, shard: ShardId) {
        let ledger = &mut self.ledgers[shard.index()];
        let (header, snapshot) = (ledger.header().clone(), ledger.snapshot());
        *ledger = Ledger::restore(self.network.clone(), header, &snapshot).unwrap();
    }

    /// The shard that decides an id.
    pub fn home(&self, key: RequestKey) -> ShardId {
        self.network.shard_of(key.submitter).unwrap()
    }

    /// The proof of an account's present state.
    pub fn balance_proof(&self, account: AccountId) -> BalanceProof {
        let shard = self.network.shard_of(account.cooperative).unwrap();
        self.ledgers[shard.index()].prove(account, &self.tip(shard).certificate).unwrap()
    }

    /// An account's state, read as a client reads it: through its proof.
    pub fn account(&self, account: AccountId) -> Account {
        self.balance_proof(account).check(&self.network, account).unwrap()
    }

    /// Every decision that a shard has recorded.
    pub fn decisions(&self, shard: ShardId) -> impl Iterator<Item = &Decision> {
        self.history[shard.index()].iter().flat_map(|block| &block.decisions)
    }

    /// Home's decision on an id.
    pub fn outcome(&self, key: RequestKey) -> Option<Outcome> {
        let homes = self.network.stays(key.submitter).iter();
        homes
            .flat_map(|it| self.own_decisions(it.shard))
            .find(|decision| decision.key == key)
            .map(|d| d.outcome)
    }

    /// The decisions that a shard has made as home.
    pub fn own_decisions(&self, shard: ShardId) -> impl Iterator<Item = &Decision> {
        self.history[shard.index()].iter().flat_map(move |block| {
            let then = self.network.at(block.finality.header().epoch()).unwrap_or(&self.network);
            block.decisions.iter().filter(move |it| then.shard_of(it.key.submitter) == Some(shard))
        })
    }

    /// A request with the proof of every shard that has recorded a decision on its id.
    pub fn receipt(&self, request: &Request) -> Receipt {
        let proof = |BlockDecisions { finality, decisions, .. }: &BlockDecisions| {
            let position = decisions.iter().position(|decision| decision.key == request.key)?;
            let decision = DecisionProof::new(decisions, &Decision::tree(decisions), position);
            Some(ShardProof { finality: finality.clone(), decision })
        };
        let proofs = self.history.iter().flatten().filter_map(proof).collect();
        Receipt { request: request.clone(), proofs }
    }
}

/// The deadline that a client gives a frame at this date.
pub fn start_by_ms(home: Branch<'_>, date_ms: u64) -> u64 {
    home.elapsed_ms(date_ms) + Frame::START_WITHIN_MS
}

/// Frames with no true signature, for a block that is not verified.
pub fn unsigned_frames(
    home: ShardId,
    start_by_ms: u64,
    requests: impl IntoIterator<Item = SignedRequest>,
) -> Vec<Frame> {
    let frame = |lot: Vec<SignedRequest>| Frame {
        submitter: lot[0].request.key.submitter,
        home,
        key_number: 0,
        start_by_ms,
        items: lot.into_iter().map(Item::Whole).collect(),
        signature: Signature([0; 64]),
        tags: None,
    };
    Frame::lots(requests).into_iter().map(frame).collect()
}

/// A request from the owner of its first account. Ids of one millisecond sort by `serial`.
pub fn request(time_ms: u64, serial: u64, action: Action) -> Request {
    let own = action.first_account().unwrap();
    let id = RequestId((u128::from(time_ms) << 80 | u128::from(serial)).to_be_bytes());
    Request::new(own.cooperative, id, MAX_LIFETIME_MS, action)
}
