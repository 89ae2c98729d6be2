//! Many transfers in one transaction, with the outcomes that they would have had one by one.
//!
//! One statement claims their ids, and one applies all their legs, netted for each row. The second
//! returns the balances, under lock, so the client can tell which transfers had to be declined. Two
//! small statements undo those. Ids, and then rows, are locked in ascending order, so nothing deadlocks.

use std::collections::{BTreeMap, HashMap};

use anyhow::Result;
use tokio_postgres::{Client, Statement, Transaction};

use crate::{
    stripes::{Stripes, account_of},
    trace::{Leg, Transfer},
};

/// Rows are to be found by their keys, one by one, which also locks them in their array's order.
const BY_KEY: &str = "SET enable_seqscan = off; SET enable_bitmapscan = off;
    SET enable_hashjoin = off; SET enable_mergejoin = off";

const CLAIM: &str = "INSERT INTO outcomes SELECT unnest($1::bigint[]), true
    ON CONFLICT DO NOTHING RETURNING id";
const RECALL: &str = "SELECT id, committed FROM outcomes WHERE id = ANY($1)";
const DECLINE: &str = "UPDATE outcomes SET committed = false WHERE id = ANY($1)";
const CHANGE: &str = "UPDATE accounts SET balance = balance + change
    FROM unnest($1::bigint[], $2::bigint[]) changes (changed, change)
    WHERE id = changed RETURNING id, balance - change";

/// One connection's prepared statements.
pub struct Batcher {
    connection: usize,
    claim: Statement,
    recall: Statement,
    decline: Statement,
    change: Statement,
}

impl Batcher {
    pub async fn prepare(client: &Client, connection: usize) -> Result<Self> {
        client.batch_execute(BY_KEY).await?;
        Ok(Self {
            connection,
            claim: client.prepare(CLAIM).await?,
            recall: client.prepare(RECALL).await?,
            decline: client.prepare(DECLINE).await?,
            change: client.prepare(CHANGE).await?,
        })
    }

    /// Returns whether each id is committed.
    pub async fn run(
        &self,
        client: &mut Client,
        stripes: &Stripes,
        transfers: &[&Transfer],
    ) -> Result<HashMap<i64, bool>> {
        let transaction = client.transaction().await?;
        let mut repeats = BTreeMap::from_iter(transfers.iter().map(|&it| (it.id, it)));
        let claimed = transaction.query(&self.claim, &[&Vec::from_iter(repeats.keys())]).await?;
        let mut fresh = Vec::from_iter(claimed.iter().flat_map(|row| repeats.remove(&row.get(0))));
        fresh.sort_unstable_by_key(|transfer| transfer.op());

        let mut balances = self.change(&transaction, self.net(stripes, &fresh)).await?;
        let mut outcomes = HashMap::from_iter(fresh.iter().map(|transfer| (transfer.id, true)));
        fresh.retain(|transfer| !apply(&mut balances, &transfer.legs));
        let declined = fresh;
        if !declined.is_empty() {
            let undone = self.net(stripes, &declined).into_iter().map(|(row, net)| (row, -net));
            self.change(&transaction, undone.collect()).await?;
            let ids = Vec::from_iter(declined.iter().map(|transfer| transfer.id));
            transaction.execute(&self.decline, &[&ids]).await?;
            outcomes.extend(ids.into_iter().map(|id| (id, false)));
        }
        if !repeats.is_empty() {
            let rows = transaction.query(&self.recall, &[&Vec::from_iter(repeats.keys())]).await?;
            outcomes.extend(rows.iter().map(|row| (row.get::<_, i64>(0), row.get::<_, bool>(1))));
        }
        transaction.commit().await?;
        Ok(outcomes)
    }

    /// What the transfers do to each row. Every row of a payer is there, if only to be read and locked.
    fn net(&self, stripes: &Stripes, transfers: &[&Transfer]) -> BTreeMap<i64, i64> {
        let mut net = BTreeMap::new();
        for &Leg { account, change } in transfers.iter().flat_map(|transfer| &transfer.legs) {
            *net.entry(stripes.row_for(account, change, self.connection)).or_default() += change;
            if change < 0 {
                stripes.rows_of(account).for_each(|row| _ = net.entry(row).or_default());
            }
        }
        net
    }

    /// Changes the rows that exist, and returns what they held before, by account.
    async fn change(
        &self,
        transaction: &Transaction<'_>,
        net: BTreeMap<i64, i64>,
    ) -> Result<HashMap<i64, i64>> {
        let (rows, changes): (Vec<i64>, Vec<i64>) = net.into_iter().unzip();
        let mut balances = HashMap::with_capacity(rows.len());
        for row in transaction.query(&self.change, &[&rows, &changes]).await? {
            *balances.entry(account_of(row.get(0))).or_default() += row.get::<_, i64>(1);
        }
        Ok(balances)
    }
}

/// Applies all the legs, or none if an account is unknown or would be overdrawn. Says which.
fn apply(balances: &mut HashMap<i64, i64>, legs: &[Leg]) -> bool {
    let fits = |leg: &Leg| balances.get(&leg.account).is_some_and(|&had| had + leg.change >= 0);
    let is_possible = legs.iter().all(fits);
    if is_possible {
        legs.iter().for_each(|leg| *balances.entry(leg.account).or_default() += leg.change);
    }
    is_possible
}
