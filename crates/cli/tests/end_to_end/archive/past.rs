//! An archive with any dates. A real ledger makes its blocks, and the replicas' own keys sign them.

use std::{fs, path::PathBuf, sync::Arc, time::SystemTime};

use tallyport::folder::NetworkFolder;
use tallyport_archive::{Archive, MemoryStore, Segment};
use tallyport_ledger::Ledger;
use tallyport_net::Credentials;
use tallyport_protocol::{
    Action, Amount, BlockDecisions, Certificate, Certified, CooperativeId, ExtractProof, Finality,
    Frame, Inputs, Leg, QUORUM, Request, RequestId, Return, ReturnEvidence, SecretKey, ShardId,
    SignedRequest, Transfer, Verified, catalog::SEGMENT_AGE_MS,
};

use crate::harness::Scratch;

pub const DAY_MS: u64 = 86_400_000;

pub fn days_ago(days: u64) -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 - days * DAY_MS
}

/// The history of one shard of a network that never runs.
pub struct Past {
    folder: NetworkFolder,
    /// Only for its names.
    archive: Archive,
    credentials: Credentials,
    voters: [SecretKey; QUORUM],
    ledger: Ledger,
    certified: Option<Certified>,
    /// Each segment's blocks. The last is the open one's.
    pub blocks: Vec<Vec<BlockDecisions>>,
    /// The id that a request gets, in place of a random one.
    pub id: Option<RequestId>,
}

impl Past {
    pub fn new(scratch: &Scratch) -> Self {
        Self::of(scratch.create(), 0)
    }

    pub fn of(folder: NetworkFolder, shard: u16) -> Self {
        let (network, shard) = (folder.network().clone(), ShardId(shard));
        Self {
            archive: Archive::new(Arc::new(MemoryStore::default()), network.clone(), shard),
            credentials: folder.credentials().unwrap(),
            voters: std::array::from_fn(|it| folder.replica_key(shard.replica(it as u8)).unwrap()),
            ledger: Ledger::genesis(network, shard, None).unwrap(),
            certified: None,
            blocks: vec![Vec::new()],
            id: None,
            folder,
        }
    }

    /// Adds a segment at each of these times, with two blocks of one payment each.
    pub fn pay_at(&mut self, times_ms: impl IntoIterator<Item = u64>) {
        self.repeat_at(times_ms, &transfer("1:1", &["2:1"], 1, ""));
    }

    /// The same, within the cooperative that has this shard's number.
    pub fn pay_within(&mut self, times_ms: impl IntoIterator<Item = u64>) {
        let [payer, payee] = [1, 2].map(|member| format!("{}:{member}", self.archive.shard()));
        self.repeat_at(times_ms, &transfer(&payer, &[&payee], 1, ""));
    }

    fn repeat_at(&mut self, times_ms: impl IntoIterator<Item = u64>, action: &Action) {
        for time_ms in times_ms {
            for time_ms in [time_ms, time_ms + SEGMENT_AGE_MS] {
                self.block(time_ms, [action.clone()]);
            }
        }
    }

    /// Adds a block, archives any segment that ends with it, and returns its requests.
    pub fn block(
        &mut self,
        time_ms: u64,
        actions: impl IntoIterator<Item = Action>,
    ) -> Vec<SignedRequest> {
        let (requests, decided) = self.execute(time_ms, actions);
        assert_eq!(decided, requests.len());
        requests
    }

    /// Adds a block with a transfer that waits for another shard.
    pub fn send(&mut self, time_ms: u64, action: Action) {
        assert_eq!(self.execute(time_ms, [action]).1, 0);
    }

    /// Adds a block that takes all that another shard has sent.
    pub fn receive(&mut self, time_ms: u64, from: &Self) {
        let certificate = &from.certified.as_ref().unwrap().certificate;
        let slice = from.ledger.slice(self.archive.shard(), u32::MAX, certificate);
        self.finalize(time_ms, Inputs { deliveries: vec![slice.delivery], ..Inputs::default() });
    }

    /// Returns the block's requests, and how many decisions it has.
    fn execute(
        &mut self,
        time_ms: u64,
        actions: impl IntoIterator<Item = Action>,
    ) -> (Vec<SignedRequest>, usize) {
        let requests = Vec::from_iter(actions.into_iter().map(|it| self.sign(time_ms, it)));
        let start_by_ms = self.ledger.settled().elapsed_ms(time_ms) + Frame::START_WITHIN_MS;
        let frames = requests.iter().map(|signed| {
            let key = &self.credentials.cooperatives[&signed.request.key.submitter];
            Frame::sign(self.folder.network(), key, None, start_by_ms, [signed.clone()])
        });
        let inputs = Inputs { frames: frames.collect(), ..Inputs::default() };
        (requests, self.finalize(time_ms, inputs))
    }

    /// Returns how many decisions the block has.
    fn finalize(&mut self, time_ms: u64, inputs: Inputs) -> usize {
        let view = self.ledger.header().view + 1;
        let draft =
            self.ledger.settled().execute(view, time_ms, Verified::vouched_by_quorum(&inputs));
        let header = draft.header().clone();
        assert_eq!(header.time_ms, time_ms);
        let vote = header.finalize_vote().digest(self.folder.network());
        let signatures = self.voters.each_ref().map(|key| key.sign(&vote));
        let certificate = Certificate { signers: (1 << QUORUM) - 1, signatures };
        let certified = self.certified.insert(Certified { header, certificate }).clone();

        let decisions = self.ledger.finalize(draft);
        let decided = decisions.list.len();
        let (filing, open) = (decisions.filing.clone(), self.blocks.last_mut().unwrap());
        let block = decisions.with_finality(Finality { ancestors: Vec::new(), certified });
        open.extend((!block.decisions.is_empty()).then_some(block));
        if let Some(closing) = filing.closing {
            let segment =
                Segment::build(self.folder.network(), filing.segment, open, &closing.indexes);
            write(self.segment_path(filing.segment), segment.bytes());
            self.blocks.push(Vec::new());
        }
        decided
    }

    /// Archives the state, and returns the snapshot's file.
    pub fn snapshot(&self) -> PathBuf {
        let path = self.path(&format!("backup/snapshot-{:012}", self.ledger.header().height));
        write(path.clone(), &self.ledger.freeze().snapshot_after(self.certified.as_ref().unwrap()));
        path
    }

    /// Puts these blocks in a segment's place, with true checksums.
    pub fn forge(&self, number: u64, blocks: &[BlockDecisions]) {
        let segment = Segment::build(self.folder.network(), number, blocks, &[]);
        write(self.segment_path(number), segment.bytes());
    }

    pub fn path(&self, object: &str) -> PathBuf {
        self.folder.path().join("archive").join(self.archive.name(object))
    }

    pub fn segment_path(&self, number: u64) -> PathBuf {
        self.folder.path().join("archive").join(self.archive.segment_name(number))
    }

    fn sign(&self, time_ms: u64, action: Action) -> SignedRequest {
        let own = match &action {
            Action::Transfer(transfer) => transfer.debits[0].account,
            Action::Account(account, _) => *account,
        };
        let id = self.id.unwrap_or_else(|| RequestId::new(time_ms, &mut rand::rng()));
        let request = Request::new(own.cooperative, id, 30_000, action);
        let credit =
            |Return { entry, .. }| self.extract(own.cooperative, entry).credit(entry).unwrap();
        let evidence = request.as_return().map(credit).and_then(ReturnEvidence::new);
        let signed =
            request.sign(self.folder.network(), |it| self.credentials.cooperatives.get(&it));
        SignedRequest { evidence, ..signed.unwrap() }
    }

    /// The proof of the extract that has one of a cooperative's entries.
    pub fn extract(&self, whose: CooperativeId, number: u64) -> ExtractProof {
        let prove = |it: &BlockDecisions| {
            it.entries.prove(whose.into(), number, &it.decisions, &it.finality)
        };
        self.blocks.iter().flatten().find_map(prove).unwrap()
    }
}

/// The same amount to each payee.
pub fn transfer(payer: &str, payees: &[&str], amount: u64, reference: &str) -> Action {
    let leg =
        |account: &str, amount| Leg { account: account.parse().unwrap(), amount: Amount(amount) };
    Action::Transfer(Transfer {
        debits: vec![leg(payer, amount * payees.len() as u64)].into(),
        credits: payees.iter().map(|payee| leg(payee, amount)).collect(),
        reference: reference.to_owned(),
        ..Default::default()
    })
}

fn write(path: PathBuf, bytes: &[u8]) {
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, bytes).unwrap();
}
