# H50: after a fork, the runbook's steps no longer started the shard

**Status.** Fixed.

**Found by** an independent test, by a language model, of the fix for [L23](l23-witnesses-bring-their-amendments.md). No release had it.

**How it showed.** A shard forked while its stores were away, and halted. After the runbook's steps three replicas halted again at once. With `390b6090` the shard went on.

**Cause.** A store's header can now prove a fork, like a gateway's. The stores still had the other branch, and the runbook left them alone.

**Fix.** The runbook moves the shard's backup out of every store, and restarts the five only after all else is deleted. The replica is right to stop: a rebuild from such a store could bring the other branch back.

**Test.** `witnesses::a_store_that_answers_after_they_have_voted_proves_the_fork` follows the steps without that one, and with it. No test has a segment of the other branch.
That test had begun to fail: its five shared a store, one proved the fork, and the lost head was written over before the others had read it. Each now has its own store, and all five must prove the fork.

**Cost.** One more step, and the shard has no backup until the five have written one.
