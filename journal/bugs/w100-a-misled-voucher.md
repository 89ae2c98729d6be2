# W100. A misled replica vouched for a commit that its shard never made

**Status.** Fixed.

**Found by** an independent test, by a language model. The author of [H42's fix](h42-misled-by-a-retired-key.md) had suspected it.

**How it showed.** Two liars and a retired key made a payment of 500.00 final with two replicas that had missed the change of seat. `lookup`, in a folder that knew of the change, said "Committed" and exited 0. The payer's certified balance lacked it.
It did so in 3 of 3 runs of [the script](../scripts/core/misled-replica-vouches.sh). In one the folder had a header of the later term, and in another it could reach all seven replicas.

**Cause.** A client believed a block with a retired signer once three present replicas had sent it, since one of them is correct. But a correct replica can be misled.

**Fix.** A replica's word [counts](../../crates/client/src/core/vouchers.rs) only after it has shown a tip of a later term than the block's. The client asks for that tip, and then for the decision again. Entries come with their sender's tip already.
A replica that has jumped to the true state keeps its false history until that is reviewed, and sent false entries beside a true count. It now sends no block with a retired signer meanwhile.

| Option, not built | Against |
|---|---|
| Five vouchers | Before the next term has a block, the nominee could be misled too, and be the fifth |
| Count an earlier word once the tip is shown | The replica may have found the true chain in between |
| Have a replica keep silent if its client names a later epoch | Replicas of 0.2.0 would not |

**Test.** `a_replica_that_a_retired_key_has_misled_is_no_voucher` and `misled_replicas_send_no_false_entry_while_they_wait_for_the_true_history` failed without the fix. In two older tests of the client, the replicas now show a tip. No test covers the same silence for lookups.

**Cost.** The first such lookup on a link takes two more round trips. A decision with a retired signer waits until its shard has a final block in a later term.
A client that has not heard of the retirement can still be misled.

An independent test, by a language model, read the fix and reran the script, which passed. Its attempt at a test of the silence for lookups passed without that rule too, and was not kept.
