# Every call goes to its cooperative's shard, whoever makes it

**Topic.** Gateways and clients.

**Decision.** The client has one way to get a receipt: it asks the payer's shard, whose relay brings the other shards' proofs. A client with cooperatives on several shards treats each as
its only one. The lab has one client for each shard, as a provider's gateway has.

**Status.** In force since `b72460ad`. **It removed about 30 lines of the client, where we had expected 1,200.** The lab's default figures changed with it.

**Key numbers.** At full size the lab's pools take 160 µs a transfer on 16 threads. On the 7 threads that they had, p99 was 395 ms, and on 16 it was 227 ms.

## The problem

A client either followed two replicas of every shard, or [talked only to its own](only-home.md). Gateways did the second. The benchmark, the command with several keys, and the console did the first.
So the headline figure came from code that no cooperative ran, and no proof was relayed in it.

## Options

| Option | For | Against |
|---|---|---|
| A client has one home, and a pool is several clients | The smallest core | The auditor has no home. A cooperative that moves would need a new client, with calls open |
| **Each shard that is asked about becomes a home** | One rule for a gateway, a command, the auditor and a move | A link with keys of several shards gets some proofs twice, so a busy program should still have a client for each shard |
| Also drop the step in which other replicas of home are asked, and dial the proof's shard at once | Most of the 1,200 lines | Not built. That step is how a client finds that its relay withholds proofs. Without it a lying relay costs dials to 39 shards through four links |

No replica relays for the auditor, so its lookup takes the path of an old commit, and asks the other shards at once.

## The wrong guess

We had taken the size of the core for the cost of having two modes. The second mode was a few branches. The rest is the mode that we kept: the relay, its deposition, and rationed visits to other shards.

## What it did to the benchmark

A pool of six shards on one thread used to check each certificate once. Now each of its six clients checks it, and replicas relay the proofs. These are single runs of `2cfa25b5` on an idle EPYC of 32 cores, by `scripts/measure --seconds 10`.

| Threads | p50, p99, ms | The lab, µs | Replicas, µs | Blocks a second |
|--:|--:|--:|--:|--:|
| 7, the old default | 121, 395 | 115 | 351 | 16.7 |
| **16, about the new default** | 84, 227 | 160 | 364 | 15.4 |
| 40, one for each shard | 89, 245 | 166 | 354 | 14.6 |

We had first kept the number of threads, and they were saturated. With `--clients 40`, `76339acc` also has about one client for each shard, so that is the way to compare the two.
[Sharing verified certificates](shared-certificates.md) later gave the machine those cores back.
