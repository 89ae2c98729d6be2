# Headline figures are measured through 400 gateways, since pooled clients flattered them

**Topic.** Testing and measuring.

**Decision.** The README's first figures are those that a cooperative would see, through a gateway of its own. Every other
figure says how many clients it had.

**Status.** In force. The figures below are of `1a76bef`, and they prompted the redesign of the commit, the gateway and the
rules for overload.

**Key numbers.** At 50,000 transfers a second in sites 20 ms apart, p99 was 413 ms from 12 pooled clients and 705 ms through 400
gateways. A gateway spent 830 µs of CPU on a transfer, and all replicas together 490 µs.

**Words.** *Pooled client*: one client that acts for many cooperatives, with no gateway.

## The problem

Until `1a76bef` all our load came from 6 to 42 clients. Each acted for many cooperatives, shared its connections and verified certificates
among them, and bypassed the gateway. The README did not say so. Real cooperatives share nothing, so we measured again.

## On separate machines

`1a76bef`, with 40 shards and 20 million accounts. The replicas had 16 machines with 128 cores, in four sites 20 ms apart.
Clients or gateways had 12 to 18 more machines of 8 cores. Each row is one run of 15 to 45 s, and times are in ms. The rows through
gateways came from a load generator outside this repository. [`--gateways`](../../crates/lab/docs/measuring.md#through-gateways) now does the same job.

| Load | Through | p50 | Cross-shard p50 | p99 | Failed | Replicas | Gateways |
|---|---|---:|---:|---:|---|---|---|
| `clearing`, 500/s | 18 pooled clients | 118 | 357 | 460 | none | 11 cores | |
| `clearing`, 50,000/s | 12 pooled clients | 128 | 332 | 413 | none | 21 cores, 420 µs | |
| The same | 400 clients | 140 | 400 | 626 | none | 25 cores, 490 µs | |
| `clearing`, 150,000/s | 400 clients | 216 | 681 | 1,286 | 0.04% | 38 cores, 260 µs | |
| Steady, 50,000/s | 400 gateways | 162 | 423 | **705** | none | 24 cores, 490 µs | 42 cores, **830 µs** |
| Bursts; a power cut, a pause, a site's replicas cut off | 400 gateways | 176 | 461 | **1,011** | 0.15% refused | | |
| Lopsided, most across shards (17 of 18 machines' records) | 400 gateways | 476 | 498 | never | 1.6% refused | 22 cores | |

The refusals came with the bursts. They began before any fault, while the machines were under half busy.

## On one machine

`clearing` at 50,000 a second for 20 s on 32 cores, one run each:

| Clients | p99 | Failed | Replica µs | Client µs | TCP sockets |
|---|---|---|---:|---:|---:|
| 6, the lab's default | 266 | none | 343 | 69 | |
| 40 processes | 554 | none | 300 | 153 | 101,000 |
| 400 processes | never | 5.2% | 278 | 305 | 303,000 |

That machine's host takes anything from none to a third of its cores. While it took 6 or 7, pooled clients had a p99 of 0.9 to 1.0 s under
`leader-churn` and 1.6 to 1.9 s under `liars`, in three runs each. Two earlier runs, in which we did not record what the host took, had 3.2 and 4.2 s.

## Three more claims that we withdrew

| We said | What was wrong |
|---|---|
| 220,000 a second commit | That is in overload, with waits of 7 s. The [sustainable rate](../runs/measurements.md#earlier-at-c006061) is about 130,000. |
| 700,000 a second stayed under 1 s | Only with [the round trip misdeclared](../runs/separate-machines.md#the-ceiling), and on one of two sets of machines. |
| PostgreSQL refuses a third of `hot-merchant` | [Our harness's one untuned pool](a-fair-postgres.md#what-was-still-unfair) does. |
