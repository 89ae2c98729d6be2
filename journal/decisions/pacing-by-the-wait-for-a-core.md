# The block interval follows the loop's wait for a core, and no longer the round trip of votes

**Topic.** Consensus and the pacemaker.

**Decision.** Each replica reads from the kernel how long its loop has waited for a core, and how long it has run. Their ratio, the *crowding*, sets its wish for a longer
interval. Leaders still go by the median of seven wishes. The round trip of votes is no longer evidence.

**Status.** In force. It replaces the evidence of [the earlier rule](a-machine-that-runs-short.md), and keeps its median. It narrows [T113](../bugs/t113-pacing-came-too-late.md), and does not close it.

**Key numbers.** `national` at 100,000 a second on 22 cores: 45% failed before, and 4 and 8% after. The aim was none. A healthy network kept its 60 ms in every second, with a p99 of 153 ms.

## The problem

All figures at full size are single runs of 12 s, on a machine of 32 cores that was slow that day: a healthy transfer cost 380 µs, where 295 is usual. [The runs](../runs/the-time-of-a-busy-network.md) have the commands.

We logged the beat and the crowding at each proposal. These are the medians of the 39 light shards, in the seconds from the jump in `national`, on 22 cores:

| Second | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Beat, ms | 60 | 64 | 83 | 107 | 122 | 132 | 138 | 140 |
| Waited ÷ ran | 1.2 | 4.8 | 7.2 | 8.4 | 8.0 | 8.0 | 9.2 | 7.4 |

The old rule took five seconds, and then settled where a loop waits eight times as long as it runs. The large cooperative's loops need a third of a core each, so they cannot live with more than two.
The study had guessed that light shards feel little pressure. **They feel more than the large one** (8 against 5), since each of their short turns pays a whole wait. It was the round trip that did not show it.
A healthy network's ratio is 1.0, so the kernel's figure shows the shortage in its first second.

## Options

On 22 cores. The first four rows had one client for the large cooperative, and the others several. Rows that differ by less than a factor of two may be noise.

| Rule | Failed | The light shards' beat, ms |
|---|--:|---|
| The round trip of votes | 45% | 64, rising to 140 |
| Both kinds of evidence, half an interval for each unit of crowding above 2.5 | 17% | 150 |
| Crowding alone, 1.5 intervals for each unit above 2.5; the same without more room for blocks | 10%; 17% | 165; 180 |
| Crowding alone, one interval for each unit above 1.5 | 17% | 235 |
| The round trip of votes | 45% | Not logged |
| **Short, busy and free, as in `pressure.rs`** | 3.8, 8.2% | 120 to 175 |
| That, with up to three times the room for blocks under pressure | 6.0% | 120 to 205 |
| That, without worker threads; with more room too | 19%; 8.8% | 120 to 220 |
| A fixed 180 ms from the start, with one client | 0, and a p99 of 1,066 ms | 181 |

[A patch](../unfinished/pacing-options.patch) has the logging, the two options that lost and the scripts.

- **Why three bands.** A single threshold low enough to hold the slow beat also tripped on a machine that had room. Beside compilers at idle priority, ten shards at 9,000 a second had a ratio of about 2.3 whatever their beat, slowed to 7 blocks a second, and p99 rose from 166 to 479 ms.
- **Two constants were changed after the last run at full size.** That run counted cores as free below 1.75, and leaked in 6 s. Its beat sank to 130 ms, where the crowding is at the edge again. The fixed 180 ms had refused nothing, at a ratio of 1.7 to 2.3. So the band now reaches down to 1.25, and the leak takes 12 s. That is reasoned, and not measured at full size.
- **Followers expect half of what they would add,** so the beat triples in about four blocks. By steps of a third of the slack it took eight. We did not measure that by itself.
- **Between sites** all shards propose at once, and queue although the machine has room. A declared round trip of each block's wait is therefore left out. No run on separate machines has checked that allowance.

## Liars

No message adds to the evidence. A liar can send a false wish, and the median of seven stays among the correct ones. It can also make a replica work, but only within its share of [the scheduler](../../crates/replica/src/admission/scheduler.rs).
We did not build the study's rule that a shard slows down for the shards that it sends to. Shards that share cores have the same evidence anyway, and others would gain nothing.

## What it costs

- **Any program that keeps all cores busy now lengthens the interval,** even one of low priority, since a replica waits out its time slice. Beside compilers, ten shards at 9,000 a second had a p99 of 269 ms against about 170, and sixteen nearly idle ones 363 against 249. That was before the band was widened, which makes it last longer.
- A kernel without `/proc/thread-self/schedstat` gets no pacing.
- A replica reads that file once for each block, and once for each sync.

**Where the old rule coped, the new one is no gain.** These are ten shards on six cores, beside compilers, with the final constants: `national` at 40,000 a second for 9 s, at an interval of 60 ms. The old side is `11b315cc`, so other changes are in the figures too.

| Seed | Old p50/p99, ms | New |
|---|--:|--:|
| 1 | 203/1,067 | 326/712 |
| 2, with the compilers mostly idle for the old run only | 213/536 | 677, and 3.7% refused |
| 2 | 227/572 | 330/699 |
| 3 | 351/1,274 | 489/1,062 |
| `clearing` at 9,000 | 62/158 | 65/162 |

Ten shards have little fixed cost to save, so the median pays for a slower beat that frees few cores. A wish that knew its blocks' fixed share could stop sooner.

## Wrong guesses

- **That workers only get in the way when cores are short.** They spend a quarter of their time in switches and yields. But they are also the large shard's only way to more than one thread's share.
- **That the large shard's blocks lacked room.** After the first second they have twice what they use.
- **That a loop which is full of its own work should wish too.** In the simulator's surge to one merchant, twelve seeds' longest waits were 3.2 to 5.8 s with that rule, and 3.4 to 5.2 s without.

## What stands in the way

On 22 cores the load needs about 21.5 even at 180 ms: 16 for replicas and 5.7 for the lab's own clients. The large shard's profile is flat. Its loop has 71% of the process's time, and only `memmove` (6%) has over 2.1%. We found nothing to cut there in the time, and its turn is as long as it was.

The simulator's surge to one merchant has no pressure under the new rule, and had a few ms under the old. That alone put its longest wait over the test's 4.72 s in four seeds of twelve. After the client's changes of the same day none is over, but one takes 4,712 ms.
