//! Whether each cooperative's ISO 20022 traffic fits its limit of once-keys, which begins to apply with format 3.

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use tallyport_gateway::count_iso_keys;
use tallyport_protocol::{Change, CooperativeId, OnceTable};

use crate::{answer::note, session::Session};

/// How many cooperatives are counted at once.
const AT_ONCE: usize = 8;

/// A limit that nobody has stated must be this many times the count, since the next five days may be busier.
const SLACK: u64 = 2;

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

fn parse_limit(text: &str) -> Result<(CooperativeId, u64), &'static str> {
    let parse =
        |(id, keys): (&str, &str)| Some((CooperativeId(id.parse().ok()?), keys.parse().ok()?));
    text.split_once('=')
        .and_then(parse)
        .ok_or("expected a cooperative and a number, such as 3=2000000")
}
