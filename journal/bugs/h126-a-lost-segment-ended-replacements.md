# H126. After one lost segment, no replica of its shard could be replaced

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** A shared store lost one old object. A learner had all that any peer had, and `amend seat` waited for ever. So a stolen key would have kept its seat.

**Cause.** A learner called itself ready only with no segment missing, because the replica that leaves may be a segment's last holder.

**Fix.** [A learner does without a segment that it and five peers have each given up](../decisions/a-segment-that-is-gone.md).

**Cost.** Two messages in wire 10. After a loss, a replacement needs five upgraded peers that answer.

**Test.** `crates/archive/tests/archive/gone.rs`, with liars and with stores that are down.

**A second find.** An independent test, by a language model, lost a shared store whole, with 16 or more segments and their index. `amend seat` then still timed out, in 2 of 2 runs. `find_in_store` returned when it found no index, before it noted that the segment was lacking, so no peer ever gave it up. It now asks the store for the segment's first byte. A peer that has not noticed the loss does so at its next roll call.

With the old replica dead, 18 or 36 lost segments also left the learner unseated after 280 s, because each question waited 5 s for the dead seat. A peer's time now runs from its oldest unanswered question, and is at least 250 ms. Any answer, however late, gives it the whole time again, so a peer with a slow store loses nothing.

The last three tests of `gone.rs` show both. They were not repeated with real processes. A segment that is still in the store, while its index and that index's copy are lost everywhere, is neither proved nor given up.
