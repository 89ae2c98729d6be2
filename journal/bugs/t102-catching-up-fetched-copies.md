# T102: a replica that catches up still fetched everything several times

**Status.** Fixed.

**Found by** a measurement of the bulk paths, by a language model: `journal/scripts/lines/measure.py 10 blocks,snapshot`.

**How it showed.** A machine with two wiped replicas and 10 Mbit/s needed two snapshots of 12 MB. It was not level after 150 s, in which it received 110 MB of blocks and 55 MB of chunks. One that had missed 4.4 MB of blocks received 3.5 to 4 times that, on any line.

| Cause | Fix |
|---|---|
| A peer offered a snapshot *before* it sent its blocks. The offer ended the question, so the next peer was asked 60 ms later | The offer follows the blocks |
| A replica that starts asks about five peers at once, and each sent 1 MiB | An answer has what its asker has lately got through in 400 ms, from 64 KiB on. The peer sees that from the asker's last two questions, so no message has changed |
| Blocks were fetched at full speed beside the snapshot | They pause while three tries run, of which one is with a correct peer |
| Three tries each fetched the whole snapshot | A try yields while one that has less left is at least half as fast as it was itself |
| A chunk that had not begun to arrive in 250 ms was sent again, and again | A peer repeats a whole chunk only after 1.5 s |
| The pauses before chunks added up to a try's 2 s | A whole chunk renews that time |

[The table of measurements](../runs/bulk-paths-on-narrow-lines.md) has the results.

**Cost.** The first six answers of blocks are short, which costs up to five round trips. At a distance they never grew: [T123](t123-distance-was-taken-for-a-narrow-line.md) fixed that, and gave back part of the saving. A liar that sends a false snapshot as fast as a correct peer would can make that peer yield for twice the true snapshot's time.

**Test.** `a_peers_first_answer_is_short_and_later_ones_grow_as_the_replica_keeps_up`, `only_one_try_at_a_snapshot_goes_on_while_it_is_as_quick_as_the_others`, `another_takes_over_when_that_one_begins_to_trickle` and `a_whole_chunk_is_sent_again_only_after_a_pause`. `a_peer_for_which_a_snapshot_is_quicker…` expected the offer first, and now demands it second. The third and the last row have no test.
