# H92. After a move and a prune, a quiet cooperative's reports of today are too old

**Status.** Fixed.

**Found** by [the independent test of moves](../runs/moves-and-upgrades-from-outside.md).

**How it shows.** A cooperative moves, and then has no entry until all of its entries have been pruned. It is paid again. Today's statement, its CSV file, its positions and a statement with balances
then get a 410, `cursor_too_old`. A cooperative with the same history that has not moved gets a 200 for each. [`today-is-too-old-after-a-move.py`](../scripts/moves-from-outside/today-is-too-old-after-a-move.py) shows both.

**Cause.** Without an entry from before the period, the client must show that no pruned entry can be dated in it. It does so by the furthest date that the shard has had.
After a move several shards' dates have had a say, so `most_of_falls` in `client/statements/calendar.rs` said that any date is possible, for good.

**Cost.** It is a refusal, and no wrong answer. It takes a cooperative that is quiet for the whole retention, which is ten years by default and at least 37 days.
By the code, it affects only periods that begin before the oldest entry that is kept.

**A wrong guess.** Handing over the source's furthest date, to stand in for the shard's, is not enough. A former home goes on pruning by its own later dates.

**Fix.** Each departure in the leaf has a date that none of that stay's entries is dated or booked beyond. For a later period it does not matter what the former home has pruned, and the present home's steps back decide, as without a move.

**What is left.** A period that begins before the move is still refused if all earlier entries are pruned, and so is every period if the former home's date once leapt beyond it.
The date of the cooperative's own last entry would be a tighter bound, but every block would have to keep it for every cooperative.

**Test.** `a_cooperative_whose_entries_are_all_pruned_has_its_recent_days_after_a_move`, in the client's `moves.rs`.
