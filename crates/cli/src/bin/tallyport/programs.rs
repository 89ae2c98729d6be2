//! Which replicas run which program, by their own word.

use std::collections::BTreeMap;

use tallyport_client::health::ShardHealth;
use tallyport_protocol::{Network, Program, ReplicaId};

use crate::layout::count;

/// The replicas by what they run. Those that gave no answer are under `None`.
pub fn grouped(shards: &[ShardHealth]) -> BTreeMap<Option<&Program>, Vec<ReplicaId>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (id, status) in shards.iter().flat_map(|shard| &shard.replicas) {
        groups.entry(status.as_ref().map(|it| &it.program)).or_default().push(*id);
    }
    groups
}

pub fn names(replicas: &[ReplicaId]) -> String {
    Vec::from_iter(replicas.iter().map(ReplicaId::to_string)).join(" ")
}

/// The format in force, and a line for each program. The replicas of the commonest are only counted.
pub fn overview(network: &Network, shards: &[ShardHealth]) -> String {
    let mut groups =
        Vec::from_iter(grouped(shards).into_iter().filter_map(|(it, ids)| Some((it?, ids))));
    groups.sort_by_key(|(_, ids)| ids.len());
    let lines = groups.iter().rev().enumerate().map(|(rank, (program, ids))| {
        let named = if rank == 0 { String::new() } else { format!(": {}", names(ids)) };
        format!("\n  {} on {program}{named}", count(ids.len(), "replica"))
    });
    format!("Format {} is in force.{}", network.format(), String::from_iter(lines))
}
