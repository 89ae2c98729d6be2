# The journal

The journal says why Tallyport is built as it is: each problem, the options with their numbers, what failed, and our wrong guesses.
An entry opens with its finding and its status today. The rest was written at the time, so its "now", its file names and [its words](terms.md) are of that time.
[The protocol](../docs/protocol.md) says what is true today.

| Folder | Holds | An entry has a `# Title`, and then |
|---|---|---|
| [decisions/](decisions/README.md) | One file for each design decision | `**Topic.**` with one of the index's headings, and `**Status.**` |
| [bugs/](bugs/README.md) | One file for each bug, named `ID-NAME.md` in lower case | `**Status.**`, which begins with `Open` or `Fixed` |
| [runs/](runs/README.md) | Measurements and test campaigns | Nothing more |
| [scripts/](scripts/README.md) | Scripts that showed bugs on real processes | |

`scripts/journal-index` generates the indexes of the first three folders before each release. Between releases, an entry's own status is the one to trust.

## Start here

These twelve entries explain today's design, in reading order.

1. [One shard decides](decisions/s-bac.md). The two-phase commit between shards, and the replay attacks that it closes.
2. [Streams are hash chains](decisions/streams-as-hash-chains.md). How one shard's messages reach another, once and in order.
3. [Where the time went](decisions/where-the-time-goes.md). Latency is blocks in a row, and hardly distance.
4. [Standing votes](decisions/standing-votes.md). A payee's shard votes in advance, so a transfer takes two blocks.
5. [Pledges](decisions/pledges.md). Payers on several shards take three.
6. [Blocks in step](decisions/blocks-in-step.md). All shards propose together, so that one block's messages just make the next.
7. [What a block costs](decisions/cost-of-a-block.md). Why blocks come every 60 ms, and no faster.
8. [The caller's key is the id](decisions/the-key-is-the-id.md). Why a retry never pays twice, at any gateway.
9. [A gateway talks only to its own shard](decisions/only-home.md). How 400 gateways get every shard's proofs.
10. [Queues that may drop](decisions/a-queue-for-each-cooperative.md). How the promise of an answer within 10 s survives overload.
11. [The archive's index is certified](decisions/a-catalog-in-the-ledger.md). How ten years of history are kept and searched.
12. [Liars that collude](decisions/an-adversary-that-aims.md). How all of it is tested, and what the tests excuse.
