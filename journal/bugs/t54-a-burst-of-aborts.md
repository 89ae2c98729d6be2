# T54: a very large burst takes over 10 s to abort

**Status.** Fixed by [the client's window and backlog](../decisions/bounding-the-debt.md). The rest of this entry is from before that.

**This is open.** Three tests of `overload.rs` are marked, and unchanged otherwise. They passed only while the checker took a lapse for an outcome.

**Found by** those tests, with the fix of [T42](t42-a-lapse-was-no-outcome.md).

**How it shows.** Sixty clients of one cooperative are given 180 payrolls of 1,000 legs at one moment. Their simulated shard executes 8,000 legs a second, and starts about 25 of them in 5 s.
The other 155 are aborted, the last after 13.5 to 14 s. Eighty such payrolls are decided in time.

**Cause.** No window can hold back what was sent before the overload showed. Each abort carries its whole body, and the shard aborts four of them in a block.

**Attempts.**

| Change | Longest wait |
|---|---|
| A withdrawal weighs as its request | Over 15 s, with 105 to 120 unanswered |
| It counts as an eighth, as measured | 13.4 to 14.3 s |
| Its frame lives 7 s, and a long queue of them is not passed on | 13.5 s |

Blocks of twice the size would come to about 10 s, by arithmetic, and were not tried. A withdrawal that names its request by a digest would end it. That changes what a block executes to, and so needs a new format.
