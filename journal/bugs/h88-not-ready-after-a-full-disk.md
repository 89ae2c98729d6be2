# H88. A replica was not ready a minute after its disk had room again

**Status.** Fixed in the check, whose fault it was.

**Found by** [the outside check](../../testing/outside-check/README.md).

**How it showed.** In `full-disks` with seed 42012, replica 2-1 was not ready a minute after the faults had ended. No other promise broke, and the longest wait was 1.8 s.

**Cause.** Nobody started the replica. The first run's logs were not kept. The same seed on the release build of `76339acc`, on four busy cores, broke in the same way and for the same replica:

| Seconds | What happened to 2-1 |
|--:|---|
| 0.000 | The check started it on its full disk. Its first write failed, and it had nothing to upload |
| 0.069 | The load was over, so the check skipped its waits, and freed the disk |
| 0.082 | The faults ended, and the check started every node that was down. It took this one for running |
| 0.118 | The check saw it end, with "the disk is full" |
| 60.176 | The check called it not ready |
| 63.380 | The next step started it, and it was ready 1.6 s later |

A replica with a full disk [exits to be started again](../../docs/runbook.md#a-store-that-is-down), and the judge excuses that exit for 0.5 s after the room is back. But the check has no supervisor, and its last start came within that time.

**Fix.** While the check waits for its nodes to be ready, it starts one that has ended with "the disk is full" once more. The judge is unchanged: a later exit, an exit for another reason and a second exit all still break the promise.

| Option | Why not |
|---|---|
| The replica never exits for a full disk | A replica that is started by hand on a full disk should say so and end. Under a supervisor it would gain nothing |
| The check asks the process whether it has ended, before its last start | A process can still decide to end just before the room comes, and end just after that start |

**A wrong guess** was that the replica had missed the room's return in its own wait. It had nothing to upload, and so never waited.

**Tests.** The check's self-test asserts that such a node is started once, and no other. The seed then held in three runs of three, which shows less, since they need not have met that moment.
