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
//! | `pool`, `previews`, `inbox` | Inputs that wait for a block |
//! | `rehearsal`, `chain`, `unvouched` | Executing and keeping blocks |
//! | `consensus` | Proposing them, and voting on them |
//! | `pacemaker` | When to propose, and when to give up |
//! | `courier`, `relay`, `service`, `statements` | Telling other shards and clients |
//! | `recovery`, `checkpoint`, `storage`, `sync` | The disk, the backup, and catching up |
//! | `admission` | Sharing the replica's time and disk |
//! | `inspection`, `monitor` | What it says about itself |

#![warn(clippy::disallowed_methods)]

mod admission;
mod chain;
mod checkpoint;
mod consensus;
mod courier;
mod inbox;
mod inspection;
pub mod messages;
#[expect(clippy::disallowed_methods, reason = "only a real process has a monitor")]
mod monitor;
mod node;
mod pacemaker;
mod parts;
mod pool;
mod previews;
#[expect(clippy::disallowed_methods, reason = "this plugs the real world in")]
mod process;
mod recovery;
mod rehearsal;
mod relay;
mod service;
mod statements;
mod storage;
mod sync;
mod unvouched;

pub use inspection::Probes;
pub use node::serve;
pub use parts::{Error, Honest, Limits, Parts, Plan, Proposer, Signer};
pub use process::{Folder, archive_location, default_monitor, provision, run};
pub use recovery::format;
pub use storage::backup;
