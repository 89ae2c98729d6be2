//! The lab: plays traffic through a real network while its replicas fail, and judges the result.
//!
//! A [`workload`] makes a [`trace`]. Playing it leaves a [`history`], a log of [`faults`] and the
//! final [`balances`], and perhaps the [`entries`] of feeds. Together they are the [`evidence`],
//! which [`check`] judges, and [`service`] says how quickly clients were served, and [`episodes`]
//! how that changed under stress.
//!
//! None of those modules uses anything of the system under test, not even its types, so a mistake
//! there cannot be repeated here and cancel out. Only [`run`] does, with its [`liars`]
//! and the [`puppet`] processes that they run in, and [`sim`], the deterministic simulator.

pub mod balances;
pub mod check;
pub mod entries;
pub mod episodes;
pub mod evidence;
pub mod faults;
pub mod history;
pub mod liars;
mod lines;
pub mod puppet;
pub mod run;
pub mod service;
pub mod sim;
pub mod size;
pub mod trace;
mod translate;
pub mod workload;
