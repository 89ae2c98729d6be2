//! The opening balances, as people bring them: a [spreadsheet] with the columns `account,balance`.
//!
//! A network's folder keeps them in [one plain form](OpeningBalances::to_csv), so a replica needs
//! neither this reader nor its flags.

use std::{collections::BTreeSet, path::Path, time::UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use tallyport_protocol::{Exponent, Inheritance, Network, Opening, OpeningBalances};

use crate::spreadsheet::{self, Checked, Fault, Flags, Layout, Reading, Units};

/// A longer file of opening balances or of inherited once-keys is refused.
const MAX_BYTES: u64 = 4 << 30;

/// The column that marks an export's closing balances. It has their [`origin`].
pub const ORIGIN: &str = "tallyport_network";

/// The file of a network's once-keys, which lies beside its closing balances.
pub const ONCE_KEYS: &str = "once-keys.txt";

const ALL_OPEN: &str = "Every account of a new network is open, with nothing held and nobody suspended. Remove the lines \
                        of closed accounts, give what is held to whoever is to have it, and then remove that column \
                        only. Once the network runs, and before anyone can pay, repeat each `tallyport account \
                        freeze`, `tallyport account block` and `tallyport amend suspend`.";

const LAYOUT: Layout = Layout {
    rows: "accounts",
    max_rows: usize::MAX,
    required: &["account", "balance"],
    optional: &[ORIGIN],
    amount: Some("balance"),
    keys: &["account"],
    is_key: spreadsheet::is_account,
    checked: &[
        Checked {
            names: &["status", "account status"],
            harmless: &["open", "active"],
            way_on: ALL_OPEN,
        },
        Checked {
            names: &["frozen", "blocked", "closed"],
            harmless: &["no", "false", "0"],
            way_on: ALL_OPEN,
        },
        Checked {
            names: &["held"],
            harmless: &["0"],
            way_on: "Held money belongs to a reservation or an undecided transfer, and a new network has \
                     none. Put it in the balance of whoever is to have it, and remove the column.",
        },
    ],
};

/// The start of a network's id, and the latest of its shards' [`closed_ms`]. Its exponent follows, unless that is the default.
pub fn origin(network: &Network, closed_ms: u64) -> String {
    let exponent =
        Some(network.exponent()).filter(|it| !it.is_default()).map(|it| format!("/{it}"));
    format!("{:.8}/{closed_ms}{}", network.id().to_string(), exponent.unwrap_or_default())
}

/// A time after that of every id which a shard had decided by `decided_ms`, or which a network before this one has.
pub fn closed_ms(network: &Network, decided_ms: u64) -> u64 {
    let opened_ms = network.manifest().opened_ms.unwrap_or(0);
    opened_ms.max(decided_ms + u64::from(network.rules().id_lead_ms) + 1)
}

/// What a file has.
pub struct Books {
    /// Each account's balance.
    pub balances: OpeningBalances,
    /// Whether any line is [marked](ORIGIN) as another network's closing balance.
    pub are_closing: bool,
    /// A time after that of every id which that network decided, as far as the file shows.
    pub closed_ms: Option<u64>,
    /// That network's exponent, or else the one that the file was read with.
    pub exponent: Exponent,
    /// What the file's owner should know, though it is no fault.
    pub warnings: Vec<String>,
}

/// Reads a file. If its balances are just those that a plan or a network is `known` to have, no line
/// of it is in doubt. If that has inherited once-keys, they are read too.
pub fn read(path: &Path, flags: &Flags, known: Option<&Opening>) -> Result<Books> {
    let has_keys = matches!(known, Some(Opening::Inherited { .. }));
    let keys = has_keys.then(|| read_keys(path)).transpose()?;
    let read = || parse(&spreadsheet::load(path, MAX_BYTES)?, flags, known, keys);
    let mut books = read().with_context(|| format!("cannot use {}", path.display()))?;
    if books.are_closing && books.closed_ms.is_none() && known.is_none() {
        let saved = path.metadata().and_then(|it| it.modified()).ok();
        books.closed_ms =
            saved.and_then(|it| Some(it.duration_since(UNIX_EPOCH).ok()?.as_millis() as u64));
        books.warnings.push(
            "it does not say when its network last paid, so only this machine's clock and the file's date \
             keep an old key from paying again. Export it again with this version"
                .to_owned(),
        );
    }
    Ok(books)
}

/// Reads the once-keys that lie beside a file of closing balances.
pub fn read_keys(balances: &Path) -> Result<Inheritance> {
    let path = balances.with_file_name(ONCE_KEYS);
    let read = || {
        let bytes = spreadsheet::load(&path, MAX_BYTES)?;
        anyhow::Ok(Inheritance::from_text(&String::from_utf8_lossy(&bytes))?)
    };
    read().with_context(|| {
        format!("cannot use {}, which an export writes beside its closing balances", path.display())
    })
}

pub(crate) fn parse(
    bytes: &[u8],
    flags: &Flags,
    known: Option<&Opening>,
    keys: Option<Inheritance>,
) -> Result<Books> {
    let (mut rows, mut closed_ms) = (Vec::new(), None);
    let mut exponents = BTreeSet::new();
    let mut reading = Reading::new(bytes, &LAYOUT, flags, |row| {
        if !row.text(ORIGIN).is_empty() {
            let mut parts = row.text(ORIGIN).splitn(3, '/').skip(1);
            let time = parts.next().and_then(|it| it.parse::<u64>().ok());
            closed_ms = closed_ms.max(time.filter(|&it| it < 1 << 48));
            exponents.insert(parts.next().map_or(Ok(Exponent::default()), str::parse).ok());
        }
        let (line, balance) = (row.number, row.amount.unwrap_or_default());
        rows.extend(row.account("account").map(|account| (account, line, balance)));
    })?;
    let (are_closing, exponent) = (!exponents.is_empty(), flags.exponent);
    match Vec::from_iter(exponents)[..] {
        [] => {}
        [Some(theirs)] if theirs == exponent => {}
        [Some(exponent)] => {
            drop(rows);
            return parse(bytes, &Flags { exponent, ..flags.clone() }, known, keys);
        }
        _ => bail!(
            "its column {ORIGIN} does not give one number of decimals for all balances, so they cannot open one network"
        ),
    }
    let is_checked = known.is_some() || flags.expect_total.is_some();
    ensure!(
        !are_closing || flags.units != Some(Units::Major) || is_checked,
        "an export's closing balances are in minor units, so leave out --units major. If you have converted \
         them, add --expect-total with the sum that the export printed"
    );
    rows.sort_unstable();
    let mut repeats = Vec::new();
    for same in rows.chunk_by(|one, other| one.0 == other.0) {
        repeats.extend(same[1..].iter().map(|&(account, line, _)| (line, account, same[0].1)));
    }
    repeats.sort_unstable();
    for (line, account, first) in repeats {
        let cause = format!("account {account} is listed twice, first on line {first}");
        reading.refuse(line, Fault::new(cause, "Give each account one line."));
    }
    let mut balances = OpeningBalances::new(rows.into_iter().map(|row| (row.0, row.2)).collect());
    if let Ok(balances) = &mut balances {
        balances.inheritance = keys;
    }
    if known.is_some_and(|known| balances.as_ref().is_ok_and(|it| it.opening() == *known)) {
        reading.confirm();
    }
    let warnings = reading.finish()?;
    Ok(Books { balances: balances?, are_closing, closed_ms, exponent, warnings })
}
