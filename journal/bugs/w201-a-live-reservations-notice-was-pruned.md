# W201. The notice of a reservation that was still open could be pruned

**Status.** Fixed, where the prune's store has the payer's shard.

**Found by** reading. [The steady clock's entry](../decisions/the-steady-clock.md#what-is-left) listed it as left.

**How it showed.** Outages lengthen a reservation, and history is pruned by the date. With over seven days of outages a reservation outlived the least retention, so its payee could not answer it while the ledger still held the money.

**Cause.** `archive prune` took 37 days to outlast any reservation.

**Fix.** It has each shard's state at hand, and now keeps every shard's history from a day before the oldest open reservation on. That needs no new format.

**Cost.** One pass over the open reservations.

**What is left.** An operator who prunes only the payee's shard cannot see the payer's reservations. The payee's shard keeps no record of one, and nothing in it shows the other shard's outages.
The notice then goes 37 days or more after a reservation of at most 30, so only the extension is lost, and the reservation expires. Ending it by the date instead would take the same days away, and let wrong clocks end it early.

**Test.** `archive::reserved::the_notice_of_a_reservation_that_outages_have_prolonged_is_not_pruned`.
