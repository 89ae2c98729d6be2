# A slow shard is waited for, and not taken for a dead one

**Topic.** Committing across shards.

**Decision.** A replica that has just restarted or been paused uses long timeouts until it has timed real blocks. A transfer to
a shard that has fallen silent waits, unstarted, for up to 2.5 s before it is aborted. The changes are `e1e0a21` and `3e07e18`.

**Status.** In force, but for [its timeouts](a-view-ends-by-agreement.md). In force, but for its timeouts: a view [now ends by agreement](a-view-ends-by-agreement.md).

**Key numbers.** In the simulator, with 60 ms for each fsync and leaders paused all the time, 24 of 71,443 transfers fail where
572 did, and 5 of those are aborts. With 100 ms, 629 fail where 6,175 did. With 40 ms none did or does.

**Words.** *Home*: the payer's shard, which coordinates the two-phase commit.

## How to reproduce it

    tallyport-lab latency --shards 2 --cooperatives 8 --rate 150 --seconds 40 --round-trip-ms 0 --sites 1 \
        --faults leader-churn --fsync-us 60000 --seed S       # S from 201 to 212; before is `cda43f4`

## The problem

An attack test failed once on a crowded machine. Fifteen transfers ended as `shard_unavailable`, though every shard had its quorum.
Slow disks in the simulator gave the same aborts, and waits of 9 s on shards whose blocks took 0.2 s. A trace showed two causes.

**One impatient replica ruined every view.** A replica waits for a leader about as long as its latest blocks took. One that has
been paused gets many blocks and their certificates at once, and concluded that a block takes 10 µs. One that had restarted began at zero.
Both kinds gave up on each view after 50 ms. While two others were out its vote was needed, so no block became final, and nothing corrected its figure.

**Home gave up sooner than it had to.** Every abort that we traced came from the limit on a stream's silence, 3 s, and none from the 5 s that a vote may take.
A stall of 2 s, and the blocks that an acknowledgement needs anyway, are enough to reach it.

## What was tried

Each figure is the failures among 143,721 transfers, in seeds 101 to 124, of an early form of each rule.

| | Fsyncs of 60 ms | Of 100 ms |
|---|---:|---:|
| Before | 1,257 | 14,094 |
| Transfers wait unstarted for a silent shard | 225 | 6,820 |
| A replica does not time blocks that it only caught up on | 114 | 8,049 |
| Both | 12 | 4,668 |
| **Both, and a replica that has just started presumes 250 ms** | 11 | 1,777 |

A long timeout in a few replicas costs nothing, because each gives up as soon as three others have. A transfer waits for at most 2.5 s, as it does for a full window, and holds
nothing meanwhile. After 5.5 s of silence it is aborted at once, so a long outage fills no queue. A longer limit on silence was not tried: it would hold
money for the same transfers, and move the points at which clients are told to slow down.

## What went wrong

- **Ignoring every block that a replica had not voted for made it worse with fsyncs of 120 ms.** An impatient replica votes for none, and so never learnt. Such a block can now lengthen its waits, and only that.
- **A shard that turned slow all at once took over 15 s to notice.** Each sample could at most double the typical one, which moves only when five leaders agree. Waits now also follow the latest three leaders.
  With fsyncs of 240 ms or more, a replica still gives up on a live leader now and then, 10 s after the change.
