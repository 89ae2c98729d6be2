# H27. Alerts did not fire when they should

**Status.** Fixed.

**Cause.** The only test of the rules checked that their metrics' names exist.

| Alert | Why it was silent | Fix |
|---|---|---|
| `ReplicaShortOfCpu`, `GatewayShortOfCpu` | A range of `[1m]` has one sample at Prometheus's default interval. | `[3m]`. Putting 15 s in the runbook alone would not help whoever has a Prometheus already. |
| `ArchiveFailing` | The new cases found it: with a failure every 100 s, `[2m]` kept starting its `for` again. | `[3m]` |
| `ReplicaDiskSlow` | It needed a backlog of 16 MiB, which a replica that waits for each sync never builds. | The log counts and times its syncs. |
| `AuditOverdue` | There was no metric until an audit had finished, and a failed one waited a day. | 0 from the start, and a retry after 2 s that doubles up to 5 minutes. |

## How long syncs take

On real processes, with one replica's syncs slowed to 1 s by a preloaded library:

| | Syncs | Their time | Backlog |
|---|--:|--:|--:|
| 10 s before | 104 | 0.06 s | 684 bytes |
| 20 s of slow syncs | 19 | 19.8 s | 12 KiB |

A histogram hears of a sync only when it ends, so the worst disk, one that hangs, would look idle. Two counters that include the sync in flight do not
have that fault. They are kept by the log's writer, on the replica's clock, so they include any wait for a core. Timing the system call would not, but every wrapper of `Disk` would have to pass the figure on.

The limit of 0.1 s is a judgement. With two replicas down, syncs of 250 ms made transfers take up to 5.7 s, and syncs of 500 ms broke the 10 s.

## Audits

`absent()` was the obvious rule, but it fires at a cooperative, whose console can never audit, and one console's audit would hide another's lack.
The console's start time in place of 0 would let a console that restarts daily never alert.

## The tests

[`test_alerts.py`](../../crates/console/tests/test_alerts.py) has, for each rule, what fires it and what comes near, at scrapes of 60 s and 15 s. It takes 7 s.

- By default `promtool` evaluates in the very millisecond of a scrape, when `[1m]` does hold two samples. That would hide the bug, so the cases are evaluated every 60.001 s.
- `promtool`'s clock starts at 0. We first began each case three days in, so that a timestamp of 0 would be old, and nine rules took three minutes. "Never" is now a negative number.

**Left.** A console forgets a violation when it restarts, so `MoneyNotConserved` ends until its next audit finishes.
