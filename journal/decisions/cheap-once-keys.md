# Once-keys stay in a persistent trie, which is packed, and walked for a whole block at once

**Topic.** The ledger.

**Decision.** A record takes 67 bytes, a leaf has up to 24, and a fork fills two cache lines. A block fetches all of its keys' paths a level at a time, and hashes them in the lanes of a vector register. The default limits rise by half.

**Status.** In force. It replaces the tree of [the first once-keys](once-keys.md), and changes no digest of format 2.

**Key numbers.** A key takes **76 bytes** where it took 120, and adds 0.4 to 0.6 of the time that it did. With small tables a transfer with a key costs the replicas **1.12 to 1.18** times one without, against an aim of 1.25.
With full tables that aim is probably missed: by estimate it is about 1.5.

## The problem

The tree had a node of about 110 bytes for every leaf and every fork, and about five records to a leaf. An insert copied its path from the root, even if the same block had just copied it. It met one cache miss after another on the way down,
hashed each node alone, and met the misses again when the old path was dropped.

## The limit

A table of 1.5 million keys, which is the default limit for each of ten cooperatives, has 17 levels. The keys of one block share the top three. Any sorted Merkle tree must then read and write about 14 siblings and one leaf,
which is some 60 cache lines, and hash about 35 blocks of 64 bytes. With the misses overlapped and the lanes full that is 1.5 to 2 µs, by estimate. A persistent tree touches about three times as many lines, since it also writes a new path, counts references and drops the old path.

## The design

| Part | Before | Now |
|---|---|---|
| A record with its key | 74 bytes encoded, and 80 in memory | 67 in both. Its three times have 48 bits, as an id's has, and its state has one byte. The key is whole |
| A leaf | Up to 8 records, and a node | Up to 24 records, and no node. Its digest and its count are in its parent |
| A fork | Its lowest key, its digest and two pointers | The two halves' digests, counts and parting bits, in 128 bytes. It has no key |
| Changing a path | Always a copy | A copy of what is shared, and the rest in place |
| Reading paths | One key after another | A level at a time for all of a block's keys, and again before the old paths are dropped |
| Hashing | One node at a time, under a lock each | All new leaves together, and then a level at a time, with no lock |
| A long leaf's digest | | A small tree over runs of up to five records, which fit the lanes. A proof shows those runs as leaves, so the verifier is unchanged |

A request whose `until` is beyond 48 bits is void as `too_far`. Otherwise its record could be dropped with a floor below that `until`.

## Measurements

`cargo test --workspace --test account_memory once_key -- --nocapture` gives 75.6 bytes for each of 600,000 random keys, and 67 in a snapshot. That is what is asked of the allocator, whose size classes add up to an eighth to a leaf.
A cooperative that chooses its names to part at every bit can make a key take up to 211 bytes, as it could make one take about 300 before.

These are µs for a transfer on one replica, by `cold --shards 1 --replicas 1 --crossing 0 --blocks 1500 --keys N`, on a Xeon that many builds were sharing. Each column of the first four rows ran at about the same time.

| | Three runs |
|---|---|
| No key | 4.3, 4.2, 4.1 |
| 100,000 keys for each cooperative, before | 30.2, 29.3, 27.0 |
| Packed records, leaves of 32, paths fetched and hashed together (205dc36c1, with [the executor's changes](a-flatter-executor.md)) | 16.7, 18.0, 18.8 |
| Forks of two cache lines, no locks, leaves of 24 in runs (70e6357aa) | 13.7, 14.9, 18.2 |
| The same with 1.4 million keys, at a time when no key took 6.4 | 22.7, 29.8, 24.6 |

These are real processes on a quiet virtual EPYC of 32 cores, in turn, before the last of those changes: `scripts/measure x --shards 20 --rate 25000 --seconds 8`, with and without `--once-keys`. No transfer failed.
The tables begin empty, and end with about a thousand keys each.

| | Without | With | Ratio |
|---|---|---|---|
| Replicas' µs a transfer | 477, 487, 464 | 534, 565, 546 | 1.12, 1.16, 1.18 |
| p99, ms | 84, 85, 83 | 84, 86, 88 | |

Those runs made 33 blocks a second. Against the 360 µs of 40 shards, the same 57 to 82 µs would be 1.16 to 1.23. No network was run with full tables. The 16 to 23 µs that a key then adds on the Xeon would make 1.3 to 1.45 of those 360 µs, before what it adds outside the ledger.

## Options that were not built

| Option | Why not |
|---|---|
| Records in the order of their coming, with a hash index beside the Merkle tree | An insert would hash two blocks. But nothing could prove a key absent or a name's lines complete, which payrolls and ISO 20022 need |
| Forks of 16 | A copy counts a reference for each child, so a path would miss the cache 64 times, and not 28 |
| A small tree of recent keys, merged into the large one | Random keys share a leaf only when the small tree has a twentieth of all keys, and it is then nearly as deep |
| Generations that are merged as in an LSM tree | Inserts would be cheap. A proof would need a page of each generation, and a move compares digests, which must follow from the records alone |
| One flat trie in the ledger, with an overlay for each draft, as accounts have | It is the way to the limit above. Snapshots, the sweep and a move's copy all read the table through the books, and each would need the overlay |

## Wrong guesses

- **That overlapping the misses would leave 4 µs.** It left 13. A locked instruction waits for every store before it, and the stores to a new fork miss the cache. So counting references makes the misses of a copy take turns again. We read that from the profile, and did not test it.
- **That a larger leaf was nearly free.** A leaf of 32 records is more than one chunk of BLAKE3, and was hashed outside the lanes. It was a seventh of a key's cost.

The caps of a shard did not rise. They follow from a snapshot's bound, and a key's encoding shrank by only a tenth.
