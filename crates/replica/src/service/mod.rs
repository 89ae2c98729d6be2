//! What a replica does for clients.
//!
//! Whatever matters is sent with its proof, so a client needs only one correct replica. Until a
//! replica has caught up it answers nothing but a question about its status.
//!
//! | File | Answers |
//! |---|---|
//! | This one | Reads of balances and of blocks, and those who follow decisions |
//! | `lookups` | Questions about a request's id |
//! | `statements` | Questions about entries |
//! | `pulse` | Whether the shard would decide a request |

mod lookups;
mod pulse;
mod statements;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use tallyport_archive::history::{Entries, History, Lookup, Reach};
use tallyport_ledger::Decisions;
use tallyport_net::{ClientId, Rights, Setbacks};
use tallyport_protocol::{
    AccountId, Certified, CooperativeId, EntryProof, Finality, Network, OnceRange, RequestKey,
    decode,
    wire::{MAX_ITEMS, Serial, ToClient},
};
use tallyport_store::Log;

pub(crate) use self::lookups::Bodies;
use self::{
    lookups::{Search, Waiting},
    pulse::Pulse,
    statements::{Readers, Reading},
};
use crate::{
    Error,
    admission::{Account, AdmissionControl, Bill},
    chain::{Chain, Finalized},
    host::{Host, parts::Signer},
    messages::{Envelope, Post},
    records::Record,
    relay::Relay,
};

/// How many of one client's reads may wait for a block.
const WAITING_READS: usize = 1_024;

/// For how long.
const READ_PATIENCE: Duration = Duration::from_secs(1);

/// How many blocks are read from the log for one client at once.
const BLOCKS: usize = 8;

/// Once a block has cost this many proofs for one cooperative, its followers beyond the first few must ask.
const ANNOUNCED_PROOFS: usize = 8_192;
const ANNOUNCED_TO: usize = 8;

/// What a client's links are charged for a request that was not new, and for a request, a read or a
/// kibibyte that had no room. Each of its cooperatives can waste 10,000 a second before its links are slowed.
const WASTE: Duration = Duration::from_micros(100);

pub(crate) struct Service {
    sessions: BTreeMap<ClientId, Session>,
    pulse: Pulse,
    signer: Arc<dyn Signer>,
}

/// All that the service works on besides its own state. The loop lends it for one call.
pub(crate) struct Context<'a> {
    pub host: &'a Host,
    pub post: &'a Post,
    pub chain: &'a Chain,
    pub history: &'a History,
    pub is_voting: bool,
    pub admission: &'a mut AdmissionControl,
    pub relay: &'a mut Relay,
    /// The reads of the history that the call wants started.
    pub reads: Vec<BoxFuture<'static, (Bill, Finished)>>,
}

/// A read of the history that has ended.
#[expect(clippy::large_enum_variant, reason = "the loop boxes it")]
pub(crate) enum Finished {
    Searched(Search, Lookup),
    Read(Reading, Entries),
    Followed(ClientId, Serial, Vec<EntryProof>),
}

struct Session {
    rights: Rights,
    /// The epoch that it has, or has been sent. None until it has spoken.
    epoch: Option<u32>,
    follows: bool,
    /// How many blocks are being read for it.
    blocks: usize,
    waiting: BTreeMap<Account, Waiting>,
    /// The ids whose absence it has asked to have signed, oldest first.
    attestations: VecDeque<(RequestKey, Serial)>,
    reads: Vec<Read>,
    readers: Readers,
}

/// What a read is of.
#[derive(Clone, Copy)]
pub(crate) enum Subject {
    Account(AccountId),
    AccountsFrom(AccountId),
    OnceKeys(OnceRange),
    Position(CooperativeId),
}

struct Read {
    serial: Serial,
    subject: Subject,
    min_height: u64,
    deadline: Duration,
}

impl Service {
    pub fn new(index: u8, signer: Arc<dyn Signer>) -> Self {
        Self { sessions: BTreeMap::new(), pulse: Pulse::new(index), signer }
    }

    /// Sends a client the amendments that it lacks, by what it has just `claimed` or else by what it has been sent.
    pub fn tell_of_epoch(
        &mut self,
        network: &Network,
        post: &Post,
        client: ClientId,
        claimed: Option<u32>,
    ) {
        let Some(session) = self.sessions.get_mut(&client) else { return };
        let its = claimed.or(session.epoch.replace(network.epoch())).unwrap_or(0);
        if its < network.epoch()
            && let Some(news) = network.enactment(its)
        {
            post.to_client(client, &ToClient::Amended(news.into()));
        }
    }

    /// The same for each client that has spoken.
    pub fn tell_all_of_epoch(&mut self, network: &Network, post: &Post) {
        let spoken = self.sessions.iter().filter(|(_, session)| session.epoch.is_some());
        for client in Vec::from_iter(spoken.map(|(&client, _)| client)) {
            self.tell_of_epoch(network, post, client, None);
        }
    }

    pub fn clients(&self) -> impl Iterator<Item = ClientId> {
        self.sessions.keys().copied()
    }

    pub fn joined(&mut self, client: ClientId, rights: Rights) {
        let (waiting, attestations, reads, readers) = Default::default();
        let session = Session {
            rights,
            epoch: None,
            follows: false,
            blocks: 0,
            waiting,
            attestations,
            reads,
            readers,
        };
        self.sessions.insert(client, session);
    }

    pub fn left(&mut self, client: ClientId) {
        self.sessions.remove(&client);
        self.pulse.left(client);
    }

    /// What a client may do, while it is connected.
    pub fn rights(&self, client: ClientId) -> Option<&Rights> {
        self.sessions.get(&client).map(|session| &session.rights)
    }

    pub fn client_count(&self) -> usize {
        self.sessions.len()
    }

    /// Says whether a client is to be sent its cooperatives' decisions as they become final.
    pub fn follow(&mut self, client: ClientId, follows: bool) {
        self.sessions.entry(client).and_modify(|session| session.follows = follows);
    }

    /// Answers with a balance or a list of them, once the tip has reached `min_height`.
    pub fn read(
        &mut self,
        cx: &Context<'_>,
        client: ClientId,
        serial: Serial,
        subject: Subject,
        min_height: u64,
    ) {
        let Some(session) = self.sessions.get_mut(&client) else { return };
        let may_read = match subject {
            Subject::Account(it) | Subject::AccountsFrom(it) => {
                session.rights.may_read(it.cooperative)
            }
            Subject::OnceKeys(range) => session.rights.may_read(range.cooperative),
            Subject::Position(id) => session.rights.may_read_position(id),
        };
        if !may_read || session.reads.len() == WAITING_READS {
            let reason = if may_read { "too_many_questions" } else { "not_permitted" };
            cx.decline(client, serial, reason);
            return self.charge_for_waste(cx.post, client, 1);
        }
        let now = cx.host.clock.elapsed();
        let read = Read { serial, subject, min_height, deadline: now + READ_PATIENCE };
        match read.answer(cx.chain, &cx.host.setbacks, now) {
            Some(answer) => cx.post.to_client(client, &answer),
            None => session.reads.push(read),
        }
    }

    /// Answers the reads and the questions about entries whose block has come or whose time is up.
    pub fn answer_waiting(&mut self, cx: &mut Context<'_>) {
        let now = cx.host.clock.elapsed();
        for (&client, session) in &mut self.sessions {
            session.reads.retain(|read| {
                let answer = read.answer(cx.chain, &cx.host.setbacks, now);
                answer.inspect(|answer| cx.post.to_client(client, answer)).is_none()
            });
        }
        self.answer_waiting_readers(cx);
    }

    /// Whether one more block may be read for the client.
    pub fn may_use_disk(&self, client: ClientId) -> bool {
        self.sessions.get(&client).is_some_and(|session| session.blocks < BLOCKS)
    }

    /// Returns the work of reading a final block from the log and sending it. Its end must be [reported](Self::block_sent).
    pub fn send_block(
        &mut self,
        chain: &Chain,
        log: &Log,
        post: Post,
        client: ClientId,
        serial: Serial,
        height: u64,
    ) -> impl Future<Output = Result<(), Error>> + use<> {
        self.sessions.entry(client).and_modify(|session| session.blocks += 1);
        let before = height.checked_sub(1);
        let logged = before.and_then(|before| chain.logged_after(before)?.next());
        let read = logged.map(|logged| log.read(logged.position));
        async move {
            let bytes = match read {
                Some(read) => read.await?,
                None => None,
            };
            let answer = match bytes.map(|bytes| decode(&bytes)) {
                Some(Ok(Record::Block(block))) => ToClient::Block(serial, block),
                _ => ToClient::Unavailable(serial),
            };
            post.to_client(client, &answer);
            Ok(())
        }
    }

    pub fn block_sent(&mut self, client: ClientId) {
        self.sessions.entry(client).and_modify(|it| it.blocks = it.blocks.saturating_sub(1));
    }

    pub fn finished(&mut self, cx: &mut Context<'_>, finished: Finished) {
        match finished {
            Finished::Searched(search, lookup) => self.searched(cx, search, lookup),
            Finished::Read(reading, entries) => self.entries_read(cx, reading, entries),
            Finished::Followed(client, serial, proofs) => {
                cx.post.to_client(client, &ToClient::Trail(serial, proofs));
            }
        }
    }

    /// Refusing costs nearly as much as accepting, so a client that heeds no refusal is left unread.
    pub fn charge_for_waste(&self, post: &Post, client: ClientId, count: usize) {
        if let Some(session) = self.sessions.get(&client).filter(|_| count > 0) {
            let cooperatives = session.rights.cooperatives.len().max(1);
            post.slow(client, WASTE * count as u32 / cooperatives as u32);
        }
    }

    /// Takes a client's question about the next block that this replica proposes.
    pub fn await_own_block(&mut self, client: ClientId, serial: Serial) {
        self.pulse.asked(client, serial);
    }

    /// See [`Pulse::planning`].
    pub fn planned(&mut self, view: u64) {
        self.pulse.planning(view);
    }

    /// The answers for those who wait for a block of ours, given the blocks that end at the tip.
    pub fn take_pulse(
        &mut self,
        blocks: &[Finalized],
        tip: &Certified,
        now: Duration,
    ) -> impl Iterator<Item = Envelope> + use<> {
        let headers = Vec::from_iter(blocks.iter().map(|finalized| &finalized.block.header));
        let answers = self.pulse.finalized(&headers, tip, now);
        answers.into_iter().map(|(client, answer)| Envelope::Client(client, Box::new(answer)))
    }

    /// See [`Pulse::age`].
    pub fn pulse_age(&self, now: Duration) -> Option<Duration> {
        self.pulse.age(now)
    }

    /// Sends a block's decisions to those who follow them.
    pub fn announce(&self, post: &Post, (decisions, finality): &(Decisions, Finality)) {
        let mut proved = BTreeMap::<_, (usize, usize)>::new();
        for (&client, session) in self.sessions.iter().filter(|(_, session)| session.follows) {
            let (followers, proved) = proved.entry(&session.rights.cooperatives).or_default();
            *followers += 1;
            if *followers > ANNOUNCED_TO && *proved >= ANNOUNCED_PROOFS {
                continue;
            }
            let is_own = |submitter| session.rights.cooperatives.contains(&submitter);
            let mut own = decisions.tree.groups(&decisions.list, is_own).peekable();
            while own.peek().is_some() {
                let (mut groups, mut count) = (Vec::new(), 0);
                while let Some(group) = own.next_if(|it| count + it.decisions.len() <= MAX_ITEMS) {
                    count += groups.push_mut(group).decisions.len();
                }
                *proved += count;
                post.to_client(client, &ToClient::Groups { finality: finality.clone(), groups });
            }
        }
    }
}

impl Context<'_> {
    /// Tells a client that its question gets no answer here.
    pub fn decline(&self, client: ClientId, serial: Serial, reason: &'static str) {
        self.host.setbacks.refused(reason, 1);
        self.post.to_client(client, &ToClient::Unavailable(serial));
    }

    /// Does work that an account asked for earlier, unless it is resting. Returns whether it did.
    fn metered(&mut self, account: Account, work: impl FnOnce(&mut Self)) -> bool {
        let clock = &self.host.clock;
        let Some(job) = self.admission.admit(account, clock.elapsed(), self.post.sent()) else {
            return false;
        };
        work(self);
        self.admission.charge(job, clock.elapsed(), self.post.sent());
        true
    }

    fn has_room(&self, account: Account, reach: Reach) -> bool {
        self.admission.has_room(account, reach, self.host.clock.elapsed())
    }

    fn read_history(
        &mut self,
        account: Account,
        reach: Reach,
        read: impl Future<Output = Finished> + Send + 'static,
    ) {
        let timed = self.admission.timed(account, reach, self.host.clock.clone(), read);
        self.reads.push(timed.boxed());
    }
}

impl Read {
    fn answer(&self, chain: &Chain, setbacks: &Setbacks, now: Duration) -> Option<ToClient> {
        let refuse = |reason| {
            setbacks.refused(reason, 1);
            ToClient::Unavailable(self.serial)
        };
        match chain.certificate().filter(|_| chain.tip().height >= self.min_height) {
            Some(certificate) => {
                let (ledger, serial) = (chain.ledger(), self.serial);
                let answer = match self.subject {
                    Subject::Account(account) => ledger
                        .prove(account, certificate)
                        .map(|it| ToClient::Balance(serial, it.into())),
                    Subject::AccountsFrom(first) => ledger
                        .prove_listing(first, certificate)
                        .map(|it| ToClient::Listing(serial, it.into())),
                    Subject::OnceKeys(range) => ledger
                        .prove_once_keys(range, certificate)
                        .map(|it| ToClient::OnceKeys(serial, it.into())),
                    Subject::Position(id) => ledger
                        .prove_entry_count(id, certificate)
                        .map(|it| ToClient::Position(serial, it.into())),
                };
                Some(answer.unwrap_or_else(|| refuse("malformed")))
            }
            None => (self.deadline <= now).then(|| refuse("block_not_reached")),
        }
    }
}
