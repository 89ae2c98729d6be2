//! The council of a run. It changes the network by `tallyport amend`, as an operator would.
//!
//! The two newcomers of the `amendments` schedule are outside the trace, so it checks their accounts itself, and the checker sees the rest.

use std::{collections::VecDeque, path::Path, process::Command, time::Duration};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tallyport_protocol::REPLICAS;
use tokio::{
    task::spawn_blocking,
    time::{sleep, sleep_until},
};

use super::{census, clock::RunClock, meter::Meter, stage::Stage};
use crate::{
    balances::Balance,
    check::{Kind, Verdict},
    size::Size,
};

/// So many shards have all their replicas replaced.
const RENEWED_SHARDS: u16 = 4;

const TENDING_PAUSE: Duration = Duration::from_millis(50);

/// What is issued to the first newcomer in each round, and what it then pays the second, in minor units.
const ISSUED: u64 = 500;
const PAID: u64 = 200;

/// One of its commands: a line of `amendments.jsonl`.
#[derive(Serialize)]
pub struct Act {
    command: String,
    from_us: u64,
    until_us: u64,
}

/// What it reads of a command's answer.
#[derive(Deserialize)]
struct Answer {
    /// Those that `amend plan` proposes. They run next.
    #[serde(default)]
    commands: Vec<String>,
}

pub struct Council<'a> {
    pub stage: &'a Stage,
    pub binary: &'a Path,
    pub size: Size,
    /// The arguments of each `tallyport amend`. Without any, it follows the `amendments` schedule.
    pub agenda: &'a [String],
    pub meter: &'a Meter<'a>,
}

impl Council<'_> {
    /// Plays its rounds, and starts the new replicas.
    pub async fn sit(&self, clock: RunClock, duration_us: u64) -> Result<Vec<Act>> {
        let tending = async {
            loop {
                self.stage.replicas.tend_successors()?;
                self.stage.replicas.start_added()?;
                sleep(TENDING_PAUSE).await;
            }
        };
        let sitting = async {
            let mut acts = Vec::new();
            for (at_us, commands) in self.rounds(duration_us) {
                sleep_until(clock.instant(at_us)).await;
                let mut commands = VecDeque::from(commands);
                while let Some(command) = commands.pop_front() {
                    // A replica that retires takes its figures with it.
                    census::pids(self.stage.folder().path())
                        .into_iter()
                        .for_each(|it| self.meter.look_at(it));
                    let from_us = clock.now_us();
                    let answer = self.run(&command).await;
                    let Answer { commands: planned } =
                        answer.with_context(|| format!("`tallyport {command}`"))?;
                    planned.iter().rev().for_each(|it| commands.push_front(format!("amend {it}")));
                    // The auditor has no link meanwhile, and every address that it knows may go.
                    self.stage.folder().reread_amendments()?;
                    acts.push(Act { command, from_us, until_us: clock.now_us() });
                }
            }
            Ok(acts)
        };
        tokio::select! {
            failed = tending => failed,
            acts = sitting => acts,
        }
    }

    /// Each round's time and its commands. An agenda begins a fifth of the way in, and the schedule has a round for each seat.
    fn rounds(&self, duration_us: u64) -> Vec<(u64, Vec<String>)> {
        let seats = REPLICAS as u64;
        match self.agenda {
            [] => (0..seats).map(|it| (duration_us * it / seats, self.round(it))).collect(),
            agenda => vec![(
                duration_us / 5,
                agenda.iter().map(|it| format!("amend {}", it.replace(',', " "))).collect(),
            )],
        }
    }

    fn round(&self, round: u64) -> Vec<String> {
        let (payer, payee) = (self.size.cooperatives, self.size.cooperatives + 1);
        let joining =
            |number| ["amend admit-cooperative".to_owned(), format!("account open {number}:0")];
        let mut commands = match round {
            0 => [payer, payee].into_iter().flat_map(joining).collect(),
            1 | 4 => vec![format!("amend replace-key {payer}")],
            2 => vec![format!("amend replace-key {payee}")],
            3 => vec!["amend agent".to_owned()],
            _ => Vec::new(),
        };
        let seats =
            (0..self.size.shards.min(RENEWED_SHARDS)).map(|shard| format!(" {shard}-{round}"));
        let [issued, paid] =
            [ISSUED, PAID].map(|it| tallyport_protocol::Exponent::default().show(it));
        commands.extend([
            format!("amend replace-replica{}", String::from_iter(seats)),
            format!("amend issue {payer}:0={issued}"),
            format!("transfer --from {payer}:0={paid} --to {payee}:0={paid}"),
        ]);
        commands
    }

    async fn run(&self, arguments: &str) -> Result<Answer> {
        let mut command = Command::new(self.binary);
        command
            .args(arguments.split(' '))
            .args([
                "--timeout",
                if self.agenda.is_empty() { "60" } else { "600" },
                "--json",
                "--dir",
            ])
            .arg(self.stage.folder().path());
        let output = spawn_blocking(move || command.output()).await??;
        let said =
            || String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).into_owned();
        ensure!(output.status.success(), "{}", said());
        Ok(serde_json::from_slice(&output.stdout)?)
    }

    /// Takes the newcomers' accounts out of the final balances, and checks them.
    pub fn review(&self, balances: &mut Vec<Balance>, verdict: &mut Verdict) {
        if !self.agenda.is_empty() {
            return;
        }
        let own = balances.extract_if(.., |it| it.account.cooperative >= self.size.cooperatives);
        let found = Vec::from_iter(own.map(|it| (it.balance, it.held)));
        let expected = [ISSUED - PAID, PAID].map(|each| (each * REPLICAS as u64, 0));
        if found != expected {
            verdict.add(
                Kind::WrongBalance,
                format_args!("the newcomers have {found:?}, and not {expected:?}"),
            );
        }
    }
}
