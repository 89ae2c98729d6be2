# T64. A moved cooperative's reports need its former shard

**Status.** Open, and no test of the suite shows it.

**Found** by [the independent test of moves](runs/moves-and-upgrades-from-outside.md), with [`past.py`](scripts/moves-from-outside/past.py).

**How it shows.** A cooperative has moved, its former shard is stopped, and its gateway is new. Payments go on. But a CSV file, the positions, the list of accounts and a balance at a date get no answer,
even for a period whose own entries are all on the shard that runs. Of 18 such calls that were made at once, none had even a 503 within 30 s. In another run one had none within 70 s.

**Cause.** This is from reading the code. A date is found by bisection over all of the cooperative's entries, and a balance is worked back from the latest, so both read entries outside the period.
Each read of a stopped shard lasts the client's 15 s, and reports take turns. In a network that began in format 2, the calendar also asks the cooperative's first shard.

**Cost.** It is a delay, and no wrong answer. A gateway that has copied the old entries should not need them again, which was not tried.

**A fix** could begin the search at the present stay, and bound a report's wait for its turn.
