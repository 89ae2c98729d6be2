# The figures and known issues of the first release

This is what the README of `02298fda` said. Each figure holds for the commit that is named with it.

## Measured

[On one machine](what-the-fixes-cost.md#all-the-fixes-at-1f6e2cb8-in-turn-with-a315713), with 40 shards and no gateways, `1f6e2cb8` was offered 50,000 transfers a second for 20 s, twice under each schedule of faults.
It has the [fixes](../bugs/README.md) that were made after `a315713`, but for [W22's](../bugs/w22-lease-past-a-freeze.md), and took turns with that commit, whose figures are in brackets. Both were built without link-time optimization. Every answer was checked, and no run had a violation.

| Faults | Failed | p99 | Longest | CPU per transfer, replicas |
|---|---|---|---|---|
| None | none (none) | 215–286 ms (273–409) | 0.7 s (0.9) | 396–399 µs (376–388) |
| `leader-churn` | none (none) | 355–386 ms (215–237) | 1.2 s (0.6) | 394–404 µs (384–393) |
| `liars` | none (none) | 825–1,130 ms (802–990) | 4.0 s (2.4) | 435–436 µs (430–436) |
| `colluders-and-restarts` | **0.87–2.2%** (0.0015–0.0029) | 4.7 s or never (1.6–2.1) | 8.0 s (5.5) | 488–520 µs (466–468) |
| `amnesia` | 0–0.056% (0–0.007) | 1.3–1.8 s (0.9–1.7) | 3.5 s (3.3) | 439–441 µs (414–452) |
| `blackout` | 5.7–12.6% (5.1–7.1) | never (never) | 8.8 s (6.8) | 428–499 µs (421–439) |

A p99 of "never" means that over 1% failed. The machine's host took more from `a315713` in the runs without faults, so those show no gain. Failures while shards have their quorums are T22 in the [known issues](#known-issues).
[Held to 20 cores](what-the-fixes-cost.md#held-to-20-cores), it failed nothing in one run without faults, with a p99 of 1.1 s. Under `liars` it failed 0.43 and 1.1%, against 0.19 and 0.26%.

### Before those fixes

**But for liars on 20 cores, none of the runs below has been repeated since**, and the fixes changed the pacemaker, the allowances and the gateway.

At `433279d` the network had 40 shards and 20 million accounts, in four sites 20 ms apart. Each of 400 cooperatives ran its own gateway and called it over
HTTP. Together they sent 50,000 transfers a second, 30% of them across shards. Replicas had 128 cores, and so did gateways.
Latency runs from when a transfer was due until its verified answer. A range is of three runs of 30 s, and every answer was checked.

| Load | p50 | p99 | Longest | Failed | CPU per transfer, replicas | Gateways |
|---|---|---|---|---|---|---|
| Steady | 97–104 ms | **216–299 ms** | 0.8 s | none | 321–362 µs | 247–281 µs |
| With a power cut, a pause, and a site cut off | 100–106 ms | **247–368 ms** | 1.7 s | none | 301–340 µs | 241–298 µs |
| One hot merchant, one run | 101 ms | 249 ms | 0.7 s | none | 370 µs | 285 µs |
| Mostly across shards, one run | 148 ms | 380 ms | 1.0 s | none | 406 µs | 332 µs |
| A sudden sale, one run | 112 ms | 917 ms | 1.6 s | none | 305 µs | 260 µs |

[These runs](four-hundred-gateways.md) were on virtual machines. After all replicas lost power, everything outstanding was certified 4.1 s after the restart.
At `654ca50`, with [a machine for each replica](a-machine-for-each-replica.md) and whole sites failing during five minutes, p99 was 270 ms and 0.02% were refused.

Where it did less well:

- **It needs spare CPU.** At `d58d38e`, with all 280 replicas and their load [held to 20 cores](one-machine.md), up to 9% of transfers failed while leaders were killed, and up to 14%
  while two replicas of every shard lied. Starved machines still break the 10 s, which is T1, T2, T16 and T17 below.
- **A quiet network is not cheap.** At `a997010` the replicas [took 8 cores](one-machine.md) for 500 transfers a second.
- **PostgreSQL is far cheaper**, if you can trust one operator. At `8efc0ce`, [with batches and two standbys](../decisions/a-fair-postgres.md), a transfer cost it 54 µs, though it then fell short of 50,000 a second.
- **It has not carried a million a second.** At `81f5f1a`, on 288 cores and without gateways, [800,000 a second](a-million-a-second.md) had no failure and a p99 of 1.2 s, in one run of 10 s.
  Its manifest declared faster machines than a deployment now may.

[crates/lab/docs/measuring.md](../../crates/lab/docs/measuring.md) says how to take these figures, and [SECURITY.md](../../SECURITY.md#known-limits) what is not built.

## Known issues

These bugs are open, and each breaks a promise made above or in the documents. Each has a test that shows it, which is
[marked with its id](../../CONTRIBUTING.md#known-issues) as expected to fail. The [journal](../bugs/README.md) has a file for each, and for those that are fixed.
A line's figures are of the code as it was when the commit that it names recorded them.

### Records that can be lost

- **L10.** Three old disks, and no liar, can still undo a confirmed commit that no running peer, no store and no other shard knows of. That is three faults, and [no rule can tell it](../bugs/l10-witnesses.md) from an honest restart.
- **L12.** A shard that has resumed from a backup can resume a second time under the same manifest, if five of its disks are put back from whole-disk images that were made after their vouchers were drawn, and their stores have lost all trace of the first time. That undoes what it committed in between, and a message that a liar has kept from those blocks then makes money. Images from just after a resume do the same with no second one, so [no rule can prevent that harm](../bugs/l12-void-after-a-resume.md#what-no-rule-can-prevent), as for L10.

### Wrong payments and wrong answers

None is known.

### Halts, hangs and crashes

- **H8.** A wrong date that a cooperative and its shard share for over 278,000 of its ids, which is 37 minutes at an average full load, can keep it from paying when that date truly comes. It loses nothing. No rule with bounded memory avoids that.
- **H19.** Just after three replicas have started again with clocks that are over a minute ahead, two liars can make every leader lose one turn. A transfer then took 13 s. It loses nothing, and fewer than three wrong clocks are not enough.
- **H24.** After a whole shard has been down, two liars and one slow clock can hold its date back to that clock's, as can three slow clocks. While that is over 10 s behind, each transfer waits for the excess. It loses nothing.

### Security holes

- **S14.** Several cooperatives of one shard can together keep a neighbour's payrolls out, while every shard is healthy. If they fill a stream, what outgrows the neighbour's reserve there is aborted: about 200 legs on 40 shards. And two can leave a neighbour that has over two clients one turn at a time, so that its further payrolls wait, and are refused after 2 s. Nothing is lost.

See also the [known limits](../../SECURITY.md#known-limits).

### The ten seconds, and other promises of service

- **T1.** When CPU falls in a surge, waits are 5 to 11 s. Beside 100 busy loops the longest were 11 to 22 s in five runs, with 17 to 334 late transfers (`5f2ccf3`). Two runs at `1f6e2cb` took 10.5 and 20.1 s.
- **T2.** A shard's windows hold 33 s of work at the floor of speed. Payrolls that were admitted before the replicas were starved take 14 to 21 s (`beef8a8`).
- **T3.** While two correct replicas are out, two liars' heavy plans can pass for a lag in every view. The views that they waste as the quorum comes back are then longer, and a simulated transfer took 10.8 s.
- **T6.** A gateway that is short of CPU can give a 429 to a repeat of an abort or an account change, of a payment that it has yet to see in its entries, or to more than 1,024 repeats at once. The 429 says that it is no outcome, and a later repeat gets the outcome.
- **T8.** With syncs of 200 ms, liars' wasted turns take a transfer across six shards past 10 s in 8 of 24 runs at `5b0cefe`. At `516f354` they took it to 11.6 s, and with 250 ms to 13.5 s.
- **T10.** Where slow disks or distance make transfers take seconds, an allowance takes as long to grow. A load that starts or jumps at once, several payrolls in a row, or what follows the backlog of an outage, can then be refused while every shard has its quorum and room. With slow disks and liars, some transfers across six shards end in `shard_unavailable`. Refusals on starved machines, such as the one that once failed `attack_26_liars_send_long_chains`, are not explained.
- **T15.** A client that starts while its home is down does not know of its cooperative's other clients, and sends a payroll without waiting for a turn. Sixty such clients sent 12 s of work at the floor of speed to a scripted shard as it came back.
- **T16.** With liars, replicas that get a sixtieth of a core or less take up to 18 s, and a forty-fifth kept the promise (`adc746b`). The alert `ReplicaShortOfCpu` fires at a tenth. Joint transfers once took 11.8 s after a restart, at `654ca50`.
- **T17.** A gateway with under about 1% of a core for each thread, at 500 calls a second, takes up to 17 s to answer or refuse (`b182c0f`). The alert `GatewayShortOfCpu` fires long before.
- **T22.** When 50,000 a second begin at once on 40 idle shards that share 32 cores, with liars or lost disks in each shard, some runs refuse over 0.01% as `overloaded`. At `1f6e2cb8`, three runs with colluders and correct replicas that restart failed 0.87 to 2.2%, where `a315713` failed at most 0.003%. Fixes for other bugs caused part of that, as [T25's runs](../bugs/t25-colluders-and-restarts.md) show. One of its two runs under `amnesia` refused 0.056%, which was not traced. Two of its runs under `liars` failed nothing and a third 0.16%, and two held to 20 cores refused 0.43 and 1.1%. Four of six runs of earlier code under `liars`, on a busier host, failed 0.04 to 3.5%.
- **T18.** Liars can spend the waits that grew for a slow block or vote: 12 s just after links that took 4 s have turned quick, 18 s after a replica has come back four times in one stall, and 36 s after five (`0929d50`).
- **T26.** Links that take far longer than the 200 ms that a deployment allows break the 10 s, since waits grow slowly. With two replicas down and every message taking 1 s, the first transfer took 21 s. With 2 s it took 56 s, and some later ones 28 s. Two liars that come and go put that growth off: a shard that needed a vote of 4 s stalled for 4 minutes, and one of 8 s for 34 minutes. Nothing is lost.

