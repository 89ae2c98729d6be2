//! Which machine runs which replica.
//!
//! No machine holds two replicas of a shard and no site more than f, so a shard outlives any two
//! machines or any one site. A new plan also has the widest [spread](super::spread).

use std::{
    collections::{BTreeMap, BTreeSet},
    net::{Ipv4Addr, Ipv6Addr},
};

use anyhow::{Context, Result, ensure};
use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};
use tallyport_protocol::{FAULTS, ReplicaId, ShardId};

use super::{Machine, spread::Map};

/// A replica's place.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Seat {
    /// Which replica.
    pub id: ReplicaId,
    /// `HOST:PORT`.
    pub address: String,
    /// Its machine's site.
    pub site: String,
}

impl Seat {
    /// Its machine.
    pub fn host(&self) -> &str {
        self.address.rsplit_once(':').map_or(&self.address, |(host, _)| host)
    }
}

/// Seats every replica, in order. Each machine's listen on consecutive ports from `first_port`.
pub fn place(machines: &[Machine], shards: u16, first_port: u16) -> Result<Vec<Seat>> {
    let map = Map::of(machines)?;
    let (mut loads, mut seats) = (vec![0; machines.len()], Vec::new());
    for (shard, hand) in (0..shards).map(ShardId).zip(map.deal(shards.into())) {
        for (id, place) in shard.replicas().zip(hand) {
            let (host, site) = (&machines[place].host, map.site_of(place).to_owned());
            let port = first_port.checked_add(loads[place]).filter(|_| first_port > 0);
            let port =
                port.with_context(|| format!("{host} has no room from port {first_port}"))?;
            loads[place] += 1;
            seats.push(Seat { id, address: format!("{host}:{port}"), site });
        }
    }
    Ok(seats)
}

/// Checks seats that may have been edited by hand.
pub fn check(seats: &[Seat]) -> Result<()> {
    let (mut addresses, mut sites) = (BTreeSet::new(), BTreeMap::new());
    let (mut on_machine, mut in_site) = (BTreeSet::new(), BTreeMap::<_, usize>::new());
    for seat @ Seat { id: ReplicaId { shard, .. }, address, site } in seats {
        let host = seat.host();
        let port = &address[host.len()..];
        let is_plain = is_canonical(host) && port.bytes().skip(1).all(|it| it.is_ascii_digit());
        ensure!(
            is_plain,
            "{address:?} needs a host in lower case, or an IP address at its shortest"
        );
        let is_shown = |letter: char| letter.is_alphanumeric() || matches!(letter, ' '..='~');
        ensure!(site.chars().all(is_shown), "site {site:?} has a character that does not show");
        ensure!(addresses.insert(address), "two replicas have the address {address}");
        ensure!(*sites.entry(host).or_insert(site) == site, "{host} is in two sites");
        ensure!(on_machine.insert((shard, host)), "{host} holds two replicas of shard {shard}");
        let count = in_site.entry((shard, site)).or_default();
        *count += 1;
        ensure!(*count <= FAULTS, "site {site} holds more than {FAULTS} replicas of shard {shard}");
    }
    Ok(())
}

/// Whether this is the one way to write a host. A machine makes keys only for the seats that have
/// exactly its name, so a seat under another spelling would look like its own, and be anybody's.
pub(super) fn is_canonical(host: &str) -> bool {
    if let Some(inner) = host.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')) {
        return inner
            .parse::<Ipv6Addr>()
            .is_ok_and(|it| it.to_canonical().to_string() == inner && inner.contains(':'));
    }
    let is_label = |label: &str| {
        let is_usual = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_');
        !label.is_empty() && label.bytes().all(is_usual)
    };
    // A resolver takes `127.1` and `0x7f.1` for addresses too.
    let is_number = |label: &str| label.starts_with("0x") || label.parse::<u64>().is_ok();
    if host.split('.').all(is_number) {
        host.parse::<Ipv4Addr>().is_ok()
    } else {
        host.split('.').all(is_label)
    }
}
