//! `tallyport deploy probe`: how far each site is from here, and who speaks another version.

use std::{collections::BTreeMap, io, path::PathBuf, time::Duration};

use anyhow::Result;
use futures::{StreamExt, stream};
use serde_json::{Value, json};
use tallyport::folder::NetworkFolder;
use tallyport_net::tcp::probe;
use tallyport_protocol::{Network, Replica, Timing};

use crate::{
    answer::{Answer, Verdict, keyword},
    layout::{count, table},
};

/// A busy replica answers late, so each is asked this often, and its best answer counts.
const TRIES: usize = 5;

const PROBES_AT_ONCE: usize = 64;

#[derive(clap::Args)]
pub struct Args {
    /// Any folder that has joined the network; no key is needed
    #[arg(long)]
    dir: PathBuf,
}

pub async fn run(args: Args) -> Result<Answer> {
    let folder = NetworkFolder::open(&args.dir)?;
    folder.follow()?;
    let network = folder.network();
    let replicas = &network.manifest().replicas;
    let probes = stream::iter(replicas).map(|replica| best_round_trip(network, replica));
    let results: Vec<_> = probes.buffered(PROBES_AT_ONCE).collect().await;

    let (mut sites, mut troubles) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    for (replica, result) in replicas.iter().zip(results) {
        match result {
            Ok(round_trip) => sites.entry(&replica.site).or_default().push(round_trip),
            Err(error) => {
                troubles.push([replica.id.to_string(), replica.address.clone(), error.to_string()])
            }
        }
    }
    let sites =
        BTreeMap::from_iter(sites.into_iter().map(|(site, times)| (site, median_ms(times))));
    let round_trip_ms = sites.values().copied().max();

    let (verdict, word) = match troubles.is_empty() {
        true => (Verdict::Success, "Reachable"),
        false => (Verdict::Negative, "Impaired"),
    };
    let headline = format!(
        "{}  {} of {} answer in this program's version.",
        keyword(verdict, word),
        replicas.len() - troubles.len(),
        count(replicas.len(), "replica")
    );
    let trouble =
        |[replica, _, problem]: &[_; 3]| json!({ "replica": replica, "problem": problem });
    let json = json!({
        "round_trip_ms": round_trip_ms,
        "sites": sites,
        "troubles": Value::from_iter(troubles.iter().map(trouble)),
    });
    let rows =
        Vec::from_iter(sites.iter().map(|(site, ms)| [site.to_string(), format!("{ms} ms")]));
    Ok(Answer::new(verdict, headline, json)
        .paragraph(table("lr", &rows))
        .paragraph(table("lll", &troubles))
        .paragraph(round_trip_ms.and_then(|ms| advice(network, ms)).unwrap_or_default()))
}

async fn best_round_trip(network: &Network, replica: &Replica) -> io::Result<Duration> {
    let mut best = Duration::MAX;
    for _ in 0..TRIES {
        best = best.min(probe(network, replica.id).await?);
    }
    Ok(best)
}

fn median_ms(mut times: Vec<Duration>) -> u16 {
    times.sort_unstable();
    times[times.len() / 2].as_micros().div_ceil(1_000).try_into().unwrap_or(u16::MAX)
}

/// What to do if the manifest's timeouts are far too short for this round trip.
fn advice(network: &Network, round_trip_ms: u16) -> Option<String> {
    let fitting = Timing::for_round_trip(network.shards().len() as u16, round_trip_ms / 2);
    (fitting.leader_timeout_ms > network.timing().leader_timeout_ms).then(|| {
        format!(
            "The manifest's timing is for less than half of this round trip. Assemble it again with \
             --round-trip-ms {round_trip_ms}, join it, and restart."
        )
    })
}
