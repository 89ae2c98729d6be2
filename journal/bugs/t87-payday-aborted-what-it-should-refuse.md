# T87: when every cooperative sends payrolls, some are aborted and not refused

**Status.** Open, and smaller. Most of a lasting overload is now refused, but not its first wave.

**Found by** an independent test, by a language model, at `61b9ab97`.

**How it showed.** Each of 400 cooperatives on two shards sent one payroll of 999 lines a second. About half of the decided payrolls ended as `expired`, which spends their keys. With 800 cooperatives, answers took up to 14.5 s.

**Cause.** There were three. Any window lets one request go, so each client always had 1,000 legs in flight. A client with one request in flight took the standing queue for the length of its path, and so doubled its window. And a payroll that had waited 4 s in the client was still sent.

**What is fixed.** [After a payroll has queued in a crowd, the next one rests in the client](../decisions/each-wait-counts-where-it-is-caused.md#heavy-requests), and is refused if too little of its time would be left.

**What is left.** The first script still fails. On four crowded cores and a development build, where the shards commit about 50 payrolls a second, it had 1,656 aborts for 749 commits before, and 428 for 828 afterwards, in one run each. It allows a tenth.
Each cooperative's first payroll leaves before its client has seen any queue. If those alone take a shard over 5 s, the last are aborted. The rest is at most 4 s, so a shard that needs much more than that for one payroll of each cooperative also keeps a queue.
A client would have to learn of the queue before it sends. A header counts decisions and not their legs, so it does not show that today.

With a rest for each window, and the oldest of equal frames first, the two tests below have 5 aborts for 472 commits and 93 for 498. The first is at the aim of one in a hundred, and the second far from it.
Without the oldest first, a near version had 44 and 151 aborts, against 35 and 140. The real script was not run again.

**Tests.** In the lab's `payday.rs`, `twice_what_the_shards_can_take_is_refused_and_not_aborted` failed without the fix, with 210 aborts for 508 commits. `so_is_four_times_as_much_with_under_one_abort_in_a_hundred` is marked.
