//! What is wrong with a file: every bad line, its cause, and the way on.

use std::{fmt, ops::RangeInclusive};

/// This many lines with one way on are spelt out, and the rest are only numbered.
pub const SPELT_OUT: usize = 20;

/// A longer cell is shown by its beginning.
const SHOWN_LETTERS: usize = 60;

/// One thing that is wrong with a line.
#[derive(Debug, PartialEq, Eq)]
pub struct Fault {
    cause: String,
    way_on: &'static str,
}

impl Fault {
    /// `cause` continues "line 7: ", and `way_on` is whole sentences.
    pub fn new(cause: impl fmt::Display, way_on: &'static str) -> Self {
        Self { cause: cause.to_string(), way_on }
    }

    /// A fault of a cell, whose text `cause` follows.
    pub fn of(text: &str, cause: &str, way_on: &'static str) -> Self {
        Self::new(format_args!("{} {cause}", shown(text)), way_on)
    }
}

/// A cell's text as a message has it.
pub fn shown(text: &str) -> String {
    let start = String::from_iter(text.chars().take(SHOWN_LETTERS));
    format!("{start:?}{}", if start.len() < text.len() { "..." } else { "" })
}

/// Faults, grouped by their way on.
#[derive(Default)]
pub struct Faults(Vec<Group>);

struct Group {
    way_on: &'static str,
    first: Vec<(u64, String)>,
    others: Vec<RangeInclusive<u64>>,
}

impl Faults {
    pub fn add(&mut self, line: u64, Fault { cause, way_on }: Fault) {
        let Some(group) = self.0.iter_mut().find(|group| group.way_on == way_on) else {
            return self.0.push(Group { way_on, first: vec![(line, cause)], others: Vec::new() });
        };
        match group.others.last_mut() {
            None if group.first.len() < SPELT_OUT => group.first.push((line, cause)),
            Some(run) if (*run.start()..=run.end() + 1).contains(&line) => {
                *run = *run.start()..=line.max(*run.end());
            }
            _ => group.others.push(line..=line),
        }
    }

    pub fn append(&mut self, others: Self) {
        self.0.extend(others.0);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl fmt::Display for Faults {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Group { way_on, first, others } in &self.0 {
            first.iter().try_for_each(|(line, cause)| write!(f, "\n  line {line}: {cause}"))?;
            let runs = Vec::from_iter(others.iter().map(|run| match (run.start(), run.end()) {
                (first, last) if first == last => first.to_string(),
                (first, last) => format!("{first}-{last}"),
            }));
            if !runs.is_empty() {
                write!(f, "\n  and likewise lines {}", runs.join(", "))?;
            }
            write!(f, "\n    {way_on}")?;
        }
        Ok(())
    }
}
