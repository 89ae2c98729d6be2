# A fair PostgreSQL

**Topic.** Other systems.

**Decision.** PostgreSQL gets batches, stripes for a hot account, and synchronous standbys. [At full size](#at-full-size), batches cut its CPU from 305 to 33 µs a transfer,
or 54 µs with two standbys. Our replicas take [about 340](../runs/one-machine.md), so PostgreSQL wins on CPU by a wide margin. With batches of 1,000
it did not keep up with 50,000 a second. With stripes it carries `hot-merchant` in full.

**Status.** In force.

## One transfer at a time

A comparison is worth nothing if the other side was built carelessly. The first version of
[`postgres/`](../../testing/postgres/README.md) looked right, and committed 27,000 transfers a second at full size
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

## What was still unfair

All of this tuning was for `clearing`. On `hot-merchant` the harness refuses a third of the load, and we reported that as
PostgreSQL's failure. But the harness has one pool of 128 connections for all calls. Those that wait for the merchant's row fill it, and
every other transfer is then refused for want of a connection. Anyone who ran such a merchant would give it a pool of
its own, or batch its credits. So those rows say nothing about PostgreSQL.

## Batches, stripes and standbys

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| How to run a batch | One `UPDATE` of netted changes, then an undo of the declined 1% | Locking the rows first; a loop over `transfer()` | It touches each row once, in one statement. The others were not built. |
| When to send one | As soon as a connection is free | A timer | A quiet server adds no wait, and a busy one gets larger batches. |
| The hot row | 32 more rows that take its credits | A pool of its own; a queue of credits to sweep | A pool leaves the credits waiting for each other's fsync. A queue needs a sweeper and vacuuming. |
| When a commit is answered | When every standby has it on disk | When one has | It is the stricter reading of two synchronous standbys. |

These are single runs of 5 s at 10,000 a second, with 2 million accounts and seed 9111. **Other work overloaded the machine** several times over, so only the
CPU means much, and it is inflated too. None had a refusal, and every mode declined as many transfers as the first.

| Workload | Flags | Committed/s | p50 ms | p99 ms | Servers' µs | Client's µs |
|---|---|--:|--:|--:|--:|--:|
| `clearing` | | 7,793 | 673 | 1,407 | 532 | 58 |
| | `--batch 1000 --connections 4` | 9,899 | 26 | 112 | 96 | 18 |
| | `--batch 1000 --connections 2 --standbys 2` | 9,912 | 41 | 74 | 123 | 10 |
| `hot-merchant` | | 7,507 | 962 | 1,594 | 709 | 76 |
| | `--stripes` | 7,724 | 844 | 1,421 | 459 | 49 |
| | `--batch 1000 --connections 4` | 9,832 | 34 | 118 | 80 | 13 |
| | The same with `--stripes` | 9,832 | 13 | 50 | 99 | 24 |
| | `--batch 1000 --connections 2 --stripes --standbys 2` | 9,831 | 44 | 91 | 117 | 10 |

## At full size

These are single runs of 20 s at 50,000 a second, with 20 million accounts, on a 32-core AMD EPYC that ran nothing else. Every run's books balanced.
*Never* means that the percentile lands on a refusal.

    testing/postgres/run WORKLOAD 50000 20 9205 FLAGS

| Workload | Flags | Commit | Committed/s | p50 ms | p99 ms | Refused | Servers' µs | Client's µs |
|---|---|---|--:|--:|--:|--:|--:|--:|
| `clearing` | | `8efc0ce` | 46,061 | 579 | 1,725 | 0 | 305 | 49 |
| | `--batch 1000 --connections 4` | `8efc0ce` | 42,718 | 1,500 | never | 5.8% | 33 | 3 |
| | The same with `--standbys 2` | `8efc0ce` | 32,713 | 2,112 | never | 27.8% | 54 | 2 |
| `hot-merchant` | `--stripes` | `8efc0ce` | 48,721 | 454 | 529 | 0 | 284 | 46 |
| | `--batch 1000 --connections 4` | `8efc0ce` | 36,256 | 2,078 | never | 19.9% | 35 | 2 |
| | The same with `--stripes` | `8efc0ce` | 41,633 | 1,767 | never | 8.0% | 30 | 2 |
| | The same with `--stripes --standbys 2` | `8efc0ce` | 36,192 | 2,071 | never | 20.1% | 50 | 2 |

Batches of 1,000 keep fewer than two cores busy. Probably any two of them share a row, and so run one after the other.
