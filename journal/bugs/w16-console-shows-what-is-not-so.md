# W16. The console showed two false things as certified

**Status.** Fixed.

**How it showed.** It showed "Committed" under the id of a transfer that had aborted. And it said "Nothing is waiting" while money was in flight to a
shard that was down.

**Cause.** A panel drew whichever answer came last, and did not name its transfer. Backlogs were left out for a shard of which the console had no
block.

**Fix.** The panels for paths and balances draw only the answer to their latest question, and a path names its id. While any shard is stalled or
unseen, the page says that not all that waits is known. `tallyport_shard_overdue_batches` has no value for an unseen shard, in place of 0.

**Test.** `test_a_late_answer_about_one_transfer_is_not_shown_for_another` and `test_what_waits_for_a_shard_that_was_never_seen_is_unknown`, in [the
console's tests](../../crates/console/tests), fail without the fix.

**Cost.** None.
