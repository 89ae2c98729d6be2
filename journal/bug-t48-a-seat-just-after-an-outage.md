# T48. A change of seat just after an outage takes distant transfers past 10 s

**This is open.** It costs time, and loses nothing. The simulator found it in [the sweep](runs/seeds-with-spaced-seats.md) that followed the fix of [T32](bug-t32-seats-in-a-row.md).

**How it showed.** In distant seeds 2030217, 2031033 and 2031398, requests that had waited through an outage had no outcome 10 s after quorums were back. In each a term began 4 to 8 s into those 10 s. In 2031033 a second began at 9 s.

**Cause,** by the traces. At a round trip of 200 ms such load [needs most of the 10 s](bug-t10-refusals-with-room.md) anyway, and even one change stops the shard's streams for a second or more.

**Tried.** A change was made shorter in three ways, which T32 describes. That mended two of the three seeds that had first failed so.

After [T30's fix](bug-t30-slow-disks-under-churn.md), T32's seed 954024 showed this bug: three shards changed a seat 4 to 6 s after a power cut. The restart had emptied every bench, and one shard then lost five views in 6 s.
A replica that starts now holds it against a leader that its tip calls that one absent. That seed's last request then ends 9.8 s after the power is back, so its test passes, with little margin.

**Left to try.** Hold a change until 10 s after any shard's outage. An amendment would then miss the 10 s that the simulator allows it, and a shard would have to learn of others' outages in a way that liars cannot fake.

**Test.** `a_change_of_seat_just_after_an_outage_delays_no_distant_transfer_past_ten_seconds` is marked. A seed replays only at its own commit, and its three passed again after unrelated changes, so it needs a script.

An independent test, by a language model, gave what a starting replica recalls a test of its own. Without that rule, `liars_that_were_absent_before_a_power_cut_waste_only_one_turn_after_it` counts four wasted turns, and not two. The rule helped at 8 of 14 moments of the cut, and changed nothing at the rest.
