# A snapshot's accounts are packed, and checked before a table is built of them

**Topic.** The log, and recovery.

**Decision.** Format 3 [packs](../../crates/ledger/src/accounts/stored.rs) each account of a snapshot into the bytes that its values need. A snapshot is hashed where it lies, and becomes a table only after the old table has gone.
A restart replays at most 48 MiB of log, and a peer that is far behind downloads a snapshot beside its blocks.

**Status.** In force.

**Key numbers.** With 40 million accounts under load, a restart takes 3.4 to 4.5 s and a wiped replica 16 to 27 s. Peak memory is 1.8 times the steady one.

## The problem

A stress test of 76339acc ran one shard of 40 million accounts, with all seven replicas, the gateways and the load on three cores. Each figure is one run.

| | 10 million | 40 million |
|---|---|---|
| A replica's memory: steady; peak | 0.35; 1.0 GB | 1.1 to 1.3; **4.2 to 5.9 GB** |
| A snapshot on disk; to a peer | 35; 240 MB | 135; 960 MB |
| Restart of one replica | 2.3 s | 6.5 s, and **24 s** with 252 MB of log |
| That restart while two others are down | | Waits of 26 s, and 26,700 aborts |
| Wiped, by replay from the opening | 8 s; 109 s after 7 million transfers | 62 and 58 s |
| Back from an absence | 90 s, after 150 s at 21,000 to 27,000 a second | **70 s**, after 300 s at 8,000 a second |

The rebuild from a snapshot was not reached at 40 million, since seven logs of 1.9 GB did not fit the disk. At 16 million it took 26 s and 2.4 GB, and three peers each made a copy in vain.

One number was behind most of this: a snapshot took 24 bytes an account, as much as the state itself.

- **Memory.** Saving, backing up and serving each held such a copy. Loading held the bytes, a list of decoded accounts and the new table, and a jump held the old table too. The opening's digest copied all balances twice more.
- **The log** between snapshots was one snapshot's length, so a restart could replay 960 MB. Twice that was kept, and a peer replayed whatever was kept.
- **The link.** A peer is charged 5 ns a byte and has a fifth of the loop, so it gets at most 40 MB a second. That is 24 s for 960 MB, after four rounds of budgets that were too small.

## The options

| Option | Verdict |
|---|---|
| Stream the plain bytes to the disk, the store and peers | Not built. It needs new calls of both the disk and the store, and a backup's name holds its checksum, so that takes two passes. It leaves the log and the link as they were |
| Serve chunks from the frozen table, with no copy | Not built. A liar could hold its snapshot for good, and the rows that are kept for it would grow to the whole table |
| Compress with zstd in memory | Not built. The disk's files show that it reaches 3.4 bytes an account. But its expansion has no bound, so every reader would need a second budget |
| **Pack each value into its own bytes** | Chosen. It takes 4 bytes for an unused account with a balance of three, and about 8 for a used one. It expands at most twelvefold, and one change serves the disk, the backup, peers and auditors |
| Save only the rows that have changed | Not built. It would let snapshots come more often at little cost, and is the next step for a restart. It needs a second file that is lost or damaged by itself |
| Refuse blocks when a snapshot is quicker | Not built. A replica may be barred from jumping, over blocks whose history too few hold, and then blocks are its only way |
| **Send the blocks, and invite a download too** | Chosen. It uses the message that says that the log is pruned, so earlier programs follow it |

Format 2's snapshots cannot change, so a network gains most of this only once it has switched.

## Measurements

    TALLYPORT_BIN=target/release python3 journal/scripts/large/comeback.py 40 16000 40 75

These are three runs on an idle EPYC of 32 cores, at 16,000 transfers a second through four gateways. Every transfer committed, and none took over 10 s.
**76339acc was not run there.** Its figures above are from three shared cores, so part of the difference is the machine. The changes were not timed one by one.

| | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Restart just before a snapshot, with 43 to 46 MiB of log, s | 4.5 | 3.7 | 3.4 |
| Wiped after 45 s, by replay from the opening, s | 19.1 | 18.1 | 16.4 |
| Wiped after 86 s, by a snapshot, s | 27.2 | 24.4 | 20.6 |
| Of that, building the opening state; downloading and installing, s | 12.4; 10.8 | 11.7; 10.0 | 10.7; 7.2 |
| Back after about a minute, by replay, s | 11.9 | 11.9 | 9.5 |
| Steady memory, MB | 1,162 | 1,182 | 1,154 |
| Peak of a restart; of a wiped replica, MB | 1,578; 2,087 | 1,463; 2,103 | 1,510; 2,103 |
| p99 of the median second; of the worst, ms | 53; 291 | 62; 289 | 55; 206 |

The first run printed its figures and was then ended by a time limit, as it removed its files. The highest peaks come from building the opening state, which holds the balances and the table together.
No run was long enough for peers to prune their logs, so the snapshot was taken by invitation. With 1 million accounts the pruned path took 2.3 s.
Only a few percent of the accounts had been used. If all had, a snapshot would be twice as large, and so would the log that a restart reads.

**The limit.** Reading 128 MiB, hashing 20 million blocks of BLAKE3 and touching 1 GB of new memory should take about 1 s, by estimate. A start with little log took 1.2 to 1.8 s. The rest of a restart is the replay, on one core.
A download of 160 MB needs 4 s at a peer's share, and took 7 to 11 s with its check, beside the replay.

**The threshold of the invitation is rough.** The replica that came back after a minute lacked about 120 MB, and its replay was as quick as a download. On a machine with a load of over 100, in a build without optimization across crates,
replicas of 6 and 8 million accounts never installed a snapshot before their replay had caught up. The cause was not found. A try that runs out of time is now logged.

## What it costs

- A state of over 48 MiB is saved more often than before, for its size: up to eight bytes of snapshot for each byte of log.
- While a replica of over 5.6 million accounts downloads, it asks for blocks only twice a second. A liar can so slow its replay for the length of its own turn.
- A replica that was wiped still builds the opening state first, since it needs some state to run its loop.
- Scattered member numbers take 16 bytes each in the index, which is not packed.

## Wrong guesses

- **That each register could be charged as it was read.** The list then doubled as it grew, and 40 MiB of empty registers took 336 MiB. Two tests of false snapshots caught it.
- **That a shorter log would be enough to choose the quicker way.** With twice a packed snapshot kept, a replica still replayed for 48 s on a busy machine. The invitation came after that run.
