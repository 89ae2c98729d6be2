# T48. A change of seat just after an outage takes distant transfers past 10 s

**Status.** Open.

**This is open,** though one cause is fixed. It costs time, and loses nothing. The simulator found it in [the sweep](../runs/seeds-with-spaced-seats.md) that followed the fix of [T32](t32-seats-in-a-row.md).

**How it showed.** In distant seeds 2030217, 2031033 and 2031398, requests that had waited through an outage had no outcome 10 s after quorums were back. In each a term began 4 to 8 s into those 10 s. In 2031033 a second began at 9 s.

**Cause,** by the traces. At a round trip of 200 ms such load [needs most of the 10 s](t10-refusals-with-room.md) anyway, and even one change stops the shard's streams for a second or more.

**Tried.** A change was made shorter in three ways, which T32 describes. That mended two of the three seeds that had first failed so.

After [T30's fix](t30-slow-disks-under-churn.md), T32's seed 954024 showed this bug: three shards changed a seat 4 to 6 s after a power cut. The restart had emptied every bench, and one shard then lost five views in 6 s.
A replica that starts now holds it against a leader that its tip calls that one absent. That seed's last request then ends 9.8 s after the power is back, so its test passes, with little margin.

An independent test, by a language model, gave what a starting replica recalls a test of its own. Without that rule, `liars_that_were_absent_before_a_power_cut_waste_only_one_turn_after_it` counts four wasted turns, and not two. The rule helped at 8 of 14 moments of the cut, and changed nothing at the rest.

## One cause

The three seeds had stopped showing it, so the simulator got `--blackout`: every replica loses power, and the council's amendments and changes of seat come as the load is worked off. In the four slowest of 100 such seeds, correct leaders lost one or two views each.

A shard that has been away listened for 1.5 s, until [the signing rule](../decisions/one-signature-a-round.md), before it is the first to amend, counted from its next final block. A replica that fetched an old block as it started counted from that one.
As leader it proposed the waiting amendment, and a peer that had not needed to fetch withheld its vote. That was inferred from who voted, and the sweep below bears it out. Beside two faults the view was lost, and the lost views tripled the wait that the liars then spent.
Now only a block that becomes final while the replica votes begins that time.

| Seeds 7100000 to 7100099 of `sim --ground distant --blackout --strict --amendments` | Failed | Over 8 s | Mean of the longest waits |
|---|---:|---:|---:|
| Before | 1 | 10 | 6.5 s |
| With the fixes of [T10](t10-refusals-with-room.md), [T40](t40-lapses-after-an-outage.md) and [T50](t50-lapses-beside-two-new-keys.md) | 2 | 13 | 6.4 s |
| And with this one | 0 | 3 | 5.9 s |

The last two rows also had small changes that were not kept. T10 has a sweep of new seeds. The longest waits of the three first seeds were then 6.5, 7.3 and 8.7 s, and that of seed 954024 was 7.5 s.

**Not built.** To hold a change of seat until 10 s after any outage. An amendment would then miss its own 10 s, and a shard would have to learn of others' outages in a way that liars cannot fake. So a change still stops a distant shard's streams for about a second.

**Tests.** `blocks_that_are_fetched_before_the_first_vote_begin_no_listening` scripts the cause. An independent test, by a language model, saw it fail without the fix: the listening ended two steps early.

**What is left.** `the_load_that_waited_through_a_blackout_of_distant_sites_is_decided_in_time` plays eight such seeds, and is marked. In seed 0 home has its first block 4 s after the power is back and loses two more views to a twin, and another shard begins a term at 7.2 s.
Two transfers that were sent well in time then miss the 10 s. The test of the three first seeds stays marked too, though they pass.

**Cost.** After a start, an amendment may wait up to 1.5 s longer.

## A second cause, and a third

Seed 4 of the marked test showed a correct leader's view lost, because news of another shard's new term reached the followers just before a block with that shard's slice. That is fixed, with the other losses in [the ten seconds after an outage](../decisions/the-ten-seconds-after-an-outage.md).
It was the third lost view in a row there, so the wait grew and neither liar was benched.

The marked test still fails, in seeds 1 and 4. Most of that is transfers that the client refuses while its window holds the outage's load, which is [T67](t67-a-window-is-slow-to-grow.md).
One transfer of seed 4 is late. Its last shard applies it 8.0 s after the power is back, but another of its shards begins a term 0.1 s after its own block, and the client gets no receipt for 2 s more.
Why was not traced. The call's own deadline of 15 s also fell in that time, so the simulator sent it again.
