//! One key, two processes.
//!
//! The twin has a disk and a port of its own, in a copy of the manifest: addresses are not part of
//! the network id. A replica keeps one connection for each key and prefers the newest, so the twin
//! takes over a peer just by dialling it. The two speak to different peers, and so keep them.
//!
//! The first process tells the twin all that it hears from its own peers, down the twin's standard
//! input. So both know when their turn to lead has come, and each proposes a block of its own.

use std::{
    env, fs,
    io::{self, Write},
    mem,
    path::{Path, PathBuf},
    process::{self, Child, Command, Stdio},
    thread,
};

use anyhow::Result;
use borsh::BorshDeserializeBounded;
use futures::future::BoxFuture;
use tallyport::ports::Ports;
use tallyport_net::{Event, Peer};
use tallyport_protocol::{Network, ReplicaId, encode};
use tallyport_replica::{Folder, Parts, provision};
use tokio::sync::mpsc;

use super::Role;

/// Where, in a replica's folder, its twin's network folder is.
pub const FOLDER: &str = "twin";

/// How many events may wait on their way to a replica, or to its twin.
const EVENTS: usize = 1_024;

/// The second process. It ends with this value, or with the first process.
pub struct Twin {
    child: Child,
    _port: Ports,
}

impl Twin {
    pub fn start(path: &Path, first: &Folder, role: &Role) -> Result<Self> {
        let port = Ports::reserve(1)?;
        let folder = furnish(path, first, port.first())?;
        let only_for = role.twin_for.clone();
        let role = Role { only_for, twin_for: Vec::new(), ..role.clone() };
        let stand_in = role.stand_in(&env::current_exe()?);
        let mut command = Command::new(stand_in.program);
        command.args(stand_in.arguments).arg(folder);
        Ok(Self { child: command.stdin(Stdio::piped()).spawn()?, _port: port })
    }

    /// Copies to the twin what these parts hear from their shard, while the returned [`Tap`] is polled.
    pub fn confide<L>(&mut self, parts: &mut Parts<L>) -> Tap {
        let mut pipe = self.child.stdin.take().expect("it was piped");
        let (copies, mut waiting) = mpsc::channel::<Vec<u8>>(EVENTS);
        thread::spawn(move || {
            while waiting.blocking_recv().is_some_and(|copy| pipe.write_all(&copy).is_ok()) {}
        });
        let shard = parts.id.shard;
        let copy = move |event: &Event| match event {
            Event::Frame(Peer::Replica(from), frame) if from.shard == shard => {
                _ = copies.try_send(encode(&(from, &frame[..])));
            }
            _ => {}
        };
        tap(parts, copy).1
    }
}

/// Gives a twin's parts what the first process confides, and exits when that has gone.
pub fn overhear<L>(parts: &mut Parts<L>) -> Tap {
    let (heard, tap) = tap(parts, |_| {});
    thread::spawn(move || {
        let budget = &mut borsh::Budget::from_bytes(usize::MAX);
        while let Ok((from, frame)) =
            <(ReplicaId, Vec<u8>)>::deserialize_bounded_alloc(&mut io::stdin(), budget)
        {
            _ = heard.blocking_send(Event::Frame(Peer::Replica(from), frame.into()));
        }
        process::exit(1)
    });
    tap
}

/// Passes a replica's events on to it, and must be polled for as long as that runs.
pub type Tap = BoxFuture<'static, ()>;

/// Shows `look` each event on its way to the replica, and returns a way to add more.
fn tap<L>(
    parts: &mut Parts<L>,
    look: impl Fn(&Event) + Send + 'static,
) -> (mpsc::Sender<Event>, Tap) {
    let (heard, tapped) = mpsc::channel(EVENTS);
    let (mut events, sender) = (mem::replace(&mut parts.events, tapped.into()), heard.clone());
    let tap = async move {
        while let Some(event) = events.recv().await {
            look(&event);
            _ = sender.send(event).await;
        }
    };
    (heard, Box::pin(tap))
}

impl Drop for Twin {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

/// Makes the twin's replica folder afresh.
fn furnish(path: &Path, first: &Folder, port: u16) -> Result<PathBuf> {
    let network = path.join(FOLDER);
    _ = fs::remove_dir_all(&network);
    let folder = network.join("replicas").join(first.id.to_string());
    provision(&folder, &first.key)?;

    let mut manifest = first.network.manifest().clone();
    for replica in manifest.replicas.iter_mut().filter(|replica| replica.id == first.id) {
        replica.address = format!("127.0.0.1:{port}");
    }
    fs::write(network.join("network.toml"), Network::new(manifest)?.to_toml())?;
    let opening = path.join("../../opening.csv");
    if opening.exists() {
        fs::copy(opening, network.join("opening.csv"))?;
    }
    Ok(folder)
}
