# U21. A command said "timeout" of a commit that it knew to be in flight

**Status.** Fixed.

**Found by** an independent test, by a language model, which undid [the easing of a test](../decisions/reviewing-eased-tests.md#a-third-review). It was in no release.

**How it showed.** Home committed a transfer just as the payee's shard stalled. The payer was debited, and `transfer` rightly exited 3, but said only that no outcome had come.
[The script](../scripts/core/in-flight-is-called-a-timeout.sh) slows the command's syncs to 100 ms, and showed it in 2 of 2 runs. Its control, 0.2.0 and the fix each passed twice.

**Cause.** No answer may tell of a block that is not on disk. The command began that write only at its deadline. The client's own deadline, a moment later, then ended the wait that knew of the commit.

**Fix.** The command asks four times a second while it waits. That has the block written in good time, and nothing is awaited after the deadline.

**Test.** `a_commit_that_an_outage_catches_is_in_flight_everywhere_and_lands_when_that_ends` again takes the first run's answer. It failed in 5 of 10 runs before the fix, and in none of 12 after it.

**A wrong start.** The script first slowed the command's syncs from its start, and passed. That probably also put the client's deadline off by more than the write took.

**Cost.** One more write for a transfer that is in flight at such a moment. A commit that is heard in the last quarter of a second can still be called a timeout.

An independent test, by a language model, read the fix and found nothing. It did not run it.
