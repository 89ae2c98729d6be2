//! Whether cooperatives fit their limits of once-keys, which begin to apply with format 3, and which a move can lower.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::iproduct;
use tallyport_gateway::count_iso_keys;
use tallyport_protocol::{Change, CooperativeId, OnceName, OnceTable, ShardId};

use crate::{
    answer::{note, warn},
    session::Session,
};

/// How many cooperatives are counted at once.
const AT_ONCE: usize = 8;

/// A limit that nobody has stated must be this many times the count, since the next five days may be busier.
const SLACK: u64 = 2;

/// A move may lower a limit only if the count is then at most this part of it. Above that, the gateway's alert fires.
const MOST_PERCENT: u64 = 80;

#[derive(clap::Args)]
pub struct KeyRoom {
    /// With format 3, the most once-keys of single payments that this cooperative may have
    #[arg(long, value_name = "COOP=N", value_delimiter = ',', value_parser = parse_limit)]
    keys: Vec<(CooperativeId, u64)>,
    /// Switch format 3 on without counting the cooperatives' ISO 20022 traffic. What exceeds a limit then stays pending
    #[arg(long)]
    without_counting: bool,
}

impl KeyRoom {
    /// The limits that are stated.
    pub fn changes(&self) -> impl Iterator<Item = Change> {
        let table = OnceTable::Payments;
        self.keys.iter().map(move |&(cooperative, keys)| Change::KeyLimit {
            cooperative,
            table,
            keys,
        })
    }

    /// Refuses the switch to format 3 while a cooperative's last five days of traffic would not fit.
    pub async fn check(&self, session: &Session) -> Result<()> {
        let network = session.network();
        // ISO 20022 needs a currency.
        if self.without_counting || network.has_format_3() || network.bylaws().currency.is_none() {
            return Ok(());
        }
        let keys = session.auditor_credentials().ok().filter(|it| it.check(network).is_ok());
        let client = session.connect(keys.context(
            "counting each cooperative's ISO 20022 traffic needs the auditor's key. Have the auditor \
             make the proposal, or state the limits with --keys and add --without-counting",
        )?)?;
        note("Counting each cooperative's ISO 20022 traffic of the last five days.");
        let count = async |id| {
            let counted = count_iso_keys(&client, id).await;
            anyhow::Ok((id, counted.with_context(|| format!("cannot count cooperative {id}'s"))?))
        };
        let all = (0..network.manifest().cooperatives.len() as u32).map(CooperativeId);
        let counts: Vec<_> = stream::iter(all).map(count).buffered(AT_ONCE).try_collect().await?;

        let (mut lines, mut flags, mut is_short) = (String::new(), Vec::new(), false);
        for (id, count) in counts {
            let stated = self.keys.iter().rfind(|it| it.0 == id).map(|it| it.1);
            let limit = stated.unwrap_or(network.key_limit(id, OnceTable::Payments));
            if limit < count * if stated.is_some() { 1 } else { SLACK } {
                lines += &format!("  cooperative {id} has used {count}, and may have {limit}\n");
                flags.push(format!("{id}={}", count * SLACK));
                is_short = true;
            } else {
                flags.extend(stated.map(|keys| format!("{id}={keys}")));
            }
        }
        ensure!(
            !is_short,
            "in format 3 each TxId, RtrId and UETR is a once-key for five days, and these limits are too low:\n\
             {lines}Raise them in the same amendment, with --keys {}",
            flags.join(",")
        );
        Ok(())
    }
}

/// Refuses a move that leaves a cooperative short. A limit that nobody has stated is an equal share of its shard's.
pub async fn check_move(
    session: &Session,
    arrivals: &BTreeSet<CooperativeId>,
    to: ShardId,
) -> Result<()> {
    let network = session.network();
    let residents = BTreeSet::from_iter(network.residents(to).iter().chain(arrivals).copied());
    let lowered =
        Vec::from_iter(iproduct!(&residents, OnceTable::ALL).filter_map(|(&id, table)| {
            let limit = network.membership(id)?.key_limit(table, residents.len());
            (limit < network.key_limit(id, table)).then_some((id, table, limit))
        }));
    if lowered.is_empty() {
        return Ok(());
    }
    let Some(keys) = session.auditor_credentials().ok().filter(|it| it.check(network).is_ok())
    else {
        warn(format!(
            "the move lowers limits of once-keys on shard {to}, and only the auditor's key can check that those suffice"
        ));
        return Ok(());
    };
    let client = &session.connect(keys)?;
    let lack = |(id, table, limit)| async move {
        let count = client.once_record(id, table, OnceName([0; 16]).line(0)).await?.count;
        let line = format!("  cooperative {id} has {count} of {table}, and could have {limit}\n");
        anyhow::Ok(if count * 100 > limit * MOST_PERCENT { line } else { String::new() })
    };
    let lines: String = stream::iter(lowered).map(lack).buffered(AT_ONCE).try_collect().await?;
    ensure!(
        lines.is_empty(),
        "the cooperatives of shard {to} share its once-keys, so the move would leave these too few:\n\
         {lines}State their limits first, with `amend limits COOP` and --keys or --payroll-keys"
    );
    Ok(())
}

fn parse_limit(text: &str) -> Result<(CooperativeId, u64), &'static str> {
    let parse =
        |(id, keys): (&str, &str)| Some((CooperativeId(id.parse().ok()?), keys.parse().ok()?));
    text.split_once('=')
        .and_then(parse)
        .ok_or("expected a cooperative and a number, such as 3=2000000")
}
