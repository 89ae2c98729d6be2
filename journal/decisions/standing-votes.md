# A shard votes in advance on credits, so a cross-shard transfer takes two blocks

**Topic.** Committing across shards.

**Decision.** Each shard tells the others in advance which of its accounts may be credited. This *standing vote* lets the
payer's shard commit in its first block, with no hold, and the payee's shard applies the credit in its next. Whatever is not
covered takes the ordinary two-phase commit. [The protocol](../../docs/protocol.md#standing-votes) has the rules and the argument.

**Status.** In force. The rival measured below [was removed](a-vote-on-each-transfer.md). The counts of replicas' signatures are
[about six too high](the-fixed-cost.md#wrong-guesses).

**Key numbers.** In simulated time, with 40 shards at 50,000 transfers a second in sites 20 ms apart, p99 falls from 290 to
179 ms, and frames for each transfer from 6.19 to 3.98. The price is that a shard's outage leaves more transfers waiting for its
return: 56 of about 840, against 8.

**Words.** *Home*: the payer's shard, which coordinates the two-phase commit. *Slice*: messages from one shard to another, with
their certificate. *Giver*: the shard that gave a standing vote. *Full vote*: the ordinary two-phase commit. *Notice*: an
unsigned hint that let a credited shard vote before it was asked, since removed. *Pledge*: a debited shard's hold and yes vote,
ahead of the prepare.

## The problem

[The simulator](where-the-time-goes.md) showed that a transfer's time is blocks in a row, and three transfers in ten took three or four blocks.
Of the transfers that cross shards, 97% only credit the other shards, whose answer depends on nothing but an account's status.

## Against a vote on each transfer

The rival is three blocks, with notices sent by home's replicas: `--set standing_vote_ms=0`. Both have pledges for several payers. Each
figure is one run of commit `bc9e012`, with four sites 20 ms apart. Times are in ms.

    tallyport-lab latency --shards 40 --cooperatives 400 --rate 50000 --seconds 6 --run-up 1

| | Standing votes | A vote on each |
|---|---:|---:|
| Cross-shard median | 143 | 232 |
| p99 | 179 | 290 |
| p99.9 | 239 | 299 |
| p99 with `--workload hot-merchant`, `hot-payer` | 179, 179 | |
| Messages in streams, for each shard that a transfer involves beyond home | 1.25, or 1.08 without the first votes and their answers | 3.1 |
| Frames for each transfer | 3.98 | 6.19 |
| Bytes | 7,584 | 10,718 |
| Replicas' wake-ups | 2.73 | 4.51 |
| Replicas' signatures | 10.5 | 11.6 |

    tallyport-lab latency --shards 8 --cooperatives 80 --run-up 1 ...

| p99 | Standing votes | A vote on each |
|---|---:|---:|
| `--rate 2000 --seconds 22 --mishaps power-cut,pause,site-cut` | 215 | 307 |
| `--rate 2000 --seconds 11 --faults leader-churn` | 283 | 465 |
| The same with `liars` | 362 | 606 |
| The same with `colluders` | 484 | 582 |
| `--rate 1000 --seconds 36 --faults shard-outage`: other transfers, during it and outside it | 173, 171 | 281, 281 |
| Left waiting by that outage, of about 840 transfers with a healthy home | 56 | 8 |
| How far into the outage the last of those was sent, ms | 1,224 | 0 |

The last two rows are the price. The rival leaves waiting only what was under way when the shard stopped.

## What "fresh" means

A standing vote may be used only while it is fresh, so that a dead shard is not credited for long.

| A vote is fresh | Why not |
|---|---|
| For 1 s after home takes a new header of the giver | A liar can keep headers back, and show one an hour into the outage. |
| While the giver's header has a date near home's | Three clocks that are ahead keep a dead shard fresh, and three that are behind make a live one stale. |
| **For 1.5 s after home sent a batch that the giver has acknowledged** | Chosen. It needs one clock, and no new field in any slice. |

Neither of the first two was built. The third loses a round trip of its 1.5 s, so a vote lapses about 1.2 s after the giver's last message. Lapses are rare,
and cost one block. At full size, when a lapse still cost two blocks, the slowest of 250,384 transfers took 267 ms. The eight shards sent about 190 prepares in a run for their cold start and for payees that do not exist: 191
under the mishaps, 205 under churn, 307 among liars and 440 among colluders, beside 12,500 to 25,000 credits.

Going by home's block time alone was still too trusting. A lying leader can date its block 2.5 s ahead, after which block time stands still and no lease runs out. After a stall
it can also date its block back. So each leader now says how far the block's time is ahead of its own date, and a sending is dated by what three different leaders
have seen. Ending every lease when block time stands still would have been simpler, but liars could then send all transfers to the full vote. Voters could
refuse dates that are ahead of the median, but a shard with skewed clocks and two dead replicas would then stop.

## What heartbeats cost

Keeping all 1,560 pairs of 40 shards fresh would take 4,000 heartbeats a second, each with a slice, a certificate to check and an
acknowledgement, on a network that is otherwise idle. So a pair of shards sends heartbeats only for 1.5 s after each transfer, which adds up to at most 6 s. At 50,000/s there were 625 in 6 s.
At 100/s on 8 shards, near the worst case, there were 1.2 for each credited shard, and 4% more frames than the rival sends.

At first a transfer between a *cold* pair of shards, which has no fresh vote, took four blocks, because notices were off wherever standing votes were on. That was the p99 of a light load: 278 ms at 100/s.
We then had home's replica send a notice whenever its state had no fresh vote for the payees. That made the p99 231 ms, and the p99 of the first second at full size 239 ms, where it was 267.
Notices were [removed](a-vote-on-each-transfer.md) later, which gave that gain back. So the first second after a cold start has a p99 of 263 ms, and the next 168: 655 of the 660 prepares
are in that second (`latency --shards 8 --cooperatives 80 --rate 10000 --seconds 2 --round-trip-ms 20 --seed 4`, and `--seconds 1`). At full size it has 269 ms.

## What a vote covers

The first idea was "members below N, but for a bounded list". A cooperative whose list is full then loses every account above the first gap that
does not fit, and sparse imported numbers do not fit at all. Runs of numbers are as small in the usual case, and drop only the shortest runs. A cooperative with far more
than 1,024 closed accounts scattered among its open ones loses much of its cover. A compressed bitmap with changes sent as differences would mend that, and was not built.

A giver sends a home no new vote until that home has acknowledged the last. A queue of numbered withdrawals would grow with every freeze during an outage.

## What went wrong

- **The window was larger than the stream.** A vote's *window* is how many legs home may credit without an acknowledgement.
 Four blocks' worth of legs, shared among the homes, is 3,360 each on 40 shards and 131,072 on two. And credits
  did not count in a cooperative's share of a crowded stream. So a flood of payrolls got other cooperatives' transfers refused, which
  `attack_22_a_cooperative_floods_a_stream_with_payrolls` found. A window is now at most half of `stream_weight`, and credits count.
- **A window could still be filled against a neighbour.** A transfer that had waited for a third shard was credited without regard to its cooperative's
  share, and two cooperatives in league could fill the second half with one payroll each. The share now counts in the block that decides, and each cooperative has a reserve.
- **Refusing beyond the window would fail a burst** that the full vote carries. Home leaves the id unused instead, and the request stays in its pool.
- **Heartbeats outlive the traffic.** A shard that loses all seven disks within 6 s of its last transfer has acknowledged something that its backup may lack, and
  [a rebuild](the-way-back.md) is then refused, as it would be under load. That is still so. A heartbeat is a numbered batch, and a shard cannot go back on one of those.
  Two counters in each stream's head, one of heartbeats sent and one of those heard, would mend it, since a counter can be repeated. That was not built.

## Checks

The model check has five scenarios, of 4,518 to 1,193,452 states, in which closes, freezes and lapses race credits. Five deliberately broken variants are planted bugs:
`withdraw-without-handshake`, `unheeded-vote-does-not-bind`, `close-after-one-home`, `close-after-deadline` and `rely-on-an-old-standing-vote` each fail one.
