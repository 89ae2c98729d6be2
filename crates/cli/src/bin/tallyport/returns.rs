//! `tallyport return`: pays a credit back.

use anyhow::{Context, Result};
use tallyport_client::IdempotencyKey;
use tallyport_protocol::{AccountId, Action, Amount, RequestName, Transfer};

use crate::{
    answer::Answer,
    ending,
    request::{fail_new, send_new},
    session::Session,
};

#[derive(clap::Args)]
pub struct Args {
    /// The account that was credited, as COOP:MEMBER
    account: AccountId,
    /// The transfer that credited it, as `statement` shows it
    transfer: RequestName,
    /// A code of ISO 20022, such as AC04, or any other text
    #[arg(long, value_name = "TEXT")]
    reason: String,
    /// How much to pay back, such as 12.50, if not the whole credit
    #[arg(long)]
    amount: Option<Amount>,
    /// As for `transfer`
    #[arg(long, value_name = "KEY")]
    key: Option<IdempotencyKey>,
    #[command(flatten)]
    ending: ending::Args,
}

pub async fn run(args: Args) -> Result<Answer> {
    match transfer(&args).await {
        Ok(it) => {
            send_new(args.ending, args.key, Action::Transfer(it), &[args.account], None).await
        }
        Err(error) => fail_new(&args.ending, args.key.as_ref(), error),
    }
}

async fn transfer(
    Args { account, transfer, reason, amount, ending, .. }: &Args,
) -> Result<Transfer> {
    let client = Session::open(&ending.session)?.connect_for(&[*account])?;
    let credit =
        client.statements(account.cooperative, ())?.credit(account.member, *transfer).await?;
    let credit = credit
        .with_context(|| format!("account {account} has no credit by transfer {transfer}"))?;
    Ok(Transfer::returning(&credit, *amount, reason)?)
}
