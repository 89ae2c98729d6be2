# T92. A day's positions never came from a slow store

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** A cooperative had 640 payments with undated keys, each in its own segment, in a store that took 60 ms a read. `/v1/positions` was a 503 after 15 s, at every try.

**Cause.** Such requests cannot be guessed from their entries, and are fetched up to 1,024 in one question. That had 15 s however many answers came, and then dropped them all.

**Fix.** The question has its 15 s again whenever it gains a request. Only a wanted request with the right digest counts, so a liar gains no time by repeating one, and the other replicas are still asked in turn.
Smaller questions would only have moved the limit to a slower store.

**Cost.** The call takes as long as the reads do, since a replica reads its segments one after another: that day now takes 46 s.

**Test.** `they_wait_for_as_long_as_new_requests_keep_coming`.
