# T39: reads of notices hung in an outage

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** With the shard paused, eight calls of `/v1/notices` got their 503s one at a time, 15 s apart.

**Cause.** They took turns to ask for the count, and shared only a success.

**Fix.** Whoever was waiting when a question failed fails with it. All eight now end at 15 s.

**Test.** `callers_that_wait_for_a_silent_shard_fail_together`.

**Cost.** A call that comes just before such a failure gets its 503 early.
