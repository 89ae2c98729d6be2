# The clients of one process check each certificate once

**Topic.** Gateways and clients.

**Decision.** Clients whose settings are clones share a table of [checked certificates](../../crates/client/src/certificates.rs). A provider's pools share one, and so do all of the lab's.

**Status.** In force since `a0ac7a369`.

**Key numbers.** The lab's pools take 74 to 79 µs a transfer, against 113 to 118.

## The problem

When the lab's pools [took the gateways' mode](one-mode-in-the-client.md), each of 40 clients checked every other shard's certificates for itself. That helped to saturate a machine of 32 cores.

## Options

| Option | For | Against |
|---|---|---|
| A table for each thread | No lock | A provider has a thread for each shard, and would gain nothing |
| **A table for the process, by header** | A hit costs no hash, and replaces a liar's certificate with the checked one | Clients may be in different epochs |
| A table of true signatures, below the client | No epochs to think of | Five lookups and a digest for each hit, and a liar's other quorum is checked again |

Only the second was built. Each entry names the amendment that began its epoch, so a client with other keys checks for itself. Each client still judges whether a resume has undone the block, and whether its signers are retired.

## Figures

These ran in turn on an idle EPYC of 32 cores, at `e83b9fbf0`, by `scripts/measure NAME --seconds 10` with seeds 701 to 703. The runs with sharing also had [an unfinished window](what-counts-as-a-queue.md), which does not bind at this load.

| | The lab, µs | Replicas, µs | p99, ms |
|---|---|---|---|
| Without sharing | 118, 113, 118 | 356, 342, 358 | 165, 154, 177 |
| **With it** | **79, 74, 77** | 361, 336, 355 | 162, 150, 153 |
| And `--clients 8`, two runs | 65, 67 | 331, 339 | 150, 150 |

Nothing failed. The lab now checks each certificate once, where `76339acc` did so once for each thread and real gateways each check their own. So its figure is no cooperative's cost.
The rest of the profile is flat: no function of the client has over 5%.

## Providers at full size

With `--gateways --providers`, the same build failed 2.0%, 0.9% and 0.7% of the transfers, and the median was 1.0 to 1.1 s. **So 400 cooperatives' gateways and 280 replicas still do not fit 32 cores.**
Replicas took 327 to 338 µs at 6 to 8 blocks a second, gateways 211 to 246, and the lab 50 to 60. The machine allows 640. Those are 40 processes with one pool each, so they share nothing.
