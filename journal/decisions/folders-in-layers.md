# The replica's folders import each other in one order

**Topic.** The code.

**Decision.** Each folder imports only those above it in the table of [`lib.rs`](../../crates/replica/src/lib.rs). [A test](../../crates/replica/tests/replica/layers.rs) reads that table and every import.

**Status.** In force.

## The problem

A review of `76339acc` found seven folders in one circle: `chain` imported `storage`, which imported `consensus` and `upgrade`, which imported `chain`. No folder could be read first.
Counting `host` and the names that the crate's root exports, more folders were in it. `host` had both the errors that all need and the process that needs all.

## What moved

| From | To | Because |
|---|---|---|
| `Record` and `Identity`, in `storage` | `records` | The chain and the engine append to the log, and need not know how it is recovered |
| Notarizations, finalizations, the journal's entries and the votes' bytes | `votes` | A record holds them |
| The engine's `Journal` | `storage` | It renews the marker, which is storage's |
| Format 1's files, chain and handover, in `upgrade` | `storage/format_1` | Recovery and backups read them without any upgrade running |
| The work of a block's inputs, in `mempool` | `chain` | The chain weighs each candidate |
| Messages, reports, the process and `Parts`, in `host` | `messages`, `inspection`, `process`, `node` | Each needs folders that need `host` |

No behaviour and no public name changed.

## Other options

- **`Journal` below `chain`,** as the review proposed. It needs the marker, which needs the pacemaker's notes and so the chain. Only its entries had to go down.
- **A crate for each layer.** The compiler would then keep the order. But every `pub(crate)` item that crosses a folder would become public, and the replica would be seventeen crates.
