//! Eight machines in four sites, each an address on the loopback and a folder, set up by running the
//! commands of `docs/deploying.md`.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    path::PathBuf,
    process::Child,
};

use rustix::process::{Pid, Signal, kill_process};
use tallyport::{folder::NetworkFolder, local::LocalNetwork};
use tallyport_protocol::REPLICAS;

use crate::{
    harness::{BINARY, Ran, Scratch, Turn, eventually},
    quick_start::matches,
};

const GUIDE: &str = include_str!("../../../../docs/deploying.md");
const UNIT: &str = include_str!("../../../../deploy/tallyport.service");

/// The guide's name for a machine's folder. Here each is named for its host.
const FOLDER: &str = "/var/lib/tallyport";

/// Names the file whose presence makes a test's program the [trial](tallyport_protocol::trial) version.
pub const TRIAL_FILE: &str = "TALLYPORT_TRIAL_FILE";
/// A machine that is not in the plan.
pub const NEW_HOST: &str = "127.0.1.9";

pub struct Deployment {
    pub scratch: Scratch,
    pub hosts: Vec<String>,
    supervisors: BTreeMap<String, Child>,
    turn: Option<Turn>,
}

impl Deployment {
    /// Follows the guide from its start, and stops at the section with this heading.
    pub fn before(heading: &str) -> Self {
        let (scratch, mut hosts) = (Scratch::new(), Vec::new());
        let mut list = blocks(GUIDE, "csv").next().unwrap().trim().lines();
        let mut machines = list.next().unwrap().to_owned();
        for (number, line) in (1..).zip(list) {
            hosts.push(format!("127.0.1.{number}"));
            machines += &format!("\n127.0.1.{number},{}", line.split_once(',').unwrap().1);
        }
        fs::write(scratch.path("machines.csv"), machines + "\n").unwrap();
        let mut deployment = Self { scratch, hosts, supervisors: BTreeMap::new(), turn: None };
        deployment.follow(GUIDE.split_once(heading).unwrap().0);
        deployment
    }

    /// Follows the section of the guide that has this heading.
    pub fn section(&mut self, heading: &str) {
        self.follow(GUIDE.split_once(heading).unwrap().1.split("\n## ").next().unwrap());
    }

    /// Runs the commands in a text.
    pub fn follow(&mut self, text: &str) {
        for block in blocks(text, "console") {
            let mut lines = block.trim().lines().peekable();
            while let Some(line) = lines.next() {
                let shown = std::iter::from_fn(|| lines.next_if(|line| !line.contains("$ ")));
                let shown = Vec::from_iter(shown).join("\n");
                let (place, command) = line.split_once("$ ").unwrap();
                let hosts = match place {
                    "each machine" => self.hosts.clone(),
                    "each seat" => self.hosts[..REPLICAS].to_vec(),
                    "new machine" => vec![NEW_HOST.to_owned()],
                    _ => self.hosts[..1].to_vec(),
                };
                for (index, host) in hosts.iter().enumerate() {
                    let command = command.replace("$INDEX", &index.to_string());
                    self.step(host, &command.replace("$SITE", &self.site(host)), &shown);
                }
            }
        }
    }

    fn site(&self, host: &str) -> String {
        let machines = fs::read_to_string(self.scratch.path("machines.csv")).unwrap();
        let line = machines.lines().find_map(|it| it.strip_prefix(host)?.strip_prefix(','));
        line.and_then(|it| it.split(',').next()).unwrap_or_default().to_owned()
    }

    fn step(&mut self, host: &str, command: &str, shown: &str) {
        match command.strip_prefix("systemctl ") {
            Some("stop tallyport") => self.stop(host),
            Some("start tallyport" | "enable --now tallyport") => self.start(host),
            _ => {
                // Five replicas of a shard suffice for a transfer, so the others may still be starting.
                if command.contains("deploy probe") {
                    self.wait_until_all_vote();
                    for said in self.hosts.iter().map(|host| self.said(host)) {
                        assert!(!said.contains("again in"), "a replica has crashed: {said}");
                    }
                }
                let command = command.replace("7400", &self.scratch.port().to_string());
                let command = command.replace("7420", &(self.scratch.port() + 20).to_string());
                let ran = self.on(host, &command).exits(0);
                assert!(matches(shown, &ran.stdout), "the guide shows\n{shown}\nbut {ran:#?}");
            }
        }
    }

    /// Runs a line of shell as if on this machine.
    pub fn on(&self, host: &str, line: &str) -> Ran {
        let line = line.replace(FOLDER, host).replace("$HOST", host);
        self.scratch.shell(&format!("export {TRIAL_FILE}={:?}; {line}", self.trial_file(host)))
    }

    /// That machine's [`TRIAL_FILE`].
    pub fn trial_file(&self, host: &str) -> PathBuf {
        self.scratch.path(&format!("{host}.trial"))
    }

    /// Does what the unit says.
    pub fn start(&mut self, host: &str) {
        self.turn.get_or_insert_with(Turn::wait);
        let start = UNIT.lines().find_map(|line| line.strip_prefix("ExecStart=")).unwrap();
        let arguments = start.strip_prefix("/usr/local/bin/tallyport").unwrap();
        let log = File::create(self.scratch.path(&format!("{host}.log"))).unwrap();
        let mut command = self.scratch.command(&arguments.replace(FOLDER, host));
        command.env(TRIAL_FILE, self.trial_file(host));
        let child = command.stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap();
        self.supervisors.insert(host.to_owned(), child);
        eventually("the supervisor has started", || self.said(host).contains('\n'));
        assert!(self.said(host).starts_with("Started"), "{}", self.said(host));
    }

    pub fn stop(&mut self, host: &str) {
        let mut child = self.supervisors.remove(host).unwrap();
        _ = kill_process(Pid::from_child(&child), Signal::TERM);
        child.wait().unwrap();
    }

    /// All that a machine's supervisor has printed.
    pub fn said(&self, host: &str) -> String {
        fs::read_to_string(self.scratch.path(&format!("{host}.log"))).unwrap()
    }

    pub fn replicas(&self, host: &str) -> LocalNetwork {
        let folder = NetworkFolder::open(&self.scratch.path(host)).unwrap();
        LocalNetwork::attach(BINARY.as_ref(), &folder)
    }

    pub fn wait_until_all_vote(&self) {
        eventually("every replica votes", || {
            self.scratch.run("status --dir auditor").stdout.contains("14 of 14 replicas voting")
        });
    }
}

impl Drop for Deployment {
    fn drop(&mut self) {
        Vec::from_iter(self.supervisors.keys().cloned()).iter().for_each(|host| self.stop(host));
    }
}

fn blocks<'a>(text: &'a str, language: &'a str) -> impl Iterator<Item = &'a str> {
    text.split("```").skip(1).step_by(2).filter_map(move |block| block.strip_prefix(language))
}
