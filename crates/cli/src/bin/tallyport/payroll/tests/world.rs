//! Real ledgers without consensus, in simulated time, and a machine's view of them.
//!
//! The faults are all that liars and outages can do to a client that checks its proofs. A shard halts,
//! or makes a single block and halts again. A stream between shards is held up. A request is kept back
//! and put in a block at any later time. Each page of a list is of any block that the client has not seen past.
//! And both shards may be resumed from a backup.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyport_client::{Error, OnceRecords};
use tallyport_ledger::{Admission, Ledger};
use tallyport_protocol::{
    AccountChange, AccountId, Action, Amount, Certificate, Certified, CooperativeId, DecisionProof,
    Digest, Entry, Finality, Frame, Inputs, Item, Keyring, Manifest, Network, OnceName, OnceTable,
    Opening, Outcome, Receipt, Request, RequestId, RequestKey, Rules, ShardId, ShardProof, Side,
    Signature, SignedRequest, Transfer, Verified,
};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

use crate::payroll::home::Home;

pub const COOPERATIVES: u32 = 4;
pub const MEMBERS: u32 = 16;

const START_MS: u64 = 1_800_000_000_000;
const BLOCK: Duration = Duration::from_millis(300);

pub struct World {
    pub network: Arc<Network>,
    keys: Keyring,
    /// Nothing checks it.
    certificate: Certificate,
    began: Instant,
    /// Whether a request may lapse once its run has stopped waiting for it. Otherwise it always reaches a block.
    pub has_lapses: bool,
    /// Whether a client may cancel what it has sent, as under overload. Either can then be first.
    pub has_cancellations: bool,
    /// Whether attempts have no stamps, as those of release 0.3.0 had none.
    pub has_random_ids: Cell<bool>,
    /// How long the transfers of some payers take to reach a block.
    pub delays: RefCell<BTreeMap<AccountId, Duration>>,
    /// The ids whose receipts no run can get, as on a successor network.
    lost: RefCell<BTreeSet<RequestKey>>,
    state: RefCell<State>,
    resumes: watch::Sender<()>,
}

struct State {
    rng: ChaCha8Rng,
    is_calm: bool,
    /// What is added to the time since the world began, to give its date.
    date_ms: u64,
    shards: Vec<Shard>,
    /// Requests, each with when it reaches a block.
    waiting: Vec<(Instant, SignedRequest)>,
    /// When each request was first sent, by its digest.
    sent: BTreeMap<Digest, Instant>,
    /// The requests that were first sent by a run to which they were [barred](Link::barred).
    barred: BTreeSet<Digest>,
    receipts: BTreeMap<RequestKey, Receipt>,
    entries: BTreeMap<CooperativeId, Vec<Entry>>,
}

/// Both shards at one moment.
pub struct Backup(Vec<Shard>, BTreeMap<RequestKey, Receipt>, BTreeMap<CooperativeId, Vec<Entry>>);

#[derive(Clone)]
struct Shard {
    ledger: Ledger,
    /// What each of its blocks has in each cooperative's table of payrolls, by height.
    blocks: Vec<BTreeMap<CooperativeId, OnceRecords>>,
    /// How far its clocks are behind everyone else's.
    lag_ms: u64,
    halted_until: Instant,
    /// Until then it takes no other shard's messages.
    deaf_until: Instant,
    /// After each of this many more blocks, which have no such messages, it halts again.
    stutters: u8,
    pulse_until: Instant,
}

impl World {
    pub fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let opening =
            Opening::Generated { accounts_per_cooperative: MEMBERS, balance: Amount(1_000) };
        let mut rules = Rules { member_limit: 64, ..Rules::new(2, MEMBERS) };
        if rng.random() {
            rules.standing_vote_ms = 0;
        }
        if rng.random() {
            (rules.remembered_ids, rules.outage_grace_ms) = (2, 0);
        }
        let (manifest, keys) =
            Manifest::generate(2, COOPERATIVES, opening, rules, 20_000, &mut rng);
        let (network, began) = (Arc::new(Network::new(manifest).unwrap()), Instant::now());
        let shards = Vec::from_iter(network.shards().map(|shard| Shard {
            ledger: Ledger::genesis(network.clone(), shard, None).unwrap(),
            blocks: Vec::new(),
            lag_ms: 0,
            halted_until: began,
            deaf_until: began,
            stutters: 0,
            pulse_until: began,
        }));
        let signatures = [keys.replicas[0].sign(&Digest::ZERO); _];
        let certificate = Certificate { signers: 0, signatures };
        let date_ms = START_MS + rng.random_range(0..60_000);
        let (waiting, sent, barred, receipts, entries) = Default::default();
        let state = State {
            rng,
            is_calm: false,
            date_ms,
            shards,
            waiting,
            sent,
            barred,
            receipts,
            entries,
        }
        .into();
        let world = Self {
            network,
            keys,
            certificate,
            began,
            has_lapses: false,
            has_cancellations: false,
            has_random_ids: Cell::default(),
            delays: RefCell::default(),
            lost: RefCell::default(),
            state,
            resumes: watch::Sender::new(()),
        };
        world.network.shards().for_each(|shard| world.block(shard));
        world
    }

    /// A world with no faults but those that a test asks for.
    pub fn calm() -> Self {
        let world = Self::new(0);
        world.end_faults();
        world
    }

    pub fn now_ms(&self) -> u64 {
        self.state.borrow().date_ms + self.began.elapsed().as_millis() as u64
    }

    /// Makes blocks and deals faults until a story is over.
    pub async fn during<T>(&self, story: impl Future<Output = T>) -> T {
        let mut story = pin!(story);
        loop {
            if let Ok(ending) = timeout(BLOCK, &mut story).await {
                return ending;
            }
            self.deal_faults();
            for shard in self.network.shards().filter(|&it| self.is_due(it)) {
                self.block(shard);
            }
        }
    }

    /// Stops a shard for this long from now.
    pub fn halt(&self, shard: ShardId, spell: Duration) {
        self.state.borrow_mut().shards[shard.index()].halted_until = Instant::now() + spell;
    }

    /// Keeps other shards' messages from it for this long from now.
    pub fn deafen(&self, shard: ShardId, spell: Duration) {
        self.state.borrow_mut().shards[shard.index()].deaf_until = Instant::now() + spell;
    }

    /// Ends the faults. What was kept back still comes, in its time.
    pub fn end_faults(&self) {
        let state = &mut *self.state.borrow_mut();
        state.is_calm = true;
        for shard in &mut state.shards {
            (shard.halted_until, shard.deaf_until, shard.stutters) = (self.began, self.began, 0);
        }
    }

    pub fn back_up(&self) -> Backup {
        let State { shards, receipts, entries, .. } = &*self.state.borrow();
        Backup(shards.clone(), receipts.clone(), entries.clone())
    }

    /// Undoes every block since a backup. No request outlasts that, since its frame has 3 s to start.
    pub fn resume(&self, Backup(shards, receipts, entries): Backup) {
        let state = &mut *self.state.borrow_mut();
        for (shard, kept) in state.shards.iter_mut().zip(shards) {
            (shard.ledger, shard.blocks) = (kept.ledger, kept.blocks);
        }
        (state.receipts, state.entries) = (receipts, entries);
        state.barred.clear();
        state.waiting.clear();
        self.resumes.send_replace(());
    }

    /// Keeps the once-keys' records, and gives no run a receipt of anything so far.
    pub fn lose_receipts(&self) {
        self.lost.replace(self.state.borrow().receipts.keys().copied().collect());
    }

    /// The transfers that have credited an account.
    pub fn transfers_to(&self, account: AccountId) -> Vec<Transfer> {
        let (ids, state) = (self.credits(account), self.state.borrow());
        let paid = state.receipts.values().filter(|it| ids.contains(&it.request.key.id));
        paid.filter_map(|it| it.request.transfer().cloned()).collect()
    }

    /// Sets every clock forward or back.
    pub fn set_clocks(&self, step_ms: i64) {
        let state = &mut *self.state.borrow_mut();
        state.date_ms = state.date_ms.strict_add_signed(step_ms);
    }

    /// Sets one shard's clocks back.
    pub fn lag(&self, shard: ShardId, lag_ms: u64) {
        self.state.borrow_mut().shards[shard.index()].lag_ms = lag_ms;
    }

    /// Resolves once a shard waits for a vote or a decision, and before its next block.
    pub async fn await_hold(&self, shard: ShardId) {
        while self.state.borrow().shards[shard.index()].ledger.settled().undecided().count() == 0 {
            sleep(BLOCK / 2).await;
        }
    }

    /// Resolves once a shard has made one block after an outage, and halted again.
    pub async fn await_stutter(&self) {
        sleep(BLOCK).await;
        while self.state.borrow().shards.iter().all(|shard| shard.stutters != 1) {
            sleep(BLOCK).await;
        }
    }

    /// Resolves once a transfer has been sent, and keeps it out of blocks for this long.
    pub async fn keep_back_a_transfer(&self, spell: Duration) {
        let is_transfer = |it: &Request| it.transfer().is_some() && !it.is_cancellation();
        loop {
            sleep(Duration::from_millis(1)).await;
            let waiting = &mut self.state.borrow_mut().waiting;
            if let Some((due, _)) = waiting.iter_mut().find(|(_, it)| is_transfer(&it.request)) {
                return *due += spell;
            }
        }
    }

    /// Has a shard make blocks for this long, though it has no work.
    pub fn stir(&self, shard: ShardId, spell: Duration) {
        let until = &mut self.state.borrow_mut().shards[shard.index()].pulse_until;
        *until = (Instant::now() + spell).max(*until);
    }

    /// Whether a cooperative's table has dropped a key.
    pub fn has_swept(&self, cooperative: CooperativeId) -> bool {
        let (state, home) = (self.state.borrow(), self.network.shard_of(cooperative).unwrap());
        state.shards[home.index()].blocks.last().unwrap()[&cooperative].floor_ms > 0
    }

    pub fn change(&self, account: AccountId, change: AccountChange) {
        let id = RequestId((u128::from(self.now_ms()) << 80).to_be_bytes());
        let request =
            Request::new(account.cooperative, id, 60_000, Action::Account(account, change));
        self.state.borrow_mut().waiting.push((self.began, self.sign(request)));
    }

    /// The ids of the transfers that have credited an account.
    pub fn credits(&self, account: AccountId) -> Vec<RequestId> {
        let state = self.state.borrow();
        let entries = state.entries.values().flatten();
        let credits = entries.filter(|it| it.account == account && it.side == Side::Credit);
        credits.map(|entry| entry.key.id).collect()
    }

    /// How often an account has been debited.
    pub fn debits(&self, account: AccountId) -> usize {
        let is_debit = |it: &&Entry| it.account == account && it.side == Side::Debit;
        self.state.borrow().entries.values().flatten().filter(is_debit).count()
    }

    /// Whether a request that was sent before `time` has credited an account.
    pub fn was_on_its_way(&self, account: AccountId, time: Instant) -> bool {
        let state = self.state.borrow();
        let entries = state.entries.values().flatten();
        let mut credits = entries.filter(|it| it.account == account && it.side == Side::Credit);
        credits.any(|entry| state.sent[&self.digest_of(&state, entry)] < time)
    }

    /// Whether a request that was [barred](Link::barred) has paid.
    pub fn has_paid_a_barred_transfer(&self) -> bool {
        let state = self.state.borrow();
        state
            .entries
            .values()
            .flatten()
            .any(|entry| state.barred.contains(&self.digest_of(&state, entry)))
    }

    /// The digest of the request that made an entry.
    fn digest_of(&self, state: &State, entry: &Entry) -> Digest {
        state.receipts[&entry.key].request.digest(&self.network)
    }

    fn sign(&self, request: Request) -> SignedRequest {
        request.sign(&self.network, |payer| self.keys.cooperatives.get(payer.0 as usize)).unwrap()
    }

    /// Faults come at any time, but most often while a transfer is between its shards.
    fn deal_faults(&self) {
        let State { rng, shards, is_calm: false, .. } = &mut *self.state.borrow_mut() else {
            return;
        };
        for shard in shards.iter_mut().filter(|it| it.halted_until <= Instant::now()) {
            let is_exposed = shard.ledger.settled().undecided().next().is_some();
            let chance = if is_exposed { 0.25 } else { 0.005 };
            if rng.random_bool(chance) {
                shard.halted_until = Instant::now() + spell(rng);
                shard.stutters = if rng.random() { 2 } else { 0 };
            } else if rng.random_bool(chance / 2.0) {
                shard.deaf_until = Instant::now() + spell(rng);
            }
        }
    }

    /// An idle shard makes no blocks.
    fn is_due(&self, id: ShardId) -> bool {
        let (state, now) = (self.state.borrow(), Instant::now());
        let (shard, other) = (&state.shards[id.index()], &state.shards[1 - id.index()]);
        let has_work = now <= shard.pulse_until
            || state.waiting.iter().any(|(due, it)| *due <= now && self.home(it.request.key) == id)
            || shard.ledger.settled().undecided().next().is_some()
            || shard.ledger.settled().awaits_acknowledgement(other.ledger.header().shard)
            || other.ledger.settled().awaits_acknowledgement(id);
        shard.halted_until <= now && has_work
    }

    fn home(&self, key: RequestKey) -> ShardId {
        self.network.shard_of(key.submitter).unwrap()
    }

    /// Makes a block, even at a shard that is halted.
    pub fn block(&self, id: ShardId) {
        let (now, now_ms) = (Instant::now(), self.now_ms());
        let State { rng, shards, waiting, receipts, entries, .. } = &mut *self.state.borrow_mut();
        let slice = shards[1 - id.index()].ledger.slice(id, u32::MAX, &self.certificate);
        let Shard { ledger, blocks, lag_ms, halted_until, deaf_until, stutters, .. } =
            &mut shards[id.index()];
        let hears = *deaf_until <= now && *stutters == 0;
        if *stutters > 0 {
            *stutters -= 1;
            *halted_until = now + Duration::from_millis(rng.random_range(3_000..15_000));
        }
        let (tip, now_ms) = (ledger.settled(), now_ms - *lag_ms);
        let is_taken = |(due, SignedRequest { request, .. }): &&(Instant, _)| {
            *due <= now
                && tip.admission_of(request, now_ms).is_some_and(|it| it != Admission::Premature)
        };
        // Like a client, it makes attempts until the id is used.
        waiting.retain(|(_, it)| self.home(it.request.key) != id || tip.is_unused(it.request.key));
        let attempt = |(_, signed): &(_, SignedRequest)| {
            let (submitter, start_by_ms) =
                (signed.request.key.submitter, tip.elapsed_ms(now_ms) + Frame::START_WITHIN_MS);
            let (home, items) = (tip.header().shard, vec![Item::Whole(signed.clone())]);
            Frame {
                submitter,
                home,
                key_number: 0,
                start_by_ms,
                items,
                signature: Signature([0; 64]),
                tags: None,
            }
        };
        let inputs = Inputs {
            deliveries: Vec::from_iter(hears.then_some(slice.delivery)),
            frames: waiting.iter().filter(is_taken).map(attempt).collect(),
            ahead_ms: tip.header().ahead_of_ms(now_ms),
            ..Inputs::default()
        };
        let draft =
            tip.execute(tip.header().view + 1, now_ms, Verified::vouched_by_quorum(&inputs));
        let (header, certificate) = (draft.header().clone(), self.certificate.clone());
        let (height, time_ms) = (header.height, header.time_ms);
        let finality = Finality { ancestors: vec![], certified: Certified { header, certificate } };

        let decided = ledger.finalize(draft);
        for SignedRequest { request, .. } in decided.requests {
            receipts.insert(request.key, Receipt { request, proofs: Vec::new() });
        }
        for (position, decision) in decided.list.iter().enumerate() {
            let proofs = &mut receipts.get_mut(&decision.key).expect("home is first").proofs;
            let decision = DecisionProof::new(&decided.list, &decided.tree, position);
            proofs.push(ShardProof { finality: finality.clone(), decision });
        }
        blocks.push(BTreeMap::from_iter(self.network.residents(id).iter().map(|&cooperative| {
            let feed = entries.entry(cooperative).or_default();
            let prove = |number| {
                decided.entries.prove(cooperative.into(), number, &decided.list, &finality)
            };
            while let Some(proof) = prove(feed.len() as u64 + 1) {
                feed.extend(proof.entries());
            }
            let table = OnceTable::Payrolls;
            let records = ledger.once_records(cooperative, table).collect();
            let floor_ms = ledger.once_summary(cooperative, table).unwrap().floor_ms;
            let (count, limit, date_ms) = (0, 0, time_ms);
            (cooperative, OnceRecords { records, floor_ms, count, limit, date_ms, height })
        })));
    }
}

/// From a moment to two minutes.
fn spell(rng: &mut ChaCha8Rng) -> Duration {
    let longest_ms = if rng.random() { 8_000 } else { 120_000 };
    Duration::from_millis(rng.random_range(0..longest_ms))
}

/// One call's attempts at a request, which end with the call.
struct Attempts<'a> {
    world: &'a World,
    signed: &'a SignedRequest,
}

impl Drop for Attempts<'_> {
    fn drop(&mut self) {
        let State { rng, waiting, .. } = &mut *self.world.state.borrow_mut();
        if self.world.has_lapses
            && let Some(at) = waiting.iter().position(|(_, it)| it == self.signed)
            && rng.random_bool(0.7)
        {
            waiting.remove(at);
        }
    }
}

/// One run's connection.
pub struct Link<'a> {
    world: &'a World,
    /// How far ahead this machine's clock is.
    skew_ms: i64,
    /// How many of each shard's blocks it knows to exist.
    seen: RefCell<[usize; 2]>,
    /// The employer's.
    cooperative: CooperativeId,
    /// The transfers that this run must not pay.
    pub barred: RefCell<Vec<Transfer>>,
}

impl<'a> Link<'a> {
    pub fn new(world: &'a World, cooperative: CooperativeId, skew_ms: i64) -> Self {
        Self { world, skew_ms, cooperative, seen: [1; 2].into(), barred: RefCell::default() }
    }

    fn see(&self, shard: ShardId, blocks: usize) {
        let seen = &mut self.seen.borrow_mut()[shard.index()];
        *seen = blocks.max(*seen);
    }

    fn height(&self, shard: ShardId) -> usize {
        self.world.state.borrow().shards[shard.index()].blocks.len()
    }

    /// The answer that home would give by now, if any.
    fn answer(&self, key: RequestKey) -> Option<Result<Receipt, Error>> {
        let (state, home) = (self.world.state.borrow(), self.world.home(key));
        let Some(receipt) = state.receipts.get(&key) else {
            let tip = state.shards[home.index()].ledger.settled();
            let is_forgotten =
                tip.admission(key, tip.header().time_ms) == Some(Admission::Forgotten);
            return (is_forgotten && tip.undecided().all(|it| it != key))
                .then_some(Err(Error::NeverDecided(key)));
        };
        let needed = match receipt.claimed_outcome() {
            Some(Outcome::Committed) => receipt.request.shards(&self.world.network).len(),
            _ => 1,
        };
        let headers = receipt.proofs.iter().map(|proof| proof.finality.header());
        headers.for_each(|header| self.see(header.shard, header.height as usize));
        (receipt.proofs.len() >= needed).then(|| Ok(receipt.clone()))
    }

    fn now_ms(&self) -> u64 {
        self.world.now_ms().strict_add_signed(self.skew_ms)
    }

    /// Waits for three new blocks, after which no answer is older than this call.
    pub async fn await_pulse(&self) {
        let shard = self.world.network.shard_of(self.cooperative).unwrap();
        let enough = self.height(shard) + 3;
        while self.height(shard) < enough {
            self.world.stir(shard, BLOCK);
            sleep(BLOCK).await;
        }
        self.see(shard, enough);
    }

    /// The table as of some block that it has not seen past.
    async fn table(&self) -> OnceRecords {
        sleep(Duration::from_millis(20)).await;
        let shard = self.world.network.shard_of(self.cooperative).unwrap();
        let State { rng, shards, is_calm, .. } = &mut *self.world.state.borrow_mut();
        let (blocks, seen) = (&shards[shard.index()].blocks, self.seen.borrow()[shard.index()]);
        let is_true = *is_calm || rng.random();
        let height = if is_true { blocks.len() } else { rng.random_range(seen..=blocks.len()) };
        self.see(shard, height);
        blocks[height - 1][&self.cooperative].clone()
    }

    async fn await_answer(&self, key: RequestKey) -> Option<Receipt> {
        loop {
            sleep(BLOCK).await;
            if let Some(answer) = self.answer(key) {
                return answer.ok();
            }
        }
    }
}

impl Home for Link<'_> {
    fn new_request(&self, transfer: Transfer) -> Result<Request, Error> {
        let now_ms = self.now_ms();
        let id = RequestId::new(now_ms, &mut self.world.state.borrow_mut().rng);
        Ok(Request::new(self.cooperative, id, 60_000, Action::Transfer(transfer)))
    }

    fn sign(&self, mut request: Request) -> Result<SignedRequest, Error> {
        if self.world.has_random_ids.get() {
            request.key.id = RequestId::new(self.now_ms(), &mut self.world.state.borrow_mut().rng);
        }
        request.check(&self.world.network)?;
        Ok(self.world.sign(request))
    }

    async fn unless_resumed<F: Future>(&self, work: F) -> Option<F::Output> {
        let mut resumes = self.world.resumes.subscribe();
        tokio::select! {
            biased;
            _ = resumes.changed() => {}
            output = work => return Some(output),
        }
        self.seen.replace([1; 2]);
        self.barred.take();
        None
    }

    async fn list(&self, name: OnceName) -> Result<OnceRecords, Error> {
        let (mut first, mut second) = (self.table().await, self.table().await);
        let middle = name.line(self.world.state.borrow_mut().rng.random_range(1..u64::MAX));
        first.records.retain(|key, _| key.name == name && *key < middle);
        second.records.retain(|key, _| key.name == name && *key >= middle);
        second.records.append(&mut first.records);
        Ok(second)
    }

    async fn receipt(&self, id: RequestId) -> Result<Option<Receipt>, Error> {
        let key = RequestKey { submitter: self.cooperative, id };
        Ok(self.await_answer(key).await.filter(|_| !self.world.lost.borrow().contains(&key)))
    }

    async fn settle(&self, signed: SignedRequest) -> Result<Option<Receipt>, Error> {
        let signed = &signed;
        {
            let State { rng, waiting, sent, barred, is_calm, .. } =
                &mut *self.world.state.borrow_mut();
            let digest = signed.request.digest(&self.world.network);
            if !sent.contains_key(&digest)
                && self.barred.borrow().iter().any(|it| Some(it) == signed.request.transfer())
            {
                barred.insert(digest);
            }
            sent.entry(digest).or_insert_with(Instant::now);
            let delay =
                if !*is_calm && rng.random_bool(0.15) { spell(rng) } else { Duration::ZERO };
            if self.world.has_cancellations
                && !signed.request.is_cancellation()
                && rng.random_bool(0.5)
            {
                let late = if rng.random() { spell(rng) } else { Duration::ZERO };
                waiting.push((Instant::now() + late, signed.request.clone().cancellation().into()));
            }
            let payer = signed.request.account_of(0).filter(|_| !signed.request.is_cancellation());
            let own = payer.and_then(|it| self.world.delays.borrow().get(&it).copied());
            waiting.push((Instant::now() + delay + own.unwrap_or_default(), signed.clone()));
        }
        let _attempts = Attempts { world: self.world, signed };
        let misdated = async {
            while self.now_ms() + 60_000 >= signed.request.key.id.time_ms() {
                sleep(Duration::from_secs(1)).await;
            }
        };
        tokio::select! {
            biased;
            receipt = self.await_answer(signed.request.key) => Ok(receipt),
            () = misdated => Ok(None),
        }
    }
}
