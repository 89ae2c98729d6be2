# T85: a refill of history got nothing over a shared line

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** A machine with six replicas and 10 Mbit/s got a new store. After 80 s and 100 MB it had no segment, and its replicas were 400 blocks behind.

**Cause.** There were three, and each hid the next.

1. Each replica dropped an answer of 256 KiB that took over 1 s, and asked the next peer.
2. An answer had its blocks in their own encoding, which repeats ids, references and accounts in decisions, requests and entries. A segment of 575 kB took 1.7 MB.
3. The refill kept the line full. Its replicas then missed their turns, so their peers sent every vote to everyone, and they fetched the blocks that they had missed. That took 3.3 of every 5.2 MB.

**Fix.** The finder's script allows 75 s. Each row is one run, and adds to those above it.

| Change | Whole and level after | Most blocks behind |
|---|--:|--:|
| [An answer that is arriving is awaited](../decisions/a-window-for-long-answers.md) | 153 and 163 s | 184 |
| A long answer is packed as a segment is, from format 4 on | 66 s | 24 |
| After an answer that was seen arriving, the refill rests for three times as long | 44 s | 13 |

The script looks every 11 s, and a level replica shows as 9 blocks behind. We had taken the 59 MB that a wide line carried for the useful bytes, and so the 75 s for too few. The segments have 19 MB. We also expected the rest to cost time.

**Cost.** One message in wire 10. A liar that trickles can hold a refill's question for 1.5 s, or up to 13 s on a line that is slow for all, and then cause a rest of 3 s. A block of over 1 MiB still goes unpacked.

**Test.** `a_long_stretch_of_history_is_backfilled_in_packed_form`, and `a_refill_leaves_a_line_that_it_has_filled_to_the_votes_for_most_of_the_time`.
