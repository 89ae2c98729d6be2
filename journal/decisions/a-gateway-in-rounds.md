# While its shard is short of CPU, a gateway works in rounds

**Topic.** Gateways and clients.

**Decision.** Once a busy shard's blocks are a third further apart than the manifest says, a quiet gateway sleeps through half of each block, and wakes for nothing meanwhile.
It then reads all that has come, checks the certificates in one batch, syncs once, and sends one frame. Any other client spaces its frames by a sixth of that beat.

**Status.** In force. Between sites it begins only at twice the interval, since [slow disks look the same](../bugs/t67-a-window-is-slow-to-grow.md#what-made-the-slow-disks-row-worse). It adds to [a gateway's one thread](a-gateways-cpu.md). [The runs](../runs/where-a-gateways-time-goes.md) say what it leaves.

**Key numbers.** On six cores a pressed gateway's CPU fell by 15%. At full size, together with new pacing, it fell from 622 to 225 µs a transfer, and the collapse ended.

## The problem

Every saving of a gateway ended just when CPU got short. [T110](../bugs/t110-a-slow-shard-made-gateways-dearer.md) has the four ways in which that happened.

## Options

These ran on six cores of a machine that was busy with builds: 7 shards, 70 gateways, and `clearing` at 8,750 a second for 8 s with an interval of 60 ms. Each row is one run, so differences under 5% mean nothing.
All but the first are one program with switches, built incrementally and without link-time optimization. That build costs a replica 5 to 12% more than the first row's does.

| | A gateway, µs | p50 / p99, ms | Most memory, MB |
|---|--:|--:|--:|
| `11b315cc` | 315, 331 | 196 / 505, 462 / 1,479 | 103, 151 |
| No rounds, and huge pages | 332 | 187 / 586 | 95 |
| Three rounds a block from half an interval's slowdown, and huge pages | 320 | 228 / 760 | 95 |
| The same without huge pages | 312, 316 | 210 / 547, 211 / 509 | 65 |
| A round of two thirds of a block, from a fifth of an interval's slowdown | 282 | 220 / 551 | 66 |
| The same under `SCHED_BATCH`, with freed memory kept for 10 s | 282 | 196 / 479 | 66 |

At full size the longer rounds took 448 and 408 µs, where three rounds a block took 649 and 571. All four runs collapsed, and the dearer two were the first on their machine.
We chose two rounds a block, from a third of an interval's slowdown. That lies between the two that were measured. A round lasts at most 150 ms.

- **Timed frames at any beat** were not built. A pressed shard has no timetable, and a gateway that waits for a core misses its moment, which costs a whole block. A round needs no forecast.
- **A timer for the departure** would fire before the round's calls had been read. So the round ends when the thread has nothing left to do, and a timer only covers a thread that never gets there.
- **While the floor is synced,** the thread now waits for that alone. Every answer waits for it anyway, and each call that came meanwhile used to wake the thread.
- **A request that awaits co-payers' signatures still forbids a nap.** It has five steps at its gateway, and such requests are about the slowest 1%.
- **Rounds as soon as the thread itself waits for a core** were built in `7aafdc1e`, and removed. At full size the first second's p99 was 1,119 ms with them and 1,116 without, and the whole run's 746 and 787.
- **`SCHED_BATCH`** changed no cost, and is not used.
- **Other ways to sync** cost the same. With the sleep before it, a write and `fdatasync` took 275 to 322 µs of CPU, `O_DSYNC` 248 to 308, and `O_DIRECT` with either 253 to 296. The sleep alone took 38 to 61. Each made three waits.

## The relay stays

We counted the messages of 80 gateways on four cores, in a collapse. Each sent 1.2 messages a second that appoint or dismiss a relay, 7.4 lookups and 4.5 pings. With six cores it sent under 0.05, 2.1 and 1.2.
Each change of relay looks every open call up again, and leaves a standing question for entries with the old one. With 16 shards or more it also ends the sharing of one relay by a home's clients.

So a pressed home's relay keeps its place while it is still the first with some other shard's proofs, and reads and pings are repeated later. A lying relay that brings no proofs goes as soon as before.
One that withholds only some now stays for as long as home is pressed, and those transfers wait for a lookup.

With 16 shards and 48 gateways at 6,500 a second on six cores, in turn, p99 went from 1,221 and 1,253 ms to 1,033 and 989. CPU did not change. The later program also had other commits of that hour.

## Wrong guesses

- We expected a transfer to cost 72 µs and the rest to be each block's. But with 4 blocks and 7 rounds a second, a gateway still took 260 µs a transfer. The busiest one, at about 950 a second, took 140.
  Code that runs a few times in a round is cold each time, and no function has over 2% but the curve's.
- We expected large futures to explain the 5% in `memmove`. Its largest caller has 0.8%, and is the curve's library.
