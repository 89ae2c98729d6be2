# Separate machines

| What was to be shown | Bar | Result |
|---|---|---|
| [Four sites, with faults](#four-sites) | p99 1 s, none over 10 s, under 0.1% failed | Met on 70 machines: p99 607 ms, longest 2.6 s, 0.002% failed |
| [Every machine loses power](#beyond-the-fault-limit) | Nothing lost, and all certified within 10 s | Met: within 7.2 s of the replicas' start |
| [The ceiling](#the-ceiling) | 500,000 a second, on up to 560 cores | **Missed: 250,000, on 112 cores** |
| [142 shards](#growth) | p99 1 s, and 1.5 times the CPU per transfer of 40 | Met: 789 ms, and 1.24 times |

![Latency and commits, second by second](separate-machines/plots.png)

The machines were virtual, with 2 or 8 AMD EPYC cores and a disk each. They shared their hosts with
others, who took up to 40% of a machine's time, and their speed differs by up to a factor of two. All
traffic went through a tunnel on the machine's own cores, which also made the delay between sites.
"Busy" counts all of a machine's work, and the tunnel is 15 to 30% of it.

Networks were [deployed](../docs/deploying.md) without a dealer, and [loaded](../docs/load.md) by
`tallyport-lab play` with seed 1. Fsync and all verification were on. The code was `d0cd7a7` unless
another is named. Each row is one run, and [its summary](separate-machines/summaries.txt) is kept. Times are in ms.

## Four sites

40 shards, 20 million accounts, a round trip of 20 ms, and `clearing` at 50,000 a second for 20 minutes.

| Replicas' machines | Their cores, busy | Players | Their cores, busy | p50 | p99 | Longest | Failed | Violations |
|---:|---:|---:|---:|---:|---:|---:|---:|---:|
| **70** | 64 of 140 | 42 | 17 of 48 | 141 | **607** | 2,566 | 0.002% | 0 |
| 23 | 46 of 94 | 40 | 12 of 32 | 156 | 711 | 2,307 | 0.003% | 0 |

A fault began about every 25 s, on at most two machines at a time: a power cut that drops unsynced
writes, a pause, a partition both ways or either one way, a disk held to 50 or 100 operations a second,
a clock 2 s ahead or behind, or an emptied disk. One machine was destroyed and replaced by a new one. One
site was cut off for a minute, and meanwhile had a power cut and a pause of its own. The run on 23
machines twice went about a minute with no new fault, and its clocks had drifted. Three runs of the ceiling
overlapped the run on 70, on other machines.

## Beyond the fault limit

The same network and load, on 12 machines with 37 of their 96 cores busy. All lost power within 0.2 s
of each other, three times, and a file written without fsync showed that each had lost writes.

| Down for | Transfers outstanding | The last was certified, after the replicas were started |
|---:|---:|---:|
| 6 s | 69,531 | 5.9 s |
| 3 s | 69,697 | 6.6 s |
| 15 s | 70,092 | 7.2 s |

The checker found no violation, so no commit was lost. Quorums are back 4 to 5 s after the start: a
replica replays its log for 2 to 3 s, and waits 1.5 s before it trusts it. Clients refused what they could not send, and home
aborted 3,838 transfers whose votes were late.

One more run, of `f743f99`, cut all 70 machines of the first table for 6 s. They had 57 of 140 cores busy.
The last of 72,330 transfers was certified 6.5 s after the start, with no violation.

**The first run of this had three violations**, each a read with money held that no transfer explained.
The checker is told that players' clocks agree within 100 ms. We then measured them, and they had
drifted 171 ms apart. With that figure the same history has no violation, and the one read that we
traced by hand was right. So the clocks were set, and the run above is its repeat, judged at 100 ms.

That explanation is sound, but not proved. The history, the measurement and the trace were not kept,
and the replicas' clocks were set as well as the players'. All three reads had the right balance. But
71 ms more is a block or two, in which a wrong amount held could narrowly hide.

## The ceiling

`uniform` on 40 shards for 60 s. None of these had a violation.

| Offered | Round trip | Replicas' machines | Their cores, busy | Players, on machines | Committed a second | Failed | p50 | p99 |
|---:|---:|---:|---:|---:|---:|---:|---:|---:|
| **250,000** | 20 | 14 | 59 of 112 | 21 on 7 | 249,920 | 0.03% | 169 | **683** |
| 250,000 | 20 | 14 | 69 of 112 | 42 on 7 | 244,086 | 2.4% | 320 | never |
| 300,000 | 20 | 14 | 65 of 112 | 21 on 7 | 298,847 | 0.38% | 243 | 1,447 |
| 400,000 | 3 | 22 | 83 of 176 | 56 on 8 | 394,335 | 1.4% | 182 | never |
| 500,000 | 3 | 23 | 96 of 184 | 56 on 8 | 484,941 | 3.0% | 209 | never |
| 520,000 | 3 | 28 | 120 of 224 | 70 on 70 | 472,868 | 8.9% | 472 | never |

**Packets for each machine limit it, and not cores.** Every run left about half of the cores idle, while
the tunnel, which is one thread, took 0.6 to 0.9 of a core on each large machine. At 500,000 two
players' machines resent over 2,500 segments a second and the rest under 30: one had the busiest tunnel,
and the other lost three cores to its host. Packets grow with the number of clients, since each sends
notices to every shard. Halving the players turned the second row into the first.

We saw that too late. The three largest runs came first, with too many players, and were not repeated.
Machines were scarce, and no run had more than 224 of the 560 cores allowed. At 200 µs per transfer 500,000 a second
needs 100 busy cores, so we expect that it can be reached, but have not shown it. Nor was the ceiling
run again after `c2a8621`, which helps a client that has fallen behind.

## Growth

Each shard has 10 cooperatives, 500,000 accounts and `uniform` at 1,250 a second, for 60 s, at five replicas
a core. The round trip was 3 ms, and `block_interval_ms` was set to 150 for all three. None failed,
and there was no violation.

| Shards | Machines | Cores, busy | Whole machines' CPU per transfer | Of that in replicas | p50 | p99 | Longest |
|---:|---:|---:|---:|---:|---:|---:|---:|
| 10 | 7 | 4.9 of 14 | 390 µs | 199 µs | 177 | 535 | 776 |
| 40 | 7 | 20 of 56 | 400 µs | 225 µs | 138 | 497 | 895 |
| 142 | 25 | 88 of 200 | 495 µs | 259 µs | 189 | 789 | 1,487 |

**With half the cores, 142 shards failed.** On 94 cores, before the last fix below, 56% of transfers failed and
53,405 took over the promised 10 s, up to 23 s. After it, at half the rate, 4.9% failed and none was late.
[A thousand shards](a-thousand-shards.md) goes on from here.

## What broke

The first full-size run, on 8 machines with no fault, had a p99 of 1,090 ms and a cross-shard median of
691. With these fixes, 12 machines with their clocks set had a p99 of about 380 and a median of 322,
which is still 16 round trips: three or four blocks, each a wait for its turn and five crossings.
The fixes were not measured one by one.

- **Jitter passed for a lack of CPU.** Votes came back in 30 ms where the best was 20, and the beat slowed
  from 60 ms to 170. The manifest now has the round trip, which may double without meaning anything.
- **Senders aimed at leaders who had already proposed.** A header is three round trips old when a
  client gets it. Senders now allow for that. Even so, under load only a fifth of slices reached the
  replica that took itself to be next, so over a distance a stray one is passed on to two.
- **A clock that was ahead stopped block time.** Tightening the tolerance would have silenced that
  replica, and made a wrong clock a fault. Instead a leader goes by [the median](../crates/replica/src/clocks.rs)
  of its shard. It does so only beyond a heartbeat, and smaller errors still cost: with clocks up to 170 ms
  apart, p99 was 500 ms where it was later 380. A liar can still date its own blocks ahead.
- **994 replicas have half a million links.** The first load dialled them all at once, and each was then
  probed every 3 s. Over a distance they are now dialled at the start, and probed every two minutes.

## Under systemd

[The unit](../deploy/tallyport.service) ran unchanged under systemd 252, in namespaces of its own, with
its sandbox in force. A transfer committed. A killed replica and a killed supervisor both came back,
`deploy restart` worked, and `systemctl stop` left no process.
