# T86: an audit gave up on a line of 20 Mbit/s

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** An audit of four snapshots of 8 MB exited 3 after 90 MB, and blamed a healthy shard. In our own run of the old code it got through by luck, after 25 s and 61 MB.

**Cause.** Each download had to bring 1 MiB a second or begin again, and four ran at once.

**Fix.** Chunks and blocks take places on the client's line. The wait for a place does not count against a replica, and the time in which its answer arrives counts for a quarter. The audit takes 13.9 s and 32 MB, which is the snapshots' size. See [the decision](../decisions/a-window-for-long-answers.md).

**Cost.** A liar that trickles can keep a download at 2 Mbit/s, where it had to give 8.

**Test.** `an_auditor_waits_for_a_chunk_that_is_arriving_but_not_for_ever`.
