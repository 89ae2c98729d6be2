# W200. Each jump of the date took up to 10 s from a reservation

**Status.** Fixed in format 4.

**Found by** reading. [The steady clock's entry](../decisions/the-steady-clock.md#what-is-left) listed it as left.

**How it showed.** Clocks that swung ahead and back six times ended a reservation of a minute at once.

**Cause.** The steady clock counted each step forward, up to 10 s, and no step back.

**Fix.** A step of over 10 s counts for nothing, either way. A shorter fall is made up before the clock goes on, since the jump that it takes back was counted whole.
That entry had rejected counting a long step as nothing, because a shard whose blocks are all over 10 s apart would never end a reservation. So a long step that directly follows another still counts for 10 s.

**Cost.** Nine bytes of state. An outage of over 10 s now lengthens a reservation by all of it.

**What is left.** A jump of up to 10 s counts until it is taken back, and so does each further leap in consecutive blocks. A shard cannot tell those from a slow block and from a slow shard.

**Tests.** `clocks::no_swings_of_the_date_take_any_time_from_a_reservation`, and the two after it.
