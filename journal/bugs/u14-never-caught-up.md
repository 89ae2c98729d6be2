# U14: a gateway never caught up after a prune

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** A gateway that was new, or had been away, counted the pruned entries that it lacked as `remaining`. So `caught_up` stayed false, and `tallyport_gateway_uncopied_entries` has the same count.

**Cause.** Only the copier's loop knew where the retention ended.

**Fix.** The copier and the report of progress go by one range.

**Test.** `a_new_gateway_catches_up_without_what_was_pruned` failed before. The script is `clients/never-caught-up-after-a-prune.sh`.

**Cost.** None.

An independent test, by a language model, read the change and ran its test again, and found nothing.
