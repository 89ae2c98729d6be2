# W21: after 4,096 steps back of the date, a payroll can pay twice

**Status.** Open. One fix was tried, and was worse than the bug.

**How it shows.** Every clock is an hour ahead, and a liar keeps a payroll's attempt back. The clocks are put right, and another machine pays the payroll. The shard's date steps back 4,095 times more.
When the attempt's minute truly comes, the liar proposes it, and the payee is paid again. With one step fewer it is aborted.

**Cause.** An id has 12 bits for its [era](ids-bound-to-an-era.md), so the count of eras starts again.

**Failed attempt.** The count stopped at 4,096, which no id can name. Every later attempt of every payroll on that shard is then aborted, for good. In the test, a payroll that was begun afterwards never ended.
That takes only the steps, where the bug also takes a liar, an attempt that was kept back, and the exact count in that attempt's minute.

**Left to try.** When the count starts again, the shard could note the latest date that it has ever had, and refuse every bound id and permit up to a few minutes after that. It needs new state, and it stops that shard's payrolls
until the furthest wrong date has truly come. More bits for the era would have to come out of the hash of the name. Neither was built.

**Tests and cost.** `payroll::tests::outages::nor_after_4096` is marked, and `an_attempt_that_was_kept_back_does_not_pay_after_4095_steps_back_of_the_date` passes. No fix is in force, so there is no cost.
