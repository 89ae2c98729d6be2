# W3: a file that was edited while a run was in doubt paid a payee twice

**Status.** Fixed.

**How it showed.** A run's lines were sent and undecided. A line was added at the top, and the file was run on another machine. The first run won
ids 0 and 1, and the second won id 2, which was now the old second line.

**The cause.** The ledger decided each line, and nothing about the payroll as a whole. Only a line that had paid showed an edit.

**The fix.** Before it sends any line, a run claims its name for the digest of its whole plan, for each minute
that is still open, at every payer's cooperative. A claim is a withdrawal, so home decides it once and it leaves no entry. A run that loses waits until that minute is
[over](w1-payroll-after-an-outage.md), and then the entries show what the other paid. Any debit of the name leads to the claim of its minute, so a
name that has paid stands for that plan for good.

| Option, none of which was built | Why not |
|---|---|
| One claim for all time | An id has a date, and home will not decide one that it could have forgotten. A name has no date. |
| A table of names in the ledger | It grows for ever. |
| A claim that moves money, and so is in the feed | Statements would have entries that nobody asked for. |

**The tests.** `reruns::a_line_that_is_added…`, and `payroll::tests::outages::a_name_that_has_paid…`. The random test, `payroll::tests::random`, runs the real
payroll code against real ledgers, with files that are edited, sorted and copied. About 35 of its 1,000 seeds fail if a lost claim is ignored.
At `2a27bc5` it passed 5,000 new seeds, `PAYROLL_SEEDS=730000..735000`, in 55 s.

**The cost.** One more round trip and two more writes of the record for each minute of a run, and one or two `expired` aborts at each payer's cooperative.
A file that paid nothing and is then edited, or run in the other mode, waits until the minute is over, which may be longer than `--timeout`. That does not apply
if both are one transfer with the same submitter. A halted shard of one payer now holds up the lines of the others.

## What the first fix missed

**A run reported a decline while another machine's try could still pay.** A payroll was declined, and later run on a machine without its record, which tries again
unasked. That run was killed with its request held at a halted shard, or kept back by a liar. The first machine then found nothing in the entries and exited 1, and the request paid.

Now a run ends by *fencing* each transfer that it saw aborted. It follows the chain and withdraws the first unused link, under the same claims as an attempt.
A later try steps over a withdrawn link to the next of the same minute. A look at the holds, after a pulse, was rejected without a trial: it cannot see a request that is kept back.

**The tests.** Three in `payroll::tests::declines` fail without the fence. The random test now also checks that no decline hides an earlier request. Without the fence
3 of 6,000 seeds fail that, and with it none, also with waves of two transfers.

**The cost.** A run that exits 1 takes one more round trip for each wave that has an abort, and one more for each earlier fence of that minute. It makes one more `expired` abort for each aborted line.
To report an old decline now needs every payer's shard to be deciding, and claims the name for that minute.

**What the fence missed.** When it found that another machine's try had paid, the run fetched that receipt only once. A step back of the date cut that short, and left the run with
no outcome and no reason to stop, which its report takes for impossible. The run now asks until it has the receipt or its patience ends. The test is `declines::a_try_that_the_fence_finds_paid…`.
