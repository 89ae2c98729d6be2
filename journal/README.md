# The journal

Why Tallyport is built as it is. Each entry is one decision, with the problem, the options and their numbers, what failed, and our
wrong guesses. It opens with the **decision** or finding, its **status** today, its **key numbers**, and any **words** of our own that
it uses. The rest of an entry was written at the time, so its "now" and its file names are of that time.
[docs/protocol.md](../docs/protocol.md) says what is true today. Logs of runs are kept apart, in [runs/](runs).

## Start here

These twelve entries explain today's design, in reading order.

1. [One shard decides](s-bac.md). The two-phase commit between shards, and the replay attacks that it closes.
2. [Streams are hash chains](streams-as-hash-chains.md). How one shard's messages reach another, once and in order.
3. [Where the time went](where-the-time-goes.md). Latency is blocks in a row, and hardly distance.
4. [Standing votes](standing-votes.md). A payee's shard votes in advance, so a transfer takes two blocks.
5. [Pledges](pledges.md). Payers on several shards take three.
6. [Blocks in step](blocks-in-step.md). All shards propose together, so that one block's messages just make the next.
7. [What a block costs](cost-of-a-block.md). Why blocks come every 60 ms, and no faster.
8. [The caller's key is the id](the-key-is-the-id.md). Why a retry never pays twice, at any gateway.
9. [A gateway talks only to its own shard](only-home.md). How 400 gateways get every shard's proofs.
10. [Queues that may drop](a-queue-for-each-cooperative.md). How the promise of an answer within 10 s survives overload.
11. [The archive's index is certified](a-catalog-in-the-ledger.md). How ten years of history are kept and searched.
12. [Liars that collude](an-adversary-that-aims.md). How all of it is tested, and what the tests excuse.

## What the entries take for granted

| Phrase | Meaning |
|---|---|
| Full size, 40 x 7 | 40 shards of 7 replicas, with 400 cooperatives and 20 million accounts, at 50,000 transfers a second |
| The 10 s | The promise of a certified outcome within 10 s, once every shard involved has a quorum |
| Liar, f | A Byzantine replica. Each shard tolerates f = 2 faulty replicas, and a quorum is 5 |
| The lab | `tallyport-lab`, which has the workloads, the faults, the simulator and the checker ([how to run it](../docs/measuring.md)) |
| `clearing` | The usual workload, in which 30% of transfers cross shards |
| `leader-churn`, `liars`, `colluders` | Faults: leaders are killed and paused; two replicas of every shard lie; they lie in concert |
| A p99 of "never" | At least 1% of transfers failed, and a failure counts as an endless wait |
| Replica µs | The CPU time of all replicas together, for one transfer |
| Allowance, plain mode, overtime | Earlier mechanisms of [admission](allowances.md) and of [the pacemaker](a-view-ends-by-agreement.md), which are gone |
| In turn | Two versions took turns on one machine, since a machine's speed varies |
| A slow or quick minute | A time when other tenants of the test machine's host took much or little of its CPU |
| `baseline`, `1a76bef` | The first complete version, and the last before the archive, standing votes and allowances |

The [glossary](../docs/glossary.md) has the other words.

## Every entry

[The index](index.md) lists every entry by topic, with its status. `scripts/journal-index` makes it from the entries, so a change that adds an entry
or fixes a bug leaves the index alone. It is made again before each release, and an entry's own status is the one to trust.

An entry has a title as its first line, and then these:

| Entry | File | Has |
|---|---|---|
| A decision | `NAME.md` | `**Topic.**` with one of the index's headings, and `**Status.**` |
| A bug | `bug-ID-NAME.md` | `**Status.**`, which begins with `Open` or `Fixed` |
| A run | `runs/NAME.md` | Nothing more |

The index shows the status's first sentence. For a decision that is `In force`, `In force, but for` a link to what replaced a part of it, `Superseded by` a link,
or `Record`. A record holds measurements or bugs, and decides nothing.
