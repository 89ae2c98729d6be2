# Lookups of old ids share their reads of history

**Topic.** The archive.

**Decision.** A replica keeps an in-memory index, a *roster*, of the ids in each segment of history that it has read. Lookups
that it has no room or time for wait in a queue, and are then served together. A gateway that has no room to send a repeated
request looks its id up meanwhile.

**Status.** In force. A cooperative's share of a replica's time is now set by [one scheduler](one-scheduler.md).

**Key numbers.** Repeating 1,200 old idempotency keys at a new gateway took 51 s, and 334 waited over 10 s. It now takes 1.8 s.
The index costs 8 bytes an id.

## The problem

A check from outside sent 1,200 keys that were each 55 s old, beside 4,000 transfers a second on one shard with
segments of 128 KiB and 64 remembered ids. Then 300 callers repeated them at a new gateway. That took 51 s, and 334
waited for over 10 s, with no fault at all. A `GET` of one of those ids took 0.1 s. There were three causes.

- Keys that are old when sent stretch every segment's span of ids, so all 61 segments could hold any of them. Only
  eight were cached. So each lookup fetched and proved the same ones again, and used up its cooperative's fifth of the replica's time.
- A lookup that found no room or no time was dropped, and so were the ids beyond its sixteenth segment. The client
  asked again after up to a second, and "never decided" needs five replicas' answers.
- Those slow ids filled the client's window of outstanding requests, which was 48 here. The other repeats tried for a place every 250 ms, in no order.
  A `GET` needs no place, which is why it was quick.

## The options

| Option | Why not, or why |
|---|---|
| A larger cache of segments | A minute of one shard at the usual load is about 14 MB, in each replica. |
| A filter of ids in the catalog | It would be exact from the first lookup, but it would be state, in every snapshot and for every decision. |
| A roster in memory: 8 bytes for each id, and the digest of the bytes that were proved | Chosen. No format changes, and a replica that is asked nothing pays nothing. |
| Quicker retries by the client | Each would repeat the work that used the time up. |
| A queue of ids at the replica | Chosen. The longer it is, the more ids share each read. |

With all three changes the same check took 1.8 s, and the longest wait was 1.5 s, in a development build on a busy
machine. They were not timed apart.

The first guess was that ids from months ago were to blame. The check was as slow without any such ids.

## Ids one after another

The lost-gateway drill asks for transfers in their order, 64 at a time. For each one a replica decoded a whole block,
hashed all its requests and built its tree. So a replica now keeps the blocks that it searched last. Side by side on
one saturated machine, in development builds, 11,294 transfers took 38.4 s before all of this and 17.3 s after.

A replica's first lookup still reads every segment that could hold the id. [Limits](../../docs/limits.md) has the bounds.
