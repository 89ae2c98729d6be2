# T59: more of an outage's backlog fails

**This is open,** and came with the fix of [T42](bug-t42-a-lapse-was-no-outcome.md) or beside it.

**Found by** an independent test, by a language model.

**How it shows.** A whole shard is killed for 7 s, at 1,000 transfers a second and with a round trip of 200 ms. In three runs, 3,700 to 9,300 of 17,000 transfers were aborted as `expired` or refused.
Before, 0 to 3,700 failed. The longest wait fell from 13.4 to 10.2 s. A pause in place of the kill does not show it.

**Cause.** It was not traced on real processes. Two rules are suspected. The first 2 s of a stall count against a request's patience, so a backlog has only 3.5 s to start.
Its aborts then narrow the window of a client that has lately had no decisions.

**Test.** `a_backlog_that_takes_four_seconds_after_an_outage_commits_whole` is marked. It shows the first of those rules, against a scripted home.
