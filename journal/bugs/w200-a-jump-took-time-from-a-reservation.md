# W200. Each jump of the date took up to 10 s from a reservation

**Status.** Fixed in format 4, at the third attempt.

**Found by** reading. [The steady clock's entry](../decisions/the-steady-clock.md#what-is-left) listed it as left.

**How it showed.** Clocks that swung ahead and back six times ended a reservation of a minute at once.

**Cause.** The steady clock counted each step forward, up to 10 s, and no step back.

**First fix.** A step of over 10 s counts for nothing, either way. A shorter fall is made up before the clock goes on, since the jump that it takes back was counted whole.
That entry had rejected counting a long step as nothing, because a shard whose blocks are all over 10 s apart would never end a reservation. So a long step that directly follows another still counts for 10 s.

**The first fix was incomplete.** An independent test, by a language model, put the clocks 7 s ahead, then 14 s, and back, three times over. A reservation of 60 s lasted 23 s. The two jumps were counted, and the one fall was too long to be made up.
Now a fall of up to a minute is made up, less the latest long step forward if the fall ends before that step's date. A long step forward also makes up what is owed.

| Option | Against |
|---|---|
| Make every fall up whole | Clocks that were a year ahead would stop the steady clock for a year |
| Set a fall against all uncounted steps | One old outage would excuse every later fall |
| Make up a minute for every long fall | Each plain swing would lengthen a reservation by a minute. Tried for falls that take back no long step: the test of a day's fall after 30 even days refused it |
| **Set it against the latest long step, if it reaches back to that, and make up at most a minute** | Short jumps that add up to more are not made up |

**So was the second.** A jump of up to 10 s counted until it was taken back, and so did each further leap in consecutive blocks. Seven jumps of 9 s ended a reservation of a minute.
This entry then said that a shard cannot tell those from a slow block and from a slow shard. That was wrong: only its dates cannot.

**Fix.** [Each leader counts the steady time by its own monotonic clock](../decisions/leaders-stopwatches.md). No jump is counted, so no fall is made up, and those rules are deleted.

**Cost.** 8 bytes a block. An outage of over 10 s lengthens a reservation by all of it, and a long jump or a fall by about a block's interval. The decision's entry has the numbers, and the one round of leaders that is not covered.

**Tests.** The ledger's `clocks::no_swings_of_the_date_take_any_time_from_a_reservation` and those after it, and the shard's `clocks::a_reservation_lasts_its_time_however_the_clocks_jump`.
The ledger's tests used to make a jump by letting time pass, which was the same to the ledger. They now set the date while the stopwatch stands, and give each leader a turn before and after.
The test that a fall lengthens a reservation by a minute at most gave way to `nor_do_jumps_that_are_never_taken_back`, in which it lengthens it by nothing.
