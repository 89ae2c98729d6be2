# A gateway talks only to its own shard, which relays the other shards' proofs

**Topic.** Gateways and clients.

**Decision.** A gateway makes the nearest replica of its own shard its *relay*. The relay subscribes to one replica of every
other shard, its *source* there, in its own site, and passes their proofs on. The gateway still checks every certificate.
[The protocol](../../docs/protocol.md#relayed-proofs) has the rules.

**Status.** In force. It replaced [following two replicas of every shard](client-redundancy.md).

**Key numbers.** 400 gateways hold 2,800 connections where they held 112,000. In the simulator they receive 0.37 packets a
transfer where they received 1.44, and p99 is 176 ms against 184.

**Words.** *Home*: the payer's shard, which coordinates the two-phase commit. *Slice*: messages from one shard to another, with
their certificate. *Notice*: an unsigned hint that let a credited shard vote before it was asked, since removed. *Tag*: a MAC
authenticator that stands in for a signature. *Dozing*: wake-up coalescing.

## The problem

A gateway followed two replicas of every shard that it had ever paid, and sent notices to whoever led them. On real
machines 400 gateways held 110,000 connections, and a gateway cost more CPU for a transfer than seven replicas did. A gateway
has 125 transfers a second, so almost every frame was a packet and a wake-up of its own.

## Options

| Way | Slow crossings after the block is final | Packets to the gateway | Among two liars a shard |
|---|---|---|---|
| Follow two replicas of every shard | 0 or 1 | Two for each proof | One of the two is nearly always correct |
| The leader sends proofs with its slice, to home's next proposer | 2 | One for each proof | Half are lost, in every block |
| The leader sends them to a replica of home in its own site | 1 | One for each proof | The same. Only five disjoint paths are sure to deliver |
| **The gateway's relay subscribes in its own site** | 0 | One for each transfer, at most | A liar is replaced when it is first caught |

The second and third ways were not built. Their path changes with every leader, so it keeps meeting liars, and the
only cure is to send more copies. A subscription keeps one path until that fails. It also brings all of a gateway's proofs to one replica, which
knows from home's commit what is missing, and so can wait for a whole receipt and chase the rest.

A source sends its own certificates, never those that came inside slices, which most replicas take on tags. A relay
checks none until a client complains. Checking them all would be five signatures for each of 25,000 frames a second.

## Figures

All are simulated, in four sites 20 ms apart, with `tallyport-lab latency --run-up 1 --set send_ahead_ms=0`, so that requests are sent alike.
"Every shard" adds `--set follow_every_shard=true`, a setting that was removed after 917dafc. Notices had already moved to the replicas. Times are in ms.

40 shards and 400 gateways, at 3015faa, with `--rate 50000 --seconds 3 --feeds --set in_step=true --set block_interval_ms=60`:

| | Only home | Every shard |
|---|---|---|
| Connections | 2,800 | 112,000 |
| Packets for a transfer: to gateways | 0.37 | 1.44 |
| With proofs and subscriptions, between replicas | 0.54 | none |
| With a feed's questions | 0.01 | 0.14 |
| Signatures that a gateway checks for a transfer | 3.4 | 3.4 |
| Cross-shard p50 | 144 | 149 |
| p99 | 176 | 184 |

p99 and p99.9 under faults, on 8 shards for 21 s, at about 6f800d0. No transfer failed.

| | Only home | Every shard |
|---|---|---|
| `--rate 8000 --mishaps power-cut,pause,site-cut` | 208, 273 | 210, 262 |
| `--rate 3000 --faults leader-churn`, seeds 0 to 2 | 281 to 352, 431 to 771 | 270 to 371, 452 to 788 |
| `--rate 3000 --faults liars` | 358, 546 | 354, 486 |
| `--rate 3000 --faults colluders` | 381, 876 | 414, 888 |

One copy of each proof is as good as two at p99, because a replica that fails also costs its shard a view, and the race for
a new source ends at about the same time. It is a little worse at p99.9. In none of these runs did the 80 gateways hold
more than their usual 560 connections. With one of the eight shards out, in an earlier run of `--faults shard-outage`, they held at most 702.

The two designs were not run in turn on real machines. There, 400 gateways now hold 2,800 connections.

## Smaller choices

The first two were measured with a block every 40 ms, at 10,000 transfers a second.

- **The second followed replica sleeps** until a decision is late. That took a gateway's packets from 0.60 to 0.42 a
  transfer on 8 shards, and p99 under the mishaps, at 8,000 a second, stayed at 246.
- **A feed's entries travel with the decisions.** Its packets, both ways, fell from 0.34 to 0.02 a transfer.
- **Delaying proofs to batch them lost** (4f8552b). Keeping a quick transfer's proofs for 4 ms saved the gateways 0.11 wake-ups a
  transfer on 16 shards, cost the replicas 0.10 in timers, and added 3 ms to p99.

## Wrong guesses

- Proofs were expected to ride on slices for nothing. But a slice goes to a proposer, which changes with every block and dozes.
- Going through home was expected to cost a crossing. It saves a few milliseconds, because a gateway that followed
  two replicas at random had one in its own site only half the time.
- Proofs that came early were at first kept until others displaced them, and checked again at every block. And nothing
  stopped a cooperative from having each proof copied to all 64 of its connections. Both now have a bound and a test.
