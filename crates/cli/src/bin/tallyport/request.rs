//! `tallyport transfer`, `account` and `retry`: the commands that send a request.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use tallyport_client::{Client, Error, IdempotencyKey, Patience, unix_ms};
use tallyport_protocol::{
    AccountChange, AccountId, Action, Leg, RequestId, SignedRequest, Transfer,
};

use crate::{
    answer::Answer,
    ending::{self, Doubt, Ending},
    interrupt::Interrupt,
    payroll,
    session::Session,
};

#[derive(clap::Args)]
pub struct TransferArgs {
    /// A payer and what it pays, such as 1:7=30.00. The first one's cooperative submits
    #[arg(long, value_name = "ACCOUNT=AMOUNT", value_parser = parse_leg)]
    #[arg(required_unless_present = "csv", conflicts_with = "payroll")]
    from: Vec<Leg>,
    /// A payee and what it gets, such as 2:9=12.50. Either flag may be repeated
    #[arg(long, value_name = "ACCOUNT=AMOUNT", value_parser = parse_leg)]
    #[arg(required_unless_present = "csv", conflicts_with = "payroll")]
    to: Vec<Leg>,
    /// What the payment is for
    #[arg(long, value_name = "TEXT")]
    reference: Option<String>,
    /// Ask every shard before committing, even one that has said yes in advance. It is slower, and
    /// less likely to be left in flight by a shard's outage
    #[arg(long, conflicts_with = "payroll")]
    full_vote: bool,
    /// A UUIDv7, as `tallyport key` prints, or TIME/NAME. With the same key the command has the same
    /// outcome, on any machine and at any later time
    #[arg(long, value_name = "KEY")]
    key: Option<IdempotencyKey>,
    #[command(flatten)]
    payroll: Option<payroll::Args>,
    #[command(flatten)]
    ending: ending::Args,
}

#[derive(clap::Args)]
pub struct AccountArgs {
    change: Change,
    /// COOP:MEMBER
    account: AccountId,
    /// As for `transfer`
    #[arg(long, value_name = "KEY")]
    key: Option<IdempotencyKey>,
    #[command(flatten)]
    ending: ending::Args,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Change {
    /// Create it, empty
    Open,
    /// Refuse its debits for now, and its credits as soon as the other shards have heard
    Freeze,
    /// End a freeze
    Unfreeze,
    /// End it for good; it must be empty
    Close,
}

#[derive(clap::Args)]
pub struct AgainArgs {
    /// The id that `transfer` or `account` printed
    pub id: RequestId,
    #[command(flatten)]
    pub ending: ending::Args,
}

fn parse_leg(text: &str) -> Result<Leg> {
    let (account, amount) = text.split_once('=').context("expected a leg such as 1:7=12.50")?;
    Ok(Leg { account: account.parse()?, amount: amount.parse()? })
}

pub async fn transfer(args: TransferArgs) -> Result<Answer> {
    let reference = args.reference.unwrap_or_default();
    if let Some(payroll) = args.payroll {
        return payroll::run(payroll, args.key, &reference, Ending::prepare(args.ending)?).await;
    }
    let transfer = Transfer {
        debits: args.from.into(),
        credits: args.to.into(),
        reference,
        full_vote: args.full_vote,
    };
    transfer.check()?;
    let payers = Vec::from_iter(transfer.debits.iter().map(|leg| leg.account));
    send_new(&Ending::prepare(args.ending)?, args.key, Action::Transfer(transfer), &payers).await
}

pub async fn account(AccountArgs { change, account, key, ending }: AccountArgs) -> Result<Answer> {
    let change = match change {
        Change::Open => AccountChange::Open,
        Change::Freeze => AccountChange::Freeze,
        Change::Unfreeze => AccountChange::Unfreeze,
        Change::Close => AccountChange::Close,
    };
    let ending = Ending::prepare(ending)?;
    let limit = ending.session.network().rules().member_limit;
    ensure!(account.member < limit, "this network's member numbers are below {limit}");
    send_new(&ending, key, Action::Account(account, change), &[account]).await
}

pub async fn retry(AgainArgs { id, ending }: AgainArgs) -> Result<Answer> {
    let ending = Ending::prepare(ending)?;
    let signed = on_file(&ending.session, id)?
        .with_context(|| format!("request {id} is not on file, so it can only be looked up"))?;
    let client = ending.session.connect_as(signed.request.key.submitter)?;
    send(&ending, &client, signed, Interrupt::catch()?).await
}

/// The request with this id, if it is on file, provided that the session may act on it.
pub fn on_file(session: &Session, id: RequestId) -> Result<Option<SignedRequest>> {
    let signed = session.memory.request(id)?;
    if let (Some(signed), Some(only)) = (&signed, session.only) {
        let submitter = signed.request.key.submitter;
        ensure!(submitter == only, "request {id} is cooperative {submitter}'s, not {only}'s");
    }
    Ok(signed)
}

/// Signs for the cooperatives of `accounts`, puts the request on file, and only then sends it.
async fn send_new(
    ending: &Ending,
    key: Option<IdempotencyKey>,
    action: Action,
    accounts: &[AccountId],
) -> Result<Answer> {
    let (session, submitter) = (&ending.session, accounts[0].cooperative);
    let client = session.connect_for(accounts)?;
    let signed = match &key {
        Some(key) => client.sign_request(key.request(submitter, action), &BTreeMap::new())?,
        None => client.sign(action)?,
    };
    let request = &signed.request;
    let checked = session.check_clock(&client, submitter).await.and_then(|()| {
        let is_due = request.key.id.time_ms() <= unix_ms() + IdempotencyKey::LIFETIME_MS;
        is_due.then_some(()).context("the key is dated in the future")
    });
    if let Err(refusal) = checked {
        // A key that has been used has its outcome, whatever the clocks say now.
        if key.is_none() || !matches!(client.find(request.key).await, Ok(Some(_))) {
            return Err(refusal);
        }
    }
    let interrupt = Interrupt::catch()?;
    if session.memory.request(request.key.id)?.is_none() {
        session.memory.keep(&signed)?;
    }
    send(ending, &client, signed, interrupt).await
}

async fn send(
    ending: &Ending,
    client: &Client,
    signed: SignedRequest,
    mut interrupt: Interrupt,
) -> Result<Answer> {
    let (key, action) = (signed.request.key, signed.request.action.clone());
    let decided = interrupt.unless_raised(client.settle(signed, Patience::default())).await;
    ending.session.remember(client);
    match decided {
        Some(Ok(receipt)) if receipt.request.action == action => Ok(ending.decided(&receipt)),
        Some(Ok(_)) => Err(Error::IdReused(key).into()),
        Some(Err(error)) => ending.undecided(key, error, true),
        None => Ok(ending.unknown(key, Doubt::Interrupted, true)),
    }
}
