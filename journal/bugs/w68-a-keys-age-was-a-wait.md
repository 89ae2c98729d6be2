# W68: `DecisionsSlow` counted a key's age, and a restart ended `MoneyNotConserved`

**Status.** Fixed.

**Found** by an independent test, by a language model.

**How it showed.** Forty transfers with keys that were 5 s old each took under 80 ms, and the alert's metric had all forty waits over 1 s. A console that restarted had no `tallyport_audit_balanced` until its next audit.

**Cause.** A wait was counted from the time in the id, which the caller chooses. An audit's finding was only in memory.

**Fix.** A wait begins when the request's frame was signed, which its deadline shows on the ledger's own clock (`replica/src/inspection/stopwatches.rs`).
That alone would hide a stall, since a client signs again while it waits. So a replica that heard an earlier attempt counts from then. Arrival alone would not do either, since only three leaders are sent a frame.
The console writes a violation to `violation.json` in its folder, and removes that when an audit balances.

**Tests.** `monitoring::a_wait_is_not_counted_from_its_keys_time` was marked. It looked for a bucket `10.0`, which is written `10`, so it could never have passed, and that was corrected. The replica's `stopwatches` has an old id, and a stall of 6 s that must be counted whole.
The console's `test_violations.py` starts from such a file. No test makes a real network lose money, so none runs the writing of it.

**Cost.** The metric and the console's latency now cover a shard's own requests, and not the credits that others send it. `ShardNotTakingBatches` watches those.
A replica searches a small map once for each decision, which was not measured.

An independent test, by a language model, had replicas of 0.2.0 make money by two resumes. The console wrote `violation.json`, and still reported the violation after a kill. An empty file stopped its start, with a message that named it.
