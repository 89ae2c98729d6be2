# Blocks are made cheaper by collected votes, MACs and fewer wake-ups

**Topic.** What a block costs.

**Decision.** Latency is a multiple of the block interval, and the interval is limited by what a block costs in CPU. Five
changes cut that cost: votes go only to the leader, followers check MACs in place of signatures, messages to another shard are
sent once, proposers sleep until their turn, and the log is written on the main thread. The interval went from 160 ms to 60 ms.

**Status.** In force, but for [votes between sites](blocks-in-step.md). Between sites votes [now go to everyone](blocks-in-step.md), and a leader now
[trusts MACs on other shards' messages too](the-fixed-cost.md#what-was-kept). The rest stands.

**Key numbers.** A block first cost each replica 6.7 ms, against a budget of 2.2 ms. At 40 shards and equal intervals, replica
CPU fell from about 2,020 µs a transfer to 624 to 713 µs. The MACs saved most: 801 µs with them, and 1,045 µs without.

**Words.** *Slice*: messages from one shard to another, with their certificate. *Notice*: an unsigned hint that let a credited
shard vote before it was asked, since removed. *Tag*: a MAC authenticator that stands in for a signature. *Dozing*: wake-up
coalescing.

## The problem

A cross-shard commit is three or four blocks in a row, so the tail of the latency is
a multiple of the block interval, and the interval is set by what a block costs. The budget assumed
2.2 ms for each replica and block. The first full-size run, at only 10,000 transfers a second with
80 ms blocks, took 23 cores, which is 6.7 ms for each replica and block. The baseline had to cut blocks every 160 ms.

## How we knew what it was

In that run's profile signatures took 6.1 cores, nearly all on other
shards' certificates, and the kernel 4.5. The rest was flat, and everything in it was slow: taking one
uncontended lock showed as 12 µs a block. With 280 processes on 32 cores, each wakes to cold caches
and a cold TLB. So the cost is in wake-ups and packets, and a hot benchmark says little.

## What was built

| Change | Before | After |
|---|---|---|
| Votes go to the leader (`ballots.rs`) | Every vote to every replica | 24 packets a block; everyone hears everything only in trouble |
| Tags (`protocol/tags.rs`) | Seven replicas check each request's signature and each slice's five | The leader does; the others check MACs |
| One copy of each slice (`courier.rs`) | Two senders, two recipients | One, passed on if the guess was wrong. Slices are cumulative, so the next block's repairs a loss |
| Dozing (`net/tcp/doze.rs`) | A proposer wakes for each slice and request | It waits on its own shard's sockets until its turn is near |
| The log's writes block the caller | Two hops between threads for each fsync | None, while the disk is quick |

Each was then switched off alone, in a build of `333c672` with temporary switches: `clearing` at
20,000 a second for 10 s, 40 shards, 80 ms blocks, one seed, one run each, with some other load.

| | Replica CPU per transfer | p99 |
|---|---|---|
| All on | 801 µs | 366 ms |
| Without tags | 1,045 | 444 |
| Votes to everyone | 871 | 620 |
| Without dozing | 873 | 347 |
| Writes on another thread | 842 | 370 |

The code that lost is all in the commit tagged `baseline`. The single copy was not measured by itself.

## Options on paper only

- *Only some replicas check each certificate.* Every quorum must hold a correct checker, so it takes
  five of the seven, and saves 28%.
- *Relays.* Each shard sends all its slices in one packet to a relay, and each proposer collects
  one packet. The number of packets then no longer grows with the pairs of shards, which should matter where
  a packet costs hundreds of microseconds. On one machine, dozing gets most of the gain with no new role to fail.
- *The leader trusts tags too.* It would save the one check in seven that is left, but a lying sender could then waste a
  correct leader's view.

## Wrong guesses

- We expected about 100 µs a wake-up, and so a far larger gain from dozing than 8%.
- Dozing first made latency *worse*. A proposer that woke late found its block due, and proposed
  before reading its sockets, so about a fifth of single-shard transfers took two blocks. It now reads
  until its links are empty: single-shard p99 went from 193 to 154 ms with 80 ms blocks.
- Load generators were starved by the replicas beside them, and that looked like the network
  collapsing: operations went out up to 6 s late. Local replicas now run at a lower priority.

## As shards are added

`baseline`, in which every replica verifies every slice, against `aac751d`.
They ran in turn, three times each, on a slower 32-core machine with no other work: `clearing` at 300 a
second for each shard, for 10 s, with 160 ms blocks for both (`--block-interval-ms 160 --heartbeat-ms 160
--leader-timeout-ms 320`), seeds 7100 to 7102. The segments are TCP's count for the whole command,
start-up included. The two commits differ in more than their slices.

| Shards | Replica µs per transfer: `baseline` | Now | Segments per transfer: `baseline` | Now |
|---|---|---|---|---|
| 10 | 1,123, 1,030, 1,165 | 471, 449, 525 | 10.0, 9.5, 9.5 | 6.1, 6.2, 6.2 |
| 20 | 1,452, 1,327, 1,487 | 552, 530, 570 | 13.9, 12.9, 12.6 | 9.1, 9.1, 9.0 |
| 40 | 2,022, 1,949, 2,019 | 651, 624, 713 | 22.0, 18.7, 18.7 | 16.1, 16.1, 16.2 |

From 10 shards to 40 the pairs add about 900 µs to a transfer in `baseline`, and 180 µs in `aac751d`. Packets still
grow about as fast as they did.

## The interval

`leader-churn` at 50,000 a second for 15 s, one seed, one run each. Other load on
the machine varied, and was least in the run at 60 ms.

| Interval | Replica CPU per transfer | p50 | p99 |
|---|---|---|---|
| 50 ms | 468 µs | 86 ms | 384 ms |
| **60** | 418 | 71 | 287 |
| 75 | 381 | 96 | 400 |
| 90 | 350 | 111 | 1,461 (cause not found) |
| 60, without notices | 409 | 65 | 302 |

Below 60 ms the machine is too full for blocks to be quick, and the cost passes 450 µs.

## What is left

The profile has no peak: the kernel 22%, signatures 13%, the allocator 9%, and nothing else over
7%. A block takes 5 ms to become final on an idle machine and 15 to 20 at full load, nearly all of it
waiting for a core.
