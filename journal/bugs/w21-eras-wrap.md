# W21: after 4,096 steps back of the date, a payroll could pay twice

**Status.** Fixed.

**How it showed.** Every clock is an hour ahead, and a liar keeps a payroll's attempt back. The clocks are put right, and another machine pays the payroll. The shard's date steps back 4,095 times more.
When the attempt's minute truly came, the liar proposed it, and the payee was paid again. With one step fewer it was aborted.

**Cause.** An id has 12 bits for its [era](../decisions/ids-bound-to-an-era.md), so the count of eras starts again.

**Fix.** The books keep the furthest date from which block time has stepped back (`begin_era`, in `crates/ledger/src/books/mod.rs`). When the count starts again, the shard closes every date up to that one, and `id_lead_ms` and a minute beyond, to bound ids.
Home aborts such an id as `expired`, and a co-payer's shard takes no permit for it. Both dates are under the header's digest of the books, so a snapshot cannot lie about them.

That is far enough. A run sends an attempt or a permit only once each payer's shard has decided its claim of that minute, and it reads the era after that. A shard decides no claim that is over `id_lead_ms` ahead of its date.
The furthest date never falls, so the rule holds for any number of wraps. It does not cover another client that signs a bound id for a date far beyond any that its shard has had.

**Failed attempt.** The count stopped at 4,096, which no id can name. Every later attempt of every payroll on that shard was then aborted, for good. In the test, a payroll that was begun afterwards never ended.
More bits for the era would have to come out of the hash of the name, and that was not built.

**Tests.** `payroll::tests::outages::nor_after_4096` failed before. So did `once_eras_are_counted_anew_a_payroll_is_declined_until_the_furthest_date_has_come` beside it, and the ledger's
`dates::nor_does_it_pay_after_the_count_of_eras_has_started_again_twice` and `dates::a_permit_does_not_count_in_a_later_era_of_the_same_number`. All are in simulated time, and no real network was stepped back so often.

**An independent attempt** found no second payment, by reading. It traced claims, permits, fences and closes across a wrap, a record from the earlier count, and the margin after the furthest date. The planted bugs `one-era` and `outlive-the-era`, which were reworded, were still caught.

**Cost.** A snapshot has 16 more bytes, and the digest of the books changes, so earlier data cannot be read. No outcome changes before a shard's 4,096th step back.
From then on no payroll can debit that shard until about two minutes after the furthest date that it has ever had, however wrong that date was. Transfers with ordinary ids go on.
A run that is patient enough ends with its lines aborted, within about three minutes. One with a shorter timeout ends with no outcome, as it waits for the claim of its next minute. Either can be run again later.

**Can that cost be avoided?** Not in format 2, by reasoning. The closed dates are under every header, so no replica can admit such an id.
A payroll cannot date its ids beyond them, since those would wait, nor use ordinary ids, since an attempt that a liar has kept could then pay twice. Replicas could refuse the 4,096th step back, but the shard would then keep a wrong date, and stop all transfers.
Format 3 could put the whole era in the request's body. Each step takes a quorum's votes, so at one a day the first wrap comes after eleven years.
