# W185. The console said that it did not answer, while it did

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** Two lookups of one stalled transfer ran at once. The second ended with "the console does not answer".

**Cause.** Chromium holds a GET back until an equal one has ended, in case it can use the cache. Two waits of 15 s exceed the page's 20 s.

**Fix.** The page's calls pass the cache by.

**Test.** `test_no_question_waits_behind_an_equal_one` failed before. It checks the mode of the page's calls, and not their times.

**Cost.** None.

**What this fix missed.** A second test pressed Follow six times at a stalled shard, and got the same message. A lookup that was no longer shown kept one of Chromium's six connections for 15 s. The page now aborts it. `test_a_question_that_is_no_longer_shown_is_given_up` failed before.
