//! Telling manifests apart: another party's from one's own, and a later one from the last.

use std::{collections::BTreeSet, fmt};

use serde::Serialize;
use tallyport_protocol::{Digest, Domain, Network, Timing};

use super::{Plan, rules};

const MANIFEST: Domain = Domain::new("tallyport manifest");

/// The one value that parties compare. It covers the whole manifest: the network id, and also the
/// addresses, sites, timing and resumes, which may change under one id. Amendments prove themselves, and are left out.
pub fn fingerprint(network: &Network) -> Digest {
    MANIFEST.hash(&network.at_genesis().to_toml())
}

/// A value that two manifests do not share.
#[derive(Debug, Serialize)]
pub struct Change {
    /// Which value.
    pub what: String,
    /// What it is in the first.
    pub from: String,
    /// What it is in the second.
    pub to: String,
}

impl Change {
    /// All that differs between two manifests that have one id.
    pub fn all(old: &Network, new: &Network) -> Vec<Self> {
        let timing = Self::of_settings(old.timing(), new.timing());
        Self::of_seats(old, new).chain(timing).collect()
    }

    /// The addresses and sites that differ.
    pub(super) fn of_seats(old: &Network, new: &Network) -> impl Iterator<Item = Self> {
        let pairs = old.manifest().replicas.iter().zip(&new.manifest().replicas);
        let moves = pairs.flat_map(|(old, new)| {
            [("address", &old.address, &new.address), ("site", &old.site, &new.site)]
                .map(|(name, from, to)| Self::of(format!("replica {}'s {name}", old.id), from, to))
        });
        moves.flatten()
    }

    /// All that was edited by hand, within what `join` accepts: from what the commands write, to what
    /// the manifest has.
    pub fn by_hand(network: &Network) -> Vec<Self> {
        let (plan, timing) = (Plan::of(network.manifest()), network.timing());
        let usual = Timing::for_round_trip(plan.shards(), timing.round_trip_ms as u16);
        let homes = network.shards().cycle().zip(&plan.cooperatives).enumerate();
        let moved = homes.filter_map(|(number, (from, to))| {
            Self::of(format!("cooperative {number}'s shard"), &from.to_string(), &to.to_string())
        });
        let rules = Self::of_settings(&rules::usual(&plan), &plan.rules);
        moved.chain(rules).chain(Self::of_settings(&usual, timing)).collect()
    }

    /// All that differs between two timings, or two sets of rules.
    pub(super) fn of_settings<T: Serialize>(old: &T, new: &T) -> Vec<Self> {
        let [old, new] = [old, new].map(|it| toml::Table::try_from(it).expect("it is a table"));
        let value = |table: &toml::Table, name: &String| {
            table.get(name).map_or("unset".to_owned(), ToString::to_string)
        };
        let names = BTreeSet::from_iter(old.keys().chain(new.keys())).into_iter();
        names.filter_map(|it| Self::of(it.clone(), &value(&old, it), &value(&new, it))).collect()
    }

    fn of(what: String, from: &str, to: &str) -> Option<Self> {
        (from != to).then(|| Self { what, from: from.to_owned(), to: to.to_owned() })
    }
}

impl fmt::Display for Change {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} from {} to {}", self.what, self.from, self.to)
    }
}
