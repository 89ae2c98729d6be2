//! One transfer's path, read from the blocks that carried it.
//!
//! A receipt proves the block in which each shard recorded the decision, and every header names its
//! parent by hash. So walking back from there proves each earlier block too, with all its inputs:
//! the request and the credits or, on the full vote, the prepares and the votes. Nothing here is a
//! replica's word.
//!
//! Only home records an abort, so only home's blocks are shown of one. A path is cut short if the
//! console is not the auditor, or the replicas have pruned those blocks.

use std::{collections::BTreeMap, sync::Arc};

use futures::future::join_all;
use serde::Serialize;
use tallyport_client::{Client, Decided, Error, UndatedKey, reasons::explain};
use tallyport_protocol::{
    AccountChange, AccountId, Action, Block, CooperativeId, Decision, Digest, Exponent, Header,
    Leg, Message, Network, Outcome, Purpose, Reason, Receipt, Refusal, Request, RequestId,
    RequestKey, RequestName, ShardId, ShardProof, SignedRequest, Ticket, leaders,
};

/// How far back a walk goes. It covers the vote deadline at the quickest beat.
const MAX_BLOCKS: usize = 512;

#[derive(Serialize)]
pub struct Path {
    #[serde(flatten)]
    verdict: Verdict,
    submitter: CooperativeId,
    id: RequestId,
    home: ShardId,
    /// The time in its id.
    made_ms: u64,
    body: Body,
    /// In order of block time.
    steps: Vec<Step>,
    is_whole: bool,
}

#[derive(Serialize)]
#[serde(tag = "outcome", rename_all = "snake_case")]
pub enum Verdict {
    Committed,
    /// It committed, and moved no money: it is `reserved` or `released`.
    Unpaid {
        state: &'static str,
    },
    /// With the account at fault, unless none is.
    Aborted {
        reason: Reason,
        account: Option<AccountId>,
        explanation: String,
    },
    /// It did not get its once-key, or has not spent it, so another request may have made the payment.
    Void {
        explanation: String,
    },
    /// It came too late for any block, and a quorum of its home says so.
    NeverDecided,
    InFlight {
        shards: Vec<ShardId>,
    },
    Unknown,
}

#[derive(Serialize)]
struct Body {
    kind: Kind,
    debits: Vec<(AccountId, String)>,
    credits: Vec<(AccountId, String)>,
    reference: String,
    #[serde(with = "hex")]
    receipt: Vec<u8>,
}

/// What a request is for.
#[derive(Serialize)]
pub struct Kind {
    name: &'static str,
    /// The transfer that it returns, or the reservation that it ends.
    of: Option<RequestName>,
    /// The account that it changes.
    account: Option<AccountId>,
}

/// A final block, and what it did for the transfer.
#[derive(Serialize)]
struct Step {
    shard: ShardId,
    height: u64,
    time_ms: u64,
    leader: u8,
    digest: Digest,
    events: Vec<Event>,
    /// Those in the receipt's certificate, if this block recorded the decision.
    signers: Option<Vec<u8>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
enum Event {
    Request,
    Preview,
    Prepare,
    Pledge {
        from: ShardId,
    },
    Yes {
        from: ShardId,
    },
    No {
        from: ShardId,
    },
    Decision,
    /// The decision came on this shard's standing vote, with no prepare before it.
    Credit,
}

/// One shard's blocks, from its decision backwards.
struct Walk<'a> {
    client: &'a Client,
    shard: ShardId,
    decision: Decision,
    /// The height and the digest of the next block.
    next: (u64, Digest),
    blocks_left: usize,
    /// By height.
    steps: BTreeMap<u64, Step>,
    ticket: Option<Ticket>,
}

pub async fn trace(client: &Client, found: Decided) -> Result<Path, Error> {
    let (key, network) = (found.request().key, client.network());
    let home = found.homes_block(network).shard;
    let proofs = found.receipt().proofs;
    let mut others = Vec::from_iter(proofs.iter().map(|proof| Walk::new(client, proof)));
    let at_home = others.iter().position(|walk| walk.shard == home);
    let mut at_home = others.remove(at_home.expect("home records every decision"));

    // A vote names only its prepare's ticket, so the prepares are found first.
    join_all(others.iter_mut().map(|walk| walk.back_to(Event::Prepare))).await;
    at_home.back_to_request(&others).await;
    let early = others.iter_mut().filter(|walk| at_home.has(Event::Pledge { from: walk.shard }));
    join_all(early.map(|walk| walk.back_to(Event::Preview))).await;

    let walks = Vec::from_iter(others.into_iter().chain([at_home]));
    let is_whole = walks.iter().all(|walk| walk.blocks_left > 0);
    let mut steps = Vec::from_iter(walks.into_iter().flat_map(|walk| walk.steps.into_values()));
    steps.sort_by_key(|step| step.time_ms);
    let receipt = found.receipt();
    let verdict = Verdict::new(client.network(), found.decision().outcome, &receipt.request);
    let body = Body::new(&receipt, network.exponent());
    let RequestKey { submitter, id } = key;
    Ok(Path { verdict, submitter, id, home, made_ms: id.time_ms(), body, steps, is_whole })
}

impl<'a> Walk<'a> {
    fn new(client: &'a Client, ShardProof { finality, decision }: &ShardProof) -> Self {
        let header = finality.header();
        let mut walk = Self {
            client,
            shard: header.shard,
            decision: decision.decision,
            next: (header.height, header.digest()),
            blocks_left: MAX_BLOCKS,
            steps: BTreeMap::new(),
            ticket: None,
        };
        let signers = finality.certified.certificate.signed().map(|(index, _)| index);
        walk.note(header, Event::Decision).signers = Some(signers.collect());
        walk
    }

    /// Walks a shard other than home until it has seen `event`, or a credit, which has nothing before it.
    async fn back_to(&mut self, event: Event) {
        let Decision { key, request: ours, .. } = self.decision;
        let network = self.client.network();
        let is_ours =
            |it: &SignedRequest| it.request.key == key && it.request.digest(network) == ours;
        while !(self.has(event) || self.has(Event::Credit))
            && let Some(block) = self.earlier().await
        {
            let prepare = messages(&block).find_map(|(_, message)| match *message {
                Message::Prepare { ticket, request, .. } if request == ours => Some(ticket),
                Message::Draw { ticket, ref signed } if is_ours(signed) => Some(ticket),
                _ => None,
            });
            if prepare.is_some() {
                self.ticket = prepare;
                self.note(&block.header, Event::Prepare);
            }
            if messages(&block).any(|it| matches!(it.1, Message::Credit(it) if it.request == ours))
            {
                self.note(&block.header, Event::Credit);
            }
            if block.inputs.previews.iter().any(is_ours) {
                self.note(&block.header, Event::Preview);
            }
        }
    }

    /// Walks home, and notes the votes of `others` on the way.
    async fn back_to_request(&mut self, others: &[Self]) {
        let (network, Decision { key, request: ours, .. }) = (self.client.network(), self.decision);
        let asked =
            |from, ticket| others.iter().any(|w| (w.shard, w.ticket) == (from, Some(ticket)));
        let mut deciding = None;
        while let Some(block) = self.earlier().await {
            for (from, message) in messages(&block) {
                let event = match message {
                    Message::Pledge(request) if *request == ours => Event::Pledge { from },
                    Message::Vote { ticket, .. } if asked(from, *ticket) => Event::Yes { from },
                    _ => continue,
                };
                self.note(&block.header, event);
            }
            let deciding = deciding.get_or_insert_with(|| block.clone());
            let mut requests = block.inputs.requests().map(|signed| &signed.request);
            if let Some(request) = requests.find(|r| r.key == key && r.digest(network) == ours) {
                self.note(&block.header, Event::Request);
                if let Some(from) = refuser(network, request, self.decision.outcome, deciding) {
                    self.note(&deciding.header, Event::No { from });
                }
                return;
            }
        }
    }

    async fn earlier(&mut self) -> Option<Arc<Block>> {
        let (height, digest) = self.next;
        self.blocks_left = self.blocks_left.checked_sub(1)?;
        let Ok(block) = self.client.block(self.shard, height, digest).await else {
            self.blocks_left = 0;
            return None;
        };
        self.next = (height.saturating_sub(1), block.header.parent);
        Some(block)
    }

    fn has(&self, event: Event) -> bool {
        self.steps.values().any(|step| step.events.contains(&event))
    }

    fn note(&mut self, header: &Header, event: Event) -> &mut Step {
        let Header { shard, height, time_ms, view, .. } = *header;
        let (leader, digest) = (leaders::leader(shard, view), header.digest());
        let blank = Step { shard, height, time_ms, leader, digest, events: vec![], signers: None };
        let step = self.steps.entry(height).or_insert(blank);
        if let Err(place) = step.events.binary_search(&event) {
            step.events.insert(place, event);
        }
        step
    }
}

/// What a block took from other shards, each message with its source.
fn messages(block: &Block) -> impl Iterator<Item = (ShardId, &Message)> {
    block.inputs.deliveries.iter().flat_map(|delivery| {
        let messages = delivery.batches.iter().flat_map(|batch| &batch.messages);
        messages.map(|message| (delivery.source, message))
    })
}

/// The shard of the leg that an abort blames, if the deciding block took that refusal from it.
fn refuser(
    network: &Network,
    request: &Request,
    outcome: Outcome,
    deciding: &Block,
) -> Option<ShardId> {
    let Outcome::Aborted { reason, leg } = outcome else { return None };
    let blamed = network.home_in(request.account_of(leg)?.cooperative, deciding.header.epoch())?;
    let no = Some(Refusal { reason, leg });
    let is_no =
        |message: &Message| matches!(message, Message::Vote { refusal, .. } if *refusal == no);
    messages(deciding).any(|(from, message)| from == blamed && is_no(message)).then_some(blamed)
}

impl Kind {
    fn new(action: &Action) -> Self {
        let (account, change) = match *action {
            Action::Transfer(ref transfer) => return Self::of_transfer(transfer.purpose),
            Action::Account(account, change) => (Some(account), change),
        };
        let name = match change {
            AccountChange::Open => "open",
            AccountChange::Freeze => "freeze",
            AccountChange::Unfreeze => "unfreeze",
            AccountChange::Block => "block",
            AccountChange::Close => "close",
        };
        Self { name, of: None, account }
    }

    pub fn of_transfer(purpose: Purpose) -> Self {
        let of = match purpose {
            Purpose::Return(it) => Some(it.of),
            Purpose::Expire { of } => Some(of),
            _ => purpose.answered_reservation(),
        };
        Self { name: purpose.name(), of: of.map(RequestKey::name), account: None }
    }
}

impl Body {
    fn new(receipt: &Receipt, exponent: Exponent) -> Self {
        let transfer = receipt.request.transfer();
        let shown = |legs: &[Leg]| {
            Vec::from_iter(legs.iter().map(|leg| (leg.account, exponent.show(leg.amount))))
        };
        Self {
            kind: Kind::new(&receipt.request.action),
            debits: transfer.map(|transfer| shown(&transfer.debits)).unwrap_or_default(),
            credits: transfer.map(|transfer| shown(&transfer.credits)).unwrap_or_default(),
            reference: transfer.map(|transfer| transfer.reference.clone()).unwrap_or_default(),
            receipt: receipt.to_file(),
        }
    }
}

impl Verdict {
    pub fn of_commit(purpose: Purpose) -> Self {
        let state = purpose.commit_name();
        if purpose.moves_money() { Self::Committed } else { Self::Unpaid { state } }
    }

    pub fn new(network: &Network, outcome: Outcome, request: &Request) -> Self {
        match outcome {
            Outcome::Committed => Self::of_commit(request.purpose()),
            Outcome::Aborted { reason, .. } if UndatedKey::is_retryable(request, outcome) => {
                let explanation =
                    format!("This attempt was aborted as {reason}, which has not spent its key.");
                Self::Void { explanation }
            }
            Outcome::Aborted { reason, leg } => {
                let account = request.account_of(leg).filter(|_| reason != Reason::Expired);
                Self::Aborted {
                    reason,
                    account,
                    explanation: explain(network, request, reason, leg),
                }
            }
            Outcome::Void(void) => Self::Void { explanation: void.explanation() },
        }
    }
}
