# W185. The console said that it did not answer, while it did

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** Two lookups of one stalled transfer ran at once. The second ended with "the console does not answer".

**Cause.** Chromium holds a GET back until an equal one has ended, in case it can use the cache. Two waits of 15 s exceed the page's 20 s.

**Fix.** The page's calls pass the cache by.

**Test.** `test_no_question_waits_behind_an_equal_one` failed before. It checks the mode of the page's calls, and not their times.

**Cost.** None.
