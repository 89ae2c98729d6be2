# A client asks again for news that it has lost

**Topic.** Format 2.

**Status.** In force.

**Decision.** A replica tells a client of an epoch or a rekey once. The client asks again whenever it can see that it is behind.

## The problem

`tallyport-lab sim --gateways --amendments --same-seats --seed 920241` did not end at `d69b6198`. In its trace cooperative 0 replaces its key during a cut, and afterwards one request lapses again and again on an idle shard.
A frame names its key's number, and that comes from the client's copy of the network. A client with the new key that missed the one frame of news signed under the old number for ever. No header shows a rekey, so nothing made it ask.

## What changed

Each row has a test in the client's `epochs.rs`, which failed before. The first two share one.

| The client | Before | Now |
|---|---|---|
| Has a key that its network does not list | Never asked | Asks each proposer for amendments and rekeys, along with its frames |
| Learns that its key has another number | Signed again only with a new attempt, 1.5 s or more later | Signs again at once |
| Gets a proof of an unknown epoch | Asked once, and shunned the replica for 10 s | Shuns it for 1 s, so a lost question is soon repeated |

A reminder from every replica to every client would also heal this. It was not built, since it costs packets when nothing is wrong.

## A shard that has moved

A client whose shard has been replaced as a whole asks other shards. It began that search when five of the shard's links had failed, which allowed for two retired liars.
In seeds 941215 and 941323 of `sim --amendments`, at `375b2c50`, a correct retired replica was still running too, with an old epoch. So the auditor's lookup timed out.

The search now begins at three failed links, when no quorum is left. Both seeds then pass. The price is that a client of a shard with three replicas down also dials other shards, about once a second.
That change alone made the search endless in a test, with 60 questions in 60 s instead of 7, because the links that it closed counted as failures. They no longer do.
Five retired replicas that still listen, and know of no later epoch, would still hide a shard.

## Wrong guesses

The trace's warnings about "an unknown epoch" looked like the cause. They name the two liars, which hide amendments.
The same seed's keys without an outcome were taken for the same bug. They match [T31](../bugs/t31-late-lapses.md)'s lost pulse. Both were fixed in `96c93697`, and the seed was not run with either fix alone.
