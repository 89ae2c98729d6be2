# T47: an acceptance by a bare id read every later notice

**Status.** Fixed.

**Found by** an independent test, by a language model, of [the one search](../decisions/one-search.md).

**How it showed.** A payee had 165,000 notices after a reservation, and was 150 ms from its shard. `reservation accept` with the id that the payer had got exited 3 after 10 s.
By name it took 6.2 s, and 0.2.0 took 6.6 s by the id. A command keeps no progress, so a repeat would do no better.

**Cause.** Since [W61](w61-an-own-reservation-was-anothers.md), a bare id means the cooperative's own reservation first. A payee seldom has one, so the search for it read on to the latest notice.

**Fix.** For an answer, that search ends 70 s after the id's date. An own reservation that the cooperative can answer needs no other shard, so no outage makes its notice later.
If nothing is found by then, everything is searched as before, so a no still needs its proof.

**Test.** `an_answer_by_the_payers_bare_id_does_not_read_every_later_notice`, which was served 94,977 notices without the fix.

**Cost.** A second payer's reservation of the same id may go unseen if an outage made it later than that. The first one's is then answered, and the id is not refused.

**What is left.** To show a reservation by another payer's bare id still reads all the notices since, even if it has ended. An own one to another shard can be late, and must not lose its id.
An answer by a bare id still reads up to 130 s of notices. A name or an alias needs neither.
