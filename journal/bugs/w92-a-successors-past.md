# W92. A successor network gave final figures for times before its opening

**Status.** Fixed.

**Found by** an independent test, by a language model. An earlier one had seen it once. An account had 10000.00, paid 500.00, and moved to a new network. Asked about a time before the payment, that said "had 9500.00. This is final", and gave a final net of 0.00 for the payment's period. See [the script](../scripts/operator/successor-answers-for-the-past.sh).

**Cause.** Any date before the first entry stood for cursor 0. That is right only for generated balances, which have no past.

**Fix.** `Statements::period`, on which every balance at a date, list of accounts, position and camt.053 rests, refuses a period that ends before `opened_ms`. A successor also refuses one that is asked to begin before then, since its opening balance and its sums would be wrong. Books that were no network had no entries, so there such a period begins at the opening.

A 410 was the other choice. But its `resume_after` is a cursor, which would lead nowhere. So it is a 400, or exit code 2, that names the time.

**Test.** `openings::no_figure_is_given_for_a_time_before_the_opening`.

**Cost.** The day of a move takes two reports, one from each network.

An independent test, by a language model, asked a real successor for times before its opening on seven routes, and paid there by ISO 20022. Every balance and position was refused. But a plain statement and an export of such a day were empty, and were called complete.
They now pass the same check, and the test failed without it. That is where a caller gives its dates, and not in `Statements::page`, since a payroll rightly reads from before the opening.

A later independent test, by a language model, read the additions to this fix and ran its script again. It found no fault, and tried no new case.
