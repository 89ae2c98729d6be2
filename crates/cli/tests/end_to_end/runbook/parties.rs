//! What cooperatives, the auditor and the agent do without the council, and everybody's backups.

use super::{
    shell::{PARTIES, PATIENT},
    step::Cooperative,
    world::World,
};
use crate::{
    gateway::caller::{Caller, Process},
    harness::Ran,
};

impl World {
    pub fn open_gateways(&mut self) {
        let (scratch, count) = (&self.shell.scratch, self.model.homes.len());
        for it in 0..count {
            let folder = format!("coop-{it}");
            let profile = format!("{} && exec 2>>{folder}.log", self.shell.profile(PARTIES));
            let flags = format!("--dir {folder} --as {it}");
            self.gateways.push(Process::start_after(scratch, &flags, &profile));
            self.back_up(&folder);
            self.tills.open(Caller::with(scratch, &folder, it as u32, "spend.token"), count);
        }
    }

    pub fn upgrade_parties(&mut self) {
        self.shell.install(PARTIES, true);
        self.gateways.iter_mut().for_each(Process::restart);
    }

    /// `cp` misses a file that is replaced while it runs. It is run again, unless no restore wants that file.
    pub fn back_up(&self, folder: &str) {
        let copy = format!("mkdir -p backups; rm -rf backups/{folder}; cp -a {folder} backups");
        let is_needless = |line: &str| line.contains("/data/") || line.contains("/archive/");
        let is_short = |ran: &Ran| !ran.stderr.lines().all(is_needless);
        let ran = self.shell.repeat_while(PARTIES, &copy, is_short);
        assert!(!is_short(&ran), "{ran:#?}");
    }

    pub fn back_up_everyone(&self) {
        self.model.machines_that_run(true).iter().for_each(|&it| self.back_up(&self.hosts[it]));
        (0..self.model.homes.len()).for_each(|it| self.back_up(&format!("coop-{it}")));
        self.back_up("auditor");
    }

    pub fn restore(&self, place: &str, folder: &str) {
        let restore = format!("tallyport deploy restore --dir {folder} --from backups/{folder}");
        self.shell.on(place, &format!("rm -r {folder}; {restore}"));
    }

    pub fn restore_auditor(&self) {
        self.restore(PARTIES, "auditor");
    }

    pub fn restore_cooperative(&mut self, it: Cooperative) {
        self.gateways.get_mut(it).map(Process::kill);
        self.restore(PARTIES, &format!("coop-{it}"));
        self.gateways.get_mut(it).map(Process::restart);
    }

    pub fn rekey(&self, it: Cooperative) {
        self.shell.run(&format!("tallyport amend --dir coop-{it} rekey {it} {PATIENT}"));
        self.back_up(&format!("coop-{it}"));
    }

    /// An account of its own for the step that is being taken.
    pub fn open_account(&self, it: Cooperative) -> String {
        let account = format!("{it}:{}", 100 + self.number);
        self.shell.run(&format!("tallyport account open {account} --dir coop-{it} {PATIENT}"));
        account
    }

    pub fn issue(&self, it: Cooperative) {
        let account =
            if it < self.gateways.len() { format!("{it}:3") } else { self.open_account(it) };
        self.shell.run("tallyport amend --dir agent show");
        for order in [format!("issue {account}=5.00"), format!("redeem {account}=2.00")] {
            let order = format!("{order} --key {}", self.shell.run("tallyport key").stdout.trim());
            let signed =
                self.shell.json(&format!("tallyport amend --dir agent {order} --sign-only"));
            let consent = &signed["consent"];
            self.shell.run(&format!(
                "tallyport amend --dir coop-{it} {order} --consent {consent} {PATIENT}"
            ));
        }
    }
}
