# W61: an own reservation was called another's, or lost its id

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** The payer looked its reservation up by the alias in the payee's notice, and got `foreign_request`. And once another payer had used the same key, the own id got a 400, as did the repeat of a committed acceptance.

**Cause.** An alias was looked for only in the entries, and a reservation makes none. Every miss was called foreign. A bare id matched every payer's reservation alike.

**Fix.** An alias is looked for in entries and notices. It is foreign only if its submitter is known. A bare id means the own reservation, if there is one. For an answer, a reservation that the cooperative can answer comes first.

**Test.** `nothing_is_denied_with_clocks_25_s_apart_after_a_restart_or_while_the_shard_is_paused`, and `an_own_reservation_keeps_its_id_from_another_payer_and_a_late_answer_is_expired`.

**Cost.** An alias that the cooperative has never seen is now `not_found`, and not `foreign_request`. Both are 404s.
