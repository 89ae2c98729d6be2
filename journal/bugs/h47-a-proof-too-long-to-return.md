# H47: a credit whose proof is too long cannot be returned

**Status.** Fixed in format 3, up to a stated limit.

**Found by** the design of returns, which accepted it. No run has shown it.

**How it would show.** 65 blocks in a row become final without a certificate of their own. A credit in the first then has a proof with 65 ancestors, and a return may carry 64.
Nothing is lost or paid twice, and an ordinary transfer can pay the credit back.

**What was considered.** In format 2 each of these fails on paper.

| Option | Why not |
|---|---|
| Raise the bound | It is checked when a frame is decoded. A replica of 0.2.0 could not decode a block with such a return, so a rolling restart would leave it behind, and no machine could go back |
| Ask other replicas for a shorter proof | The client already asks all seven. If no certificate was ever made, none has one |
| Have replicas certify the old block afterwards | A block lacks its certificate when replicas have given its view up. Their votes to finalize it would then be equivocation |
| Prove the credit from a later header | A header commits to its own block's entries, and to earlier ones only through its parent |

**Fix.** In format 3 a return weighs two legs for each ancestor, and at least the 128 that it always did. So its weight still bounds its bytes, and the bound is what one frame holds: 1,000 ancestors, or about 250 kB.
No return that format 2 allows changes its weight. A block of format 2 with longer evidence is invalid, in a frame or in a preview, just as earlier programs could not decode it.
A client still takes the first proof of the usual length. Failing that it asks all seven replicas and takes the shortest, so liars cannot make a return heavy.

**What is left.** A credit behind more than 1,000 blocks without a certificate cannot be returned, and an ordinary transfer pays it back. Headers that commit to all earlier ones would end that too, but would change every header for a case that no run has shown.

**Tests.** `a_credit_that_became_final_through_many_blocks_is_returned_and_weighs_by_its_evidence` commits returns with true chains of 64, 65 and 1,000 ancestors. It replaces the marked test, which only made the evidence.
`no_block_of_format_2_has_evidence_with_more_than_64_ancestors` and `a_return_takes_the_shortest_proof_if_every_replica_has_a_long_one` show the rest.
