# A snapshot is read from the live table, and mended from what was overwritten

**Topic.** What a block costs.

**Decision.** The loop only [freezes](../../crates/ledger/src/snapshot.rs) the state, which copies no account. Another thread encodes it, for the disk, the backup, a peer or an auditor. The bytes are what they were.

**Status.** In force.

**Key numbers.** On a shard of 12.5 million accounts, p99 was 328 and 222 ms before, and 145 and 96 ms after.

## The problem

The loop encoded the whole state in one step: 300 MB for 12.5 million accounts, and 16 bytes for each id of the last minute. Its views waited meanwhile.

## The options

Only the last was built. The others' figures are estimates.

| Option | Against |
|---|---|
| Copy the table on the loop, and encode the copy elsewhere | Still about 100 ms, mostly in page faults |
| Fork the process | It needs unsafe code, and the simulator could not do it |
| Shared pieces that are copied when written | Every read of an account follows one more pointer, and one heavy block touches most pieces |
| Encode a little after each block | Every caller needs a state machine, and the loop still pays |
| **Share the [rows](../../crates/ledger/src/accounts/rows.rs) as atomic words, and keep the first value of each that is overwritten** | One insertion for each changed account, while a snapshot is being read |

Ids only join at one end and leave at the other, so they lie in shared chunks of 1,024. Index pages share their runs.

A peer used to pay for the snapshot that it asked for, in the loop's time. Now a snapshot is shared for eight times as long as it took to make, so peers get at most an eighth of a core.

## Measurements

One shard of ten cooperatives with 1,250,000 accounts each, at 10,000 a second for 14 s, in turn. Builds held all 32 cores, and at most 0.2 were stolen. The later binary also has the first changes for [a giant's shard](a-giants-shard.md).

| | p50, p99 and longest, ms |
|---|---|
| `0d21881e` | 48, 328, 460 and 44, 222, 302 |
| 8c6f959a | 40, 145, 224 and 42, 96, 175 |

On that machine a small shard's p99 varied from 164 to 536 ms, so two runs prove little. Loading a snapshot still takes the loop, of a replica that is behind anyway.
