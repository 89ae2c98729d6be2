# The two leaders that explain the most bad turns sit out a minute

**Topic.** Consensus and the pacemaker.

**Decision.** Each replica charges every bad turn to a pair: its leader, and the leader of its parent. It [benches](../../crates/replica/src/pacemaker/bench.rs) the two leaders that cover the most blame,
for a minute, with no trial turns. A benched leader's block gets no vote, however early it comes.

**Status.** In force, but for [how a benched leader is skipped](skipping-takes-allies.md). It replaces [the bench of scores and trials](a-bench-for-poor-leaders.md).

**Key numbers.** With [early proposals](early-proposals.md), the simulator's p99 under liars, colluders or a lost site is 153 to 180 ms at four sites, where it was 201 to 465.

## The problem

Under faults, the tail was lost turns and missed slots. Consensus itself hardly slowed. The old bench gave a liar a trial in every 32 to 128 rotations, and each trial cost its shard 100 to 250 ms.
It also blamed only a turn's own leader, so liars could fill it with correct ones. And it skipped a leader only while no block had come, so a liar that sent its block early kept every turn.

## Options

These are p99s in ms of the prototype in bb5c826f, at the old intervals and over seeds 4 to 6. [The other entry](early-proposals.md#results) has the command.

| Bench | Four sites: liars | Colluders | Site and one | Seven: liars | Colluders | Site and one |
|---|--:|--:|--:|--:|--:|--:|
| Scores and trials | 218–262 | 252–465 | 201–212 | 471–529 | 572–791 | 480–699 |
| By cover, with nullifying ahead | 189–196 | 202–216 | 177–204 | 314–407 | 401–452 | 408–429 |

The cover alone gained 29 to 88 ms at four sites, and 115 to 156 in seven. Two simpler benches let liars frame correct leaders: "one strike, for good" and "the two latest offenders" reached 798 and 1,190 ms in seven sites.
The prototype never forgot, never released anyone, and was worse than the old bench under `leader-churn`, at 264 to 292 ms against 235 to 251.

## What the product adds, and why

Each row is a failure of an earlier version of this design. The figures are single runs of 20 s on seeds 1 and 3.

| What went wrong | The rule now |
|---|---|
| One innocent parent explained two liars in a row at the price of one place | Choose the best pair first, and then ask whether each explains enough |
| With a parent's share of 2/3, two liars in a row framed others for ever, in a model of the bench alone | The share is 0.8, and they manage 12 turns. A test holds that |
| With 0.8, a parent with a little blame of its own took the place of the liar after it | A block that came in time and failed is charged to its leader alone |
| Two correct leaders on the bench and two failing liars were "most leaders failing", so nobody was blamed | The benched do not count as failing |
| Blocks' weights differ by their place in the rotation, since slices come in lumps. Correct leaders were benched as empty, and p99 was 279 ms | Only clients' requests count, only twice in a row, and only if a busy block follows |
| A stall of the whole shard benched whoever led, and a slow shard then committed 16 payrolls where it had 20 | One failed block benches only if it came in time, and blocks are not slow |
| A replica that did not charge its own skips drifted from its peers' benches, and both groups' leaders lost turns | All charge a leader's first skipped turn alike, and nobody charges the later ones |
| Liars dated their blocks a slot early. Senders aimed one leader off, the next leader seemed late or empty, and p99 was 328 to 336 ms | Such a date is charged. p99 is 164 ms |
| A late parent made its children late, and so raised the median that both were judged by | A child that follows its parent within 4/3 of an interval is not late |

- **Noise.** The bar rises with the blame that no pair covers. In a test in which bad turns fall on all alike, nobody is benched after the first two minutes.
- **Crashes.** A leader that is gone gets a quarter of the bar, and takes one of the two places. Under `leader-churn`, with 16 shards at 8,000 a second, p99 is 203 and 200 ms on seeds 4 and 5, where it was 235 to 251.
- **No leader is out for good.** A spell always ends, and only a new bad turn begins another. A skip that a replica merely followed is no evidence, or restarted replicas could keep a leader out between them for ever.
- **A slow machine.** With `--mishaps steal --mishap-ms 12000`, which takes two fifths of one machine's time, p99 is 143 to 145 ms on three seeds, against 127. Four replicas were benched in those runs, after 1.5 to 4 s.
- **`stale_view`** now goes by the absent of the block that is being made. It went by the final chain, which early proposals leave further behind.

## Heavy blocks

Under a flood, with no liar, every block had about 1,000 requests and took 94 to 135 ms. The slower ones were charged as late, replicas benched different correct leaders, and the neighbours' p99 rose from 250 to 604 ms.
`overload::a_flood_that_fills_every_block_*` caught that. We tried five excuses for lateness.

| A late block is excused | That test | One merchant's surge, seed 1, which allows 4.72 s |
|---|---|---|
| If it is full | Fails | 5.6 s |
| If its parent is full | Fails | Passes |
| If it is half full | Passes | 5.6 s |
| If it is half full, by up to an interval | Passes | 5.6 s |
| **If it is half full, by up to a third of an interval** | Passes | Passes |

The last gives liars least. **That it passes the merchant's test is chance.** In the three failing runs, 256 transfers were cancelled, and in the one that we read they were of the cold first second.
So [the window](bounding-the-debt.md) has a weakness there which a small change of timing shows, and it is untraced.

## On real processes

One comparison with 76339acc, of c50bf887 in turn, showed nothing about the bench. It was `scripts/measure NAME --seconds 12 --clients 40 --faults NAME` on 32 cores, three times each. Both versions were overloaded,
and the host took up to 8 cores, which decided more than the version did. No run of `liars` had a p99, and 15 of the 18 runs had answers that were later than 10 s. None had any other violation.

| Faults | 76339acc: failed | Replica µs | c50bf887: failed | Replica µs |
|---|--:|--:|--:|--:|
| `liars` | 28, 73 and 74% | 731–929 | 18, 69 and 6.9% | 547–780 |
| `colluders-and-restarts` | 11, 68 and 14% | 552–725 | 36, 61 and 0.25% | 451–708 |
| `amnesia` | 17, 62 and 1.2% | 437–652 | 49, 14 and 0.01% | 453–543 |

Only c50bf887's third round had no steal. Its p99 was 4,243 ms under `colluders-and-restarts`, and 2,682 under `amnesia`. We did not run a healthy network beside these, nor the lab's older pools of clients.

## What is left

- **Correct leaders are still charged for two things that they did not do:** a late block after an absent leader's view was waited out, and a block that fails because some peers have benched them. A replica that so benches one alone votes against its views.
  This may be why `sim --ground distant --campaign 40 --seed 590104` breaks the 10 s at c50bf887, for four requests after an outage. That seed passes with a patch of two excuses, which we have since dropped, but so it might after any change.
- **`hold-out` at 200 ms breaks the promise of time more often than it did, and we have not traced why.** Of `sim --ground distant --campaign 40 --strategies hold-out --seed 590300 --seeds 24`, 3 seeds fail at c50bf887: 590316, 590317 and 590321.
  One fails at 76339acc and 1 at eb55f895. Outcomes are late, or aborted as unavailable with quorums, in the failures that we read. The patch does not mend it: 5 fail with it. Nor does the old interval, with which 6 fail.
  Our first suspect is a replica that skips a leader without agreement. The old bench did that only while at most three leaders had lately lost turns, and this one has no such guard. The second is a spell that outlasts an outage.
- **Liars that stay under the thresholds keep their turns.** With `--strategies skim` they lead half an interval late with a quarter of the work. At 8368610f and 2,000 a second, p99 was then 251 ms at four sites and 431 in seven.
- **`split`**, in an earlier version at 2,000 a second, was slow to be benched, since its own blocks succeed and are only a little late. p99 was 165 to 233 ms at four sites, and 409 to 461 in seven.
- **Each liar costs one or two turns a minute**, and a run of 30 s shows only the first of those.
- **A correct leader that clients avoid looks empty.** In one run it so took a liar's place, and p99 in seven sites was 708 ms. We did not trace why the clients avoided it.
- **A benched liar is still a relay and a source of proofs**, which it can delay until a race replaces it.
- **Tests of liars shorten the spell** with `[limits]` `bench_ms`, since a liar on the bench tells few of its lies.
