# W210. After a move and a prune, a paid transfer was in flight for ever

**Status.** Fixed.

**Found** by an independent test, by a language model.

**How it showed.** A cooperative paid, and moved. Forty days later every operator pruned. The payee's shard dropped the payment, and the idle former home kept it. A lookup then said `pending`, in flight to a payee that had long been paid, and a repeat of the dated key got a 503 that blamed the present home.

**Cause.** A client believes a payee's shard's "too old" only once that shard has taken all that the committing shard had sent. It asked the cooperative's present home for those counts, although the former home had made the commit.

**Fix.** It asks the shard whose commit it holds.

**Cost.** None.

**Test.** `a_former_homes_commit_that_its_payees_shard_has_pruned_is_too_old_and_not_in_flight` fails without the fix.
