# H92. After a move and a prune, a quiet cooperative's reports of today are too old

**Status.** Open, and no test of the suite shows it.

**Found** by [the independent test of moves](runs/moves-and-upgrades-from-outside.md).

**How it shows.** A cooperative moves, and then has no entry until all of its entries have been pruned. It is paid again. Today's statement, its CSV file, its positions and a statement with balances
then get a 410, `cursor_too_old`. A cooperative with the same history that has not moved gets a 200 for each. [`today-is-too-old-after-a-move.py`](scripts/moves-from-outside/today-is-too-old-after-a-move.py) shows both.

**Cause.** Without an entry from before the period, the client must show that no pruned entry can be dated in it. It does so by the furthest date that the shard has had.
After a move several shards' dates have had a say, so `most_of_falls` in `client/statements/calendar.rs` says that any date is possible, for good.

**Cost.** It is a refusal, and no wrong answer. It takes a cooperative that is quiet for the whole retention, which is ten years by default and at least 37 days.
By the code, it affects only periods that begin before the oldest entry that is kept.

**A fix** could hand the source's furthest date over with the cooperative, or ask each former home for its steps back.
