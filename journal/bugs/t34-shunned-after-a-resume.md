# T34. After a resume, a gateway shunned all seven replicas for ten seconds

**Status.** Fixed.

**This is fixed.** It cost time, and lost nothing. The outside check's `resume` found it on seed 9605 at `c33d91dd`: 30 transfers and 5 other calls took 10 to 11.9 s, although the shard was ready after 1.3 s.

## The cause

Until a resumed shard has its first block, every replica's tip is the backup's block, all of whose signers are retired. A client rightly believes no such tip, but it also took one for a lie.
The logs show two gateways shunning all seven replicas within 4 ms, 0.1 s after those began to vote. A replica that is catching up across three changes of seat can have such a tip too.

Here the resume outlasted the scenario's second burst, so calls were waiting when the shard came back. A guess, which was not tested, is that earlier runs missed the bug for want of that.

## The fix

| Option | Against |
|---|---|
| Pass over such an answer, as a pong's tip already is | Each of six kinds of answer would need its own way to ask again |
| **Shun the replica for 1 s, as for a proof of an unknown epoch** | The first calls after a resume can still lose that second |

Only the second was built. The answer is refused as before, and a liar could already earn the short time by naming an unknown epoch.
`replicas_whose_tip_had_only_retired_signers_are_soon_heard_again` failed before the change.

The scenario now always has callers waiting. Side by side on seeds 9605 and 9606, the longest waits of any call were 11.1 and 9.3 s before the change, and 2.2 and 1.4 s after it.
