# T81: a move's copy delays other cooperatives' transfers on a narrow line

**Status.** Open, and much smaller than it was.

**Found by** an independent test, by a language model.

**How it showed.** Three shards carried 1,500 transfers a second on lines of 50 Mbit/s, and a cooperative of 500,000 accounts moved. Its copy of 14 MB became 1.4 GB in 40 s and never ended. Of the others' payments 24% failed, after up to 28 s.

**Cause.** There are three. Every block's slice repeated all that was unacknowledged, and more was sent the later it was. The receiving leader then sent up to 512 KiB to six peers in one block, which takes longer than a view. And the ledger kept up to 1.8 MB of the copy in the stream, ahead of every transfer between those two shards.

**Fix.** Such a stream has one slice on its way, whose size follows how soon it is acknowledged. In format 4 the ledger stops adding to a copy while the stream has 512 KiB. That move now ends in 41 s and fails no payment, but the longest waits 3.7 s where 0.2 s is usual. In format 3 it failed 1.3% of them, after up to 7.4 s. See [the decision](../decisions/a-window-for-long-answers.md).

**Cost.** On 1,000 Mbit/s that move took 10 s, on a busy machine and before the ledger's change, where the finder had measured 6 s. It was not timed after that change. A copy in format 4 also waits while other traffic alone keeps 8,192 of weight in its stream.

**Test.** `the_later_a_copy_is_acknowledged_the_less_of_it_is_sent`. `a_large_copy_on_narrow_lines_fails_no_transfer` is marked: it moves 180,000 accounts over 10 Mbit/s, where even one batch of 128 kB takes a leader 0.6 s to send to six peers. Both of its seeds failed before too. In them the stream stays stuck after the storm, and transfers between the two shards abort.
