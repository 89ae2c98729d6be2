//! The path that cooperatives really take: each has a gateway, and its banking system calls it.
//!
//! Every gateway is a process of the build under test, in a folder with only the manifest and its own
//! key. The lab plays the banking systems, over HTTP, and needs nothing but the gateways' API for that.
//!
//! | File | Is about |
//! |---|---|
//! | `process`, `fleet` | One gateway's process and disk, and all of those on this machine |
//! | `door`, `batches` | The connections to a gateway, and transfers that go together |
//! | `answers` | What its answers mean |
//! | `caller`, `consent` | Transfers, retries and reads, and co-payers' signatures |
//! | `receipts` | Holding a gateway to its word |
//! | `feed` | Its entries |

mod answers;
mod batches;
mod caller;
mod consent;
mod door;
mod feed;
mod fleet;
mod process;
mod receipts;

pub use self::{
    caller::{Caller, Findings, Manner, Seen},
    consent::Cosigner,
    door::{Calls, Directory, Door},
    feed::Feed,
    fleet::{Fleet, GatewayUsage},
    process::Launcher,
    receipts::{Claim, Sampling, Verifier},
};
