//! One replica of one shard.
//!
//! [`serve`] is the whole replica as a single future. It spawns nothing, unless it is given a runtime
//! for its history, and reaches the world only through its [`Parts`]. So the same code runs as a process ([`run`]) and in a simulator, where
//! dropping the future is a crash.
//!
//! ```text
//!  clients ──▶ service ──▶ pool ──┐                 ┌──▶ service ──▶ clients
//!                                 ├─▶ chain ─final─▶├──▶ courier ──▶ other shards
//!  other shards ─────────▶ inbox ─┘   ▲  ▲          └──▶ history
//!                              engine ┘  └ sync (blocks and snapshots from peers)
//! ```
//!
//! | Modules | Are about |
//! |---|---|
//! | `node`, `parts`, `process`, `messages` | The one loop, what it is given, and what replicas say |
//! | `pool`, `notices`, `inbox` | Inputs that wait for a block |
//! | `proposing`, `rehearsal`, `chain`, `unvouched` | Making, executing and keeping blocks |
//! | `consensus`, `engine`, `ballots`, `equivocation` | Voting on them |
//! | `pace`, `pressure`, `timeouts`, `leader_bench`, `clocks` | When to propose, and when to give up |
//! | `courier`, `service`, `statements` | Telling other shards and clients |
//! | `recovery`, `checkpoint`, `storage`, `sync` | The disk, the backup, and catching up |
//! | `quotas`, `meters`, `admission` | Sharing the replica's time and disk |
//! | `inspection`, `monitor` | What it says about itself |

#![warn(clippy::disallowed_methods)]

mod admission;
mod ballots;
mod chain;
mod checkpoint;
mod clocks;
mod consensus;
mod courier;
mod engine;
mod equivocation;
mod inbox;
mod inspection;
mod leader_bench;
pub mod messages;
mod meters;
#[expect(clippy::disallowed_methods, reason = "only a real process has a monitor")]
mod monitor;
mod node;
mod notices;
mod pace;
mod parts;
mod pool;
mod pressure;
#[expect(clippy::disallowed_methods, reason = "this plugs the real world in")]
mod process;
mod proposing;
mod quotas;
mod recovery;
mod rehearsal;
mod service;
mod statements;
mod storage;
mod sync;
mod timeouts;
mod typical;
mod unvouched;

pub use inspection::Probes;
pub use node::serve;
pub use parts::{Error, Honest, Limits, Parts, Plan, Proposer, Signer};
pub use process::{Folder, archive_location, default_monitor, provision, run};
pub use recovery::format;
pub use storage::backup;
