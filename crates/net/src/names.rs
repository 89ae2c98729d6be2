//! The one resolver, which turns every host's name into addresses.
//!
//! It asks the system's C library, so a name means what it does to every other program of the machine. Such a
//! lookup can take half a minute and cannot be cancelled. So:
//!
//! - Each lookup has a thread of its own, and never one that the disk's work needs.
//! - A host has one lookup at a time, which all callers share, and which outlives a caller who gives up.
//! - The last good answer serves while a newer lookup is slow, or has failed.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    net::{SocketAddr, ToSocketAddrs},
    thread,
    time::{Duration, Instant},
};

use futures::executor::block_on;
use parking_lot::Mutex;
use tokio::{sync::watch, task::unconstrained, time::timeout};

/// How long the outcome of a lookup serves before the name is looked up again.
const FRESH_FOR: Duration = Duration::from_secs(1);

/// How long a lookup is waited for, if there is an earlier answer.
const SLOW_AFTER: Duration = Duration::from_millis(100);

/// Only manifests and operators' settings name hosts, so nothing is ever removed.
static HOSTS: Mutex<BTreeMap<String, watch::Sender<Host>>> = Mutex::new(BTreeMap::new());

struct Host {
    /// The last good answer, or else why there is none.
    answer: Result<Vec<SocketAddr>, String>,
    lookup: Lookup,
}

#[derive(Clone, Copy)]
enum Lookup {
    Began(Instant),
    Ended(Instant),
}

impl Host {
    fn has_ended(&self) -> bool {
        matches!(self.lookup, Lookup::Ended(_))
    }

    fn at(&self, port: u16) -> io::Result<Vec<SocketAddr>> {
        let mut addresses = self.answer.clone().map_err(io::Error::other)?;
        addresses.iter_mut().for_each(|address| address.set_port(port));
        Ok(addresses)
    }
}

/// All addresses of `HOST:PORT`, in the order in which to try them.
pub async fn resolve(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(literal) = address.parse() {
        return Ok(vec![literal]);
    }
    let (mut host, port) = ask(address)?;
    let patience = match *host.borrow() {
        Host { answer: Ok(_), lookup: Lookup::Began(at) } => {
            SLOW_AFTER.saturating_sub(at.elapsed())
        }
        _ => Duration::MAX,
    };
    _ = timeout(patience, host.wait_for(Host::has_ended)).await;
    host.borrow().at(port)
}

/// The same, for a caller that may block its thread.
pub fn resolve_blocking(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(literal) = address.parse() {
        return Ok(vec![literal]);
    }
    let (mut host, port) = ask(address)?;
    _ = block_on(unconstrained(host.wait_for(|it| it.answer.is_ok() || it.has_ended())));
    host.borrow().at(port)
}

/// Starts a lookup, unless one is under way or has just ended.
fn ask(address: &str) -> io::Result<(watch::Receiver<Host>, u16)> {
    let split = address.rsplit_once(':').and_then(|(name, port)| Some((name, port.parse().ok()?)));
    let (name, port) = split.ok_or_else(|| io::Error::other("an address is HOST:PORT"))?;
    let mut hosts = HOSTS.lock();
    let lookup = Lookup::Began(Instant::now());
    if let Some(host) = hosts.get(name) {
        if matches!(host.borrow().lookup, Lookup::Ended(at) if at.elapsed() >= FRESH_FOR) {
            host.send_modify(|host| host.lookup = lookup);
            start(name, host);
        }
        return Ok((host.subscribe(), port));
    }
    let (host, receiver) = watch::channel(Host { answer: Err(String::new()), lookup });
    start(name, &host);
    hosts.insert(name.to_owned(), host);
    Ok((receiver, port))
}

fn start(name: &str, host: &watch::Sender<Host>) {
    let asked = (name.to_owned(), host.clone());
    let look_up = move || end(&asked.0, &asked.1, (&*asked.0, 0).to_socket_addrs().map(distinct));
    if let Err(error) = thread::Builder::new().name("lookup".to_owned()).spawn(look_up) {
        end(name, host, Err(error));
    }
}

fn end(name: &str, host: &watch::Sender<Host>, found: io::Result<Vec<SocketAddr>>) {
    host.send_modify(|host| {
        host.lookup = Lookup::Ended(Instant::now());
        if found.is_ok() || host.answer.is_err() {
            host.answer = found.map_err(|why| format!("the name {name} does not resolve: {why}"));
        }
    });
}

/// `/etc/hosts` may give a name the same address twice.
fn distinct(found: impl Iterator<Item = SocketAddr>) -> Vec<SocketAddr> {
    let mut seen = BTreeSet::new();
    found.filter(|&address| seen.insert(address)).collect()
}
