# H24: slow clocks can hold a shard's date back after an outage

**Status.** A [limit](../../SECURITY.md#limits-of-the-fault-model) for a date that is over 60 s slow, which takes three faults. Up to 60 s it is fixed in format 3, where [nobody holds a request for its date](../decisions/nobody-holds-a-request.md). It is older than the fourth fix of [H19](h19-three-fast-clocks.md), whose review found it in simulated time.

**How it shows.** A whole shard is down for 40 s, and one replica's clock is 30 s slow. Two liars tell that clock's time, and say nothing else. The shard starts again, and its date stays 30 s behind.
Home takes no id that is over 10 s ahead, so a transfer that is dated by a right clock has no outcome in its 10 s. Three slow clocks do the same with no liar. With two slow clocks and two liars, a stall is enough, and nobody need restart.
Without an outage or a stall the date stayed right in each of those cases, since the slow replicas do not step back from a date that three clocks show.

**Cause.** Every block needs the slow replica's vote. It follows a later date only if three peers find that five clocks have reached it, and only four have.

**After a stall.** Since [H19's fifth fix](h19-three-fast-clocks.md#the-fifth-fix), replicas whose clocks are set back go on repeating the date that their peers insist on, so a stall finds the true date still common.
`late_keys::clocks_that_are_set_back_do_not_hold_the_date_back_after_a_stall` fails with the earlier rules. It passes now with two slow clocks and two liars, and with three or four slow clocks.

**After a restart** nobody has a word to repeat, and the marked test still fails. Before that fix its transfer took 20.5 s. Three cures were worked through, and none was built.

| Cure | Why not |
|---|---|
| The slow replica follows four clocks | It hears just what a right one hears from two fast clocks and two liars, who could then move the date ahead and [end reservations early](n26-a-wrong-date-ends-reservations.md) |
| The clock of a peer that does not vote counts for nothing | That passes the test, but the liars need only vote |
| A gateway withdraws a key that is early only by its shard's date, where it now holds it | That gives a certified abort in time. But a gateway cannot tell a slow shard from its own fast clock, so a bank whose machines are all 20 s fast would have every payment aborted, where each now pays late |

**Test and cost.** `late_keys::two_liars_and_one_slow_clock_cannot_hold_transfers_up_after_an_outage` passes with a clock that is 30 s or 55 s slow. `nor_if_that_clock_is_over_a_minute_slow` is marked. The cost of the part that is fixed is H19's.
