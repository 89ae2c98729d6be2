# Real replicas and clients run in a deterministic simulator

**Topic.** Testing and measuring.

**Decision.** `tallyport-lab sim` runs the real replica and client on one thread, with the network, clocks and disks drawn from
a seed. It watches replicas only from outside, through their keys, links and disks.

**Status.** In force. This entry describes its first form, which missed two ways to halt a shard.
[Colluding liars](an-adversary-that-aims.md) were added for those, and [the rule for trusting a log](rejoining-among-liars.md)
has changed.

**Key numbers.** 10,000 seeds take 16 minutes on 32 cores, for 140,884 simulated seconds. All nine planted bugs were caught. Six
seeds of the sweeps failed: three by real bugs, and three by the simulator's own mistakes.

**Words.** *Notice*: an unsigned hint that let a credited shard vote before it was asked, since removed. *Engine*: the consensus
library, commonware's Simplex.

## The problem

Faults on real processes reach few interleavings, and a failure there seldom happens twice. So
`tallyport-lab sim` runs the real replica and client on one thread, with the network, clocks and
disks drawn from a seed. [Its module](../../crates/lab/src/sim/mod.rs) lists what is checked.

## The simulator's runtime

The choice was commonware's deterministic runtime, or an event loop of our own. The guess was that
the runtime would be too slow, since the engine sets new timers at every step. It was not. In a
profile (`perf record tallyport-lab sim --seeds 6 --jobs 1`, the dev build) the runtime had 4% of the
samples, Ed25519 31% and the search of disks for votes 3%. No loop of ours could be clearly faster,
so none was written. Only `time.rs` knows the runtime.

The first 300 seeds took 1.7 s of CPU each, for 13 simulated seconds and 180 blocks. Blocks are the
cost, so the simulated manifest cuts one every 100 to 180 ms. Timeouts stay near the real ones, or
meeting the promise of 10 s would prove nothing.

## Watching from outside

The replica has no hook for the simulator. It is watched through its key, its links and its disk.

- **A vote leaves** when its signature is first in any frame. Pieces of that signature, and of the
  block's header, must then be in the part of the disk that a power cut is sure to leave. That tests
  every vote. Power cuts alone test only the few votes that one happens to follow within milliseconds.
- **A replica may trust its log** once each of four peers has twice told it that there is nothing
  new. Those answers are counted as they are delivered. A first vote with neither them nor a final
  nonce is a violation, whether or not it contradicts another.
- **A block is final** once a certificate could be made with the liars' help, whether or not one is.
  The simulator executes those blocks itself, so it knows each outcome without asking, audits after
  every block, and can tell a timeout from a refusal.
- **Each seed picks few faults, and extreme limits**: streams of 8 legs, 16 remembered ids, a
  snapshot every 32 KiB. A run of seconds then reaches what takes a real network hours.
- **An hour's outage** moves every date by an hour while a shard is down. Timers do not jump.

## Can it fail?

Eight bugs were planted, one at a time. Seven were caught within the first 16 seeds, and the stale
read in 2 of the first 64.

| Bug | What the simulator said |
|---|---|
| Vote before the fsync | The vote left before it was durable |
| Vote at once on starting | Voted after a wipe, before its nonce was final |
| Trust a log that is known to be lost | The same |
| Drop the engine's journal on restart | The vote conflicts with an earlier one |
| Admit a forgotten id | Decided twice |
| Accept a read of any height | `StaleRead`, from the history checker |
| Never prune the log | More bytes than allowed |
| Never refill history | Lacks decisions in its history |

A later one, trusting the log on three peers' word, was caught in 19 of the first 128 seeds.

The real bugs that it found are in [the list of bugs](bugs.md). Twice, early on, the simulator was itself wrong. It took a wiped
replica for one that had not rejoined, because it died before it had anything to sign. And it
called the network quiet while the prepare of an aborted transfer was still in a stream.

## Ten thousand seeds

`tallyport-lab sim --seed N --seeds COUNT`, the release build, on a 32-core machine. All 10,000 took
16 minutes, for 140,884 simulated seconds and 1,756,606 blocks.

| Commit | Seeds | Failed |
|---|---|---|
| `3905507` | 0 to 2,399 | 115, 690, 1091, 1340, 1366 |
| The code of `e959bf9`, before a rebase | 2,400 to 5,999 | None |
| `e959bf9` | 0 to 9,999 | 6036 |
| `15508a7` | 5,000 to 7,099 | None |
| `7482b4a` | 0 to 9,999 | **None** |
| `5983f1a`, the dev build, with stricter checks of streams and of rejoining | 600 to 1,099 | None |

Each failure is fixed.

| Seed | What the simulator said | The cause |
|---|---|---|
| 1340 | A request missed the 10 s | A bug: waits stretched so far that one liar's view took 8.5 s |
| 1366 | A log was over its limit | A bug: the log grew by one segment at a time, and fell behind large blocks |
| 6036 | A request missed the 10 s | A bug: a shard whose block time lagged did not call the ids that it had dropped too old |
| 115, 1091 | A stream is stuck | The simulator: a liar's junk notices kept a working stream from ever being empty. All else must now get through in spite of the junk. Then the junk is stopped, and every stream must empty within the same 10 s |
| 690 | A replica contradicted its vote | The simulator: the replica had trusted a rolled-back log, the one stated exception, 30 ms after its nonce became final unknown to it. A rejoin by nonce must now start above the nonce's view |

A change to the replica changes what a seed does, so a seed that passes after a fix proves little
by itself. The two corrections to the simulator were therefore also run on the unfixed replica:
115, 690 and 1091 passed, and 1340 and 1366 still failed.

The [rare paths](../../crates/lab/src/sim/findings.rs) of the run at `7482b4a`:

| Path | Seeds | Times |
|---|---:|---:|
| `busy` | 9,000 | 345,678 |
| `disk_failure` | 4,600 | 14,491 |
| `equivocation` | 6,659 | 32,755 |
| `expired` | 5,109 | 74,440 |
| `final_by_descendant` | 3,578 | 5,564 |
| `forgotten_id` | 1,071 | 6,301 |
| `full_stream` | 3,105 | 121,830 |
| `funds_held` | 3,810 | 38,994 |
| `history_refill` | 5,623 | 12,289 |
| `hour_away` | 3,318 | 3,318 |
| `late_retry` | 7,578 | 88,998 |
| `rejoin_after_amnesia` | 8,501 | 27,544 |
| `rejoin_by_log` | 8,570 | 78,884 |
| `rejoin_by_nonce` | 6,653 | 15,610 |
| `rejoin_by_old_log` | 1,574 | 1,778 |
| `silent_shard` | 2,704 | 43,261 |
| `snapshot_catch_up` | 5,032 | 12,736 |
| `timeout_abort` | 7,347 | 79,003 |
| `too_old` | 1,940 | 18,251 |
| `unsent_vote` | 7,580 | 22,181 |

## What it does not reach

This simulator missed two ways to halt a shard. [An adversary that aims](an-adversary-that-aims.md) says why, what
changed, and what is still left out.
