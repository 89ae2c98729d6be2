# T65. Distant liars that hold out break the ten seconds after an outage

**Status.** Open. The bench's part in it is fixed, and the rest is older than the bench.

**How it shows.** `tallyport-lab sim --ground distant --campaign 40 --strategies hold-out --seed 590300 --seeds 24` failed three seeds at c50bf887, and one at each of eb55f895 and 76339acc.
Outcomes were late, or aborted as unavailable although every shard had its quorum. None was wrong.

**The cause that is fixed.** While one correct replica was out, the two liars abstained, so that no block found a quorum. A block that came in time and failed benched its leader at once.
So in seed 590316 two correct leaders took both places on the bench, and after the outage three correct leaders shared the rotation with two liars. Such a block [now counts like a missing one](../decisions/skipping-takes-allies.md).

That alone left three failures, at an interval of 420 ms. In two of them the liars were benched late or never, since blame faded within the simulator's spells of 1 or 3 s. Blame now halves in a minute, and that interval is 330 ms.

**What is left.** One of the 24 seeds failed with the changes of 1550e295e, and which one depends on all timing. In seed 590306 two shards lose their quorums before their first blocks, for 14 s.
Their first blocks with requests come almost 6 s after the power does: 1.4 s to rejoin, a second to end the open view, then empty blocks, and a liar's view of up to 2 s under the wait that had grown. Nobody is benched until after that.
All 24 seeds passed with no bench, and with one that needs a quorum, at an interval of 310 ms. With failures so rare, that may be chance.

Of the 64 seeds from 590300, five failed at 61b9ab97, and three with [shorter timeouts between sites](../decisions/shorter-timeouts-between-sites.md): 590306, 590316 and 590327. That too may be chance.

**Tests.** `distant_colluders_that_hold_out_delay_no_transfer_past_ten_seconds`, and for the fix `a_leader_whose_block_came_in_time_and_found_no_quorum_keeps_its_next_turns`.

**Narrowed.** Seed 590306 and five others were traced, and their losses are fixed by [the ten seconds after an outage](../decisions/the-ten-seconds-after-an-outage.md). None of the 64 seeds from 590300 was then late, but the longest wait was 9.3 s,
and that entry shows how two liars in each shard could still take a transfer beyond 10 s. So the bug stays open, though no seed is known to show it, and its marked test passes.
