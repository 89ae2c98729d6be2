# A provider's cooperatives of one shard share a thread, a client and a sync

**Topic.** Gateways and clients.

**Decision.** Up to 16 cooperatives of a shard form a *pool*. They share a thread, the links, each check of a certificate and each sync of the floor. Each keeps its own stores, window, line and places.

**Status.** In force. **The bar of 0.4 times `76339acc`'s CPU is met: 0.29, 0.29 and 0.31.** Forty such gateways and 280 replicas still do not carry 50,000 a second on 32 cores.

**Key numbers.** 187 to 200 µs a transfer, against 643 to 658 µs. An idle cooperative takes 1.1 MB, against 15 MB.

**Words.** *Floor*: the latest header that a gateway has shown, which it syncs first. *Line*: where a call waits for the gateway's CPU.

## The problem

A gateway at 125 transfers a second has 7.5 in a block. It wakes several times for that block, checks four or five certificates and syncs once. [Sharing a process](a-gateway-of-several.md) saved none of that.

## Each change by itself

These are 160 cooperatives on 16 shards, on an idle EPYC of 32 cores, in turn with `76339acc`. No transfer failed, and the checker found no violation.

    scripts/measure NAME --shards 16 --rate 20000 --seconds 8 --block-interval-ms 60 --gateways --providers --seed N

| | Gateways, µs | p99, ms |
|---|---|---|
| `76339acc`, with a process for each | 677, 620, 639 | 191, 160, 166 |
| Pools alone, one run | 253 | 152 |
| And [coalesced wake-ups](a-lone-gateway-by-default.md), with at most 48 calls left unread | 188, 186, 196 | 153, 152, 157 |
| On another machine: `76339acc` | 658, 643, 646 | 184, 167, 170 |
| There, `2cfa25b5` at its defaults | **189, 187, 200** | 150, 149, 154 |

At full size, `--gateways --providers` refused 4.4% and 5.1% in two runs of 10 s, with a median of 1.3 s and no violation. Replicas took about 360 µs, gateways 220 and the lab 50, and 32 cores allow 640.

## Memory

This is the anonymous memory of an idle process with 40 cooperatives on four shards.

| | MB | Threads |
|---|--:|--:|
| `76339acc` | 621 | 405 |
| The same without transparent huge pages | 127 | 402 |
| Pools, without huge pages | **48** | 255 |

We had suspected the stores and the OpenAPI document. Four fifths was huge pages, which the threads' heaps hardly used. A lone gateway keeps them: without them it took 483 µs against 430 in one run, in which the replicas lacked them too.
Five threads for each cooperative are left, all of its two stores.

## Keeping them apart

| Danger | What prevents it |
|---|---|
| The shared client signs as a co-payer for a neighbour, or reads its accounts | Each gateway has a handle that acts for one cooperative. A planted bug shows that a test notices |
| A flood takes the thread | Once the thread has had no rest for 100 ms, each cooperative's calls go to workers of its own. Counting calls would miss a few that are costly, and counting CPU time would miss a starved machine |
| A flood gets a neighbour refused | **We missed this at first.** Each had its own line, but all lines measured the same slow thread, and a test on a busy machine got a 429. Now a line refuses nothing while its cooperative has under 256 calls |
| One uses up the client's tables | Their bounds are for each cooperative |
| One moves to another shard | The client then has two homes, and the floor is written once for each |

Ten syncs for a block would have kept much of the old cost. One file for the pool would be lost with the folder that held it. So each write goes to the next cooperative's file, and a start reads them all.
A folder that is started without its neighbours may lack the last 15 headers. Its reads are still fresh, by the shard's pulse. That was [L82](../bugs/l82-a-pools-folder-lacked-its-last-header.md), and every file is now written and synced.

## What is left

- **A replica counts a shared link against its cooperatives' shares.** A key that floods replicas from elsewhere, or takes all of its 64 seats, holds its neighbours up. The documents say so.
- Entries are verified on the shared thread, so a heavy reader slows its neighbours' payments. We did not measure that. A second client for reading would have had to share the heights, the keeper and the handling of resumes, and was not built.
