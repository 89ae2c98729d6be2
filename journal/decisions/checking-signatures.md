# A certificate is checked in one batch, by the library that suits the processor

**Topic.** What a block costs.

**Decision.** On x86-64 without AVX-512 IFMA, signatures are checked by commonware's wrapper of `curve25519-dalek`, with each key decompressed once and a certificate's signatures in one batch.
Other processors keep commonware's own arithmetic. Followers still check every finalization by its signatures.

**Status.** In force.

**Key numbers.** Without IFMA a certificate takes 87 µs where it took 192, and a leader's 36 frames take 405 where they took 829. With IFMA nothing changes.
[At 40 shards](../runs/half-the-cpu.md) on an EPYC without IFMA, that alone takes a replica to **0.85, 0.85 and 0.88** of its CPU.

## The problem

[The study](what-a-transfer-costs.md) found that signatures were 26% of a replica's CPU on one machine and 11% on another, and guessed that the processors differed.
They do. Our library has code for AVX-512 IFMA and for NEON, and plain 64-bit code for everything else. That includes every AMD EPYC before Genoa, and every Xeon before Ice Lake.
Its batch is built for thousands of signatures, and starts at the price of three to six. So [we had concluded](an-engine-of-our-own.md) that a certificate gains nothing from a batch, which was true only of that library.

## The options

These are µs on one Xeon of the Ice Lake kind, the least of 150 tries, with warm caches and one unit of code. "Plain" is the same library with its IFMA code switched off. `dalek` uses AVX2.

| Signatures, and their keys | IFMA, each alone | IFMA, batch | Plain, each alone | Plain, batch | `dalek`, batch | `dalek`, with tables for the keys |
|---|--:|--:|--:|--:|--:|--:|
| 1 | **18** | 117 | 48 | 148 | 42, or **31** alone | 33 |
| 4 of 4: a certificate | **72** | 120 | 192 | 222 | **87** | 70 |
| 9 of 6: two certificates | 162 | 140 | 432 | 343 | 142 | 121 |
| 36 of 10: a block's frames | 648 | **251** | 1,728 | 829 | **405** | 373 |
| 128 of 128: other shards' headers | 2,304 | **1,237** | 6,144 | 4,788 | **2,569** | |

The columns "each alone" are multiples of their first row. Bold is what is now used. Decompressing a key takes 4 µs more in `dalek`, so each thread keeps up to 4,096 of them.
With 96 MB touched before each try, on a busy machine, a certificate took 163 µs with IFMA, 352 plain and 211 in `dalek`. The frames took 555, 1,631 and 614.

**One verdict.** The ledger checks co-payers' signatures, so two libraries that differed on one signature would fork a shard. Both implement ZIP-215.
[A test](../../crates/protocol/src/signatures/tests.rs) runs both on every machine, alone and in batches, on every encoding of a point of small order, on points of mixed order, on bytes that are no point, on unreduced scalars, and on errors that cancel.
The protocol's tests and vectors also passed under `qemu-x86_64 -cpu Haswell` and `-cpu qemu64`, where the program itself chooses `dalek`.

**The weights.** The engine has no source of randomness, and drawing more would have changed every seeded test. So a batch of up to five takes its weights from a hash of all its claims. A forger has to try about 2^128 batches to fit its errors to them.
If that batch fails, each signature is checked alone, so that the forger is known.

## What lost

| Idea | What it would gain | Why not |
|---|---|---|
| Tables for the shard's keys | 17 µs a certificate, when warm | They are 10 KB a key in a cold cache, and the batch's equation would be our own cryptography |
| `dalek`'s own IFMA code, in place of both libraries | A certificate took 59 µs, and 36 frames 349, without their hashing | That is no better in all than what IFMA has, and needs a compiler flag that `cargo install` would not pass |
| One batch for a finalization and the next notarization | 32 µs a block without IFMA, and 4 with it | Every answer would wait for the next block |
| Skipping a notarization if its finalization is already queued | One certificate, for a replica that is a round behind | A replica that is so far behind already skips its vote and its sync. How often that happens was not counted, and it was not built |
| Remembering the last 1,024 true signatures | See below | Too few are checked twice |

The last was built with counters, and run on 6 and 8 shards. Of the signatures outside the engine's votes, it had seen 1.5% before in a healthy run, 2.3% while leaders failed, and 8.7% beside liars. That is under 0.5% of a replica's CPU.
The engine already checks no vote twice. The patch is `journal/known-signatures.patch` in commit e69077d0.

## Finalizations on tags

A follower could take five [tags](../../crates/protocol/src/tags.rs) for a finalization, and check signatures only later. That is safe for agreement, since five true tags are five votes.
The condition was that history can always prove such a block to a client, and it cannot.

A lying leader needs no help. It sends true tags and spoils its own signature. With a second liar, three correct replicas vote to finalize, and the other two have given up on the view.
The block is then final, and **no certificate for it can ever exist.** [The engine's model](../../crates/replica/src/consensus/engine/model.rs) reaches that in five votes, and in 3,572 of the 8,472 states
of two views in which the first is final. We counted those with a throwaway search, as the states in which a correct replica has voted to nullify that view.

Only a later block's certificate proves it then. Until that comes, the replica has a final tip that it cannot show to a client, to a peer that catches up, or in a snapshot or a backup. It never comes if the shard halts, or loses its quorum for good.
So the replica would need two tips, a final and a proved one, and everything that leaves it would have to go by the second. That is what it has today, with a notarized block and a final one. The one gain left would be to pass an unchecked certificate to clients,
who then shun a correct relay for its leader's lie.

A replica that checked no finalization at all took [0.99 and 0.98](../runs/half-the-cpu.md) of the CPU, where identical programs differed by 3%. The profile puts it at 2% with IFMA, and 4.5% without. History would still have to check those signatures, at a quarter to a half of the price in large batches. So it was not built, and the lab's liars have no strategy for it.

## What is left

| For each replica and block | With IFMA, µs | With AVX2, µs | The least |
|---|--:|--:|---|
| Two certificates, of 4.3 signatures each | 155 | 185 | One, if a single round of votes were enough |
| Signing two votes | 18 | 38 | The same |
| A seventh of the leader's frames | 36 | 58 | Fewer frames |

These are warm times, and a replica among 279 others takes up to twice as long. A threshold signature would make a certificate one check, but a pairing takes far longer than five of these.

## Wrong guesses

- **That precomputed keys were the large gain.** Sharing the 256 doublings is, and any batch by Straus's method has that.
- **That the IFMA batch took 620 µs.** It does in a build with many units of code and no link-time optimization, where its vector instructions become calls. Profiles of such builds overstate it five times.
