//! `tallyport return`: pays a credit back.

use anyhow::{Context, Result};
use tallyport_client::Key;
use tallyport_protocol::{AccountId, Decimal, RequestName, Transfer};

use crate::{
    answer::Answer,
    ending,
    searching::{find_and_send, until_deadline},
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
    amount: Option<Decimal>,
    /// As for `transfer`
    #[arg(long, value_name = "KEY")]
    key: Option<Key>,
    #[command(flatten)]
    ending: ending::Args,
}

pub async fn run(Args { account, transfer, reason, amount, key, ending }: Args) -> Result<Answer> {
    find_and_send(ending, key, account, async |session, client| {
        let amount = amount.map(|it| session.network().exponent().amount(it)).transpose()?;
        let entries = client.statements(account.cooperative, ())?;
        let credit =
            until_deadline(session, async || entries.credit(account.member, transfer).await)
                .await?
                .with_context(|| {
                    format!("account {account} has no credit by transfer {transfer}")
                })?;
        Ok(Transfer::returning(&credit, amount, &reason)?)
    })
    .await
}
