//! One gateway's process, and its disk.
//!
//! ```text
//! ROOT/NAME.log                       what it says, which stays after the run
//! ROOT/NAME/network.toml              the manifest
//! ROOT/NAME/cooperatives/COOP.key     the only keys that it has
//! ROOT/NAME/gateways/COOP/            a cooperative's token, and all that is written for it
//! ```

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    fs::{self, File},
    net::{IpAddr, SocketAddr},
    path::{Path, PathBuf},
    process::{Child, Stdio},
};

use anyhow::{Context, Result};
use procfs::process::Process;
use rustix::process::Pid;

use super::door::Address;
use crate::run::{
    build::{MANIFEST, Subject},
    tether,
};

/// That of the replicas, so that neither has the better of the other, and both yield to the load.
const NICENESS: i32 = 10;

/// What the gateways on this machine have in common.
pub struct Launcher<'a> {
    pub subject: &'a Subject,
    /// The folder for their folders.
    pub root: PathBuf,
    /// Where they listen.
    pub ip: IpAddr,
}

impl Launcher<'_> {
    /// Where a cooperative's gateway will be found, on any machine.
    ///
    /// Players never talk to each other, yet each carries proposals to the others' gateways. So a
    /// token is derived from its cooperative's key, which they all have.
    pub fn address(&self, cooperative: u32, host: &str, port: u16) -> Result<Address> {
        let path = self.subject.path.join(key_file(cooperative));
        let key = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let token = hex::encode(blake3::derive_key("tallyport-lab 2027 gateway token", &key));
        Ok(Address { authority: format!("{host}:{port}"), token })
    }

    /// Starts one gateway for these cooperatives, with an empty disk.
    pub fn launch(&self, name: &str, cooperatives: &[u32], port: u16) -> Result<Gateway> {
        let folder = self.root.join(name);
        let address = |&it| Ok((it, self.address(it, "127.0.0.1", port)?));
        let gateway = Gateway {
            addresses: cooperatives.iter().map(address).collect::<Result<_>>()?,
            listen: SocketAddr::new(self.ip, port),
            binary: self.subject.build.tallyport(),
            network: self.subject.path.clone(),
            log: folder.with_extension("log"),
            folder,
            child: RefCell::default(),
            earlier_ticks: Cell::default(),
        };
        _ = fs::remove_file(&gateway.log);
        gateway.wipe()?;
        gateway.start().map(|()| gateway)
    }
}

/// A gateway, which may be stopped. When this is dropped its process and its disk are gone.
pub struct Gateway {
    /// Where this machine reaches each of its cooperatives.
    pub addresses: BTreeMap<u32, Address>,
    listen: SocketAddr,
    binary: PathBuf,
    network: PathBuf,
    folder: PathBuf,
    log: PathBuf,
    child: RefCell<Option<Child>>,
    /// The CPU time of the processes that it has had before.
    earlier_ticks: Cell<u64>,
}

impl Gateway {
    /// Starts it on the disk that it has.
    pub fn start(&self) -> Result<()> {
        let log = File::options().create(true).append(true).open(&self.log)?;
        let mut command = tether::command(&self.binary, NICENESS)?;
        command.args(["gateway", "--plain-http", "--as", &self.cooperatives()]);
        command.args(["--listen", &self.listen.to_string(), "--dir"]).arg(&self.folder);
        self.child.replace(Some(command.stdout(Stdio::null()).stderr(log).spawn()?));
        Ok(())
    }

    /// Its process, unless that has ended.
    pub fn live_process(&self) -> Option<Pid> {
        let mut child = self.child.borrow_mut();
        let child = child.as_mut()?;
        matches!(child.try_wait(), Ok(None)).then(|| Pid::from_child(child))
    }

    /// Sends it SIGKILL, and does not wait.
    pub fn signal_kill(&self) {
        self.child.borrow_mut().iter_mut().for_each(|child| _ = child.kill());
    }

    /// Kills it, and waits until it is gone.
    pub fn kill(&self) {
        self.earlier_ticks.set(self.cpu_ticks());
        self.signal_kill();
        self.child.take().into_iter().for_each(|mut child| _ = child.wait());
    }

    /// Gives a gateway that is stopped a new disk, with only what an operator would put there.
    pub fn wipe(&self) -> Result<()> {
        let furnish = || {
            if self.folder.exists() {
                fs::remove_dir_all(&self.folder)?;
            }
            fs::create_dir_all(self.folder.join("cooperatives"))?;
            let copy = |file: &Path| fs::copy(self.network.join(file), self.folder.join(file));
            for (&cooperative, Address { token, .. }) in &self.addresses {
                let own = self.folder.join(format!("gateways/{cooperative}"));
                copy(&key_file(cooperative))?;
                fs::create_dir_all(&own)?;
                fs::write(own.join("spend.token"), token)?;
            }
            copy(Path::new(MANIFEST)).map(drop)
        };
        furnish().with_context(|| format!("cannot write {}", self.folder.display()))
    }

    /// How it ended, if it has by itself.
    pub fn exit(&self) -> Option<String> {
        let status = self.child.borrow_mut().as_mut()?.try_wait().ok()??;
        let log = fs::read_to_string(&self.log).unwrap_or_default();
        let (cooperative, last_words) =
            (self.cooperatives(), log.lines().last().unwrap_or_default());
        Some(format!("the gateway of cooperative {cooperative} ended with {status}: {last_words}"))
    }

    /// With commas between them.
    fn cooperatives(&self) -> String {
        Vec::from_iter(self.addresses.keys().map(u32::to_string)).join(",")
    }

    pub fn port(&self) -> u16 {
        self.listen.port()
    }

    pub fn process(&self) -> Option<Process> {
        Process::new(self.child.borrow().as_ref()?.id().try_into().ok()?).ok()
    }

    /// The CPU time of all the processes that it has had.
    pub fn cpu_ticks(&self) -> u64 {
        let stat = self.process().and_then(|process| process.stat().ok());
        self.earlier_ticks.get() + stat.map_or(0, |stat| stat.utime + stat.stime)
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        self.kill();
        _ = fs::remove_dir_all(&self.folder);
    }
}

fn key_file(cooperative: u32) -> PathBuf {
    format!("cooperatives/{cooperative}.key").into()
}
