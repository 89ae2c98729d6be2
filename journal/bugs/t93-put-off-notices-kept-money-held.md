# T93. A dead shard kept unrelated reservations held

**Status.** Fixed in format 4. It is a rule of the ledger, so format 3 keeps it.

**Found by** an independent test, by a language model.

**How it showed.** 60,000 reservations expired while their payee's shard was down. A new reservation of 1 s, within the healthy shard, then stayed held for 13.5 s, and a payment of that money was aborted as `funds_held`.

**Cause.** A notice that finds no room in its stream is put off for a second. It went back into the one queue of deadlines, and each look at it counted against the 256 of a block.

**Fix.** Notices that are put off have a queue of their own, and a reservation that still holds money comes first. Both queues are derived from the records, so no stored byte changes. Before format 4 the earlier of their two heads is taken, as it was.

**Cost.** Notices that are put off wait while their cooperative has other reservations due.

**Test.** `notices_that_are_put_off_keep_no_other_reservations_money_held`.
