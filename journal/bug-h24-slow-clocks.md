# H24: slow clocks can hold a shard's date back after an outage

**Status.** Open. It is older than the fourth fix of [H19](bug-h19-three-fast-clocks.md), whose review found it in simulated time.

**How it shows.** A whole shard is down for 40 s, and one replica's clock is 30 s slow. Two liars tell that clock's time, and say nothing else. The shard starts again, and its date stays 30 s behind.
Home takes no id that is over 10 s ahead, so a transfer that is dated by a right clock has no outcome in its 10 s. Three slow clocks do the same with no liar. With two slow clocks and two liars, a stall is enough, and nobody need restart.
Without an outage or a stall the date stayed right in each of those cases, since the slow replicas do not step back from a date that three clocks show.

**Cause.** Every block needs the slow replica's vote. It follows a later date only if three peers find that five clocks have reached it, and only four have.

**Attempts.** None was built. The slow replica could follow four clocks. But it hears just what a right one hears from two fast clocks and two liars, who could then move the date ahead.

**Test and cost.** `late_keys::two_liars_and_one_slow_clock_cannot_hold_the_date_back_after_an_outage` is marked. No fix is in force, so there is no cost.
