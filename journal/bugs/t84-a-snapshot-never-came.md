# T84: an empty replica never got a snapshot over a narrow line

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** A replica with a new disk had no snapshot of 16 MB after 150 s on 24 Mbit/s.

**Cause.** Three tries ran at once, each repeated its question within a second, and each ran out of time behind the copies. A peer also let go of its snapshot if one chunk took 2 s.

**Fix.** A chunk that is arriving is not asked for again, and its try's time stands still. A peer keeps a snapshot that has more chunks for 15 s. The replica is ready after 19.5 s and 49 MB. See [the decision](../decisions/a-window-for-long-answers.md).

**Cost.** Three tries still run at once, so a narrow line carries the snapshot three times. A download that is abandoned holds a peer's memory, and one of its four places for auditors, for 15 s and not 2 s.

**Test.** `a_snapshot_whose_chunks_each_outlast_the_budget_is_fetched_at_the_first_try`.
