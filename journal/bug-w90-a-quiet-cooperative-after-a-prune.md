# W90: after a prune, a quiet cooperative's last hour was "too old"

**Found by** two independent tests, by a language model.

**How it showed.** All of a cooperative's entries from before a period had been pruned. Its statement of the last hour got 410, a payroll with a new key exited 3 and asked for a new key, and its first pacs.008 was `PDNG`.

**Cause.** The search by date passed over pruned entries only if a kept one was dated before the period.

**Fix.** It also does if the period is within the retention, and the shard's date has never stepped back. After a step back, the present date says nothing of how far an earlier prune went, and a payroll
that missed its own payment would pay twice. So such a shard's quiet cooperative is still refused, until it has one entry from before the period.

**Test.** `a_quiet_cooperative_has_its_recent_statements_and_pays_a_payroll_with_a_new_key` failed before. The script is `clients/recent-statement-is-too-old-after-a-prune.sh`.
`only_a_statement_that_may_need_entries_beyond_the_retention_is_refused` had pruned entries that were 40 days old, under a retention of ten years. Its last blocks are now eleven years later, and its assertions are the same.

**Cost.** Such a statement relies on operators pruning nothing within the retention, as periods already did.

An independent test, by a language model, found no fault with `clients/answers-across-a-prune.sh`. Of 819 statements and positions, at new gateways of three cooperatives, 403 were the same after a prune and 416 got 410.
Of 26 payrolls that were run again without their records, 14 exited 3, 12 exited 0, and none paid again. The changed fixture is sound, since no replica calls an entry pruned within the retention.
But it left a year's slack, so the retention now begins exactly with its first kept block, and both sides are asserted.
