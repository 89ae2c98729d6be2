# A question stays open while its answer is arriving

**Topic.** Connections.

**Decision.** The links say how much has come of a frame that is not whole. [One window](../../crates/net/src/window.rs) uses that to decide whether another replica may be asked. No message has changed.

**Status.** In use for blocks, snapshots, history and the client's long reads. From format 4 on, a move's copy [goes in rounds](a-copy-goes-in-rounds.md) instead. Some paths are [not converted](#what-is-left).

## The problem

Twelve places repeated a question by a timer of their own. On a line with a width, a late answer is usually on its way, and each copy makes all answers later. Neither loopback nor the simulator had a width, so no test saw it.

## The simulator

`--ground narrow` gives each machine 10 Mbit/s each way. Replicas with one index share a machine, and busy links get equal shares. Half of the liars trickle every frame of 4 KiB or more. Other grounds are as they were.
With `--amendments --moves`, 5 of the first 24 seeds failed on the old code. Seeds 8 and 12 were real, and were T81. Seeds 3, 10 and 22 failed in the final audit, whose roll call asks every replica for everything four times a second. Its links now have no width, and 3 and 10 then passed on the new code.
Most seeds have answers of a few kB, so they show little. The model has no packet loss, which real lines add when they are full.

## The design

| Rule | Why |
|---|---|
| A question is open while its link has part of a frame, and for a short silence before that | Lateness alone cannot tell a narrow line from a dead peer |
| An open question holds up the next for twice the usual time, from 0.5 to 8 s | A liar can trickle for ever |
| At most three are open | One of them is correct, and the waste has a bound |
| The usual time is the third longest of the replicas' latest long answers | Two liars cannot lengthen it |
| A client has a number of places for long reads, which halves when an answer arrives for over 300 ms | Decisions wait behind those answers on the same links. It needs no knowledge of other processes |
| A stream with a copy has one slice on its way | A slice always begins at the first unacknowledged batch, so a second one is mostly a repeat |

We did not build a window of bytes at a measured rate. An asker does not know how long an answer will be, and a process cannot measure a line that it shares.

| Case, with real processes | Before | After |
|---|---|---|
| A replica returns after 30 s, on 50 Mbit/s | Not level after 271 MB | 1.5 s, 7 MB |
| A site returns after 9 s | 36,000 transfers fail | None |
| A snapshot of 16 MB on 24 Mbit/s | Never | 19.5 s, 49 MB |
| A statement on 10 Mbit/s | 371 of 3,000 payments | All, within 1.3 s |
| An audit of 32 MB on 20 Mbit/s | 25 s and 61 MB, or never | 13.9 s, 32 MB |
| 1,000 returns on 50 Mbit/s | 265 MB, 582 rejected | 30 MB, none |
| A refill on 10 Mbit/s | No segment | 153 s |

Each figure is from one run, on four cores that other work kept full. The second, third, sixth and seventh of the first column are the finders'.

## What failed

- **Only looking at what arrives.** A site's return then failed 16,974 transfers in one run of two. A replica that lacked 1.2 MB received 12.6 MB, apparently because on a crowded line no answer begins within 60 ms. Hence the longer silence for one that is far behind, and the peer's refusal to repeat.
- **Larger slices for a copy.** All of these are on 50 Mbit/s with 500,000 accounts:

| Weight of a slice | The move | Others' payments that failed | Longest |
|---|---|---|---|
| All that is unacknowledged, with every block | Never | 24% | 28 s |
| From 2,000 | 50 s | 0.9% | 10.1 s |
| From 4,500 | 58 s | 2.3% | 12.6 s |
| From 2,500, with pauses before a larger one is tried again | 44 s | 1.3% | 7.4 s |

We had guessed that twice the slice would halve the time. But a leader needs 250 ms to send 256 kB to six peers, which is about its timeout. So the rate is about one batch in a round trip of five blocks, and a transfer waits for the backlog divided by that. Only the ledger can shorten the backlog. With a limit of 512 KiB there, the last row became 41 s, no failure and 3.7 s. But [a test of copies then did not end](../bugs/t81-a-copy-crowds-a-narrow-line.md), so it was taken out.

## What is left

[A later round of measurements](../runs/bulk-paths-on-narrow-lines.md) found and mended more in [refills](../bugs/t85-a-refill-got-nothing.md), [streams](../bugs/t100-payrolls-jam-a-narrow-line.md) and [catching up](../bugs/t102-catching-up-fetched-copies.md). Trails now take a place like other long reads. The upgrade from format 1 no longer asks again for a part that is arriving, which has no test.

These keep their own timers:

| Path | Why |
|---|---|
| Relayed proofs | They were at most 1.2 MB in 5 s of the jams that were measured, where slices were up to 31 MB. At most two more sources are asked every 2 s |
| `WantBlock` | Its first question goes to all six peers, and its answers were up to 2.7 MB in 5 s of those jams. Waiting for whatever is arriving would let a leader that withholds its block, and trickles, cost the next leaders their turns |
| The client's lists and lookups of requests | Three replicas are asked within a second, and then one every 2 s. The client's core cannot see what is arriving. A lookup of many payrolls could crowd a narrow line, which was not tried |

- The budgets of snapshots and the history's patience remain as timers, which stand still or stretch while bytes arrive. The pools of one gateway each have places of their own.
- **Not measured:** lines that are half full at 100 and 1,000 Mbit/s, a sweep of 1,000 seeds, and a network that mixes old and new replicas on narrow lines.
