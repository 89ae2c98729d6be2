# T81: a move's copy delays other cooperatives' transfers on a narrow line

**Status.** Open, and much smaller than it was.

**Found by** an independent test, by a language model.

**How it showed.** Three shards carried 1,500 transfers a second on lines of 50 Mbit/s, and a cooperative of 500,000 accounts moved. Its copy of 14 MB became 1.4 GB in 40 s and never ended. Of the others' payments 24% failed, after up to 28 s.

**Cause.** There are three. Every block's slice repeated all that was unacknowledged, and more was sent the later it was. The receiving leader then sent up to 512 KiB to six peers in one block, which takes longer than a view. And the ledger kept up to 1.8 MB of the copy in the stream, ahead of every transfer between those two shards.

**Fix.** Such a stream has one slice on its way, whose size follows how soon it is acknowledged. That move now ends in 44 s, and 1.3% of the others' payments fail, after up to 7.4 s. The third cause remains. [A patch](../unfinished/copy-backlog.patch) for format 4 stops adding to a copy while the stream has 512 KiB. With that limit the move took 41 s and failed no payment, and the longest waited 3.7 s. It was taken out, since `a_cooperative_of_50_000_accounts_is_copied_in_a_few_blocks` then ran for 8 minutes without an end. That test never acknowledges the stream, and expects 1.4 MB in five blocks, so it would have to be replaced. A cooperative's own traffic could also keep a stream over the limit, and starve its copy. See [the decision](../decisions/a-window-for-long-answers.md).

**Cost.** On 1,000 Mbit/s that move took 10 s, on a busy machine, where the finder had measured 6 s. Others' payments waited for up to 2.8 s.

**Test.** `the_later_a_copy_is_acknowledged_the_less_of_it_is_sent`. `a_large_copy_on_narrow_lines_fails_no_transfer` is marked: it moves 180,000 accounts over 10 Mbit/s, where even one batch of 128 kB takes a leader 0.6 s to send to six peers. Both of its seeds failed before too. In them the stream stays stuck after the storm, and transfers between the two shards abort.
