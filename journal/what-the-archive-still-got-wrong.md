# A refill asks its peers what is safe to skip, and a lookup keeps its place

**Decision.** While its store is down, a replica refills all history that three peers have not archived. A lookup that reaches its bounds leaves a
bookmark. Every read of a store has a bound. Each defect here was found by reading, and then shown by a test.

## The refill

A replica whose store was down refilled only a quarter of its room. In a test, five disks were lost in turn, and 15 of 20 segments were gone for good.

| Option | Why not, or why |
|---|---|
| Fill the whole room | Other leaders' blocks can take peers beyond their limit, so the oldest is still lost. Ten archived years would fill the room, and stop the replica's proposals. |
| Fetch whatever one peer calls unarchived | A liar could fill the room with old history. |
| **Skip only what f + 1 peers have archived** | One of them is correct, so liars cannot cause a loss. They cannot fill the room while three correct peers have stores. It costs one small question to each peer. |

## The lookup

A cooperative that often sends late keys stretches the span of every segment, and each must then be searched. One lookup reads 2,048 at most, and the next
began at the same place. Our first test, of 2,100 segments, passed: rosters remember 4,096 small segments, though only about 200 full ones. With 6,300 it failed.

A [bookmark](../crates/archive/src/history/bookmarks.rs) lists the segments that lack an id, so such a lookup now ends. It is still slow, since it proves each segment.
A filter of ids in the catalog's indexes would make it quick, at a cost to every block, for the sake of a cooperative that slows only itself.

## Old keys while every store is away

A replica cannot tell a store that hangs from one that is slow, so its "unavailable" would not be prompt. The gateway says so instead, after 8 s. A shorter
wait would turn true answers into retries while replicas fail.

## A date that steps back during a payroll

Nobody was paid twice. But a wave that was dated by the wrong clocks was never answered, and the run stopped at its timeout with 512 of 6,000 lines paid.
An unanswered wave now looks every 2 s whether its era has ended, and replaces its attempts as a new run would.

The same test showed that `faketime` fails one start in a hundred here, on a semaphore that a killed process left. Tests of wrong clocks then ran with right ones.
