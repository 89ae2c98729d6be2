//! `--set NAME=VALUE`: any rule or timing of a manifest, by the name that it has there.

use std::{fmt, str::FromStr};

use anyhow::{Context, Error, Result, anyhow};
use serde::{Serialize, de::DeserializeOwned};
use serde_with::SerializeDisplay;
use tallyport_protocol::{Rules, Timing};

/// Changes to a new network's manifest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, clap::Args)]
#[serde(transparent)]
pub struct Settings {
    /// Change one of the manifest's rules or timings, such as `block_interval_ms=30`; may be repeated
    #[arg(long, value_name = "NAME=VALUE")]
    pub set: Vec<Setting>,
}

/// One change. Only one that fits a manifest can be parsed.
#[derive(Clone, Debug, PartialEq, Eq, SerializeDisplay)]
pub struct Setting {
    name: String,
    value: String,
}

impl Settings {
    /// Makes the changes, in order.
    pub fn apply(&self, rules: &mut Rules, timing: &mut Timing) {
        for setting in &self.set {
            setting.apply(rules, timing).expect("it fitted when it was parsed");
        }
    }
}

impl Setting {
    fn apply(&self, rules: &mut Rules, timing: &mut Timing) -> Result<()> {
        let Err(as_rule) = self.change(rules) else { return Ok(()) };
        let neither = |as_timing| anyhow!("as a rule: {as_rule}as a timing: {as_timing}");
        self.change(timing).map_err(neither)
    }

    /// A value that is not TOML is taken as a string, so that a word needs no quotes.
    fn change<T: Serialize + DeserializeOwned>(&self, section: &mut T) -> Result<()> {
        let mut table = toml::Table::try_from(&*section)?;
        let value = self.value.parse().unwrap_or_else(|_| self.value.as_str().into());
        table.insert(self.name.clone(), value);
        *section = table.try_into()?;
        Ok(())
    }
}

impl FromStr for Setting {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (name, value) = text.split_once('=').context("it is not NAME=VALUE")?;
        let setting = Self { name: name.to_owned(), value: value.to_owned() };
        setting.apply(&mut Rules::new(1, 1), &mut Timing::local(1))?;
        Ok(setting)
    }
}

impl fmt::Display for Setting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}={}", self.name, self.value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_setting_finds_its_section_and_one_that_fits_neither_is_refused() {
        let set = ["round_trip_ms=7", "id_lead_ms=9"].map(|text| text.parse().unwrap()).into();
        let (mut rules, mut timing) = (Rules::new(1, 1), Timing::local(1));
        Settings { set }.apply(&mut rules, &mut timing);
        assert_eq!((timing.round_trip_ms, rules.id_lead_ms), (7, 9));
        for text in ["round_trip=7", "id_lead_ms=soon", "id_lead_ms"] {
            assert!(text.parse::<Setting>().is_err(), "{text}");
        }
    }
}
