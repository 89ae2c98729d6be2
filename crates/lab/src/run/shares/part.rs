//! A player's part: one file of JSON lines, which is only ever appended to.
//!
//! ```text
//! {"heading":{"network":"5f1c…","size":{…},"recipe":{…},"share":"3/40"}}
//! {"dealt":[17,{"at_us":120,"debits":[["17:40021",500]],"credits":[["58:7",500]]}]}
//! {"played":{"op":17,"sent_us":125,"done_us":80000,"outcome":"committed","heights":{…}}}
//! {"ending":{"operations":1000000,…}}
//! ```
//!
//! Every operation is dealt before the first is played, and has its number in the whole workload.

use std::{
    fs::File,
    io::{BufRead, BufReader, BufWriter, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::{Played, Recipe, Share};
use crate::{
    history::Record,
    lines,
    size::Size,
    trace::{Op, Operation},
};

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Line {
    Heading(Box<Heading>),
    Dealt(Op, Operation),
    Played(Record),
    Ending(Box<Played>),
}

/// What was played, and against which network.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Heading {
    pub network: String,
    /// Whether it was played through gateways.
    #[serde(default)]
    pub gateways: bool,
    pub size: Size,
    pub recipe: Recipe,
    pub share: Share,
}

/// A part that is being written.
pub struct Writer {
    path: PathBuf,
    file: BufWriter<File>,
}

impl Writer {
    pub fn create(path: &Path) -> Result<Self> {
        let file =
            File::create(path).with_context(|| format!("cannot write {}", path.display()))?;
        Ok(Self { path: path.to_owned(), file: BufWriter::with_capacity(64 << 10, file) })
    }

    pub fn append(&mut self, line: Line) -> Result<()> {
        lines::write_json(&mut self.file, &[line]).with_context(|| self.failure())
    }

    pub fn flush(&mut self) -> Result<()> {
        self.file.flush().with_context(|| self.failure())
    }

    /// Reads back the first `count` operations, one at a time, while more lines are appended.
    pub fn dealt(&mut self, count: usize) -> Result<impl Iterator<Item = (Op, Operation)> + use<>> {
        self.flush()?;
        let lines = BufReader::with_capacity(64 << 10, File::open(&self.path)?).lines();
        Ok(lines.skip(1).take(count).map_while(|line| match serde_json::from_str(&line.ok()?) {
            Ok(Line::Dealt(op, operation)) => Some((op, operation)),
            _ => None,
        }))
    }

    fn failure(&self) -> String {
        format!("cannot write {}", self.path.display())
    }
}

/// A whole part, in memory.
pub struct Part {
    pub heading: Heading,
    pub operations: Vec<(Op, Operation)>,
    pub history: Vec<Record>,
    pub ending: Played,
}

impl Part {
    pub fn read(path: &Path) -> Result<Self> {
        let (mut heading, mut ending) = (None, None);
        let (mut operations, mut history) = (Vec::new(), Vec::new());
        lines::read(path, |line| {
            match serde_json::from_str(line)? {
                Line::Heading(found) => heading = Some(*found),
                Line::Dealt(op, operation) => operations.push((op, operation)),
                Line::Played(mut record) => {
                    // Parsing leaves room for four shards, which is gigabytes over a long run.
                    record.heights.shrink_to_fit();
                    history.push(record);
                }
                Line::Ending(found) => ending = Some(*found),
            }
            Ok(())
        })?;
        let (heading, ending) = heading.zip(ending).with_context(|| {
            format!("{} is not whole: its player or its copying was cut short", path.display())
        })?;
        Ok(Self { heading, operations, history, ending })
    }
}
