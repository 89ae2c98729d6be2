# Format 1's state machine is kept as a frozen copy

**Topic.** Format 2.

**Decision.** [`crates/format-1`](../../crates/format-1/src/lib.rs) is the old ledger without its proofs, forecasts and comments. Each type of the present ledger has its conversion beside it.

**Status.** In force.

**Key numbers.** The copy has about 4,200 lines. The ledger of `02298fda`, given the same 1,331 blocks of random traffic, arrived at the same roots in every one. A test holds the copy to their digest.

## The problem

A log has only inputs, and a network must be able to upgrade after a crash. So someone must execute blocks of format 1.

| Option | Against |
|---|---|
| The old binary writes a snapshot first | The last block is chosen only after the upgrade, by a vote |
| One ledger, with a switch for the format | Accounts, frames, windows and every root differ. Each later change would risk an old block's result |
| Depend on the old crates by their commit | A build from a source archive would need the history. Their ids, headers and manifests would be other types than ours |
| **A copy that shares only what never changes** | Its logic is there twice |

Only the last was built.

## How it is tested

[The test](../../crates/ledger/tests/ledger/format_1.rs) stops three shards at 150 random moments, at which all eleven kinds of message are in flight. It converts them, lets the streams drain,
and demands one outcome for each id on every shard, and exact balances.

## What went wrong

A type that kept its bytes is converted by encoding and decoding it, and the compiler cannot see when that stops being true. When requests lost their tags, a merge that compiled made every upgrading replica panic.
That test missed it, since it gives history nothing. The shard's `upgrades::` tests caught it.
