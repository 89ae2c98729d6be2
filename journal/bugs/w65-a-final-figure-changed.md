# W65: a figure that was called final changed when the date stepped back

**Status.** Fixed.

**Found** by an independent test, by a language model. The documents had admitted it.

**How it showed.** With a shard's clocks an hour ahead, a balance at a cut-off in that hour was `is_final`. The clocks were put right, a transfer was made, and the same question gave another balance.
Slow clocks were worse: one entry dated 1970 moved the end of every past day.

**Cause.** A period was over once the newest block was dated at its end, but it ended at the *last* entry dated before that. A later entry could always be that one.

**Fix.** A period ends with the *first* block that is dated at its end or later. Replicas keep a certified proof of each step back, and every reader works out the same ends from those.
[The design](../decisions/a-period-ends-once.md) has the options, and what is left.

**Tests.** `gateway::days::a_final_balance_does_not_change_when_the_date_steps_back` was marked. The client's `statements::jumps` has slow clocks, leaps, liars and replicas of 0.2.0.
The replica's `jumps` has empty disks and a power cut.
In one run on real processes, replicas of 0.2.0 stepped back an hour. The new command read a period from them in 1.1 s. Once upgraded they found the jump in their logs, and gave the first figure. They then ran 0.2.0 again.

**Cost.** Four new messages in wire 8. A shard whose date has jumped has a file `jumps` on each disk and in each store, of about 1 KB a jump.
On a shard whose date has ever stepped back, a period needs five replicas' answers, and a second more while it needs one of 0.2.0.
After a date that was ahead by less than two days, entries count at that date until it truly comes.

An independent test, by a language model, found [W97](w97-a-first-date-closed-the-future.md), [W98](w98-a-resume-forgot-the-steps-back.md) and [H69](h69-the-present-needed-the-archive.md).
A final figure held across a change of seat, with two replicas down or paused, and beside five of 0.2.0. While the only two upgraded replicas were down, a command gave 0.2.0's figure.
With three down, a shard that had stepped back gave no closed day, which 0.2.0's command still did.
