//! One connection, and how it sends calls: alone, as one round trip, or together, as a [batch](crate::batch).

use std::sync::Arc;

use anyhow::Result;
use tokio_postgres::{Client, Statement};

use crate::{
    batch::Batcher,
    stripes::Stripes,
    trace::{Call, Leg, Transfer},
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Outcome {
    Committed,
    Declined,
    Refused,
    Read,
}

impl Outcome {
    fn of(is_committed: bool) -> Self {
        if is_committed { Self::Committed } else { Self::Declined }
    }
}

pub struct Connection {
    client: Client,
    number: usize,
    stripes: Arc<Stripes>,
    transfer: Statement,
    read: Statement,
    batcher: Batcher,
}

impl Connection {
    pub async fn prepare(client: Client, number: usize, stripes: Arc<Stripes>) -> Result<Self> {
        let transfer = client.prepare("SELECT transfer($1, $2, $3)").await?;
        let read = client.prepare("SELECT id, balance FROM accounts WHERE id = ANY($1)").await?;
        let batcher = Batcher::prepare(&client, number).await?;
        Ok(Self { client, number, stripes, transfer, read, batcher })
    }

    /// Returns each call's outcome. The transfers among them are one transaction.
    pub async fn send(&mut self, calls: &[&Call]) -> Result<Vec<Outcome>> {
        let (mut transfers, mut read_rows) = (Vec::new(), Vec::new());
        for call in calls {
            match call {
                Call::Transfer(transfer) => transfers.push(transfer),
                &&Call::Read { account } => read_rows.extend(self.stripes.rows_of(account)),
            }
        }
        if !read_rows.is_empty() {
            self.client.query(&self.read, &[&read_rows]).await?;
        }
        let is_committed = match transfers[..] {
            [] => [].into(),
            [only] if !self.debits_stripes(only) => {
                [(only.id, self.send_alone(only).await?)].into()
            }
            _ => self.batcher.run(&mut self.client, &self.stripes, &transfers).await?,
        };
        let outcome = |call: &&Call| match call {
            Call::Transfer(transfer) => Outcome::of(is_committed[&transfer.id]),
            Call::Read { .. } => Outcome::Read,
        };
        Ok(calls.iter().map(outcome).collect())
    }

    /// Only a batch adds up the rows of a striped account.
    fn debits_stripes(&self, transfer: &Transfer) -> bool {
        transfer.legs.iter().any(|leg| leg.change < 0 && self.stripes.has(leg.account))
    }

    async fn send_alone(&self, transfer: &Transfer) -> Result<bool> {
        let mut legs = Vec::from_iter(transfer.legs.iter().map(|&Leg { account, change }| {
            (self.stripes.row_for(account, change, self.number), change)
        }));
        legs.sort_unstable();
        let (rows, changes): (Vec<i64>, Vec<i64>) = legs.into_iter().unzip();
        Ok(self.client.query_one(&self.transfer, &[&transfer.id, &rows, &changes]).await?.get(0))
    }
}
