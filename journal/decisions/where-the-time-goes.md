# A transfer's latency is traced backwards from the frames of a simulated run

**Topic.** Testing and measuring.

**Decision.** `tallyport-lab latency` runs real replicas and clients in simulated time, and says where each millisecond of a
transfer went. It reads only the frames between them, so the product has no code for it.

**Status.** In force. The figures are of `1a76bef`, whose commit took three or four blocks. They led to
[standing votes](standing-votes.md) and [blocks in step](blocks-in-step.md).

**Key numbers.** With sites 20 ms apart, each block cost a transfer about 45 ms of waiting for its turn and 45 ms of consensus,
and travel was a tenth of the whole. The simulated p99 was 400 ms, against 413 ms on real machines.

**Words.** *Standing vote*: a shard's yes vote, given in advance, on credits to its open accounts. *Full vote*: the ordinary
two-phase commit. *Pooled client*: one client that acts for many cooperatives, with no gateway.

## The problem

A cross-shard commit took 18 round trips on real machines even at 500 transfers a second. Runs there differ by
more than most changes of design would, and no figure said which wait was the long one.

## Options

- **Follow causes through the scheduler.** A block is proposed when a timer fires, so its cause is the block
  before, and the trail loses the transfer.
- **Timestamps in the replica,** at named stages. Each new design of the commit would need its own stages.
- **Follow what blocks take in** (chosen). The last proof came from a block, which took in something about the
  transfer, which a client or an earlier block sent. That holds for two blocks or four. The steps add up to the
  latency by construction, and time that no frame explains is shown as such.

## How well it matches real machines

`clearing`, 40 x 7, four sites 20 ms apart, with the commit of 1a76bef. Times are in ms. The simulated rows are
`latency --shards 40 --cooperatives 400` with `--rate 500 --seconds 6`, and with `--rate 50000 --seconds 2`,
which take 44 s and 85 s of one core in the dev profile. The real rows are one run each, from pooled clients.

| Rate | Where | p50 | Cross-shard p50 | p99 |
|---|---|---|---|---|
| 500/s | Simulated | 110 | 354 | 410 |
| 500/s | Real machines | 118 | 357 | 460 |
| 50,000/s | Simulated | 109 | 304 | 400 |
| 50,000/s | Real machines | 128 | 332 | 413 |

## What it shows

Means over the transfers within half a percentile of each, at 50,000/s:

| Transfer | Blocks in a row | Client | Travel | Waiting for a turn | Consensus |
|---|---|---|---|---|---|
| Median | 1.0 | 1 | 15 | 44 | 49 |
| Cross-shard median | 3.1 | 5 | 39 | 120 | 140 |
| p99 | 4.0 | 1 | 40 | 180 | 180 |

Each block costs about 45 ms of waiting for its turn and 45 ms of consensus, and travel is a tenth of the whole.
The p99 transfer takes the full vote. At 500/s the cross-shard median takes it too, which is why the lighter load
is the slower one.

## What it leaves out

Computing takes no time, links have no limit, and there is no gateway. So it cannot time a design's CPU, and co-payers'
signatures cost nothing in it. It has since been given [faults and counts](../../crates/lab/docs/measuring.md#at-a-distance-without-noise).
