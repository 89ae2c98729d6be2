# A program follows only what a shard has executed, and is told before it needs to know

**Topic.** Format 2.

**Decision.** A ledger holds the `Network` of its own block. Everything else in a program shares one `LiveNetwork`, which moves only on an *enactment*: amendments, with any shard's certified header that names the last of them.
A replica sends that on every link ahead of any proof of the new epoch. [The protocol](../../docs/protocol.md#amendments) has the rules.

**Status.** In force, but for [who is told](faults-cost-cpu.md). In force, but replicas [no longer tell all other replicas](faults-cost-cpu.md).

**Key numbers.** An amendment is in force on four shards 0.15 to 0.40 s after its command starts. Ten under load failed none of 7,413 transfers. Each epoch costs a program 118 KB at 40 shards and 400 cooperatives.

## The problem

About 20 types in replicas, links, clients and the archive kept the `Network` that they had started with. A proof of an unknown epoch looked to each like a forgery, for which a client shuns the sender
and a replica suspects it for two minutes. And the signatures on an amendment do not show that it was executed, since the council may have [given it up](giving-up-a-proposal.md).

## The options

These were compared by reasoning, and only the chosen ones were built.

| Who holds the directory | Against |
|---|---|
| Each holder is handed the new `Network` | Twenty calls to forget one of, and the archive's thread and the links' tasks need a channel each |
| `Network` itself grows | A ledger would go by what its process has heard, and two replicas would disagree |
| **Two types: a fixed `Network`, and a shared handle that dereferences to the latest** | Two reads through the handle may see different epochs. Cooperatives are only appended, so no number that the first read gave becomes wrong |

| How a program learns | Against |
|---|---|
| It asks when a proof's epoch is unknown | It must hold the proof for a round trip, or lose it. That needs a bounded queue for each sender |
| It polls | Late by half the period, and a network that is never amended pays for it |
| **The sender tells first, and links keep their order** | Each replica tells all others once, which is 78,120 small frames at 40 shards. Each receiver checks only the first |

A frame can be lost, so bare epoch numbers are exchanged once a second as well. A client opens each link with its epoch. In epoch 0 nobody sends anything.

## What it costs

These are single runs of a test build, on a machine that was busy with other work, so only the counts are firm.

`tallyport-lab run --dir DIR --workload clearing --rate 500 --seconds 15` ran twice on a `dev` network of four shards, all on four cores. During the second run `tallyport amend agent` ran ten times.

| Run | p50 | p99 | Failed | Violations |
|---|--:|--:|--:|--:|
| No amendment | 45 ms | 178 ms | 0 | 0 |
| Ten amendments | 59 ms | 211 ms | 0 | 0 |

A scratch test amended a network of 40 shards and 400 cooperatives, and timed `Network::from_toml` on its manifest.

| Amendments | Manifest | Time to read it | Memory of the process |
|--:|--:|--:|--:|
| 0 | 153 KB | 14 ms | 5 MB |
| 100 | 236 KB | 60 ms | 17 MB |
| 1,000 | 978 KB | 337 ms | 123 MB |
| 4,000 | 3,456 KB | 1,252 ms | 476 MB |

## Where the specification was wrong, or was left

| It said | What was built, and why |
|---|---|
| A fence yields to "the header of a shard that has executed" the amendment | A header names only its latest amendment, and replicas keep no old headers. So a shard that was fenced and then slept through two amendments could never follow. The proof now has the later amendments too |
| Suspension includes the standing votes | Nothing is withdrawn. The withdrawal would be a message of the new epoch, which no home can take before it has executed the suspension itself. So home asks its own directory |
| A fence has a list `without` | That list needs resumes by amendment, which do not exist. A fence that leaves shards out will be a third kind of `Step`. Until then giving up needs every shard |
| Nothing about previews | A shard that lags would pledge for a transfer to a cooperative that it lacks. It would count the transfer's shards wrongly, and miss that leg if it were its own. It now pledges only when it knows every cooperative |
| A certificate goes by its header's epoch | Not when a replica checks its own shard's. On old disks it would have called a client's proof of a later block void, and forked. It goes by the view's term, which needs no amendment |

## Wrong guesses

- We first meant to let the block that executes an amendment append the new cooperative. Its header is of the old epoch, so a verifier would have found a resident that its directory lacks. The state now grows at the start of the next block.
- We first meant to tell the others from inside the handler of an enactment. The scheduler would have charged its sender 400 µs for each of 280 frames, and held back that correct replica's proofs for seconds.

## What is left open

- Each directory is still a whole copy, and a program rebuilds them all when it reads a manifest. So a network may have 4,000 amendments, and many admissions should share one.
