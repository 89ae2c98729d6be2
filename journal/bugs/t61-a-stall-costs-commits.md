# T61: fewer of a burst commit if it has waited for its shard

**Status.** Fixed by [the client's window and backlog](../decisions/bounding-the-debt.md). The rest of this entry is from before that.

**Found by** an independent [review of changed tests](../decisions/reviewing-eased-tests.md#a-fourth-review), by a language model. **It is open.**

**How it showed.** In the simulator, sixty clients get 180 of the longest payrolls for a slow shard. At least 20 commit. If they come 1.5 s before a stall of that shard ends, 16 do.
The test of [T15](t15-a-crowd-of-clients.md) had first asked for 20 there too, and was lowered to 14 after it failed.

**The cause,** by reading. The time in which a request can start also runs while its shard is stopped.

**No fix was tried.**

**The test.** `as_many_of_them_commit_if_they_have_waited_for_home` is marked. That the rest are decided late is [T54](t54-a-burst-of-aborts.md).
