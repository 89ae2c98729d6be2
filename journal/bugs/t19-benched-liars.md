# T19: the test of lies about time waited for liars that were on the bench

**Status.** Fixed.

**How it showed.** `attack_18_block_time_stays_near_the_clock_and_never_goes_back` sometimes waited 60 s in vain.

**Cause.** The test was wrong. It waits until a block dated ahead is final, and until 60 leaps have been told, which takes ten turns. Its liars drew one of three lies in each turn, and
two of the three waste the turn. Two wasted turns put a leader on [the bench](../decisions/a-bench-for-poor-leaders.md), where it has one chance in 32 to 128 rotations. The load ended after 8 s, and
128 idle rotations take about two minutes.

The test was run 66 times while it printed what it waited for. In three runs no date ahead became final in 45 s, though the liars had proposed 18 to 26. In a fourth the leaps
stood at 54 after 25 s, and the test took 36 s. In all four both liars were absent in every header that was printed, and the views went on at their usual pace. So the shard did as it should.

**Fix.** The liars of this test are `--sparing`. Each dates its blocks ahead in four turns of five, and leaps or steps back in the fifth, by the view's number. Three good turns make up
for a wasted one, so they stay off the bench. The load now lasts until the test has seen all that it waits for, with a short gap for the checker after every 8 s.

The conditions, the assertions and the 60 s are those of `a315713` again. The fallback to liars that only date ahead is gone, and so is the separate test of those.

The two liars now tell the same lie in each rotation, where they drew theirs apart. One more lost turn soon after a wasted one can still bench a liar, but the load then brings its next chance within seconds.

**Test.** That one. It passed 72 runs of 72, three at a time on a busy machine. It later failed once in 27, on a machine with about 120 runnable threads for 32 cores. That was no wait in vain.
The shards made 2 blocks a second on 0.2 cores in all, and 18 transfers took up to 10.5 s, as in the known issue T16.

**Failed attempts.** [The fallback](../decisions/tests-that-failed-now-and-then.md) covered only the first of the two conditions.

**Cost.** A busy machine needs a second load of 8 s in about one run of four.
