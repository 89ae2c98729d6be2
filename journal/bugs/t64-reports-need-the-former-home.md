# T64. A moved cooperative's reports need its former shard

**Status.** Fixed.

**Found** by [the independent test of moves](../runs/moves-and-upgrades-from-outside.md), with [`past.py`](../scripts/moves-from-outside/past.py).

**How it shows.** A cooperative has moved, its former shard is stopped, and its gateway is new. Payments go on. But a CSV file, the positions, the list of accounts and a balance at a date get no answer,
even for a period whose own entries are all on the shard that runs. Of 18 such calls that were made at once, none had even a 503 within 30 s. In another run one had none within 70 s.

**Cause.** This is from reading the code. A date is found by bisection over all of the cooperative's entries, and a balance is worked back from the latest, so both read entries outside the period.
Each read of a stopped shard lasts the client's 15 s, and reports take turns. In a network that began in format 2, the calendar also asks the cooperative's first shard.

**Cost.** It is a delay, and no wrong answer. A gateway that has copied the old entries should not need them again, which was not tried.

**Fix.** A search by date begins after the stays that ended before that date, by the date in each departure that [H92](h92-today-is-too-old-after-a-move.md) added. The first shard's calendar is read only for dates which that shard had reached.
Callers that wait for one read now fail with it, so 18 reports that do need the former home get their 503 after one deadline, and not after 18.

**What is left.** A search for a transfer by its id's date still bisects all entries.

**Tests.** The last two of the client's `moves.rs`, and `reports_of_later_periods_need_no_former_home` on real processes.
