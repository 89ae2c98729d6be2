# W83: a machine with one key of two paid a payroll again

**Status.** Fixed.

**Found by** an independent test, by a language model, of [the payrolls' redesign](../decisions/a-payroll-is-known-by-its-name.md).

**How it showed.** A payroll had payers at cooperatives 1 and 3. The clerk at 3, with only that key, moved every line to 3, and was told to add `--correction`. That paid 1's line again, with exit 0.
And after a bureau with both keys had rightly moved and finished a payroll, the same command paid again at 3, and the original with `--retry-declined` paid again at 1.

**The cause.** Such a run sees that the name is used, and nothing tells it that it sees only a part. [N8](n8-payers-that-move.md) argued that nothing could. That holds only if no run has had both keys.

**The fix.** Before a name pays through a second cooperative, each gets a note of the others, of the kind that declines have. A run reads those after each claim, and is refused if it lacks a key.

**What failed.** At first a run sent nothing until its notes were kept. The random tests then could not finish 19 payrolls: half of their ledgers have room for only two ids that are dated ahead.
A real cooperative has room for 16,384 in 30 days, but wages cannot wait for that. So if a shard has a pulse and takes no note within the timeout, the run warns and pays.
An id in the claim's minute needs no such room. It was not built, since the original's machine does not know the minute of a later correction.

**What is left.** That case, and payrolls that only 0.1.0 or 0.2.0 has run, which left no such note.

**The test.** `a_payroll_that_two_cooperatives_have_paid_goes_on_only_with_the_keys_of_both`.

**The cost.** After each claim, one lookup for each paying cooperative and each 30 days since 2026 or the key, all at once. A payroll with lines of several cooperatives makes one more withdrawal at each,
and from then on needs all their keys. So does another employer's of that name there. Older commands never look at these ids.

An independent test, by a language model, then tried a joint payroll of one transfer, `--as`, and a move to a third cooperative. Each was refused if the run could see a paid line.
One that could see none paid again, which is N8.
