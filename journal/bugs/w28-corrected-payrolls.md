# W28 and U2. The advice for a corrected payroll paid its good lines again

**Finding.** A name stood for one plan for good. After one bad line the corrected file was refused, with the advice to give it a new name, which paid everyone again.
A corrected copy was paid unasked. The same rule made two employers' `wages.csv` clash. Now a debit is matched to a line by what it paid.

**Status.** Fixed. Its rules about copies and 20 days have been [replaced](../decisions/a-payroll-is-known-by-its-name.md).

**Key numbers.** One run each, in a debug build on 4 busy cores. 10,000 lines of one amount took 4.0 s to pay, and 2.6 s and 2.9 s to recognize when reversed and shuffled.
500 took 1.6 s, and 0.9 s.

## Which lines are paid

The first design kept each paid line at its old number, and gave the other lines the free numbers. That needs the numbering in the claim and in the record, and a restart when
it changes under a run. It was not needed. Claims already keep two plans out of one minute, and an id has its minute, so two plans can use one number for different lines.
The numbers stay the places in the file, as they always were, and the rule that a name stands for its plan for good was deleted.

A debit does not name its payee.

| How to find its line | Result |
|---|---|
| Hash every line of that payer, amount and reference | Quadratic. With a bound of 8 million hashes, 10,000 reversed lines were refused after 3.7 s, with a false reason. |
| **Try its own number, and otherwise look the request up** | Linear, and less code. |

A file that lacks a paid payment is refused. It may have changed that line's amount, and paying the new line would pay that person twice.

The price: last month's file with one new line, under last month's `--name`, pays only that line. The answer's first line says so, with the date.

## A corrected copy, or next month's payroll

Both share most lines with the last payroll, and nothing in the files tells them apart.

| Rule | Verdict |
|---|---|
| Refuse any shared line, for ever | Every monthly payroll would need a `--name`, and clerks would learn to give one without thinking. |
| Similar file names | The ledger has only a hash of the name, and `july-fixed.csv` is as likely as `july (1).csv`. |
| Pay only the lines that are not shared | A weekly payroll would silently pay almost nobody. |
| **Refuse a shared line that was paid in the last 20 days** | Monthly payrolls pass. A weekly one needs a `--name`, as an unchanged one already did. |

## Two employers

Scoping the ids by payer would have changed the ids of payrolls that were begun. Instead a debit of an account that pays nothing in the file is ignored, and a chain steps over
another employer's commit. If that debit paid any payee of the file the same, the file is refused, since only its payer was edited. At first only the line in that debit's place was compared.
That paid a sorted file with a new payer again, which `02298fda` had refused. So each of the other employer's transfers now takes a lookup. Two employers who pay line by line under one name still
take turns by the minute.

## Independent review

A language model that had not written the fix followed each message's advice, and counted the money.

**The advice paid twice.** `july.csv` paid one line and had one declined, and `rest.csv` paid the correction. The whole corrected file was then refused as a copy, with the
advice to add `--name rest.csv`. That paid the first line again. The corrected `july.csv` would likewise pay the correction again. Now a file that several payrolls have paid is sent to none of them.

**A newcomer left everyone else unpaid.** Next month's `wages.csv` with one more line paid that line, said "3 of 3 lines committed", and exited 0. Release 0.1.0 had refused it.

| Rule for a changed file that has no `--name` | Verdict |
|---|---|
| Always ask for the name | The advice after a decline would lead to a refusal. |
| Ask once 20 days have passed | It misses a weekly payroll. |
| Compare with this machine's record | It misses another machine. The claim of the minute that last paid has the plan's digest, and takes one lookup. |
| **Ask, unless it has dropped a line that was declined in the last 20 days** | Left over is next week's file that corrects last week's decline, which is the same bytes as the correction. |

The random tests now add the name when they are told to. Without that, 84 of 1,000 seeds ended with a whole file that was refused after its draft had paid.

A second review tried what the first had only read.

- **A changed payer** paid a line again when the line had moved, and when the new payer was of another cooperative, whose entries cannot show the first payment. The advice is always to keep the paid lines, so this is left, and the guide warns of it.
- **One name for two weeks** began "This run paid 1 transfer", and listed every line as `committed`. The advice for a pipe, to give the same name whenever it is run again, could lead there. It now asks for a name for each occasion, and the answer begins with what was not paid.
- **The random tests** took the advice to add the name even if it was given for no reason. They now fail unless an earlier run had another version of that file.

What held: the outside check's `payrolls` and `payroll-doubt` (514 runs of 246 versions), and the planted bug `payroll-ignores-ledger`, which its test still catches.
