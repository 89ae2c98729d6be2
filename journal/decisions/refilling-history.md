# A replica copies from its peers all history that three of them have not archived

**Topic.** The archive.

**Decision.** A replica that lacks some history *refills* it from its peers. While its own object store is down, it refills all
that three peers have not archived, and not only as much as fits a fixed part of its disk.

**Status.** In force.
What is refilled now [counts only once it is synced](../bugs/l1-vouching-from-memory.md), and a store that hangs [no longer holds it up](../bugs/l5-hanging-store.md).

**Key numbers.** Before, five disks that were lost in turn during an outage of the store lost 15 of 20 segments of history for
good. The defect was found by reading, and then shown by a test.

## The problem

A replica whose object store was down refilled only a quarter of its room for history. In a test, five disks were lost in turn, and 15 of 20 segments were gone for good.

## Options

| Option | Why not, or why |
|---|---|
| Fill the whole room | Other leaders' blocks can take peers beyond their limit, so the oldest is still lost. Ten archived years would fill the room, and stop the replica's proposals. |
| Fetch whatever one peer calls unarchived | A liar could fill the room with old history. |
| **Skip only what f + 1 peers have archived** | One of them is correct, so liars cannot cause a loss. They cannot fill the room while three correct peers have stores. It costs one small question to each peer. |
