# H93. A relay panicked when a payee had moved

**Status.** Fixed.

**Found** by [the independent test of moves](../runs/moves-and-upgrades-from-outside.md), once in ten runs. The simulator's seeds with moves had not shown it.

**How it showed.** A correct replica stopped just after a move, with `no entry found for key` in `Collector::check`. It started again as usual, and nothing was lost.

**Cause.** A relay notes which shards owe it a commit's proofs, and does so again when a client looks that commit up. The second time it replaced the list with the payees' present shards.
If that list was shorter, the commit could be dropped while the former shard's source still owed its proof. That proof then found no commit.

**Fix.** A lookup adds to the list, and takes nothing from it. Without a move the list is the same as before.

**Test.** `a_proof_stays_owed_though_its_payee_has_moved_by_the_time_of_a_lookup` ends in the same panic without the fix. It stands in for the move with another payee.

**What is left.** A lookup still goes by the payees' present shards, and not by those of the deciding block. So a relay can await a proof that no shard will send, for up to 10 s.
