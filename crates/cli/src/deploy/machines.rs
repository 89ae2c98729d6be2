//! The list of machines: a [spreadsheet] with the columns `host,site`, and perhaps `region` and `cores`.

use std::{num::NonZero, path::Path};

use anyhow::{Context, Result};
use icu_normalizer::ComposingNormalizerBorrowed;

use super::placement::is_canonical;
use crate::spreadsheet::{self, Checked, Fault, Flags, Layout, Reading};

/// A longer list of machines is refused.
const MAX_BYTES: u64 = 16 << 20;

const LAYOUT: Layout = Layout {
    rows: "machines",
    max_rows: usize::MAX,
    required: &["host", "site"],
    optional: &["region", "cores"],
    amount: None,
    keys: &["host"],
    is_key: is_canonical,
    checked: &[Checked {
        names: &["status"],
        harmless: &["active"],
        way_on: "Every machine in the list gets replicas. Remove those that should not, and then \
                 the column.",
    }],
};

/// A line of the list of machines.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Machine {
    /// The name or address that it listens on, and that everyone else reaches it by.
    pub host: String,
    /// What it shares its fate with.
    pub site: String,
    /// What its site shares its fate with. Either every machine has one, or none.
    pub region: Option<String>,
    /// Its cores, or any measure of its strength. Without it, it counts as 1.
    pub cores: Option<NonZero<u16>>,
}

impl Machine {
    /// The machines in a file, and warnings about it.
    pub fn read_all(path: &Path) -> Result<(Vec<Self>, Vec<String>)> {
        let read = || Self::parse_all(&spreadsheet::load(path, MAX_BYTES)?);
        read().with_context(|| format!("cannot use {}", path.display()))
    }

    pub(crate) fn parse_all(bytes: &[u8]) -> Result<(Vec<Self>, Vec<String>)> {
        let (mut machines, flags) = (Vec::new(), Flags::default());
        let reading = Reading::new(bytes, &LAYOUT, &flags, |row| {
            let [host, site, cores] = ["host", "site", "cores"].map(|column| row.text(column));
            if !host.is_empty() && !is_canonical(host) {
                let way_on = "Write a host in lower case, or an IP address at its shortest.";
                row.refuse(Fault::of(host, "is not a host", way_on));
            }
            // A spreadsheet may write 2 as 2.0, or as 2E+00.
            let number = cores.parse::<f64>().ok().and_then(|it| it.to_string().parse().ok());
            if number.is_none() && !cores.is_empty() {
                let way_on = "Write a whole number from 1 to 65535, in digits.";
                row.refuse(Fault::of(cores, "is not a number of cores", way_on));
            }
            let region = Some(row.text("region").to_owned()).filter(|it| !it.is_empty());
            // A Mac may save a letter and its accent as two characters.
            let site = ComposingNormalizerBorrowed::new_nfc().normalize(site).into_owned();
            machines.push(Self { host: host.to_owned(), site, region, cores: number });
        })?;
        Ok((machines, reading.finish()?))
    }
}
