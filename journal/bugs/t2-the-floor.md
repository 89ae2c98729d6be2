# T2: what is admitted is not tied to the floor of speed

**Status.** Open. The allowances and the floor below [are gone](../decisions/a-queue-for-each-cooperative.md). What has started before a shard slows down can still take over 10 s.

**How it showed.** 35 replicas took 800 payrolls a second, and then fell to one core beside 100 busy loops. Transfers waited 13 to 28 s.

**Cause.** An allowance grew with the speed before the fall, without limit. A shard's windows add up to 33 s of `least_legs_per_s`.

**What changed.** Replicas tell clients how much their shard has lately done. Each client then keeps to its part, in proportion, of a *ceiling* of 2.5 s of the floor, or half
of that at a [strained](t1-the-slump.md) shard. Equal parts would refuse a busy cooperative at a quiet shard. The ceiling always allows what is in transit for four blocks,
or distance alone would get transfers refused.

**Tests.** `deferring::a_shard_that_stops_finds_only_what_the_floor_allows_however_fast_it_was` tests the client's part, and `starved::payrolls_that_were_admitted_…` plays the case.

**What is left.** On a very busy machine with a shared disk, the case took 27.9 s before, and 13.5 and 15.7 s after, on seeds 1 and 2. What is outstanding is no longer the matter. Each replica has 0.7% of
a core, a view with a light block takes 1 to 1.6 s, the lease lapses, and a full vote needs too many blocks. Its test stays marked.

**Attempts.** One run each, on seed 1. A ceiling of 3.5 s gave 14.2 s, and one of 2 s gave 14.1 s. Waits that grew at the first late proposal lost hardly a view, and gave 13.9 s.

Smaller windows were not built. A window decides outcomes, and `least_legs_per_s` is not part of the network's id, so it would take a new rule. With 40 shards, 5 s of the floor is 512 legs for each home, and
one cooperative may use half. At 50,000 transfers a second of `lopsided`, one home sends another shard 870 legs a second, so that would be full whenever an acknowledgement took 0.3 s.

Since [T23](t23-one-merchants-tail.md), clients that keep to their allowances send less to another shard as it fills, and a crowd's payrolls [take turns](t15-a-crowd-of-clients.md). Neither makes a window smaller, and the case above was not run again.
The ceiling on what is sent to another shard is still each home's own, so all homes together can send it more than one ceiling.

**Smaller windows, tried.** A window is at most half of `stream_weight`, so settings can stand in for that rule. These are single runs of the marked test on five cores, while the machine's load was 220 to 300.

| Setting | Late, of those sent | Longest wait, s |
|---|--:|--:|
| None, twice | 229 of 5,578; 406 of 6,294 | 20.7; 21.1 |
| `stream_weight=10240`, so that the windows hold 5 s of the floor | 426 of 7,510 | 20.5 |
| `standing_vote_ms=0`, so that there are no windows | 1,198 of 7,345 | 23.3 |
| `least_legs_per_s=1000`, so that the ceiling and the bursts are a quarter | 102 of 7,407 | 13.9 |
| That, and `stream_weight=10240` | 173 of 2,822 | 12.3 |
| `least_legs_per_s=250`, a sixteenth | 1 of 1,172 | 11.4 |

Smaller windows showed no gain, so the rule was not built. Admitting less did, but even a sixteenth missed the 10 s, and it sent about a fifth as many transfers.

**Cost.** A shard that is far above its declared floor refuses more. Single runs of `clearing`, unless a row says otherwise:

| | Before | After |
|---|---|---|
| 40 × 7 at 50,000 a second for 2 s, simulated: failed; p99 | None; 289 ms | None; 290 ms |
| The same with `lopsided` | None; 338 ms | None; 338 ms |
| 8 × 7 at 10,000 a second on six cores, healthy, with `leader-churn` and with `liars`: failed; p99 | Not run | None; 135, 222 and 279 ms |
| 4 × 7 at 60,000 a second on eight cores, which is overload: commits a second; failed | 38,300; 20% | 37,900; 35% |
| The payrolls, before the fall | None refused | Up to a third of a second's transfers refused |

At 50,000 a second the busiest of 40 shards does over three times the usual floor. By arithmetic it can now stall for about 3 s before it refuses, where that was 4 s.

**A later run.** In a test build on three cores of a very busy machine, the marked test had 12,221 of 17,567 transfers late, and the longest took 47.4 s. It was not traced.
The attempts on [T16](t16-starved-with-liars.md#with-the-present-pacemaker), whose replicas have a little more CPU, all failed, and were not repeated here.
