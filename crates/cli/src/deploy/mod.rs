//! A network on the machines of several operators, none of whom ever sees another's secret.
//!
//! 1. Anyone draws up a [`Plan`], which says where each replica runs. It has no keys.
//! 2. Each party [makes its own keys](party::make_keys), and publishes a [`Part`]: their public
//!    halves, each signing the plan and its own place in it.
//! 3. Anyone [assembles](assemble) the parts into the manifest.
//! 4. Each party [joins](party::join): it checks that the manifest follows the plan and has its
//!    keys. Whoever assembled it is not trusted, so the parties compare its [fingerprint].
//! 5. Each machine runs a [`Supervisor`].
//!
//! The network id covers the plan. So parties with one id have one plan, and each seat in it has the
//! key that the seat's own machine made, provided that every machine of the plan has joined.

mod amending;
mod comparing;
mod machines;
pub mod original;
mod part;
pub mod party;
mod placement;
mod plan;
mod restoring;
mod rules;
mod spread;
mod supervisor;
mod survival;
mod timing;

use std::{fs, path::Path};

use anyhow::{Context, Result, anyhow};
use serde::de::DeserializeOwned;
use tallyport_protocol::format;

pub use self::{
    amending::check_amendment,
    comparing::{Change, fingerprint},
    machines::Machine,
    part::{Holder, Part, assemble},
    placement::Seat,
    plan::{Plan, PlannedCharter},
    restoring::{Restored, restore},
    supervisor::{Setback, Supervisor},
    survival::Survival,
    timing::MAX_ROUND_TRIP_MS,
};

fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let text =
        fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    // A later format may have other fields, and a complaint about those would mislead.
    let version = text.parse::<toml::Table>().ok().and_then(|it| it.get("version")?.as_integer());
    format::check(version.and_then(|it| it.try_into().ok()).unwrap_or(1))
        .with_context(|| path.display().to_string())?;
    tallyport_protocol::parse_toml(&text).map_err(|error| anyhow!("{}: {error}", path.display()))
}
