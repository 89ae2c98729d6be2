//! `tallyport transfer`, `account` and `retry`: the commands that send a request.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::ValueEnum;
use tallyport_client::{Client, Error, IdempotencyKey, Key, Sought, UndatedKey, unix_ms};
use tallyport_gateway::PartyNames;
use tallyport_protocol::{
    AccountChange, AccountId, Action, CooperativeId, Decimal, Exponent, Leg, Network, Receipt,
    RequestKey, RequestName, Signature, SignedRequest, Transfer,
};
use tokio::time::{sleep, timeout};

use crate::{
    amend::supply,
    answer::{Answer, note, warn},
    clearing::Clearing,
    ending::{self, Doubt, Ending},
    interrupt::Interrupt,
    question::{Body, Question},
    refusal::Malformed,
    session::Session,
    undated,
};

/// How often a command that waits asks its client whether home has committed.
const IN_FLIGHT_PAUSE: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
#[command(after_help = "To pay from a file, use `tallyport payroll`.")]
pub struct TransferArgs {
    /// A payer and what it pays, such as 1:7=30.00. The first one's cooperative submits
    #[arg(long, value_name = "ACCOUNT=AMOUNT", value_parser = parse_leg)]
    #[arg(required = true)]
    from: Vec<TypedLeg>,
    /// A payee and what it gets, such as 2:9=12.50. Either flag may be repeated
    #[arg(long, value_name = "ACCOUNT=AMOUNT", value_parser = parse_leg)]
    #[arg(required = true)]
    to: Vec<TypedLeg>,
    /// What the payment is for
    #[arg(long, value_name = "TEXT")]
    reference: Option<String>,
    /// Your own id for the payment, a UUID or up to 35 characters, which every payee's entry shows
    #[arg(long, value_name = "ID")]
    end_to_end: Option<String>,
    /// The payer's name. It is sent only if both cooperatives have opted in, and only the payee's can read it
    #[arg(long, value_name = "NAME")]
    payer_name: Option<String>,
    /// The payee's name, likewise
    #[arg(long, value_name = "NAME")]
    payee_name: Option<String>,
    /// Ask every shard before committing, even one that has said yes in advance. It is slower, and
    /// less likely to be left in flight by a shard's outage
    #[arg(long)]
    full_vote: bool,
    /// Your own id for the payment. With the same key the command never pays twice, on any machine, for
    /// seven days from its last run. A UUIDv7, as `tallyport key` prints, or TIME/NAME lasts for ever
    #[arg(long, value_name = "KEY")]
    key: Option<Key>,
    #[command(flatten)]
    ending: ending::Args,
}

#[derive(clap::Args)]
pub struct AccountArgs {
    change: Change,
    /// COOP:MEMBER
    account: AccountId,
    /// A UUIDv7, or TIME/NAME. With the same key the command has the same outcome
    #[arg(long, value_name = "KEY")]
    key: Option<IdempotencyKey>,
    #[command(flatten)]
    ending: ending::Args,
}

#[derive(Clone, Copy, ValueEnum)]
pub enum Change {
    /// Create it, empty
    Open,
    /// Refuse its debits for now, and let credits in
    Block,
    /// Refuse its debits for now, and its credits as soon as the other shards have heard
    Freeze,
    /// End a freeze or a block
    Unfreeze,
    /// End it for good; it must be empty
    Close,
}

#[derive(clap::Args)]
pub struct AgainArgs {
    /// The request's name, COOP.ID, as a command or an entry gave it. A bare id or a key will do if it leaves no choice
    pub name: Sought,
    /// Which request is meant, as they printed it, in case its key was used with another body too
    #[arg(long, value_name = "FINGERPRINT")]
    pub body: Option<Body>,
    #[command(flatten)]
    pub ending: ending::Args,
}

impl AgainArgs {
    /// Runs a `lookup` or a `retry`. Its request may have been sent, so no failure is its outcome.
    pub async fn ask(self, run: impl AsyncFnOnce(Self) -> Result<Answer>) -> Result<Answer> {
        let mut clearing = Clearing::default();
        // An id alone may be another request's too.
        let is_own = |Receipt { request, .. }: &Receipt| {
            self.name.name().is_some_and(|it| request.key == it.key(request.key.submitter))
                && self.body == Some(Body::of(&request.action))
        };
        let answer = match self.ending.clear(&mut clearing, is_own) {
            Ok(()) => run(self).await,
            Err(error) => Err(error),
        };
        clearing.end(answer.or_else(ending::leave_open))
    }
}

/// A leg before the network, and so its number of decimals, is known.
#[derive(Clone, Copy)]
pub struct TypedLeg {
    account: AccountId,
    amount: Decimal,
}

impl TypedLeg {
    pub fn read(self, exponent: Exponent) -> Result<Leg> {
        Ok(Leg { account: self.account, amount: exponent.amount(self.amount)? })
    }
}

pub fn parse_leg(text: &str) -> Result<TypedLeg> {
    let (account, amount) = text.split_once('=').context("expected a leg such as 1:7=12.50")?;
    Ok(TypedLeg { account: account.parse()?, amount: amount.parse()? })
}

pub async fn transfer(args: TransferArgs) -> Result<Answer> {
    let extras =
        Extras { names: PartyNames::given(args.payer_name, args.payee_name), consent: None };
    send_typed(args.ending, args.key, extras, |network| {
        let exponent = network.exponent();
        let read =
            |legs: &[TypedLeg]| legs.iter().map(|it| it.read(exponent)).collect::<Result<_>>();
        Ok(Transfer {
            debits: read(&args.from)?,
            credits: read(&args.to)?,
            reference: args.reference.unwrap_or_default(),
            full_vote: args.full_vote,
            end_to_end: args.end_to_end.unwrap_or_default(),
            ..Default::default()
        })
    })
    .await
}

/// What goes with a request, and is no part of its body. A repeat may have others.
#[derive(Default)]
pub struct Extras {
    pub names: Option<PartyNames>,
    /// The settlement agent's.
    pub consent: Option<Signature>,
}

/// A key for names may have been replaced, or given up, in any amendment. So they go only with a manifest that
/// the payer's home has confirmed. Another shard may be cut off, and lag.
async fn seal(
    session: &Session,
    payer: CooperativeId,
    names: &PartyNames,
    transfer: &mut Transfer,
) -> Result<()> {
    names.check(transfer).map_err(|why| anyhow!(why))?;
    if !session.is_current_at_home(payer).await {
        warn("the names are left out, since too few replicas answer to show who may read them");
        return Ok(());
    }
    transfer.names = names.seal(session.network(), transfer);
    if transfer.names.is_none() {
        warn("the names are left out, since not both cooperatives have opted in");
    }
    Ok(())
}

/// [Sends](send_new) the transfer that `read` makes of typed amounts, with the network's number of decimals.
pub async fn send_typed(
    ending: ending::Args,
    key: Option<Key>,
    extras: Extras,
    read: impl FnOnce(&Network) -> Result<Transfer>,
) -> Result<Answer> {
    let network = match Session::offline(&ending.session).map(|it| it.folder.live_network().clone())
    {
        Ok(network) => network,
        Err(error) => {
            let mut clearing = Clearing::default();
            let failed = ending.clear(&mut clearing, |_| false).and(Err(error));
            return clearing.end(if key.is_some() {
                failed.or_else(ending::leave_open)
            } else {
                failed
            });
        }
    };
    let transfer = read(&network).map_err(Malformed::of)?;
    transfer.check().map_err(|it| Malformed::of(it.shown(network.exponent())))?;
    // An issue has no payer.
    let own = if transfer.debits.is_empty() { &transfer.credits } else { &transfer.debits };
    let own = Vec::from_iter(own.iter().map(|leg| leg.account));
    send_new(ending, key, Action::Transfer(transfer), &own, extras).await
}

pub async fn account(AccountArgs { change, account, key, ending }: AccountArgs) -> Result<Answer> {
    let change = match change {
        Change::Open => AccountChange::Open,
        Change::Freeze => AccountChange::Freeze,
        Change::Block => AccountChange::Block,
        Change::Unfreeze => AccountChange::Unfreeze,
        Change::Close => AccountChange::Close,
    };
    send_new(
        ending,
        key.map(Key::Dated),
        Action::Account(account, change),
        &[account],
        Extras::default(),
    )
    .await
}

pub async fn retry(AgainArgs { name, body, ending }: AgainArgs) -> Result<Answer> {
    let name = name.name().context("an undated key is retried by running its command again")?;
    let ending = Ending::for_request(ending)?;
    if let (Some(submitter), Some(only)) = (name.submitter, ending.session.only) {
        ensure!(submitter == only, "request {name} is cooperative {submitter}'s, and not {only}'s");
    }
    let signed = match &on_file(&ending.session, name, body)?[..] {
        [] => bail!("request {name} is not on file, so it can only be looked up"),
        [signed] => signed.clone(),
        several => {
            let what = "several requests with this id are on file, so none was sent";
            return Err(choice(
                &ending,
                what,
                "retry",
                several.iter().map(|it| (&it.request).into()),
            ));
        }
    };
    let client = ending.session.connect_as(signed.request.key.submitter)?;
    send(&ending, &client, signed, None, false, Interrupt::catch()?).await
}

/// The requests on file that have this name and any given body, and that the session may act on.
pub fn on_file(
    session: &Session,
    name: RequestName,
    body: Option<Body>,
) -> Result<Vec<SignedRequest>> {
    let mut filed = session.memory.requests(name.id)?;
    filed.retain(|SignedRequest { request, .. }| {
        [session.only, name.submitter].iter().flatten().all(|&it| it == request.key.submitter)
            && body.is_none_or(|body| body == Body::of(&request.action))
    });
    Ok(filed)
}

/// The failure of a command that could mean any of these.
pub fn choice(
    ending: &Ending,
    what: &str,
    verb: &str,
    questions: impl Iterator<Item = Question>,
) -> anyhow::Error {
    let commands = String::from_iter(questions.map(|it| format!("\n  {}", ending.again(verb, it))));
    anyhow!("{what}. Say which one is meant:{commands}")
}

/// Makes a request and sends it. A key may have been sent before, so no failure here is its outcome.
pub async fn send_new(
    ending: ending::Args,
    key: Option<Key>,
    action: Action,
    accounts: &[AccountId],
    extras: Extras,
) -> Result<Answer> {
    if let Some(Key::Undated(_)) = key {
        UndatedKey::check_suits(&action).map_err(Malformed::of)?;
    }
    let mut clearing = Clearing::default();
    // An undated key may have had several attempts, and an earlier use that is forgotten.
    let id = if let Some(Key::Dated(key)) = &key { Some(key.id()) } else { None };
    let is_own = |it: &Receipt| Some(it.request.key.id) == id && it.request.action.is_like(&action);
    let answer = match ending.clear(&mut clearing, is_own) {
        Ok(()) => sign_and_send(ending, key.as_ref(), action, accounts, extras, None).await,
        Err(error) => Err(error),
    };
    clearing.end(if key.is_some() { answer.or_else(ending::leave_open) } else { answer })
}

/// Signs for the cooperatives of `accounts`, puts the request on file, and only then sends it.
/// A caller that already catches signals passes that on, so that none is lost.
pub async fn sign_and_send(
    ending: ending::Args,
    key: Option<&Key>,
    mut action: Action,
    accounts: &[AccountId],
    Extras { names, consent }: Extras,
    interrupt: Option<Interrupt>,
) -> Result<Answer> {
    let ending = Ending::for_request(ending)?;
    let (session, submitter) = (&ending.session, accounts[0].cooperative);
    if let (Some(names), Action::Transfer(transfer)) = (&names, &mut action) {
        seal(session, submitter, names, transfer).await?;
    }
    let client = session.connect_for(accounts)?;
    let mut signed = match key {
        Some(Key::Undated(key)) => {
            let interrupt = interrupt.map_or_else(Interrupt::catch, Ok)?;
            return undated::send(&ending, &client, key, action, submitter, interrupt).await;
        }
        Some(Key::Dated(key)) => {
            client.sign_request(key.request(submitter, action), &BTreeMap::new())?
        }
        None => client.sign(action)?,
    };
    if signed.request.needs_agent() {
        signed.signatures.push(supply::consent(session, &signed.request, consent)?);
    }
    let (request, taken_ms) = (&signed.request, unix_ms());
    let checked = Session::check_clock(client.check_clock_for(request.key), session.patience())
        .await
        .and_then(|()| {
            let ahead_ms = request.key.id.time_ms().saturating_sub(unix_ms());
            ensure!(
                ahead_ms <= IdempotencyKey::LIFETIME_MS,
                "this machine's clock is {} s behind the key's time, so this call sent nothing",
                ahead_ms / 1_000
            );
            Ok(())
        });
    if let Err(refusal) = checked {
        // A key that has been used has its outcome, whatever the clocks say now.
        let found = session.deadline.unless_passed(client.find(request.key));
        if key.is_none() || !matches!(found.await, Some(Ok(Some(_)))) {
            return Err(refusal);
        }
    }
    let interrupt = interrupt.map_or_else(Interrupt::catch, Ok)?;
    let mut filed = session.memory.requests(request.key.id)?.into_iter().map(|it| it.request);
    if filed.any(|it| it.key == request.key && !it.action.is_like(&request.action)) {
        warn("this key was used with another body too. Only the first to be decided can apply");
    }
    session.memory.keep(&signed)?;
    if key.is_none() {
        // Nothing else names this request, and the process or its terminal may not see the outcome.
        note(format!("Sending {}", signed.request.key.id));
    }
    send(&ending, &client, signed, Some(taken_ms), key.is_none(), interrupt).await
}

/// This machine's date until which an id is held back for a home of format 2. It costs a pulse only if the id is dated ahead.
async fn due_ms(client: &Client, key: RequestKey) -> u64 {
    if client.network().has_format_3() {
        return 0;
    }
    let due_ms = key.id.time_ms().saturating_sub(client.network().rules().id_lead_ms.into());
    if unix_ms() < key.id.time_ms()
        && let Ok(pulse) = client.pulse_of(key.submitter).await
    {
        return due_ms.saturating_sub_signed(pulse.ahead_ms);
    }
    due_ms
}

/// Of a request that has expired only the cancellation leaves, since a lying leader can date a block a little behind.
/// One that the clocks are [put back from](Client::until_misdated) is cancelled too.
///
/// Nobody can have taken a request for expired if its id `is_new`, so that one does not wait for home's date.
async fn send(
    ending: &Ending,
    client: &Client,
    mut signed: SignedRequest,
    taken_ms: Option<u64>,
    is_new: bool,
    mut interrupt: Interrupt,
) -> Result<Answer> {
    let question = Question::from(&signed.request);
    let is_late = async { !is_new && client.has_expired(&signed.request).await };
    let is_late = timeout(ending.session.patience(), is_late);
    let Some(is_late) = interrupt.unless_raised(is_late).await else {
        return Ok(ending.unknown(question, Doubt::Interrupted, true));
    };
    if is_late.unwrap_or_else(|_| signed.request.has_expired(unix_ms())) {
        signed = client.sign_request(signed.request.cancellation(), &BTreeMap::new())?;
    }
    let (request, cancellation) = (signed.request.clone(), signed.request.clone().cancellation());
    let cancelled = async {
        client.until_misdated(cancellation.key, taken_ms).await;
        client.settle(client.sign_request(cancellation, &BTreeMap::new())?).await
    };
    let sent = async {
        // Home would not take it yet, so it would only be cancelled. It may have been decided while the shard's date was ahead.
        let due_ms = due_ms(client, request.key).await;
        while let left_ms @ 1.. = due_ms.saturating_sub(unix_ms()) {
            let lookup = client.lookup_within(request.key, Duration::from_millis(left_ms)).await;
            if !matches!(lookup, Err(Error::Unknown { too_old: false, .. })) {
                break;
            }
        }
        client.settle(signed).await
    };
    let settled = async {
        tokio::select! {
            biased;
            Ok(receipt) = cancelled => Ok(receipt),
            settled = sent => settled,
        }
    };
    // Asking has home's block put on disk, for which there is no time after the deadline.
    let mut in_flight = None;
    let watch = async {
        loop {
            sleep(IN_FLIGHT_PAUSE).await;
            in_flight = client.in_flight_to(&request);
        }
    };
    let decided = tokio::select! {
        biased;
        decided = interrupt.unless_raised(ending.session.deadline.unless_passed(settled)) => decided,
        never = watch => never,
    };
    let doubt = match decided {
        Some(Some(Ok(it))) if it.request.action.is_like(&request.action) => {
            return Ok(ending.decided(&it));
        }
        Some(Some(Ok(_))) => return Err(Error::IdReused(question.key).into()),
        Some(Some(Err(error))) => return ending.undecided(client, question, error, true).await,
        Some(None) => {
            client.in_flight_to(&request).or(in_flight).map_or(Doubt::Timeout, Doubt::InFlight)
        }
        None => Doubt::Interrupted,
    };
    Ok(ending.unknown(question, doubt, true))
}
