//! What must hold after any sequence. Its own last steps have passed an amendment and replaced a replica.

use std::{collections::BTreeMap, thread};

use serde_json::Value;

use super::{
    shell::{PARTIES, PATIENT},
    step::Cooperative,
    tills::Told,
    world::World,
};
use crate::harness::Ran;

impl World {
    pub fn check(&mut self) {
        self.number += 1;
        self.shell.note("The checks");
        self.look_at_the_console();
        self.check_status();
        self.tills.wait_for_commits();
        (0..self.model.homes.len()).for_each(|it| self.check_that_it_pays(it));
        self.check_payments();
        self.audit();
        self.check_stores();
        assert_eq!(
            self.shell.attempt(PARTIES, "grep -A 2 panicked *.log */logs/* || true").stdout,
            ""
        );
    }

    /// Every replica answers at the address that the council has given it.
    fn check_status(&self) {
        let is_whole = |ran: &Ran| {
            let votes =
                |it: usize| ran.json()["shards"][it]["voting"] == self.model.voters(it).len();
            ran.code == Some(0) && (0..self.model.shards.len()).all(votes)
        };
        let ran = self
            .shell
            .repeat_while(PARTIES, "tallyport status --dir auditor --json", |it| !is_whole(it));
        assert!(is_whole(&ran), "{ran:#?}");
    }

    fn check_stores(&self) {
        thread::scope(|scope| {
            for machine in self.model.machines_that_run(true) {
                scope.spawn(move || self.archive(machine, "verify"));
            }
        });
    }

    pub fn audit(&self) {
        self.shell.run(&format!("tallyport audit --dir auditor {PATIENT}")).says("Balanced");
    }

    /// The command pays a cooperative, which pays that back from its own folder.
    fn check_that_it_pays(&self, it: Cooperative) {
        let account = self.open_account(it);
        for (payer, from, to) in [(0, "0:3", &*account), (it, &account, "0:3")] {
            let pay = format!(
                "tallyport transfer --dir coop-{payer} --from {from}=1.00 --to {to}=1.00 {PATIENT}"
            );
            // A shard that gets no core for seconds counts as down.
            let is_early = |it: &Ran| it.code == Some(1) && it.stdout.contains("shard_unavailable");
            self.shell.repeat_while(PARTIES, &format!("{pay} --json"), is_early).exits(0);
        }
    }

    /// A payment that was confirmed has its two entries once, and any other has none.
    fn check_payments(&mut self) {
        let payments = self.tills.close();
        let mut legs = BTreeMap::<String, Vec<String>>::new();
        for entry in (0..self.gateways.len()).flat_map(|it| self.statement(it)) {
            let [reference, side, account] =
                ["reference", "side", "account"].map(|it| entry[it].as_str().unwrap());
            legs.entry(reference.to_owned()).or_default().push(format!("{side} {account}"));
        }
        for it in &payments {
            let mut found = legs.remove(&it.key).unwrap_or_default();
            found.sort();
            let both = [format!("credit {}:2", it.payee), format!("debit {}:1", it.payer)];
            let wanted = if matches!(it.told, Told::Committed(_)) { &both[..] } else { &[] };
            assert_eq!(found, wanted, "{it:?}");
        }
        let count = |told: Told| payments.iter().filter(|it| it.told == told).count();
        let (all, aborted, undone) = (payments.len(), count(Told::Aborted), count(Told::Undone));
        self.shell
            .note(format_args!("Of {all} payments, {aborted} were aborted and {undone} undone"));
    }

    /// All of a cooperative's entries that were not pruned.
    fn statement(&self, it: Cooperative) -> Vec<Value> {
        let mut after = 0;
        loop {
            let line = format!(
                "tallyport statement {it} --dir coop-{it} --after {after} --limit 100000 {PATIENT} --json"
            );
            let ran = self.shell.attempt(PARTIES, &line);
            match ran.json()["resume_after"].as_u64() {
                Some(kept) if self.has_pruned && kept > after => after = kept,
                _ => return ran.exits(0).json()["entries"].as_array().unwrap().clone(),
            }
        }
    }
}
