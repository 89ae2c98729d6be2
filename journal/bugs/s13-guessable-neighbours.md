# S13. The proof of one's own balance gave away a neighbour's payment

**Status.** Fixed.

**How it showed.** Cooperative 0 read its own balance. From one hash in that proof's path it found, in 0.9 s, which member of cooperative 2 had paid how much.

**Cause.** That hash was the root of the neighbour's accounts, with nothing secret under it, so guesses could be checked offline. By reading, four more hashes were alike:

| In | The hash of | What it took to guess it |
|---|---|---|
| A proof of a count | The neighbour's count of entries | Nothing |
| A proof of an extract | The neighbour's entries in that block | Paying the neighbour, which leaves only a balance and two entry numbers unknown |
| A receipt | Another decision | Its idempotency key, and the whole request |
| A status | A stream's batches | The same |

**Fix.** A block's leader draws a [salt](../../crates/protocol/src/salt.rs) of 16 bytes, as one of the block's inputs. The state keeps the latest, and history keeps each block's, so replicas,
snapshots and rebuilt segments agree, and a false salt matches no root. Each of those five values is hashed with a *blind* before a cooperative sees it. The blind is a hash of the salt, the leaf and its place.
A proof has only its own leaf's blind, as that leaf's sibling. So the format of a receipt and both verifiers are as they were, and one new vector shows such a path.

The salt is new in each block, so a cooperative cannot tell whether a neighbour has changed. A lying leader can choose a known salt, but it could as well publish the whole state.

**Tests.** `the_proof_of_ones_own_balance_does_not_give_away_a_neighbours`, in [`denial.rs`](../../crates/lab/tests/denial.rs), tries one hash, and would pass with a salt that everyone knew.
So [`blinding.rs`](../../crates/ledger/tests/ledger/blinding.rs) shows that whoever knows all but the salt can compute none of the hashes that a cooperative gets of others.
`two_proofs_of_a_balance_share_no_hash_of_any_neighbour_though_those_were_idle` shows that real leaders draw salts.

**Cost.** The formats of blocks, slices, snapshots and segments changed. A proof and a slice are 32 bytes longer, and a block 16. Each leaf takes two more hashes.

CPU was measured with the example `cold`, as `cold 40 50000 30`, in optimized debug builds. The builds before and after ran side by side, on a machine so busy that the totals say little: 13.1, 14.9 and 14.7 µs for each transfer
and replica before, and 12.6, 17.1 and 20.1 µs after. Decoding, encoding and committing hash nothing, and rose and fell alike. Measured against those, verifying and executing
grew by 2 to 5%. That is at most 0.5 µs for each replica, or about 1% of the 321 to 362 µs that all replicas spend on a transfer. No whole network was measured.

## What the first fix missed

A proof of a count or of an extract also has the digest of the signatures on the requests that its block decided as their home, and that had no salt. Nobody can guess another's signature. But a cooperative could try the digest of
no signatures, or of its own, and so tell whether a neighbour had made a request or had only been paid. That digest now has the block's salt too.
`no_hash_in_a_cooperatives_proofs_can_be_computed_without_the_salt` had left it out. It now takes all four book roots, and failed before. Each block hashes 16 bytes more, and old segments and snapshots do not verify.
