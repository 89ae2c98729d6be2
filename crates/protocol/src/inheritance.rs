//! The once-keys that a successor network takes over with its opening balances, so that nothing pays on both networks.
//! Each cooperative's position and caps come with them.
//!
//! They are a text file, which an export writes and nobody edits:
//!
//! ```text
//! tallyport once-keys 3
//! closed CLOSED_MS since SINCE_MS
//! position COOPERATIVE PAID SETTLED SETTLEMENTS LAST_SETTLEMENT CAP_ORDERS COUNCILS_CAPS AGENTS_CAPS
//! table COOPERATIVE TABLE FLOOR_MS
//! NAME LINE HOLDER STATE TAG UNTIL_MS KEPT_UNTIL_MS STEADY_LEFT_MS
//! end DIGEST
//! ```
//!
//! Each table's line is followed by those of its records. Each pair of caps is two amounts, with 2^53 - 1 for none. The digest is that of all the lines before it.

use std::{
    collections::BTreeMap,
    fmt::Write,
    io::{self, BufRead, Cursor, Seek, SeekFrom},
    mem,
};

use serde::{
    Deserialize,
    de::{IntoDeserializer, value},
};

use crate::{
    Amount, Cap, CooperativeId, Digest, Domain, MAX_EXACT, NetPosition, OnceKey, OnceName,
    OnceRecord, OnceState, OnceTable, format,
};

const INHERITANCE: Domain = Domain::new("tallyport inheritance");

const FIRST_LINE: &str = "tallyport once-keys 3\n";

/// Every cooperative's tables, as of a network's closing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Inheritance {
    /// The time in the mark of the closing balances that it goes with.
    pub closed_ms: u64,
    /// The date from which the tables know every payment. Earlier ones were made without once-keys.
    pub since_ms: u64,
    /// Those that have ever had a record.
    pub tables: BTreeMap<(CooperativeId, OnceTable), InheritedTable>,
    /// Those that are not as at genesis. None holds anything.
    pub positions: BTreeMap<CooperativeId, NetPosition>,
}

/// One table. No holder in it is undecided, and its steady clock is at 0.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct InheritedTable {
    /// See [`OnceSummary::floor_ms`](crate::OnceSummary::floor_ms).
    pub floor_ms: u64,
    /// Its records.
    pub records: BTreeMap<OnceKey, OnceRecord>,
}

/// Why a text is no [`Inheritance`].
#[derive(Debug, thiserror::Error)]
pub enum InheritanceError {
    /// A later release wrote it.
    #[error(transparent)]
    Later(#[from] format::LaterFormat),
    /// The file failed.
    #[error(transparent)]
    Unread(#[from] io::Error),
    /// It is not what an export wrote.
    #[error("these once-keys are cut short or changed, or are no export's")]
    Damaged,
}

impl Inheritance {
    /// How the first line begins.
    pub const MARK: &str = "tallyport once-keys ";

    /// The file.
    pub fn to_text(&self) -> String {
        let mut text = String::new();
        self.each_line(|line| text += line);
        text + &format!("end {}\n", self.digest())
    }

    /// What a manifest's digest covers.
    pub fn digest(&self) -> Digest {
        let mut bytes = 0;
        self.each_line(|line| bytes += line.len());
        let mut hash = INHERITANCE.begin_text(bytes);
        self.each_line(|line| hash.add(line));
        hash.finish()
    }

    /// Reads a file, whatever its line ends have become.
    pub fn from_text(text: &str) -> Result<Self, InheritanceError> {
        Ok(Self::read(Cursor::new(text), |_| true)?.0)
    }

    /// Reads the rest of a file, and returns its digest too. Only the tables of the cooperatives that it `keeps` are ever in memory.
    pub(crate) fn read(
        mut file: impl BufRead + Seek,
        keeps: impl Fn(CooperativeId) -> bool,
    ) -> Result<(Self, Digest), InheritanceError> {
        let mut first = Vec::new();
        file.read_until(b'\n', &mut first)?;
        format::check_first_line("once-keys", &first)?;
        // The hash begins with the length.
        let (start, mut bytes) = (file.stream_position()?, FIRST_LINE.len());
        read_lines(&mut file, |line| {
            bytes += line.len();
            Some(())
        })?;
        file.seek(SeekFrom::Start(start))?;
        let (mut parser, mut hash) = (Parser::default(), INHERITANCE.begin_text(bytes));
        hash.add(FIRST_LINE);
        let stated = read_lines(&mut file, |line| {
            hash.add(line);
            parser.take(line.trim_end(), &keeps)
        })?;
        parser.end_table();
        (stated == hash.finish()).then_some((parser.all, stated)).ok_or(InheritanceError::Damaged)
    }

    /// Gives every line but the last, each with its end.
    fn each_line(&self, mut take: impl FnMut(&str)) {
        let Self { closed_ms, since_ms, tables, positions } = self;
        take(FIRST_LINE);
        take(&format!("closed {closed_ms} since {since_ms}\n"));
        for (cooperative, it) in positions {
            let NetPosition { paid, settled, settlements, last_settlement, cap_orders, .. } = it;
            let mut text = format!(
                "position {cooperative} {paid} {settled} {settlements} {last_settlement} {cap_orders}"
            );
            for cap in it.caps.iter().chain(&it.agents_caps) {
                _ = write!(text, " {}", cap.unwrap_or(Cap::NONE).0);
            }
            take(&(text + "\n"));
        }
        for ((cooperative, table), InheritedTable { floor_ms, records }) in tables {
            take(&format!("table {cooperative} {table} {floor_ms}\n"));
            for (&OnceKey { name, line }, record) in records {
                let OnceRecord { holder, state, tag, until_ms, kept_until_ms, steady_until_ms } =
                    record;
                let state = match state {
                    OnceState::Undecided => "undecided",
                    OnceState::Committed => "committed",
                    OnceState::Alias => "alias",
                    OnceState::Aborted(reason) => &reason.to_string(),
                };
                take(&format!(
                    "{name} {line} {holder} {state} {tag} {until_ms} {kept_until_ms} {steady_until_ms}\n"
                ));
            }
        }
    }
}

/// Gives every line before the last, each with the end that an export writes. Returns the digest that the last states.
fn read_lines(
    file: &mut impl BufRead,
    mut take: impl FnMut(&str) -> Option<()>,
) -> Result<Digest, InheritanceError> {
    let (mut bytes, mut stated) = (Vec::new(), None);
    while file.read_until(b'\n', &mut bytes)? > 0 {
        bytes.pop_if(|it| *it == b'\n');
        bytes.pop_if(|it| *it == b'\r');
        bytes.push(b'\n');
        let taken = str::from_utf8(&bytes).ok().and_then(|line| match line.strip_prefix("end ") {
            _ if line == "\n" => Some(()),
            _ if stated.is_some() => None,
            Some(digest) => digest.trim_end().parse().ok().map(|it| stated = Some(it)),
            None => take(line),
        });
        taken.ok_or(InheritanceError::Damaged)?;
        bytes.clear();
    }
    stated.ok_or(InheritanceError::Damaged)
}

#[derive(Default)]
struct Parser {
    all: Inheritance,
    /// The table whose records are coming, and its floor, if it is kept.
    table: Option<((CooperativeId, OnceTable), u64)>,
    /// A tree that is made of them at once takes half the memory of one that grows.
    records: Vec<(OnceKey, OnceRecord)>,
}

impl Parser {
    fn take(&mut self, line: &str, keeps: impl Fn(CooperativeId) -> bool) -> Option<()> {
        match Vec::from_iter(line.split(' '))[..] {
            ["closed", closed_ms, "since", since_ms] => {
                (self.all.closed_ms, self.all.since_ms) = (date(closed_ms)?, date(since_ms)?);
            }
            ["position", cooperative, ref figures @ ..] => {
                let cooperative = CooperativeId(cooperative.parse().ok()?);
                self.all.positions.insert(cooperative, position(figures)?);
            }
            ["table", cooperative, table, floor_ms] => {
                self.end_table();
                let whose = (CooperativeId(cooperative.parse().ok()?), named(table)?);
                self.table = keeps(whose.0).then_some((whose, date(floor_ms)?));
            }
            [_, _, _, _, _, _, _, _] if self.table.is_none() => {}
            [name, line, holder, state, tag, until_ms, kept_until_ms, steady_until_ms] => {
                let name = OnceName(hex::decode(name).ok()?.try_into().ok()?);
                let record = OnceRecord {
                    holder: holder.parse().ok()?,
                    state: match state {
                        "committed" => OnceState::Committed,
                        "alias" => OnceState::Alias,
                        reason => OnceState::Aborted(named(reason)?),
                    },
                    tag: tag.parse().ok()?,
                    until_ms: date(until_ms)?,
                    kept_until_ms: date(kept_until_ms)?,
                    steady_until_ms: date(steady_until_ms)?,
                };
                self.records.push((name.line(line.parse().ok()?), record));
            }
            _ => return None,
        }
        Some(())
    }

    fn end_table(&mut self) {
        if let Some((whose, floor_ms)) = self.table.take() {
            let records = BTreeMap::from_iter(mem::take(&mut self.records));
            self.all.tables.insert(whose, InheritedTable { floor_ms, records });
        }
    }
}

fn position(figures: &[&str]) -> Option<NetPosition> {
    let &[paid, settled, settlements, last_settlement, cap_orders, a, b, c, d] = figures else {
        return None;
    };
    let signed = |it: &str| it.parse::<i64>().ok().filter(|it| it.unsigned_abs() <= MAX_EXACT);
    let natural = |it| u64::try_from(signed(it)?).ok();
    let cap = |it| natural(it).map(|it| Cap::stated(Amount(it)));
    Some(NetPosition {
        paid: signed(paid)?,
        held: Amount::ZERO,
        settled: signed(settled)?,
        settlements: natural(settlements)?,
        last_settlement: last_settlement.parse().ok()?,
        caps: [cap(a)?, cap(b)?],
        agents_caps: [cap(c)?, cap(d)?],
        cap_orders: natural(cap_orders)?,
    })
}

fn date(text: &str) -> Option<u64> {
    text.parse().ok().filter(|&it| it < 1 << 48)
}

fn named<'a, T: Deserialize<'a>>(word: &'a str) -> Option<T> {
    T::deserialize(IntoDeserializer::<value::Error>::into_deserializer(word)).ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Reason, RequestId};

    #[test]
    fn a_file_comes_back_whole_or_not_at_all() {
        let states =
            [OnceState::Committed, OnceState::Alias, OnceState::Aborted(Reason::FundsHeld)];
        let records = (0..).zip(states).map(|(line, state)| {
            let (holder, tag) = (RequestId([7; 16]), u64::MAX);
            let record = OnceRecord {
                holder,
                state,
                tag,
                until_ms: 5,
                kept_until_ms: 6,
                steady_until_ms: 7,
            };
            (OnceName([1; 16]).line(line), record)
        });
        let table = InheritedTable { floor_ms: 4, records: records.collect() };
        let tables = [((CooperativeId(3), OnceTable::Payrolls), table)].into();
        let all = Inheritance { closed_ms: 9, since_ms: 2, tables, positions: BTreeMap::new() };
        let text = all.to_text();
        assert!(
            text.ends_with(
                "end c95d6cc6be7647925ca51ec1e9609a2af06e0b1b47344d7389224900899d7e05\n"
            ),
            "{text}"
        );
        for same in [text.clone(), text.replace('\n', "\r\n")] {
            assert_eq!(Inheritance::from_text(&same).unwrap(), all);
        }
        for left_out in 0..text.lines().count() {
            let kept = text.split_inclusive('\n').enumerate().filter(|it| it.0 != left_out);
            assert!(Inheritance::from_text(&String::from_iter(kept.map(|it| it.1))).is_err());
        }
        assert!(Inheritance::from_text(&text.replace("committed", "expired")).is_err());
        let later = Inheritance::from_text(&text.replace("keys 3", "keys 99"));
        assert!(matches!(later, Err(InheritanceError::Later(_))));
    }
}
