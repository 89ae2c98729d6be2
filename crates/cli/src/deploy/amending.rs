//! What a council's members ask of an amendment, beyond what the shards do.
//!
//! Addresses, sites and the first timing are no part of the network id, so the shards cannot judge by them.

use std::iter::repeat;

use anyhow::{Result, bail, ensure};
use tallyport_protocol::{Manifest, Network, REPLICAS};

use super::{Plan, Survival, timing};

/// Refuses an amendment after which two replicas share an address, a shard survives less, or outcomes could be late.
pub fn check_amendment(before: &Network, after: &Network) -> Result<()> {
    let entries = || after.manifest().replicas.iter().chain(after.bylaws().learners.values());
    for moved in entries().filter(|it| before.last_entry_of(&it.key) != Some(it)) {
        // A learner may take the place of a holder that is gone.
        if let Some(other) = entries().find(|it| it.address == moved.address && it.id != moved.id) {
            bail!("{} is the address of replica {}", moved.address, other.id);
        }
    }
    for places in [|it: &Network| it.manifest().clone(), with_learners_seated] {
        let [was, is] = [before, after].map(|it| Plan::of(&places(it)).replicas);
        // An added shard is held against the whole network.
        for (was, is) in was.chunks(REPLICAS).chain(repeat(&was[..])).zip(is.chunks(REPLICAS)) {
            let (shard, [was, is]) = (is[0].id.shard, [was, is].map(|it| Survival::of(it, &[])));
            for (kind, was, is) in
                [("machine", was.machines, is.machines), ("site", was.sites, is.sites)]
            {
                ensure!(
                    was == 0 || is > 0,
                    "it puts three of shard {shard}'s replicas in one {kind}, whose loss would stop the shard"
                );
            }
        }
    }
    let changes =
        if before.timing() == after.timing() { Vec::new() } else { timing::remedies(after) };
    ensure!(
        changes.is_empty(),
        "that timing cannot keep the promise of an outcome in time: change {}",
        changes.join(", and ")
    );
    Ok(())
}

fn with_learners_seated(network: &Network) -> Manifest {
    let mut manifest = network.manifest().clone();
    for holder in manifest.replicas.iter_mut() {
        *holder = network.learner(holder.id).unwrap_or(holder).clone();
    }
    manifest
}
