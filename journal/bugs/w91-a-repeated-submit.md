# W91. A repeated `amend submit` exited 2

**Status.** Fixed.

**Found** by an independent test, by a language model, whose fault program then stopped a replica that had been seated.

**How it showed.** With a shard down, `submit` exited 3. Run again, it exited 2, "in force already". That code stands for a refusal.

**Cause.** An amendment in force was treated as one out of turn.

**Fix.** `submit` waits for the shards as it did the first time, and hands the amendment to those that lack it. It exits 0 when all show it, or 3 with those that do not.

**Tests.** `an_outage_after_a_give_up_stops_no_amendment` repeats a submission with a shard down, and `a_split_council_gives_its_round_up_and_no_false_proposal_changes_anything` with all up. Both failed before. The second used to demand exit code 2.

**Cost.** None.

An independent test, by a language model, repeated a submission beside replicas of 0.2.0, which exited 0. After a later amendment it found [W96](w96-an-old-submission.md).
