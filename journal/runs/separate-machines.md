# Runs on separate machines, from pooled clients

**Finding.** On real machines the system kept its promises through 20 minutes of faults and through the loss of all power, and
reached 500,000 transfers a second and 142 shards.

**Status.** A record of runs, from `d0cd7a7` to `58fb586`. They are of the three-block commit, and their clients bypass the
gateway, which [flatters every figure](../decisions/what-the-figures-hid.md).

**Key numbers.** At 50,000 transfers a second in four sites 20 ms apart, under faults, p99 was 607 ms and 0.002% failed. After a
power cut of every machine, the last transfer was certified within 5.9 to 10.1 s.

**Words.** *Home*: the payer's shard, which coordinates the two-phase commit. *Slice*: messages from one shard to another, with
their certificate. *Notice*: an unsigned hint that let a credited shard vote before it was asked, since removed. *Beat*: the
block interval. *Player*: a load generator.

## Targets and results

| What was to be shown | Bar | Result |
|---|---|---|
| [Four sites, with faults](#four-sites) | p99 1 s, none over 10 s, under 0.1% failed | Met on 70 machines: p99 607 ms, longest 2.6 s, 0.002% failed. [Later code](#again-with-later-code), for 6 minutes on 52: p99 764 ms |
| [Every machine loses power](#beyond-the-fault-limit) | Nothing lost, and all certified within 10 s of quorums returning | Met: within 7.2 s of the replicas' start on 12 machines. [On 52 small ones](#again-with-later-code), 9.6 s after the last was started, and 10.1 s after the first |
| [The ceiling](#the-ceiling) | 500,000 a second, on up to 560 cores | Met on 224 cores, 3 ms apart: p99 496 to 899 ms in four runs. Above 600,000 it held only with the round trip misdeclared |
| [142 shards](#growth) | p99 1 s, and 1.5 times the CPU per transfer of 40 | Met: 789 ms, and 1.24 times |

![Latency and commits, second by second](separate-machines/plots.png)

The machines were virtual, with 2 or 8 AMD EPYC cores and a disk each. They shared their hosts with
others, who took up to 40% of a machine's time, and their speed differs by up to a factor of two. All
traffic went through a tunnel on the machine's own cores, which also made the delay between sites.
"Busy" counts all of a machine's work, and the tunnel is 15 to 30% of it.

Networks were [deployed](../../docs/deploying.md) without a dealer, and [loaded](../../crates/lab/docs/load.md) by
`tallyport-lab play` with seed 1 and the code of `d0cd7a7`, unless others are named. Each player pools many cooperatives and bypasses the gateway, which
[flatters every figure](../decisions/what-the-figures-hid.md). Fsync and all verification were on. Each row is one run, and [its summary](separate-machines/summaries.txt) is kept. Times are in ms.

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
machines twice went about a minute with no new fault, and its clocks had drifted. Three early runs of the ceiling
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

That history was not kept, and 71 ms more is a block or two, in which a wrong amount could hide. So we
made the same three cuts twice more, with `8be0826` and new seeds, and measured the clocks before and after.

| Players' clocks apart | The checker allows | Wrong reads | All certified within |
|---|---:|---:|---:|
| 2 to 9 | 100, and then 20 | 0 | 7.1 s |
| 172 to 174, on purpose, and the replicas' up to 139 | 100 | **27** | 7.2 s |
| The same history | 175 | 0 | |
| The same history, with each player's measured offset taken out | 20 | 0 | |

Wrong clocks bring the same reports back, and correcting only the players' times removes them, under a
check five times as strict. We traced three. Each showed exactly the debit of a transfer that its
player had sent 60 to 90 ms before, and that was decided four or five blocks later. That player's clock was the
one furthest ahead, so the transfer seemed to have been sent after others had seen the block.

## Again, with later code

The pacing of blocks then changed, and so did the rule for trusting a log. So `58fb586` ran the same
network and load, on 52 machines with 104 cores. 40 players had 4 machines, with 13 or 14 of 32 cores busy
and clocks within 4 ms. These are all the runs, and none had a violation.

**Every machine lost power**, three times, with seed 7301. That took longer to mend than before, so we made
the same cuts with `f743f99`. Both runs had 52 cores busy. The times are until the last outstanding
transfer was certified, from when the first machine was started. The last was started 0.3 to 0.5 s later.

| Code | Down for 6 s | 3 s | 15 s | Outstanding |
|---|---:|---:|---:|---:|
| `58fb586` | 8.3 s | **10.1 s** | 9.8 s | 109,000 to 113,000 |
| `f743f99` | 8.3 s | 8.4 s | 9.4 s | 72,000 to 76,000 |

The checker counts its 10 s from the last machine's start, and had 0.4 s to spare. Quorums return later
than that. Only the third cut's logs survived: five or six replicas replayed on two cores, for up to 7.5 s in
both versions, and shards had their quorums 4.3 to 7.5 s after the start. So most of the delay is these
machines'. The later code also had half as many transfers again to finish, and one run of each cannot say what that costs.

**Six minutes of faults**, with seed 7302 and 55 cores busy, had a p50 of 168, a p99 of **764** and a longest of 2,145.
Of 18 million transfers, 10 were refused. There were 21 faults of the kinds above, at most 29 s apart, with three emptied
disks and a site cut off for a minute. No machine was replaced.

**The new pacing costs nothing that we could measure.** The versions took turns for 40 s with no fault, each on a new
network, with 58 or 59 cores busy. One run of `58fb586` refused 4 transfers of 2 million.

| Seed | `f743f99`: p50 | p99 | `58fb586`: p50 | p99 |
|---:|---:|---:|---:|---:|
| 7311 | 164 | 664 | 156 | 641 |
| 7312 | 165 | 689 | 162 | 676 |
| 7313 | 161 | 674 | 164 | 720 |

Both are slower here than on 12 large machines, where p99 was about 400. A little of that is our own doing: we read
every replica's metrics each 10 s, and p99 was 100 to 250 ms higher in those seconds.

## The ceiling

`uniform` on 40 shards for 60 s, each time on a new network. The replicas had 28 machines with 224 cores, and
40 players had 10 with 80 cores, of which 34 to 45 were busy. We could not get more than 40 machines, so
the 560 cores allowed were never tried. *Declared* is the manifest's round trip. These are all the
runs, and none had a violation. A refusal counts in p99 as never answered.

The first set of machines, with `f743f99`:

| Offered | Round trip, idle | Declared | Seed | Replicas' cores busy | Refused | p50 | p99 |
|---:|---:|---:|---:|---:|---:|---:|---:|
| **500,000** | 2 | 3 | 1 | 88 | 0.03% | 111 | **496** |
| **500,000** | 2 | 3 | 7102 | 89 | none | 129 | **588** |
| **500,000** | 2 | 3 | 7103 | 89 | 15 transfers | 138 | **624** |
| 600,000 | 2 | 3 | 7105 | 100 | 0.08% | 160 | 864 |
| 700,000 | 2 | 3 | 7104 | 117 | 0.19% | 208 | 1,167 |
| The same, with probes | 2 | 3 | 7104 | 123 | 0.24% | 220 | 1,176 |
| The same, notices lingering 20 ms and not 5 | 2 | 3 | 7104 | 120 | 0.25% | 231 | 1,329 |
| The same, `leader_timeout_ms` 400 | 2 | 3 | 7104 | 124 | 0.23% | 299 | 1,486 |
| **700,000** | 2 | 14 | 7104 | 106 | 0.02% | 137 | **744** |
| **700,000** | 2 | 14 | 7107 | 103 | 0.002% | 124 | **514** |
| **700,000** | 2 | 14 | 7108 | 106 | 0.02% | 129 | **649** |
| 780,000 | 2 | 14 | 7109 | 118 | 0.07% | 162 | 939 |
| 850,000 | 2 | 14 | 7106 | 122 | 0.25% | 184 | 1,226 |
| 500,000 | 20 | 20 | 7110 | 97 | 0.24% | 224 | 1,018 |
| 500,000 | 20 | 30 | 7110 | 93 | 0.21% | 188 | 870 |

A second set of the same shape, where one players' machine lost 2.6 to 3.4 of its 8 cores to its host:

| Offered | Code | Round trip, idle | Declared | Seed | Replicas' cores busy | Refused | p50 | p99 |
|---:|---|---:|---:|---:|---:|---:|---:|---:|
| **500,000** | `8be0826` | 3 | 3 | 7111 | 91 | 0.13% | 137 | **899** |
| 700,000 | `8be0826` | 3 | 14 | 7112 | 119 | 0.13% | 258 | 1,522 |
| 700,000 | `f743f99` | 3 | 14 | 7112 | 110 | 0.91% | 166 | 2,716 |

So 500,000 held on both sets. 700,000 held on one, and only with the round trip declared as 14 ms, where it was 2 idle and 6.5
under load. Declared as 3 ms, it missed in all four runs. In the last row that one machine's players fell 2 s
behind, and made three quarters of the refusals. The later code had the worse median, while hosts took 20
of its replicas' cores against 15. One run of each cannot say which was the cause.

**Queueing between machines limits it, and next the players. The replicas' cores do not.**

- **The tunnels queue.** At 700,000 each machine sent about 120 MB and 130,000 segments a second. A bare
  round trip rose from 2.3 ms to 6.5, and to 14 on the machine whose host took most. An fsync took 1 ms, and
  no replica used over 0.42 of a core in any run.
- **Replicas took that for a lack of CPU.** Votes came back in 10 ms where the manifest said 3, so
  they [added](../../crates/replica/src/pacemaker/pressure.rs) 130 ms to the beat, and blocks went only when they were full. Declaring
  the round trip that the network has under load took the addition to nothing, and p99 from 1,170 ms to 744.
  We had first guessed the clients' packets, and then short timeouts. Neither change helped.
- **At 850,000** the beat held, and 847,900 a second were committed, but the tail did not. Blocks took 43 ms to become
  final at the 90th percentile, of a beat of 60. And each player, which is one thread, used 0.67 to 0.91
  of a core, and sent 1% of its transfers 100 ms late or more. We did not tell these two apart.

### An earlier attempt missed

It had fewer machines, or more players. The plot above is of these runs.

| Offered | Round trip | Replicas' machines | Their cores, busy | Players, on machines | Committed a second | Failed | p50 | p99 |
|---:|---:|---:|---:|---:|---:|---:|---:|---:|
| 250,000 | 20 | 14 | 59 of 112 | 21 on 7 | 249,920 | 0.03% | 169 | 683 |
| 250,000 | 20 | 14 | 69 of 112 | 42 on 7 | 244,086 | 2.4% | 320 | never |
| 300,000 | 20 | 14 | 65 of 112 | 21 on 7 | 298,847 | 0.38% | 243 | 1,447 |
| 400,000 | 3 | 22 | 83 of 176 | 56 on 8 | 394,335 | 1.4% | 182 | never |
| 500,000 | 3 | 23 | 96 of 184 | 56 on 8 | 484,941 | 3.0% | 209 | never |
| 520,000 | 3 | 28 | 120 of 224 | 70 on 70 | 472,868 | 8.9% | 472 | never |

Each client sends notices to every shard, so packets grow with the clients. At 500,000 a players'
machine sent 120,000 segments a second and resent 660, where it later sent 79,000 and resent 9. These runs
also came before `c2a8621`, which helps a client that has fallen behind. We changed both at once.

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
[A thousand shards](../decisions/a-thousand-shards.md) goes on from here.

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
  replica, and made a wrong clock a fault. Instead a leader goes by [the median](../../crates/replica/src/pacemaker/clocks.rs)
  of its shard. It does so only beyond a heartbeat, and smaller errors still cost: with clocks up to 170 ms
  apart, p99 was 500 ms where it was later 380. A liar can still date its own blocks ahead.
- **994 replicas have half a million links.** The first load dialled them all at once, and each was then
  probed every 3 s. Over a distance they are now dialled at the start, and probed every two minutes.

## Under systemd

[The unit](../../deploy/tallyport.service) ran unchanged under systemd 252, in namespaces of its own, with
its sandbox in force. A transfer committed. A killed replica and a killed supervisor both came back,
`deploy restart` worked, and `systemctl stop` left no process.
