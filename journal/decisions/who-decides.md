# The payer's shard decides, and early votes cut four blocks to three

**Topic.** Committing across shards.

**Decision.** The payer's shard alone decides a transfer, because all-to-all voting cannot release a hold during another shard's
outage. To save a block, a shard that was only credited voted early, on an unsigned hint from the client.

**Status.** In force, but for [early votes](a-vote-on-each-transfer.md). The payer's shard still decides. Early votes [lost](a-vote-on-each-transfer.md) to
[standing votes](standing-votes.md) and were removed. A debited shard now does vote early, by a [pledge](pledges.md).

**Key numbers.** Three blocks had a lower p99 than four in all eight pairs of runs that were kept: by a fifth with 160 ms
blocks, and by 4 to 7% with 80 ms blocks.

**Words.** *Home*: the payer's shard, which coordinates the two-phase commit. *Slice*: messages from one shard to another, with
their certificate. *Standing vote*: a shard's yes vote, given in advance, on credits to its open accounts. *Notice*: an unsigned
hint that let a credited shard vote before it was asked, since removed. *Early vote*: a vote on an unsigned hint, ahead of the
prepare, since removed. *Pledge*: a debited shard's hold and yes vote, ahead of the prepare.

## The problem

A cross-shard commit took four blocks in a row: home prepares, the others vote, home decides, the
others apply. Three transfers in ten cross shards, so those four blocks are the p99.

## Two blocks: all-to-all votes

In [S-BAC](s-bac.md) every shard votes at once and each tallies for itself. That cannot release a payer's hold
during another shard's outage. Say home has voted yes and shard B falls silent. B may have certified
its own yes, seen home's, and paid the payee just before. Or it may never have heard of the transfer.
Home sees the same in both cases, and releasing the hold in the first case would create money. So it waits for as
long as B is down. To time out safely, home's yes must not be final when B acts on it, so B must wait
for a second word from home: a third block. This option was ruled out by that argument, and not built.

## Three blocks: early votes

Home still decides, and still times out by itself. But a shard that is only credited holds nothing, so
it needs no authority to vote, and can do so on the client's unsigned word while home starts.
Early votes have since [lost](a-vote-on-each-transfer.md) to standing votes. These points shaped their rules:

- **An acknowledgement does not release the shard that voted.** A slice that is cut short acknowledges the early vote
  and leaves out the prepare, and the payee could close in between. So a delivery says how many batches
  had been sent, and the vote binds until that many are taken.
- **The prepare does not say that a vote was counted.** It has usually left before the vote arrives.
  Keeping refused prepares in case a commit follows would let any payer stop a frozen account from
  closing. So the voter looks in its own stream, which also tells it when a second vote is needless.
- **Early votes have their own room**, and not a share of the prepares', so junk causes no refusal.
- **Shards with debits do not vote early.** A hold on a replayed request would decline honest transfers.
  In `clearing` they are 0.9% of transfers, so they alone are nearly all of the slowest 1%.

Twelve faults were put into these rules, one at a time. The scripted tests caught all twelve. The model
check caught ten: it has no proofs to forge, and never fills a stream's room.

## Measured

    tallyport-lab run --workload clearing --shards 40 --cooperatives 400 --accounts-per-cooperative 50000 \
        --seconds 15 --rate RATE --seed SEED [--faults leader-churn] [--no-notices]

`--no-notices` chose the path of four blocks, and has since been removed. The code was `333c672`, with the notice's lifetime of `4ec3df9`.
Each row is two runs, one straight after the other,
and each cell is four blocks → three. The 80 ms rows add `--block-interval-ms 80 --heartbeat-ms 100
--leader-timeout-ms 180`. None had a violation or a failed transfer. Builds shared the machine (load
average 65 to 170), so the single-shard p99 is there to show the noise.

| Blocks, rate | Faults | Seed | p99, ms | Four-shard p50 | Single-shard p99 | Replica µs per transfer |
|---|---|---|---|---|---|---|
| 160 ms, 5,000/s | | 31 | 1,041 → 700 | 625 → 491 | 484 → 459 | 1,666 → 1,747 |
| | | 32 | 1,120 → 716 | 760 → 507 | 616 → 329 | 1,893 → 1,758 |
| | | 33 | 636 → 510 | 419 → 387 | 182 → 300 | 1,105 → 1,095 |
| | churn | 41 | 848 → 673 | 568 → 431 | 296 → 296 | 1,482 → 1,413 |
| | churn | 42 | 968 → 660 | 516 → 400 | 591 → 307 | 1,336 → 1,145 |
| | churn | 43 | 837 → 649 | 530 → 397 | 304 → 327 | 1,203 → 1,197 |
| 80 ms, 20,000/s | | 51 | 347 → 324 | 285 → 229 | 128 → 165 | 611 → 679 |
| | | 52 | 354 → 339 | 295 → 255 | 126 → 162 | 649 → 612 |

Three blocks had the lower p99 in every pair, and became the default. Where the noise was alike (seeds 41
and 43) they saved a fifth. At 80 ms they saved only 4 to 7%, and single-shard p99 was worse in both
pairs; whether notices or the noise did that is not known. Their cost in CPU is within the noise.

Two pairs at 80 ms and 10,000/s are left out, because the builds left the machine saturated. Healthy,
p99 was 40 s and 22 s, and both missed the 10 s promise. Under churn it was 4.3 s and 2.5 s.

A notice goes to two proposers, and waits 8 ms to share a packet with others. With one proposer, p99 was 640 ms (seed
32, one run, on a quieter machine), no better than without notices. With two and 3 ms it was 496 ms,
against 510 ms for 8 ms on seed 33: no difference that these runs can show.
