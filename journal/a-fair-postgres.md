# A fair PostgreSQL

A comparison is worth nothing if the other side was built carelessly. The first version of
[`postgres/`](../postgres/README.md) looked right, and committed 27,000 transfers a second at full size
with the cores far from busy.

The steps below were taken with 2 million accounts, in single runs of 3 s that offered more than the
server could take, on a 32-core machine that had some other work. They show direction, not more.
"Waiting" is the commonest wait event in samples of `pg_stat_activity`.

| Change | Commits/s | Server µs per transfer | Waiting |
|---|---:|---:|---|
| None | 23,100 | 484 | |
| Dirty each page once, and let each process touch each page, before the run | 29,100 | 440 | `BufferContent` |
| Put the submitter in front of the id, so that inserts do not all meet on the index's last page | 35,500 | 445 | `WALWrite`, then `WALInsert` |
| `wal_buffers` of 16 MB in place of 256 MB | 39,900 | 394 | `WALWrite` |
| 4 MB | 47,000 | 317 | `WALWrite` |

A large `wal_buffers` was the wrong guess, probably because 128 new processes each fault on each of its pages.

None of these helped: 64 connections (37,800 against 39,900), a `commit_delay` of 200 µs (40,000),
and in runs of 7 s, 256 connections (45,900 against 45,000, for a fifth more CPU) and those with
`open_datasync` (42,800). What is left is the wait for the one log, which is the design's own limit.

## What is still unfair

All of this tuning was for `clearing`. On `hot-merchant` the harness refuses a third of the load, and we reported that as
PostgreSQL's failure. But the harness has one pool of 128 connections for all calls. Those that wait for the merchant's row fill it, and
every other transfer is then refused for want of a connection. Anyone who ran such a merchant would give it a pool of
its own, or batch its credits. We have tried neither, so those rows say nothing about PostgreSQL.
