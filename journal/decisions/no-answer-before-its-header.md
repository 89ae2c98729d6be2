# No answer before its header is kept

**Topic.** Gateways and clients.

**Status.** In force.

## The problem

A client that has told of a commit must refuse older reads, and must be able to show the header to replicas that have lost it. Both need that header on disk.
Each route saved it by itself: the gateway as a response's head left, and commands at twelve calls of `Session::remember`. The console saved nothing.
The feed, webhooks and four returns of `lookup` forgot ([L25](../bugs/l25-the-feed-left-no-witness.md), [W48](../bugs/w48-stale-read-after-a-lookup.md)), and the gateway never synced ([L34](../bugs/l34-the-header-was-never-synced.md)).

## Options

| Where to wait | For | Against |
|---|---|---|
| At each exit: response bodies, webhooks, `print` | No write for an answer that stays inside | Receipts on disk, a payroll's record and the console are exits too, and the next route can forget again. Not built |
| In the core, which would hold replies back | Nothing gets past | The core has no I/O, and every wait would need another state. Not built |
| **Between the core and whoever asked it** | One place for all programs | A command also writes for a pulse or a status |

The last is [`keeping.rs`](../../crates/client/src/keeping.rs). One write is under way at a time, for all the answers that came during the last.

A gateway keeps only its own shard's header. It reads no other shard and stands witness for none, and a sync for the blocks of 40 shards would never pause.
It keeps amendments in a file of its own, since `network.toml` may be read-only, and was saved up to half a second late.
Commands now keep headers as well as heights, and the next command shows them.

## A disk that is full, fails or hangs

The gateway's header has two sectors that are written in place, so a full disk does not stop it, unless the file is missing or the file system copies on write.
If the write fails all the same, or takes 5 s, the answer is given, the gateway is not ready, and the write is tried again. A command warns.

Refusing was the alternative. But the payment has committed on five disks whether or not its payer is told, and a payer who hears nothing may pay again another way.
The header on disk matters only if those five fail together and the gateway restarts too. A 202 is different, since nobody else has the request, so it stays a 503.

## What went wrong on the way

- `in_flight_to` looks into a call that is still waiting, so it passed no gate. It now ignores a commit that is not kept. At first that made `transfer --timeout` say "unknown" for a transfer in flight,
  since nothing had asked for a write. An existing test caught it, and both callers now wait first.
- A gateway that coalesces its wake-ups sleeps until a replica speaks, and would have slept through the end of a sync. That was seen by reading. It does not sleep while an answer waits.

## Cost

A gateway syncs at most once for each block of its shard, and an answer waits for one sync or two. One caller made 100 transfers in turn, and then four sent batches of 200 for 8 s.
Two shards and the gateway ran on four cores of a busy machine, in the tests' build. The two versions ran in turn. Writes were counted by watching `data/height` change.

| | Median of a transfer, ms | Transfers a second | Writes / blocks |
|---|---|---|---|
| 0.2.0, never synced | 60, 74, 61 | 5,775, 4,150, 5,800 | 121/230, 95/152, 135/233 |
| Synced | 55, 63, 60 | 5,975, 4,800, 6,800 | 173/229, 129/187, 200/270 |
| 0.2.0, with the machine far busier | 126, 99, 323 | 1,550, 1,850, 825 | 33/66, 32/72, 13/35 |
| Synced, likewise | 180, 158, 271 | 1,025, 1,350, 1,075 | 28/47, 36/55, 24/42 |

So it is about 0.7 syncs a block. In the first pair of rows their time is below the noise. In the second, two runs of three lost about 55 ms, and nearly a third of their rate.

## An independent test

A language model reran the scripts of these bugs, and checked 63,000 requests under 176 faults. It found no stale read and no lost commit, but did find [H51](../bugs/h51-a-paused-command-blocked-its-folder.md).
A gateway's disk that is slow now costs more than one that hangs. With syncs of 4 s a transfer took 8 s, and a list of accounts 28 s, where `390b6090` took 0.1 s and 0.2 s. That was not changed.
