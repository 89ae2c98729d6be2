# A long lookup keeps a bookmark, so that it ends

**Topic.** The archive.

**Decision.** A lookup of an id in the archive that reaches its bounds leaves a bookmark, and the next goes on from there. Every
read of an object store has a bound. While every store is away, the gateway calls an old key unavailable after 8 s.

**Status.** In force.

**Key numbers.** One lookup reads at most 2,048 segments of history. Before, a search of 6,300 segments never ended. The defect
was found by reading, and then shown by a test.

## The problem

A cooperative that often sends late keys stretches every segment's span of ids, and each must then be searched. One lookup reads 2,048 at most, and the next
began at the same place. Our first test, of 2,100 segments, passed: [rosters](repeats-of-old-keys.md), the indexes of ids in memory,
remember 4,096 small segments, though only about 200 full ones. With 6,300 it failed.

A [bookmark](../../crates/archive/src/history/bookmarks.rs) lists the segments that lack an id, so such a lookup now ends. It is still slow, since it proves each segment.
A filter of ids in the catalog's indexes would make it quick, at a cost to every block, for the sake of a cooperative that slows only itself.

## Old keys while every store is away

A replica cannot tell a store that hangs from one that is slow, so its "unavailable" would not be prompt. The gateway says so instead, after 8 s. A shorter
wait would turn true answers into retries while replicas fail.
