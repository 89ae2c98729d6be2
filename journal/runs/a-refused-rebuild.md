# A refused rebuild, traced

**The refusal is right.** [One run](nothing-is-paid-twice.md#runs-that-do-not-count) ended when `archive rebuild` said that shard 0 had taken a message which the backup lacked. Its data is gone, so the conditions were made again.

Two shards of real processes shared a store, on four crowded cores. Six payments crossed between them, and after a pause all seven replicas of shard 1 were killed and their disks set aside. The council halted the shard, and it was rebuilt.

| Pause before the kill | Runs | Refused, in the same words |
|---|---|---|
| None | 8 | 8 |
| 0.5 s and 1 s | 2 | 2 |
| 2, 4, 6, 8 and 15 s | 5 | 0, and no segment was missing |

A shared store is about 1 s behind its shard, and another shard takes a block's messages within one block. So a shard that is lost within a second or so of a payment across shards is refused, as the runbook says of a busy shard.
Going on would pay that credit without its debit. The first run was under load, which is enough to explain it.

To rule out a false alarm, the disks were put back after each refusal, so that their replicas could upload what they had.

| Replicas that ran | Rebuilt |
|---|---|
| Four | In 3 of 10 runs. In the others the backup went 2 to 10 blocks further, and was still refused |
| Then the other three, beside one of the first | In 1 of 3 |
| Five at once | In 3 of 3 |

The guess was that any disk would have the block. It is likely that the disks have the block and their votes, but not its certificate, which no sync waits for. Five replicas make that again, and four cannot. The logs were not read to confirm it.
