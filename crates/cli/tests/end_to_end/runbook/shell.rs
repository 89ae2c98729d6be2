//! The operators' shell, which remembers what was typed, and tells it all after a failure.

use std::{env, fmt::Display, fs, path::Path, sync::Mutex, thread, time::Instant};

use serde_json::Value;

use crate::{
    deployment::TRIAL_FILE,
    harness::{BINARY, PATIENCE, Ran, Scratch},
};

/// Where everybody's commands run but the machines'.
pub const PARTIES: &str = "parties";

/// Only a hang outlasts it.
pub const PATIENT: &str = "--timeout 120";

pub struct Shell {
    pub scratch: Scratch,
    began: Instant,
    history: Mutex<Vec<String>>,
}

impl Shell {
    pub fn new() -> Self {
        Self { scratch: Scratch::new(), began: Instant::now(), history: Mutex::default() }
    }

    pub fn note(&self, line: impl Display) {
        let seconds = self.began.elapsed().as_secs_f32();
        self.history.lock().unwrap().push(format!("{seconds:6.1} {line}"));
    }

    /// Gives a place the new version, which is the [trial](tallyport_protocol::trial) one, or the old. That restarts nothing.
    ///
    /// The old one is today's, unless `RUNBOOK_OLD_PROGRAM` names an earlier release's for the machines.
    pub fn install(&self, place: &str, is_new: bool) {
        let file = self.scratch.path(&format!("{place}.trial"));
        if is_new {
            fs::write(file, "").unwrap()
        } else {
            _ = fs::remove_file(file)
        }
        if let Ok(old) = env::var("RUNBOOK_OLD_PROGRAM") {
            let (name, program) = if is_new { ("new", BINARY) } else { ("old", &*old) };
            self.run(&format!(
                "mkdir -p bin/{place}; cp -u {program:?} bin/{name}; cp -lf bin/{name} bin/{place}/tallyport"
            ));
        }
    }

    /// What makes a shell run the version that a place has.
    pub fn profile(&self, place: &str) -> String {
        let [trial, own] =
            [format!("{place}.trial"), format!("bin/{place}")].map(|it| self.scratch.path(&it));
        format!(
            "export {TRIAL_FILE}={trial:?} PATH={own:?}:{:?}:\"$PATH\"",
            Path::new(BINARY).parent().unwrap()
        )
    }

    /// Runs a line, which may fail. A machine's folder is `$DIR`.
    pub fn attempt(&self, place: &str, line: &str) -> Ran {
        let line = line.replace("$DIR", place);
        self.note(format_args!("    {place}$ {line}"));
        let ran = self.scratch.shell(&format!("set -e; {}; {line}", self.profile(place)));
        if ran.code != Some(0) {
            let said =
                Vec::from_iter(ran.stdout.split_whitespace().chain(ran.stderr.split_whitespace()));
            self.note(format_args!("      {:?}: {:.400}", ran.code, said.join(" ")));
        }
        Ran { command: line, ..ran }
    }

    #[track_caller]
    pub fn on(&self, place: &str, line: &str) -> Ran {
        self.attempt(place, line).exits(0)
    }

    #[track_caller]
    pub fn run(&self, line: &str) -> Ran {
        self.on(PARTIES, line)
    }

    #[track_caller]
    pub fn json(&self, line: &str) -> Value {
        self.run(&format!("{line} --json")).json()
    }

    /// Runs a line again for as long as it ends in a way after which the documents say to do so.
    pub fn repeat_while(&self, place: &str, line: &str, is_early: impl Fn(&Ran) -> bool) -> Ran {
        let began = Instant::now();
        loop {
            let ran = self.attempt(place, line);
            if !is_early(&ran) || began.elapsed() > PATIENCE {
                return ran;
            }
            thread::sleep(began.elapsed().min(PATIENCE / 60));
        }
    }
}

impl Drop for Shell {
    fn drop(&mut self) {
        let (name, history) = (
            thread::current().name().unwrap_or_default().to_owned(),
            self.history.lock().unwrap().join("\n"),
        );
        if !thread::panicking() {
            return println!("{name} passed:\n{history}");
        }
        let logs = self.scratch.shell("tail -n 4 *.log */logs/* | cut -c 1-400").stdout;
        println!("{logs}\n{name} FAILED after this:\n{history}");
        if let Ok(folder) = env::var("RUNBOOK_KEEP") {
            self.scratch.shell(&format!(
                "mkdir -p {folder:?} && cp -a --sparse=always . {folder:?}/{name}"
            ));
        }
    }
}
