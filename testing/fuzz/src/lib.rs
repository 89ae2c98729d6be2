//! The targets and seeds of the ledger's tests, as a library.

#[path = "../../../crates/ledger/tests/ledger/harness/mod.rs"]
pub mod harness;
#[path = "../../../crates/ledger/tests/ledger/fuzz/seeds.rs"]
pub mod seeds;
#[path = "../../../crates/ledger/tests/ledger/fuzz/targets.rs"]
pub mod targets;
