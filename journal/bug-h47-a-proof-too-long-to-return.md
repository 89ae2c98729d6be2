# H47: a credit whose proof is too long cannot be returned

**Status.** Open.

**Open.** It needs format 3.

**Found by** the design of returns, which accepted it. No run has shown it.

**How it would show.** 65 blocks in a row become final without a certificate of their own. A credit in the first then has a proof with 65 ancestors, and a return may carry 64.
Nothing is lost or paid twice, and an ordinary transfer can pay the credit back.

**What was considered.** None of these was built, since each fails on paper.

| Option | Why not |
|---|---|
| Raise the bound | It is checked when a frame is decoded. A replica of 0.2.0 could not decode a block with such a return, so a rolling restart would leave it behind, and no machine could go back |
| Ask other replicas for a shorter proof | The client already asks all seven. If no certificate was ever made, none has one |
| Have replicas certify the old block afterwards | A block lacks its certificate when replicas have given its view up. Their votes to finalize it would then be equivocation |
| Prove the credit from a later header | A header commits to its own block's entries, and to earlier ones only through its parent |

**What would work.** A later format can charge a return's weight by the length of its evidence, or have each header commit to all earlier ones.

**Test.** `a_credit_that_became_final_through_65_blocks_has_evidence`, which is marked as a known issue.
