# T80: a returning replica filled its line with copies of the same blocks

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** A replica on a line of 50 Mbit/s was down for 30 s, and lacked 4 MB. After 45 s and 271 MB it was 486 blocks behind. When two others stopped, the shard decided nothing for 82 s. A site's return from a cut of 9 s failed 36,000 transfers, where the cut had failed none.

**Cause.** It asked the next peer for 1 MiB every 60 ms, and again with every single block that came, whatever was on its way.

**Fix.** Every such question waits for room in a window. A replica that is 64 views behind gives a peer 400 ms to begin its answer, and prefers peers that owe it none. A peer does not send the same long answer twice within 2 s. The replica is now level after 1.5 s and 7 MB, and the site's return fails no transfer, with waits of up to 1.2 s. See [the decision](../decisions/a-window-for-long-answers.md).

**Cost.** A peer that is down costs a replica that is far behind 400 ms once in 8 s, and not 60 ms once a round. A liar that trickles costs 500 ms each time that it is asked.

**Test.** `blocks_that_are_arriving_are_asked_of_no_more_than_three_peers` and `two_peers_that_trickle_for_ever_delay_blocks_by_little_over_a_second`.
