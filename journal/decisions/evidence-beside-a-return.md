# A return's evidence is unsigned, and a credit has no digest

**Topic.** Format 2.

**Decision.** A return's frame is invalid unless the proof of its credit is true. Nobody signs that proof, and history drops it. Only a debit's entry has its request's digest. Every entry shows who paid.

**Status.** In force. [Why the ledger enforces returns at all](what-a-payment-needs-of-the-ledger.md#returns).

## Who answers for the evidence

The specification had the frame's signature cover the proof, and home check it while executing. These options were weighed by reasoning, and only the last was built.

| Option | Against |
|---|---|
| Signed with the frame, and a false one aborts | History keeps each frame's item digests, so it must keep each proof too, or no longer tie a return to its signature |
| Unsigned, and a false one aborts | A lying leader could abort any return |
| **Unsigned, and a false one spoils the frame** | A return with a false proof gets no certified outcome. Its key ends by withdrawal |

A leader can then only swap in another true proof of the same credit. The five signatures join the block's batch, and a sender of false ones becomes a suspect like any other.

A proof may have any number of ancestors. A weight that followed its length would let a leader pad a frame, and would differ between copies of one request. So evidence has at most 64 ancestors, and every return weighs 128 legs:
80 would pay for five signatures, and 128 keeps the longest proof at about 140 bytes a leg. The price is a credit that cannot be returned, if its block became final only through more descendants than that.

## The window

The specification went by the witnessed clock. That lags by two blocks, and a new shard's elapsed time leaps by 49 days in its first block. So credits of the first two blocks would have left the window at once.
It goes by the elapsed time instead, which a liar can move by seconds at most.

The specification also put two fields in each resident's leaf. No reader needs them, and they would have taken that leaf from two blocks of hashing to three. All returns are one cached digest among the working books instead.

## What a payment pays

| Counted | Before | After |
|---|---|---|
| Bytes for evidence in a payment's encoding | 0 | 0. The specified `Option` would have taken 1 |
| A credit's line with no text | 105 bytes, two blocks of hashing | 74 bytes, two blocks |
| A debit's | 105 bytes, two blocks | 106 bytes, two blocks |
| Hashed once in each block | | 32 bytes more |

## The digest in a credit

The proof of a credit had its request's digest. A payee knows the payer, the id, the reference and its own leg, so it could test guesses at the other legs.

| Option | Against |
|---|---|
| Move the digest under the line's blind | The payee's cooperative is sent the seed and all that the blind hides, so it could still guess |
| Hash the digest with the block's salt | One more hash for each transfer on each replica, for a value that nobody can use |
| **Only a debit has the digest** | A payee cannot match a credit to a receipt by digest. It has the name |

Payrolls recognize their payments by the digests of debits, whose owners have signed the whole request. An entry of format 1 keeps its digest, which that format's hash covers.
The first try hashed the new `Option` into format 1's extracts too, and seven tests of the archive caught it.

## Who paid, by default

`payer`, `payee` and `end_to_end` first needed `details=true`. The documents of 0.1.0 never told a client to ignore unknown fields, and its generated Java client throws at one.
A flag would keep that client working, but would hide who paid from every caller that did not know of it. They are now always there, and the changelog has the step: generate that client again.

## Checks

Three returns that race for one credit and a freeze of its payer took the model check through 1,171,376 states with no violation, in about three minutes on a busy machine. The freeze was dropped from the test, since the vote deadline gives it aborts too.

`tallyport-lab sim --gateways --returns --seed 100 --seeds 80` passed every seed. In 52 of them a return lost a race against the other gateway's, 145 times in all. With the planted bug `return-twice`, the model found a path of five steps, and the simulator saw 8 returned of a credit of 3.
With `--amendments` the council's limit of records is 0, so returns there are mostly `limit_reached`, and none raced in 16 seeds.

The cost to ordinary payments is counted above, and was not measured. In memory a request is about 40 bytes larger, for the fields of its purpose.
