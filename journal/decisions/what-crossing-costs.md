# Followers get only their own tags, and a home's clients share one relay

**Topic.** Format 2.

**Decision.** Replicas tag a stream's head, and a leader sends each follower an *excerpt* of 95 to 111 bytes in place of a slice's proof. On one site with many
shards, a home's clients share a relay. A lone transfer causes no heartbeat. A leader passes on a slice that has crossed its block.

**Status.** In force. The changes are `b1bc746a`, `1763b933`, `25d245b8` and `4d1a94b2`.

**Key numbers.** At full size a transfer takes 3,914 bytes and took 6,273. At 500 a second there are 40% fewer slices. All of that is counted in the simulator.
**The CPU of real processes was not measured for these changes alone**, and the simulator's own CPU fell by only 1 to 4%.

**Words.** *Excerpt*: the chain's link, the source's place in its rotation, and one follower's tags.

## The problem

A block on 40 shards has 75 transfers and 25 slices. Each slice had 1.1 KB of proof in each of six plans, which were 64% of all bytes. Slices and relayed proofs were two thirds of the replicas' writes.

    tallyport-lab latency --round-trip-ms 0 --shards 40 --cooperatives 400 --accounts-per-cooperative 1000 --rate R [--faults F] --seed S

Five runs of real processes had 3.5 to 9.3 of the machine's 32 cores, beside builds at a load of 100 to 170, with no steal. They made 2 to 5 blocks a second, and say nothing of the cost at 16.

## Each change alone

| Change | Load | Before | After |
|---|---|---|---|
| Excerpts | 50,000/s | Plans 4,023 bytes a transfer, and 6,273 in all | 1,756 and 4,006. p99 is the same 121.5 ms |
| | The simulator's user seconds, three seeds, clients included | 79.5, 77.1, 72.1 | 78.6, 73.7, 71.5. It has no sockets or encryption |
| One relay for a home | 50,000/s | 24,702 frames of proofs a second, and 127,524 wake-ups | 16,129 and 116,671 |
| | 20,000/s, `leader-churn` and `colluders`, one seed | p99 142 and 200 ms | 131 and 199 ms |
| No heartbeat after a lone transfer | 500/s | 9,465 heartbeats in 12 s, and 2,596 slices a second | 2,747 and 1,524. But 16% more prepares, and p99 222 → 229 ms |
| Passing on a slice that crossed a block | 500/s | p99 226, p99.9 321, longest 477 ms | 223, 253, 315 ms. Before all this: 222, 251, 459 |
| True tags count beside signatures | 20,000/s, `liars`, two seeds | 148,000 signatures checked a second | 136,000 and 132,000 |
| A leader looks for a forgery by tags | The same | 138,000 and 134,000 | The same two |
| Drafts share the lists of standing votes | 500/s | Copying, dropping and hashing the books were 4% of the simulator's samples | Not measured |

## Under liars

The tags of `liars` fail for nearly every follower within seconds, so plans are whole again: 8,500 to 9,200 bytes a transfer, against 9,500. Under `colluders` they were 6,022 against 9,568, and p99 283 ms against 282.

| p99 at 20,000/s under `liars`, ms | Seeds 1 to 7 |
|---|---|
| Before | 142, 137, 148, 140, 139, 140, 147 |
| Excerpts and fewer heartbeats | 138, 152, 301, 141, 166, 145, 160 |
| All the changes, and the new engine | 141, 228, 202, 139, 137, 138, 156 |
| The same without the new lie, `spoil-excerpts` | 170, 143, 171, 200, 137, 146, 150 |
| With the new lie, and liars that answer | 148, 179, 145, 148, 135, 137, 167 |

We first blamed the shared relay, and then the new lie. Then we found that the lab's liars sent excerpts even where their replica had chosen whole proofs, and so never answered the question.
Every liar thus held up some of its views, as a plan without a header does. The last row has that mended, and other work of the same day.
**Its mean is still 151 ms against 142, and p99.9 is 336 against 274.** Seeds draw other lies than before, so that may be chance, but the cause was not found.

## What differs from the specification

- **The tag covers more:** the format, the resumes before its view, and the source's time, beat and absentees. Followers need those three to guess the source's next leader. That is why an excerpt is not 81 to 97 bytes.
- **Whole proofs go by follower, and not by source.** By source, liars could spread 39 round trips for each leader and follower over the hour. The price is that one liar anywhere takes the whole gain away.

## Wrong guesses, and what is left

- **Bytes were not CPU.** After excerpts, all that crossing does in user space is about 15% of the replicas' samples in the simulator, and no part of it is above 2%.
- **Fewer heartbeats hardly spared a block** (2%), since at 500 a second most slots have a request anyway.
- **Heartbeats had kept the guess of a shard's leader fresh.** Without them more slices went astray, and one that a peer passed on a millisecond late waited 180 ms for its repeat.
- **A shared relay gained nothing between four sites** (11,504 → 11,438 frames), where each client moves to a near one. So it is for one site only.
- **Proofs could ride on slices**, which would halve the frames between shards again. But the next leader sleeps through them for up to an interval, and p99 must not grow. It was not built.
- **Copies and the answers to repeats usually have no tags.** With blocks 180 ms apart, where copies go with every block, checking them was 7% of the replicas' CPU. That is unchanged.
