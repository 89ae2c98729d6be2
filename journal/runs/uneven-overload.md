# Uneven overload breaks the ten seconds in some runs

**Status.** Record. Four real shards on one core were overloaded through gateways, in this release and in `76339acc`.

Earlier [measurements of overload](../decisions/bounding-the-debt.md#real-processes) had even traffic. These use `clearing`, with its busy cooperatives, payrolls and joint transfers, and they are worse.
[`scripts/overload-cases`](../../scripts/overload-cases) played them on an EPYC of 32 cores, with seeds 1 to 3. Each cell has the three runs in order.

| Aim | Result |
|---|---|
| 90% of the capacity is committed | Met in eight of nine runs, by a rough [capacity](#capacity). The ninth had 88% |
| No answer takes over 5 s | **Missed in every run:** 5.3 to 11.6 s, and once 14.3 s. `76339acc` took 8.1 to 21.9 s |
| Under 1% of the admitted are aborted | Met in eight of nine runs. The ninth had 2.3% |
| p99 is back within 5 s | Met in six of nine runs. In the others it was not back 10 s later |
| With half of the CPU, 40% is committed | Met in two of three runs: 34%, 51% and 59% |
| With half of the CPU, no answer takes over 10 s | **Missed in every run:** 12.5 to 14.7 s |
| After an outage, what waited under 5 s commits | **Not shown.** Nothing was aborted, but two of three runs refused transfers |
| With room, nothing is refused or aborted | Met in all twelve runs |
| A surge of 90 s | **Not run** |

## Method

Four shards share one core, which is far below [the minimum](../../docs/sizing.md#minimums). Eight gateways and the lab share two to four others. The load is 4,000 a second for 10 s, a surge for 20 s, and 4,000 again.
Several such networks ran at once, on separate cores. The builds had no link-time optimization. "Now" is the window in force, with the pacemaker of this release, and "evidence" is [the window that lost](../decisions/a-window-that-needs-evidence.md).
Those two ran side by side, in turn with `76339acc`. The third round of those two was slower in every case, and we do not know why.

Waits and aborts leave out joint transfers. The lab repeats those after each refusal until their proposals expire, so they measure the lab's patience. We first took them for a tail of 8 s.

## Capacity

We meant to take the highest rate that is carried for 20 s with nothing refused, but the lowest step was already too high. These runs have the window that lost.

| Offered a second | 5,000 | 6,000 | 7,000 | 8,000 |
|---|---|---|---|---|
| Commits a second | 3,775; 3,884; 4,126 | 3,932; 4,271; 4,382 | 4,141; 4,566; 4,402 | 4,232; 4,801; 4,714 |

So we take the capacity as 4,000 a second, which is what was committed just beyond it. The surges below are then 3.5, 7 and 14 times the capacity, and the load around them leaves no room for recovery.
Commits rise with the surge, presumably because frames are larger and cheap local transfers are more often admitted. Against the highest rate of any run, 7,166, only the largest surges reach 90%.

## Surges

| Offered a second | | Commits a second | Aborts | p99 of the median second, s | Longest answer, s |
|---|---|---|---|---|---|
| 14,000 | `76339acc` | 2,928; 3,553; 3,033 | 10,654; 2,797; 12,414 | 6.0; 6.5; 6.0 | 10.1; 8.1; 9.3 |
| | **Now** | 5,110; 5,122; 3,525 | None | 3.2; 3.3; 6.2 | 5.3; 6.7; 10.4 |
| | Evidence | 4,654; 4,841; 3,767 | 0; 2,094; 80 | 3.1; 3.1; 6.7 | 6.2; 7.4; 11.9 |
| 28,000 | `76339acc` | 3,040; 3,277; 3,140 | 7,493; 11,966; 18,701 | 7.0; 6.7; 6.5 | 9.7; 9.3; 10.1 |
| | **Now** | 5,796; 6,095; 4,623 | 0; 0; 188 | 3.7; 3.0; 6.5 | 6.1; 6.5; 10.4 |
| | Evidence | 5,316; 5,794; 4,433 | 18; 0; 137 | 4.3; 3.9; 7.1 | 8.9; 6.6; 12.6 |
| 56,000 | `76339acc` | 2,252; 2,750; 2,897 | 40,033; 39,229; 30,654 | 6.4; 7.0; 7.1 | 20.4; 21.9; 10.6 |
| | **Now** | 6,880; 7,166; 4,615 | 600; 1; 4,004 | 4.6; 4.1; 6.8 | 7.0; 9.1; 11.6 |
| | Evidence | 6,292; 7,055; 4,990 | 800; 243; 56 | 4.2; 4.2; 7.9 | 7.3; 7.4; 12.2 |
| 28,000, after half of the CPU has gone | `76339acc` | 477; 618; 841 | 60,804; 66,558; 21,822 | 8.8; 9.6; 5.0 | 23.0; 14.7; 14.7 |
| | **Now** | 1,349; 2,059; 2,348 | 4,114; 2,101; 527 | 5.2; 5.0; 6.7 | 14.0; 12.5; 14.7 |
| | Evidence | 916; 1,788; 2,151 | 12,693; 3,185; 3,056 | 7.1; 6.5; 7.3 | 11.5; 11.0; 13.6 |

Each run admitted 129,000 to 231,000 transfers. Where the CPU is halved, aborts and the longest answer are those of the whole run.

## An earlier comparison

This was on a quicker machine, with link-time optimization, between `61b9ab97` and the unmended patch. It includes joint transfers. Offered 10,000 a second, both committed about 7,000.

| Offered a second | | Commits a second | p99 of the median second, s | Longest answer, s |
|---|---|---|---|---|
| 13,000 | `61b9ab97` | 5,975; 7,162; 6,972 | 6.1; 2.7; 3.0 | 8.8; 6.2; 6.9 |
| | The patch | 7,416; 7,983; 7,694 | 2.6; 2.0; 2.3 | 6.1; 4.8; 4.4 |
| 24,000 | `61b9ab97` | 7,502; 8,649; 8,677 | 5.1; 5.4; 5.2 | 10.4; 8.4; 7.8 |
| | The patch | 8,959; 9,264; 9,507 | 2.8; 3.2; 3.0 | 6.6; 7.9; 8.1 |
| 48,000 | `61b9ab97` | 8,276; 11,626; 9,613 | 5.0; 4.5; 4.8 | 14.3; 8.5; 11.0 |
| | The patch | 10,902; 11,710; 10,648 | 3.3; 3.7; 3.5 | 8.4; 8.9; 9.0 |

**So the unmended patch was the better under overload, and the rules that stopped it refusing with room seem to have spent that gain.** The worst run of `61b9ab97` admitted 42,000 transfers of the surge's first two seconds, and 13,207 checks failed. Its longest waits were of those seconds.

## With room, and after an outage

These are of `1556fc98`. Four shards had three cores, and 40 gateways and the lab three more, for 24 s under `--has-room`.

| Load | Refused or aborted | Longest answer, s |
|---|---|---|
| `national`, which jumps to 12,000 a second | None | 0.8; 0.7; 0.4 |
| `sale` at 4,000 | None | 1.6; 0.5; 0.5 |
| `lopsided` at 4,000 | None | 0.5; 0.4; 0.3 |
| `colluders-and-restarts` at 4,000 | None | 1.7; 1.9; 2.1 |
| Every replica of one shard, on one core, is killed for 1 s under 2,000 a second | 3,551; 0; 1,211 refused, and none aborted | 8.0; 6.6; 5.6 |

The window that lost refused 6,142, 2,148 and 5,138 in that last case, on another machine. We did not trace those refusals, or measure how long the replicas took to start.

## Mechanisms

[The count](../decisions/bounding-the-debt.md#mechanisms) is still 24 of 29, and the aim of half is missed. None was removed.
The retry of ISO 20022 was to go with the new window. The quota's share for each shard looks like a copy of that shard's window, but it bounds the calls that wait, and the window only those that are sent.
