# W1: a payroll that was run again after an outage paid twice

**Status.** Fixed.

**How it showed.** Home stopped while a payroll's attempt waited for a vote, and came back for two blocks after that attempt's minute.
A second machine read one of them, and sent the attempt of the new minute. Both committed, so a payroll of 100 paid 200.

**The cause.** A run took an attempt to be over once a block was dated `vote_deadline_ms` after its expiry. The ledger gives no such bound.
Home counts a vote until three leaders have called it late, and a co-payer's shard applies a commit whenever it hears of it.

**The fix.** An attempt is over only on a certified fact. The leaf that proves a cooperative's count of entries now also has the earliest and the
latest time of the era-bound ids for which the shard holds that cooperative's money. A run sends nothing while money is held for a minute that it has
not [claimed](w3-edited-while-in-doubt.md).

**What was not enough.**

- Aborting at home by the block's date was rejected without a trial. It says nothing to a co-payer's shard that has yet to hear of a commit.
- The first form proved only the earliest hold. A scripted case paid twice with it: the date stepped back, so the hold lay in the future.
- With both times, another scripted case still paid twice. The date of a co-payer's shard alone stepped back to an attempt that it had not heard of,
  and that its halted home still held. An id names only its home's era. So any other shard now wants a *permit*, which is the same id bound to its own era and
  used up by the payer.

**The tests.** `payroll::tests::outages` has those cases, and the one that first showed the bug, against real ledgers. Without the holds three of them
fail, and so do 4 of the random test's 1,000 seeds. Without the permit one fails. The ledger's `dates::each_payers_shard_proves…` and
`dates::a_co_payers_shard_holds_nothing…` test the two rules by themselves.

**The cost.** The proof of a count has 1 or 17 more bytes, and every header's digest has changed. Each block goes once more through the shard's
undecided transfers and promises. One transfer with payers on several shards takes one more round trip for each attempt. If its home stops
while a co-payer holds money for it, that cooperative's other payrolls wait for home too.

## What the first fix missed

**Every proof of a count searched the shard's undecided transfers.** Each answer to a feed has such a proof, and its reader is charged for the time. With 30,000
waiting transfers of one cooperative, a neighbour's proof took 316 µs in place of 0.8 µs. Now a block notes the holds once, in the books. That search is
about 1% of such a block, which took 33 ms. A snapshot has 1 or 17 more bytes for each cooperative. Test: the ledger's `dates::a_neighbours_waiting_transfers…`.

**A debit could be dated before the payroll's key.** A co-payer's shard held its money, its date stepped back by over 10 minutes, and then it applied home's commit.
A run with a `--key` reads entries by their dates, so an edit that left out the submitter missed that debit and paid its line again. Now the leaf of a count also says
after which entry such debits lie, and the latest time of their ids. A run whose key is no later than that reads every entry from there on.
Tests: `payroll::tests::outages::nor_is_it_if_its_debit_is_dated…` and the ledger's `dates::a_debit_that_is_dated_before…`.

The leaf has 1 or 17 more bytes. It keeps only the first such place, so after a second step of that kind, runs with earlier keys read from the first.
If those entries have been pruned, they exit 3.
