# W93. A pruned period was exported as empty

**Status.** Fixed.

**Found by** an independent test, by a language model. After a prune, `archive export --until` an earlier time exited 0 with no rows, and "nothing left out from 14:24 until 11:44". See [the script](../scripts/operator/export-of-a-pruned-period-is-empty.sh).

**Cause.** Without `--from`, the start moves past what was pruned. Nothing compared it with the end.

**Fix.** Such an export exits 1, writes nothing, and says from when the store is whole.

**Test.** `earlier::a_period_that_was_pruned_is_not_exported_as_empty`.

An independent test, by a language model, read the fix against `--from` and `--after`, and found nothing. It ran no prune.
