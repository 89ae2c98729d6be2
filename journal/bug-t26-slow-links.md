# T26: links that take seconds break the 10 s, and liars can make that minutes

**Status.** Open. The entries on [T18](bug-t18-spent-waits.md) and [T20](bug-t20-forgotten-overtime.md) had these stalls, and the known issues did not.

**How it shows.** A shard has the timing of one site, and two replicas are down. Its links then turn slow. The table has eight transfers in a row, from one run each in simulated time.

| What is slow | The first transfer | The next seven |
|---|---:|---:|
| Every message, by 0.5 s | 10.75 s | 2 to 8.75 s |
| Every message, by 1 s | 21 s | 4 to 6 s |
| Every message, by 2 s | 56 s | 8 to 28 s |
| Every message, by 5 s | 163 s | 20 to 106 s |
| Blocks, by 4 s | 33 s | 8 to 8.25 s |
| One replica's messages, by 4 s | 41 s | 4.5 to 24 s |
| The same, but the other two lie, and seem to come back again and again | 240 s | 8 to 25.5 s |

With votes of 8 s such liars kept a shard from a final block for 2,066 s, as T18's entry records. A deployment allows round trips of 200 ms at most. But the promise asks only for five correct, connected replicas, and each row has them.

**Cause.** Overtime doubles only after 9 views that were too short, and a peer that seems to come back cancels some of it. Once it has grown, the views of replicas that are down can last longer too.

**Attempts.** None was made under this id. Waits that grow sooner, or that returns cancel less, are waits that liars can [spend](bug-t18-spent-waits.md) on quick links. That entry has the rules for returns that were tried: none cured these stalls, and one made them hours long.
No rule can keep the 10 s on every link, since a transfer needs a block and two rounds of votes.

**Tests and cost.** In `overtime::`, `the_first_transfer_after_links_have_turned_slow_is_in_time`, `so_is_each_once_the_waits_have_grown` and `so_is_one_while_liars_keep_the_waits_from_growing` are marked. No fix is in force, so there is no cost.

`thin_links::nor_can_they_if_those_blocks_took_six_seconds` is marked too. It is what remains of T18: when such links turn quick, two liars make a transfer take 13.25 s.
