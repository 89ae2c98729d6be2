# N26: a date that is ahead ends reservations and return windows early

**Status.** Fixed in format 3, by [the steady clock](../decisions/the-steady-clock.md). It has no fix within format 2.

**Found** by an independent test, by a language model, in what the documents admit.

**How it shows.** A reservation for 30 minutes is made, and the shard's clocks are an hour ahead for a moment. It has then expired. Both sides are told so, and no money is lost.
`wrong_dates::a_reservation_outlasts_a_moment_of_a_wrong_date` showed it, and now passes unchanged.

**Cause.** Both deadlines go by the sum of the date's forward steps (`ledger/src/timers.rs`), and a step back takes nothing off.

**Why format 2 has no fix.** These were weighed by reasoning, and none was built.

| Option | Against |
|---|---|
| Count a long step as 10 s | The sum is under every header, so replicas of 0.2.0 would find another header for the same block |
| Have leaders approach a far date in small steps | The sum is the same. If they go slowly, every request is premature for that long after a true outage |
| Refuse a date that the monotonic clock has not reached | A restart forgets that clock, and a slow clock that is put right makes the same step |
| Reopen the reservation when the date steps back | Its money was released, and may be spent |

**What would work.** Nothing in a shard tells a wrong date from an outage, so one of them must be misjudged. Format 3 could give these two deadlines a sum of their own, in which a step counts for 10 s at most.
An outage would then lengthen a reservation, and no date could shorten it.
