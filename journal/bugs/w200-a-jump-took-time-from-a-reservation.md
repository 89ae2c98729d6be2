# W200. Each jump of the date took up to 10 s from a reservation

**Status.** Fixed in format 4 for jumps of over 10 s. Open for shorter ones, until they are taken back.

**Found by** reading. [The steady clock's entry](../decisions/the-steady-clock.md#what-is-left) listed it as left.

**How it showed.** Clocks that swung ahead and back six times ended a reservation of a minute at once.

**Cause.** The steady clock counted each step forward, up to 10 s, and no step back.

**Fix.** A step of over 10 s counts for nothing, either way. A shorter fall is made up before the clock goes on, since the jump that it takes back was counted whole.
That entry had rejected counting a long step as nothing, because a shard whose blocks are all over 10 s apart would never end a reservation. So a long step that directly follows another still counts for 10 s.

**The first fix was incomplete.** An independent test, by a language model, put the clocks 7 s ahead, then 14 s, and back, three times over. A reservation of 60 s lasted 23 s. The two jumps were counted, and the one fall was too long to be made up.
Now a fall of up to a minute is made up, less the latest long step forward if the fall ends before that step's date. A long step forward also makes up what is owed.

| Option | Against |
|---|---|
| Make every fall up whole | Clocks that were a year ahead would stop the steady clock for a year |
| Set a fall against all uncounted steps | One old outage would excuse every later fall |
| Make up a minute for every long fall | Each plain swing would lengthen a reservation by a minute. Tried for falls that take back no long step: the test of a day's fall after 30 even days refused it |
| **Set it against the latest long step, if it reaches back to that, and make up at most a minute** | Short jumps that add up to more are not made up |

**Cost.** 25 bytes of state. An outage of over 10 s now lengthens a reservation by all of it. A fall that takes back no jump can lengthen it by up to a minute.

**What is left.** A jump of up to 10 s counts until it is taken back, and so does each further leap in consecutive blocks. A shard cannot tell those from a slow block and from a slow shard, and a reservation that has ended meanwhile stays so.

**Tests.** `clocks::no_swings_of_the_date_take_any_time_from_a_reservation`, and the five after it. `nor_do_short_jumps_that_add_up_to_the_rest_of_its_time` is marked.
