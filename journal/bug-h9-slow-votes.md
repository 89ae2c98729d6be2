# H9: a shard that needed a vote which took over 3 s stopped for good

**How it showed.** With two replicas down, and one whose messages took 3.1 s, no block became final in ten minutes.

**Cause.** The wait for votes had a cap, so that liars could not make it grow and then spend it. The four prompt replicas gave up on every view before the fifth vote came.

**Fix.** [Overtime](../docs/protocol.md#plain-mode). While votes come late and hardly any block becomes final, a replica that has voted doubles its wait, without limit. A peer
that comes back cancels that, and less of it each time. The longer eighth view is gone.

| Option, not built | Why not |
|---|---|
| Wait until a quorum has been heard in the view | Nothing grows, so nothing can be spent. But two liars that vote to nullify make that quorum at once. |
| Let every wait grow | Liars spend it when a replica comes back, as [they once did](waits-that-liars-cannot-grow.md). |
| Cancel overtime at every return | Liars come and go, and it never grows. |

**Tests.** `admitted::a_shard_that_needs_a_vote_which_takes_over_three_seconds_goes_on`, and `overtime::`. Four of those let liars grow a view to 20 s while a replica is down, cut off,
unheard or misdated. With the planted bug `keep-overtime` their transfers took 48 to 72 s.

**Failed attempts.** None was built.

**Cost.** Liars can spend overtime where a shard recovers without any peer seeming to come back, as when a slow voter turns quick, or after one replica has come back several times in one
stall. The protocol's document says why no rule avoids all such cases.
