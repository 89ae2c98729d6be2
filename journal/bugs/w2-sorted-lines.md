# W2: a payroll whose lines were sorted was paid again

**Status.** Fixed.

**How it showed.** A file with payers of two cooperatives was paid as one transfer, sorted, and run with the same key on another machine. Everyone was paid twice.

**The cause.** The first line's payer submitted the transfer, and a run read only what its own submitter had submitted.

**The fix.** A run reads the feed of every payer's cooperative, and counts each debit of the payroll's name, whoever submitted it. It also makes its
[claims](w3-edited-while-in-doubt.md) at every one of them. The legs of one transfer are now sorted, so a sorted file is the same plan and is reported as paid.

**The tests.** `reruns::a_payroll_whose_lines_were_sorted…`. If a run counts only the debits that their own cooperative submitted, about 30 of the random test's
1,000 seeds fail. No other attempt was made.

**The cost.** The submitter is now the lowest cooperative that pays, and a receipt no longer has the file's order. A run needs the shard of every payer.
A file that shares no paying cooperative with the first cannot be seen to be an edit, but then it has none of its lines either.
