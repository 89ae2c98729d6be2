//! A network on the machines of several operators, none of whom ever sees another's secret.
//!
//! 1. Anyone draws up a [`Plan`], which says where each replica runs. It has no keys.
//! 2. Each party [makes its own keys](party::make_keys), and publishes a [`Part`]: their public
//!    halves, each signing the plan and its own place in it.
//! 3. Anyone [assembles](assemble) the parts into the manifest.
//! 4. Each party [joins](party::join): it checks that the manifest follows the plan and has its
//!    keys. Whoever assembled it is not trusted, so the parties compare the network id.
//! 5. Each machine runs a [`Supervisor`].

pub mod original;
mod part;
pub mod party;
mod placement;
mod plan;
mod supervisor;

use std::{fs, path::Path};

use anyhow::{Context, Result, anyhow};
use serde::de::DeserializeOwned;

pub use self::{
    part::{Holder, Part, assemble},
    placement::{Machine, Seat},
    plan::Plan,
    supervisor::{Setback, Supervisor},
};

fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let text =
        fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    toml::from_str(&text).map_err(|error| anyhow!("{}: {error}", path.display()))
}
