//! All that a run is judged by, in memory and as the files of a folder.

use std::{fs, io, path::Path};

use anyhow::{Context, Result};

use crate::{
    balances::{Balance, Opening},
    entries::Entry,
    faults::{Absence, Flood},
    history::Record,
    lines,
    moves::Move,
    trace::{Action, Op, Operation, Trace},
};

const TRACE: &str = "trace.jsonl";
const HISTORY: &str = "history.jsonl";
const BALANCES: &str = "balances.csv";
const OPENING: &str = "opening.csv";
const CLOCK_ERROR: &str = "clock_error_us";
const ENTRIES: &str = "entries.csv";
const ONLY_FEED: &str = "only_feed";
const FAULTS: &str = "faults.jsonl";
const MOVES: &str = "moves.jsonl";
const HAS_ROOM: &str = "has_room";
const FLOOD: &str = "flood.json";

/// What clients sent and got back, and the balances on either side of it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Evidence {
    /// `trace.jsonl`.
    pub trace: Trace,
    /// `opening.csv`. Without that file, the accounts are those that the trace's size generates.
    pub opening: Opening,
    /// `history.jsonl`.
    pub history: Vec<Record>,
    /// `faults.jsonl`. Without that file, no replica was ever out.
    pub absences: Vec<Absence>,
    /// `flood.json`, with a line for each flooder. Without that file, nobody flooded.
    pub floods: Vec<Flood>,
    /// `moves.jsonl`. Without that file, no cooperative moved.
    pub moves: Vec<Move>,
    /// `has_room`: whether the machines, the clients' too, had room for the load. Without that file, nobody knows.
    pub has_room: bool,
    /// `clock_error_us`: the most that two clients' clocks differed. Without that file, they had one.
    pub clock_error_us: u64,
    /// `balances.csv`.
    pub balances: Vec<Balance>,
    /// `entries.csv`, if the cooperatives followed their feeds.
    pub entries: Option<Vec<Entry>>,
    /// `only_feed`: the one cooperative that did. Without that file, they all did.
    pub only_feed: Option<u32>,
}

impl Evidence {
    /// Reads a run's folder.
    pub fn read(folder: &Path) -> Result<Self> {
        let (trace, (history, balances)) = rayon::join(
            || Trace::read(&folder.join(TRACE)),
            || {
                rayon::join(
                    || lines::read_json(&folder.join(HISTORY)),
                    || Balance::read_all(&folder.join(BALANCES)),
                )
            },
        );
        let trace = trace?;
        let optional = |name| Some(folder.join(name)).filter(|path| path.exists());
        let opening = optional(OPENING).map(|path| Opening::read(&path)).transpose()?;
        let absences = optional(FAULTS).map(|path| lines::read_json(&path)).transpose()?;
        let floods = optional(FLOOD).map(|path| lines::read_json(&path)).transpose()?;
        let moves = optional(MOVES).map(|path| lines::read_json(&path)).transpose()?;
        let clock_error = optional(CLOCK_ERROR).map(|path| lines::read_json(&path)).transpose()?;
        let only_feed = optional(ONLY_FEED).map(|path| lines::read_json(&path)).transpose()?;
        let has_room = optional(HAS_ROOM).map(|path| lines::read_json(&path)).transpose()?;
        Ok(Self {
            opening: opening.unwrap_or(Opening::Generated(*trace.size())),
            trace,
            history: history?,
            absences: absences.unwrap_or_default(),
            floods: floods.unwrap_or_default(),
            moves: moves.unwrap_or_default(),
            has_room: has_room.and_then(|mut lines| lines.pop()).unwrap_or(false),
            clock_error_us: clock_error.and_then(|mut lines| lines.pop()).unwrap_or(0),
            balances: balances?,
            entries: optional(ENTRIES).map(|path| Entry::read_all(&path)).transpose()?,
            only_feed: only_feed.and_then(|mut lines| lines.pop()),
        })
    }

    /// Adds operations that were not in the trace, and numbers everything again. A retry among them
    /// names its transfer by its place among them.
    pub fn add(&mut self, played: Vec<(Operation, Record)>) -> Result<()> {
        let known = self.trace.operations().len();
        let (mut operations, records): (Vec<_>, Vec<_>) = played.into_iter().unzip();
        for operation in &mut operations {
            if let Action::Retry { of } = &mut operation.action {
                *of += known as Op;
            }
        }
        let numbers = self.trace.interleave(operations)?;
        self.history.iter_mut().for_each(|record| record.op = numbers[record.op as usize]);
        let added = records.into_iter().zip(&numbers[known..]);
        self.history.extend(added.map(|(record, &op)| Record { op, ..record }));
        Ok(())
    }

    /// Writes a run's folder, in place of any earlier run's files.
    pub fn write(&self, folder: &Path) -> Result<()> {
        for path in [OPENING, FLOOD, MOVES, HAS_ROOM, CLOCK_ERROR, ENTRIES, ONLY_FEED]
            .map(|name| folder.join(name))
        {
            if let Err(error) = fs::remove_file(&path)
                && error.kind() != io::ErrorKind::NotFound
            {
                return Err(error).with_context(|| format!("cannot replace {}", path.display()));
            }
        }
        if let Opening::Recorded(_) = self.opening {
            self.opening.write(&folder.join(OPENING))?;
        }
        if !self.floods.is_empty() {
            lines::write(&folder.join(FLOOD), |file| lines::write_json(file, &self.floods))?;
        }
        if !self.moves.is_empty() {
            lines::write(&folder.join(MOVES), |file| lines::write_json(file, &self.moves))?;
        }
        if self.has_room {
            lines::write(&folder.join(HAS_ROOM), |file| lines::write_json(file, &[true]))?;
        }
        if let error_us @ 1.. = self.clock_error_us {
            lines::write(&folder.join(CLOCK_ERROR), |file| lines::write_json(file, &[error_us]))?;
        }
        if let Some(cooperative) = self.only_feed {
            lines::write(&folder.join(ONLY_FEED), |file| lines::write_json(file, &[cooperative]))?;
        }
        self.entries.iter().try_for_each(|rows| Entry::write_all(&folder.join(ENTRIES), rows))?;
        lines::write(&folder.join(FAULTS), |file| lines::write_json(file, &self.absences))?;
        let (trace, (history, balances)) = rayon::join(
            || self.trace.write(&folder.join(TRACE)),
            || {
                rayon::join(
                    || lines::write(&folder.join(HISTORY), |f| lines::write_json(f, &self.history)),
                    || Balance::write_all(&folder.join(BALANCES), &self.balances),
                )
            },
        );
        trace.and(history).and(balances)
    }
}
