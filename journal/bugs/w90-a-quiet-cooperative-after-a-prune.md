# W90: after a prune, a quiet cooperative's last hour was "too old"

**Status.** Fixed.

**Found by** two independent tests, by a language model.

**How it showed.** All of a cooperative's entries from before a period had been pruned. Its statement of the last hour got 410, a payroll with a new key exited 3 and asked for a new key, and its first pacs.008 was `PDNG`.

**Cause.** The search by date passed over pruned entries only if a kept one was dated before the period.

**Fix.** It also does if the period is within the retention, counted from the furthest date that the shard has had. After a step back, the present date says nothing of how far an earlier prune went, and a payroll
that missed its own payment would pay twice. The first fix so refused after any step back. Now the shard's [jumps](../decisions/a-period-ends-once.md) give the furthest date, if they have as many steps back as its era counts.
Replicas of 0.2.0 noted none. After such a step nobody knows how far a prune went, so the refusal stays until the cooperative has one entry from before the period.

**Test.** `a_quiet_cooperative_has_its_recent_statements_and_pays_a_payroll_with_a_new_key` failed before, and `a_quiet_cooperative_is_answered_within_the_retention_of_the_furthest_date` with the first fix. The script is `clients/recent-statement-is-too-old-after-a-prune.sh`.
`only_a_statement_that_may_need_entries_beyond_the_retention_is_refused` had pruned entries that were 40 days old, under a retention of ten years. Its last blocks are now eleven years later, and its assertions are the same.

**Cost.** Such a statement relies on operators pruning nothing within the retention, as periods already did.

An independent test, by a language model, found no fault with `clients/answers-across-a-prune.sh`. Of 819 statements and positions, at new gateways of three cooperatives, 403 were the same after a prune and 416 got 410.
Of 26 payrolls that were run again without their records, 14 exited 3, 12 exited 0, and none paid again. The changed fixture is sound, since no replica calls an entry pruned within the retention.
But it left a year's slack, so the retention now begins exactly with its first kept block, and both sides are asserted.

A later independent test, by a language model, read the additions to this fix and ran its script again. It found no fault, and tried no new case.
