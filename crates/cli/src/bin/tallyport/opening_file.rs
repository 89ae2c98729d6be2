//! The flags that name a file of opening balances, and say how to read it.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use tallyport::{
    opening::{self, Books},
    spreadsheet::Flags,
};
use tallyport_protocol::{Exponent, Opening};

use crate::answer::warn;

#[derive(clap::Args)]
pub struct OpeningFile {
    /// The accounts that the network opens with: CSV with the columns `account,balance`
    #[arg(long, value_name = "FILE")]
    pub opening_csv: Option<PathBuf>,
    #[command(flatten)]
    flags: Flags,
}

impl OpeningFile {
    /// The balances, if a file was given. `known` are those that they are about to be compared with.
    pub fn read(&self, exponent: Exponent, known: Option<&Opening>) -> Result<Option<Books>> {
        self.read_in(None, exponent, known)
    }

    /// The same, for a network of this currency.
    pub fn read_in(
        &self,
        currency: Option<String>,
        exponent: Exponent,
        known: Option<&Opening>,
    ) -> Result<Option<Books>> {
        let Some(path) = &self.opening_csv else {
            let is_bare = self.flags == Flags::default();
            ensure!(is_bare, "--units, --expect-total and --expect-count go with --opening-csv");
            return Ok(None);
        };
        let books =
            opening::read(path, &Flags { currency, exponent, ..self.flags.clone() }, known)?;
        books.warnings.iter().for_each(|it| warn(format_args!("{}: {it}", path.display())));
        Ok(Some(books))
    }
}
