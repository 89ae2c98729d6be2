//! The ports that a local network listens on.

use std::{
    fs,
    io::ErrorKind,
    net::{Ipv4Addr, SocketAddr, UdpSocket},
    ops::Range,
};

use anyhow::{Context, Result, bail};
use rand::seq::IteratorRandom;
use tallyport_net::tcp::Port;
use tallyport_protocol::{Network, ReplicaId};

/// Ports are reserved in blocks of this many.
const BLOCK_PORTS: u16 = 32;

/// The ports to choose from. They end where the kernel's ports for outgoing connections usually
/// begin, or a replica that was down for a moment could find its port taken.
const USUAL: Range<u16> = 10_240..32_768;

/// Those to go on to if the kernel's begin lower. Other services are likelier to want them.
const SPARE: Range<u16> = 2_048..USUAL.start;

/// Consecutive free ports on the loopback, which no other `Ports` on this machine shares for as
/// long as this one lives.
///
/// The claim on a block is a UDP socket on its first port. That keeps other claimants out, leaves
/// the TCP ports to the replicas, and ends with its process however that dies.
#[derive(Debug)]
pub struct Ports {
    first: u16,
    _claims: Vec<UdpSocket>,
}

impl Ports {
    /// Finds and claims `count` ports below 32768, and if it can below those for outgoing connections.
    pub fn reserve(count: usize) -> Result<Self> {
        let find = |ports: Range<u16>| {
            let blocks = ports.start / BLOCK_PORTS..ports.end / BLOCK_PORTS;
            let start = blocks.clone().choose(&mut rand::rng())?;
            let mut blocks = (start..blocks.end).chain(blocks.start..start);
            blocks.find_map(|block| Self::claim(block * BLOCK_PORTS, count, ports.end))
        };
        let outgoing = first_outgoing().unwrap_or(USUAL.end);
        let below = |ports: Range<u16>| ports.start..ports.end.min(outgoing);
        [below(USUAL), below(SPARE), USUAL]
            .into_iter()
            .find_map(find)
            .with_context(|| format!("there are not {count} free ports in a row"))
    }

    fn claim(first: u16, count: usize, limit: u16) -> Option<Self> {
        let end = first.checked_add(count.try_into().ok()?).filter(|&end| end <= limit)?;
        let address = |port| SocketAddr::from((Ipv4Addr::LOCALHOST, port));
        let blocks = (first..end).step_by(BLOCK_PORTS.into());
        let claims = blocks.map(|port| UdpSocket::bind(address(port)).ok());
        let ports = Self { first, _claims: claims.collect::<Option<_>>()? };
        (first..end).all(|port| Port::check(&address(port).to_string()).is_ok()).then_some(ports)
    }

    /// The lowest of them.
    pub fn first(&self) -> u16 {
        self.first
    }
}

/// The lowest port that this kernel gives to outgoing connections.
fn first_outgoing() -> Option<u16> {
    let range = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    range.split_whitespace().next()?.parse().ok()
}

/// Checks that every replica could listen on its address.
pub fn check(network: &Network) -> Result<()> {
    check_some(network.manifest().replicas.iter().map(|it| (it.id, it.address.clone())))
}

/// Checks that these replicas could.
pub(crate) fn check_some(replicas: impl IntoIterator<Item = (ReplicaId, String)>) -> Result<()> {
    for (id, address) in replicas {
        match Port::check(&address) {
            Err(error) if error.kind() == ErrorKind::AddrInUse => {
                bail!("the port of replica {id}, {address}, is in use")
            }
            probed => probed.with_context(|| format!("replica {id} cannot listen on {address}"))?,
        }
    }
    Ok(())
}
