//! Finding the heading, which also shows the separator, and telling what each column is for.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};

use super::{
    Checked, Fault, Layout, SAVE_AS_CSV,
    cells::{self, Broken, Cell, Line},
    faults::{Faults, SPELT_OUT, shown},
};

/// The heading is among this many first lines.
const MAX_TITLE_LINES: usize = 100;

/// Each column that is not ignored costs time on every row, however short.
const MAX_ROLES: usize = 64;

/// The names of columns that say what kind of money a line is.
const KINDS: [&str; 8] =
    ["sign", "direction", "debit credit", "credit debit", "dr cr", "cr dr", "d c", "c d"];

/// What a column is for.
#[derive(Clone, Copy)]
pub enum Role {
    Read(&'static str),
    Checked(&'static Checked),
    /// It can be ignored while every line has the same in it.
    Kind,
    /// It can be ignored while every line has the network's currency in it.
    Currency,
}

pub struct Heading {
    /// The numbers of its first line and its last, which differ if a name has a line break.
    pub lines: (u64, u64),
    pub separator: char,
    pub names: Vec<String>,
    /// The columns that are not ignored, by their places.
    pub roles: BTreeMap<usize, Role>,
}

impl Heading {
    /// The first line that names every required column, with any of the separators.
    pub fn find(text: &str, layout: &Layout) -> Result<Self> {
        let mut lines = cells::lines(text);
        let told = lines.clone().next().and_then(|line| {
            line.text.trim_start_matches('"').strip_prefix("sep=")?.chars().next()
        });
        let mut nearest: Option<(u64, Vec<&str>)> = None;
        while let Some(line) = lines.next().filter(|it| it.number <= MAX_TITLE_LINES as u64) {
            for separator in told.into_iter().chain([',', ';', '\t']) {
                let Some(heading) = Self::at(line, lines.clone(), separator, layout) else {
                    continue;
                };
                let lacks = layout.required.iter().filter(|name| heading.place(name).is_none());
                let lacks = Vec::from_iter(lacks.copied());
                if lacks.is_empty() {
                    ensure!(
                        heading.roles.len() <= MAX_ROLES,
                        "line {}: more than {MAX_ROLES} of its columns would have to be checked. \
                         Remove those that are not needed",
                        line.number
                    );
                    return Ok(heading);
                }
                if lacks.len() < nearest.as_ref().map_or(layout.required.len(), |it| it.1.len()) {
                    nearest = Some((line.number, lacks));
                }
            }
        }
        let columns = layout.required.join(",");
        match nearest {
            Some((line, lacks)) => bail!(
                "line {line}: the heading has no column `{}`. Name the columns `{columns}`",
                lacks.join("` or `")
            ),
            None if text.trim().is_empty() => bail!("it is empty"),
            None => bail!(
                "it has no heading: none of its first {MAX_TITLE_LINES} lines names the columns \
                 `{columns}`, between commas, semicolons or tabs. Put that line above the rows. If \
                 it is there, the file may be no CSV. {SAVE_AS_CSV}"
            ),
        }
    }

    fn at<'a>(
        line: Line<'a>,
        later: impl Iterator<Item = Line<'a>>,
        separator: char,
        layout: &Layout,
    ) -> Option<Self> {
        let (text, last) = match cells::split(line.text, separator) {
            Err(Broken::Open) => cells::join(line, later, separator, layout.is_key)?,
            _ => (line.text.to_owned(), line),
        };
        let cells = cells::split(&text, separator).ok()?;
        let names = Vec::from_iter(cells.iter().map(|cell| cell.text.to_string()));
        let roles =
            (0..).zip(&names).filter_map(|(at, name)| Some((at, role(name, layout)?))).collect();
        let lines = (line.number, last.number);
        Some(Self { lines, separator, names, roles })
    }

    /// Which cell of a row has a column that is read.
    pub fn place(&self, name: &str) -> Option<usize> {
        self.roles.iter().find(|it| matches!(it.1, Role::Read(own) if *own == name)).map(|it| *it.0)
    }

    /// The text of a row in that column, which is empty if it has none.
    pub fn text<'a>(&self, cells: &'a [Cell], name: &str) -> &'a str {
        self.place(name).and_then(|place| cells.get(place)).map_or("", |cell| &cell.text)
    }

    /// Whether a row says what the heading does.
    pub fn is_repeated_in(&self, cells: &[Cell], layout: &Layout) -> bool {
        layout.required.iter().all(|name| self.text(cells, name).eq_ignore_ascii_case(name))
    }

    /// Finds the columns that compete with one that is read.
    pub fn check(&self, layout: &Layout, faults: &mut Faults) {
        for (place, name) in self.names.iter().enumerate() {
            let rival = match self.roles.get(&place) {
                Some(&Role::Read(own)) => (self.place(own) != Some(place)).then_some(own),
                _ => layout.amount.filter(|own| letters(name).contains(own)),
            };
            if let Some(own) = rival {
                let cause =
                    format!("the column {} could be meant, as well as `{own}`", shown(name));
                let way_on = "Remove or rename the column that is not meant.";
                faults.add(self.lines.0, Fault::new(cause, way_on));
            }
        }
    }

    /// The names of the first columns that play no part.
    pub fn ignored(&self) -> Vec<String> {
        let ignored = (0..).zip(&self.names).filter(|(place, _)| !self.roles.contains_key(place));
        let names = ignored.filter(|(_, name)| !name.is_empty()).map(|(_, name)| shown(name));
        names
            .enumerate()
            .map(|(at, name)| if at < SPELT_OUT { name } else { "...".into() })
            .take(SPELT_OUT + 1)
            .collect()
    }
}

fn role(name: &str, layout: &Layout) -> Option<Role> {
    let mut read = layout.required.iter().chain(layout.optional);
    if let Some(own) = read.find(|own| name.eq_ignore_ascii_case(own)) {
        return Some(Role::Read(own));
    }
    let name = letters(name);
    let is_among = |names: &[&str]| {
        names.iter().map(|it| letters(it)).any(|it| it == name || format!("is{it}") == name)
    };
    if let Some(checked) = layout.checked.iter().find(|checked| is_among(checked.names)) {
        Some(Role::Checked(checked))
    } else if name.contains("ccy") || name.contains("currency") {
        layout.amount.and(Some(Role::Currency))
    } else {
        layout.amount.and(is_among(&KINDS).then_some(Role::Kind))
    }
}

/// A name's letters in lower case, so that it makes no difference how its words are joined.
pub fn letters(name: &str) -> String {
    name.chars().filter(|it| it.is_alphabetic()).flat_map(char::to_lowercase).collect()
}
