//! The lab: plays traffic through a real network while its replicas fail, and judges the result.
//!
//! A [`workload`] makes a [`trace`]. Playing it leaves a [`history`], a log of [`faults`], any [`moves`] and the
//! final [`balances`], and perhaps the [`entries`] of feeds. Together they are the [`evidence`],
//! which [`check`] judges. [`service`] says with what [`latency`] clients were served, and
//! [`episodes`] how that changed under stress.
//!
//! None of those modules uses anything of the system under test, not even its types, so a mistake
//! there cannot be repeated here and cancel out. Those that do are [`run`], which plays a trace
//! through real processes; [`sim`], the deterministic simulator; the [`liars`] of both; and the
//! [`puppet`] processes that a run's liars live in. They reach the others through `translate`.

pub mod balances;
pub mod check;
pub mod entries;
pub mod episodes;
pub mod evidence;
pub mod faults;
pub mod history;
pub mod latency;
pub mod liars;
mod lines;
pub mod moves;
pub mod puppet;
pub mod run;
pub mod service;
pub mod settings;
pub mod sim;
pub mod size;
pub mod trace;
mod translate;
pub mod volleys;
pub mod workload;

/// How long a transfer may wait for its certified outcome, once its shards have quorums.
const PROMISE_US: u64 = 10_000_000;

/// For so long after its quorum is back, a shard may still be taken for unavailable.
const RECOVERY_US: u64 = 5_000_000;
