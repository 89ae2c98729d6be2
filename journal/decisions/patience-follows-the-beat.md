# A gateway's patience follows its shard's real block interval

**Topic.** Gateways and clients.

**Decision.** A gateway reads from certified headers by how much its home has slowed down: the *drag*. It waits two drags longer before it sends a frame again, and four before it asks for a proof.
A relay gives its sources three times its own shard's drag. Pooled clients are unchanged.

**Status.** In force. **The bar of 50,000 a second through 400 gateways on 32 cores is missed,** and so is that for a gateway's CPU. Under that load waits [still pass 10 s](../bugs/t33-too-many-gateways.md).

**Key numbers.** Through 400 gateways at 20,000 a second, the median wait fell from 1,504 and 1,331 ms to 570 and 967 ms. A transfer's CPU fell by 17 to 27% at replicas, and by 12 to 18% at gateways.
The highest rate that we saw carried with none failed and p99 under 1 s is 10,000, in one run. `02298fda` missed that p99 at 10,000.

## The problem

A shard that is short of CPU makes fewer blocks, which is cheaper. But gateways and relays timed their retries by the manifest's interval. With blocks 200 ms apart, nearly every proof is overdue by that.
So by the code, a gateway follows a second replica and asks others for each proof, and each of those subscribes to three replicas of every other shard. We did not count those messages.

## The options

All are in `28b70793`, behind environment variables.

| Name | What it does | Switches |
|---|---|---|
| Before | | `TP_C=0 TP_R=0 TP_K=0 TP_W=0 TP_P=0` |
| **Patience** | The decision above | `TP_C=0 TP_R=0 TP_K=0` |
| Gateway's bursts | Patience, and a gateway reads and sends about once in each drag, up to 100 ms | `TP_R=0` |
| Both bursts | The relay also holds proofs that long, and leaves its links unread for half of it | None |
| Lateness | Both bursts, and a gateway whose timers ring late takes that for drag | `TP_O=15` |
| Long | Lateness, with bursts of 2.5 drags, up to 150 ms | `TP_O=15 TP_C=250 TP_R=250 TP_M=150` |

## Every run on a quiet machine

    scripts/measure NAME --gateways --seconds 8 --seed SEED --rate RATE [--shards 16]

The build had no link-time optimization. Each machine had 32 cores of an AMD EPYC, and seed 9111 had a different one from the later seeds.
`02298fda` ran on a third, for 10 s and with its own release profile, so it did not take turns with the others. All violations were of the kind `late`.

| 400 gateways | Rate | Seed | p50, p99, longest, ms | Failed | Late | µs: replicas, gateways | Blocks a second | Cores stolen |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `02298fda` | 10,000 | 9101 | 170, 1,617, 3,224 | 0 | 0 | 1,543, 1,059 | 13.1 | 0.1 |
| | 15,000 | 9102 | 245, 1,282, 2,353 | 0 | 0 | 1,015, 768 | 11.7 | 0 |
| | 20,000 | 9103 | 1,345, 3,803, 6,528 | 0.01% | 0 | 818, 626 | 7.3 | 0.4 |
| Before | 20,000 | 9121 | 1,504, 3,643, 5,678 | 0.28% | 0 | 1,036, 727 | 6.5 | 0 |
| | | 9122 | 1,331, 4,260, 6,690 | 0.04% | 0 | 1,005, 660 | 5.5 | 0.3 |
| **Patience** | 10,000 | 9123 | 79, 235, 385 | 0 | 0 | 1,382, 1,093 | 15.5 | 0 |
| | 20,000 | 9121 | 570, 1,108, 2,102 | 0 | 0 | 756, 597 | 10.6 | 0.1 |
| | | 9122 | 967, 4,082, 6,508 | 0.06% | 0 | 830, 583 | 6.3 | 0.1 |
| | 30,000 | 9111 | 2,108, 4,662, 7,333 | 0.16% | 0 | 665, 474 | 5.4 | 0.1 |
| Gateway's bursts | 20,000 | 9123 | 394, 1,135, 2,330 | 0 | 0 | 738, 618 | 10.3 | 0.1 |
| Both bursts | 30,000 | 9111 | 4,830, never, 17,032 | 9.1% | 24,478 | 1,125, 830 | 3.9 | 1.3 |
| Lateness | 30,000 | 9111 | 3,516, never, 14,009 | 24.9% | 2,993 | 1,220, 851 | 3.0 | 0.1 |
| Long | 30,000 | 9111 | 3,037, never, 11,740 | 17.8% | 233 | 1,039, 732 | 3.5 | 0.1 |
| | 50,000 | 9111 | never, never, 18,346 | 52.4% | 106,137 | 1,312, 989 | 2.1 | 0.6 |
| Long, with blocks of 160 ms, `send_ahead_ms=20` and `read_ahead_ms=10` | 50,000 | 9111 | 4,407, never, 17,114 | 25.7% | 15,134 | 790, 661 | 2.2 | 0.2 |

Through 160 gateways at 20,000 a second, no transfer failed and none was late.

| 160 gateways | Seeds | p50, ms | p99, ms | Gateways, µs | Replicas, µs | Cores stolen |
|---|---|---|---|---|---|---|
| Before | 9131, 9133, 9135 | 149, 180, 104 | 495, 637, 354 | 625, 565, 631 | 659, 637, 645 | 0, 1.1, 0.1 |
| **Patience**, in turn with those | The same | 113, 115, 106 | 356, 369, 352 | 611, 627, 607 | 679, 585, 669 | 0.1, 0.9, 0.1 |
| Before | 9111 | 220 | 662 | 556 | 711 | 0.3 |
| Before, with no shared relay (`TP_S=99`) | 9111 | 190 | 569 | 567 | 708 | 0.2 |
| Before, with `--calls http1` | 9111 | 237 | 952 | 604 | 694 | 0.1 |
| Both bursts | 9111 | 106 | 333 | 607 | 643 | 0.3 |
| Lateness | 9111 | 101 | 325 | 589 | 650 | 0.2 |
| Long | 9111 | 89 | 282 | 588 | 659 | 0.1 |

The code that was kept, `555e4ebf`, is *Patience* without the switches, and was not timed again. Its parts in the gateway and in the relay were not timed apart.

## What we make of it

- **The median of `02298fda` through 160 gateways, [69 to 87 ms](../runs/cost-and-faults-in-format-2.md), is not regained, and the cause of its loss is not found.** In single runs, neither the shared relay nor HTTP/2 explains it.
  Blocks on demand and the rule against early frames were not tried. By the code they do not apply, since blocks are busy and frames are not timed.
- **We expected bursts to be the gain.** They may help through 160 gateways. But through 400, every run in which the relay held proofs collapsed, at a rate that patience alone survived. We do not know why.
  The gateway's bursts alone had one run, which is within the spread of patience. So `send_ahead_ms` and `read_ahead_ms` stay.
- **Most of the cost does not depend on the rate.** At 10,000 a second the machine already has 25.6 cores busy, and no run got past 27.
- **Rare blocks are cheap when nothing is late.** Six shards with blocks of 140 ms, `send_ahead_ms=15` and `read_ahead_ms=5` carried 125 a second for each gateway at 209 µs, with 175 µs at replicas and a p99 of 537 ms.
  That was one run on a busy machine, with its files in memory. Of the gateways' CPU, 23% was the kernel, 14% the allocator and libc, 11% HTTP, 9% signatures and 1% JSON.
- Runs at full size on a machine that was also building got about five cores, and said nothing. Nor did three of eight shards, which got two cores each.

## One gateway

    target/release/examples/gateway_cost --ways WAY --rates RATE --seconds 5 --seed SEED

Every balance was checked. The first two rows are of `c33d91dd`. The last is of `28b70793` with *Both bursts*, for 4 s on another quiet machine, so it is not of the code that was kept.

| Offered a second | Committed a second within 1 s | Refused | Commits' p99, ms | µs a transfer |
|---|---|---|---|---|
| 30,000 singly, over HTTP/2 | 30,099, 29,953, 29,987 | None | 52, 53, 55 | 113, 135, 133 |
| 60,000 in batches | 59,947, 59,876, 59,944 | None | 70, 92, 90 | 57, 56, 63 |
| 120,000 in batches | 78,436, 83,129, 85,241 | 35, 31, 29% | 371, 400, 328 | 58, 54, 53 |

The doubled offers to `c33d91dd` left no figure, since each pair of rates was given only 30 or 35 s. So 60,000 singly is not measured here.
