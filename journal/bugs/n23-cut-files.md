# N23: a file that is cut at the end of a line pays short

**Status.** Fixed by [payrolls on once-keys](../decisions/payrolls-on-once-keys.md). Every payroll needs `--expect-total`.

**Shown by** an independent test, by a language model: three of five lines were paid, with exit 0.

**Why no program can tell.** The first three lines of a payroll of five are, byte for byte, a whole payroll of three. Whatever pays the one pays the other, unless it is told more.

| Way to be told | Verdict |
|---|---|
| Require a total of every file | It breaks every caller that already gives a name. A script would add up the same file to get it. |
| Require a last row | Spreadsheets write none. |
| **Require one of a pipe** | There a cut is an ordinary event, and leaves no file for anyone to look at. |

Nothing is lost: the answer has the count and the total, and the whole file then pays the rest as a `--correction`.

**The tests.** `corrections::a_payroll_needs_its_occasion_and_a_pipe…` passes. `corrections::a_file_that_was_cut…` fails, as expected.
