# A payroll is known by what its payer calls it

**Topic.** Commands and operations.

**Decision.** A payroll needs `--name` or `--key`. Within that occasion a payment is its payee, amount and reference, and pays once. Another file under a used name
needs `--correction`. Nothing is inferred from a file's name, from its likeness to another payroll, or from how many days have passed.

**Status.** Superseded by [payrolls on once-keys](payrolls-on-once-keys.md). Until then it was in force. It replaces the rules of [W4](../bugs/w4-copies.md) and [W28](../bugs/w28-corrected-payrolls.md). Ids, claims and records keep their bytes.

## The problem

"The same payroll" had seven definitions: the name's hash, two digests, the payer's folder, a shared credit, a similar debit, and a dropped decline within 20 days. An independent test, by a language model,
found an edit between every two of them: [W38](../bugs/w38-copies.md), [W39](../bugs/w39-paid-short.md) and [W40](../bugs/w40-new-id-lifts-a-decline.md). Next week's file with a newcomer and this week's with a forgotten
person are the same bytes, so no further rule could have been right.

## Options

These were weighed by argument. Only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| What is a line? | A required column of ids | No existing file has one, and what was paid before could not be matched. |
| | Its end-to-end id | Books make new ones at each export, which was W40. |
| | Its payee alone | Wages and overtime are two lines. |
| | **Payee, amount and reference, with repeats counted** | A changed amount is another payment. So a file that lacks a paid one is refused. |
| A copy under a new name | Refuse it by likeness | A name already overrode that check, and every payroll now has one. It was deleted, with its second claim. |
| Two employers, one name | Refuse the second | Simplest. But two who both paid `wages.csv` with 0.2.0 could never finish. |
| | **Ignore a transfer that has none of the file's payers or payees** | A second payment needs a common payee, so this cannot pay twice. |
| Where to look | The payers' cooperatives | A moved payer paid again. |
| | Others only with `--correction` | The clerk who forgets the flag is the one to protect. |
| | **Every cooperative whose key is at hand** | The claims' proof needs only one cooperative that two runs have in common. [What is left](../bugs/n8-payers-that-move.md). |
| Is it the same file? | This machine's record | It misses another machine. |
| | **The claim of a minute in which the name paid or was declined** | It has the plan's digest, also if 0.1.0 made it. One that cannot be found refuses. |

`--correction` is refused under a name that has not been used. That catches a misspelt name and a missing key, and keeps a script from always giving the flag.

## Two things that nearly went wrong

- **Equal payments with different payers.** If each debit took the first free line as it was read, two runs that read two cooperatives' feeds in different orders could go on with different lines, and both would pay.
  So debits that are not in their old place are matched anew all together, identical lines first. Seen by argument, before it was built.
- **Whose claim to ask for.** The first version asked only at the submitter. A random test then refused an unchanged file. The likely cause was a co-payer's feed that showed the debit while a liar showed an old block of home, and asking at every payer's cooperative ended it.

## Tests

The random tests of `payroll/tests/random.rs` passed 5,000 seeds each. Their copies now share a name, and their machines have every key where two employers share one. A new one gives each file other payers.
`a_payroll_has_the_ids_and_the_plan_that_it_always_had` pins the ids, and `format_1::` finishes 0.1.0's payrolls under their files' names.
The new end-to-end tests fail with 0.2.0's command. The outside check's `payrolls` and `payroll-doubt` held, with 643 runs of 206 versions.
By hand, 0.2.0's command paid in both modes under a file's name, `--name` and `--key`, had a line declined, and ran 3,000 lines at the same time as the new one. Nothing was paid again, with or without the record.

## What it costs

- A command without a name exits 2, and so does a sorted file without `--correction`.
- A folder with many keys reads each of those feeds, and makes a claim a minute at each. It pays nothing while one of their shards is halted. `--as` gives that up.
- Two employers with a payee in common need a name each.

One run each, on two shards and four busy cores. The new command was a test build.

| Keys in the folder | 2 lines, 0.2.0 | Now | 3,000 lines, 0.2.0 | Now |
|---|---|---|---|---|
| 40 | 1.8 s | 1.7 s | 3.5 s | 3.0 s |
| 400 | 1.4 s | 3.1 s | 2.5 s | 2.3 s |
| 5,000 | 1.2 s | 8.4 s | 6.6 s | 31.9 s |

A correction at first looked for declines at every one of those cooperatives too. That took 6.8 s with 400 keys, and timed out with 5,000. It now looks only at its payers', since no other decline could stand against it.

## The independent test

An independent test, by a language model, ran weekly and monthly payrolls on two machines, with short funds, corrections, a Ctrl-C, a kill and payers of two cooperatives, and kept its own books.
They were right wherever one employer had the name and every machine had every key. It then read the code, and broke the two rules that say what a run need not see:
[W81 and W82](../bugs/w81-not-anothers.md) and [W83](../bugs/w83-one-key-of-two.md). So "this cannot pay twice", above, was a wrong guess: a person can change accounts.
