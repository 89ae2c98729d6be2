# One reader takes files as spreadsheets save them, and refuses what has two readings (W25, W26, U1)

**Topic.** Commands and operations.

**Decision.** Payrolls, openings and lists of machines go through [one reader](../../crates/cli/src/spreadsheet/mod.rs). The way a file was saved
makes no difference. Whatever could mean two things refuses the whole file, with every bad line. The unit comes from a flag, and never from the values.

**Status.** In force. It fixes W25, W26 and U1, and replaces the reader of [L6](../bugs/l6-unclosed-quote.md). [docs/spreadsheets.md](../../docs/spreadsheets.md) has the rules.

**Key numbers.** Of the ordinary variants of three sample files, 26 were refused and 3 misread. Now 3 are refused, each for a last line with no end, and none is misread.

## The problem

- **W25.** Under `from,to,amount,reference`, the line `1:7,2:9,1,250` paid 0.01 with the reference "250", and exited 0.
- **W26.** A file that lost its last three bytes paid 9.80 for 980.50. With the columns in another order it paid 2:34 for 2:345.
- **U1.** Semicolons, tabs, `From,To,Amount`, rows of `,,` and UTF-16 were refused, most with the `csv` crate's words.

## Variants

A script saved each sample again in many ways, one change at a time. Some changes alter the content on purpose, such as `NaN` for an amount, so no reader can pass all.

| File | Variants | Same result: before, after | Ordinary but refused: before, after | Misread: before, after |
|---|---|---|---|---|
| Payroll | 61 | 30, 41 | 8, 1 | 0, 0 |
| Payroll, `--units major` | 61 | no such flag, 45 | 1 after | 0 after |
| Opening | 43 | 15, 25 | 8, 1 | 0, 0 |
| Opening, `--units major` | 43 | no such flag, 28 | 1 after | 0 after |
| Machines | 61 | 15, 35 | 10, 1 | 3, 0 |

The three misread lists spelt one site in another case, with a full stop, or in full-width letters, and so gained a site. Placement now folds those names.
The rest are content changed on purpose, or are refused with their line and cause: a total row, a row of units, a code fence, `125,000`, `125000.0` in minor units, full-width digits.

## Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| The separator | The one with which some line names all the required columns | Counting separators: a title, or decimal commas, mislead it |
| Splitting cells | Our own 50 lines, tested against the `csv` crate's writer | The crate's reader does not say which cells had quotes, and swallows rows after an open one. The old code already ran a second parser ahead of it |
| Where it lives | The command. A folder keeps its opening in one plain form, which the protocol crate reads with no library | In the protocol crate: a replica would need `--units` at every start, and an old folder without a last newline would not load |
| `1,250` as two cells | Refused if the two join into a number, until the total matches or a cell is quoted | A warning: the money has gone by then. Refusing every number as a reference: invoice numbers are common |
| The unit of `--expect-total` | Always as people type money | The file's unit: a file in the wrong unit would then match its total |
| A last line with no end | The total settles it, unless the file stops in an account or before a column that matters | The total always: `5000,1:8,2:34` has the same total as `5000,1:8,2:345`. The newline always: some programs never write one |
| A file that stops in a reference | With the total, accepted unless another line's reference begins with it. A warning shows it | Always refused: the money and the payee are certain, and the usual payroll ends in a reference |
| A total row that matches | Refused | Dropping it: it could be a payment that lost its accounts |
| Further columns | Ignored with a warning, but for a status, held money, a second amount, and a currency or direction that varies | Ignored in silence: a misspelt `reference` would vanish, and a frozen account would open unfrozen |

## Wrong guesses

- **That an exponent is always ambiguous.** `1.25E+11` may be rounded, but `1.25000E+05` shows every digit down to the unit. Only the first is refused.
- **That `01:07` is harmless**, since it reads as 1:7. A spreadsheet carries minutes into hours, so `02:10` may have been `1:70`.
- **That a cell with a line break is safe if no later line looks like a row.** A property test broke that at its 40th case: the hidden row had a stray quote
  itself, and so did not parse. It also missed a row hidden on the cell's *first* line. Now such a cell may not have both a separator and an account in it.
- **That quotes after a blank can always be dropped.** 02298fda kept them in a reference, and a reference is part of a payroll's digest. They stay, unless they hold a separator, which it refused.
- **That ignored columns cost nothing.** A heading of 16,000 names above 50,000 short rows took 2.9 s. With only the columns that matter kept, it takes 0.2 s.

## Old payrolls and folders

02298fda paid the 33 files that it accepted, of the variants and one with odd quotes and signs. The new binary then ran each again on the same network, without the record.
32 gave the same line numbers and ids, and no balance moved. The one with no last newline was refused, which is W26's fix.
That network had opened from a file with its columns reversed, quotes, padded accounts and no last newline, and its replicas started.

## Cost

One run each, on four cores of a busy machine. The new binary is a test build and the old one a release build, so the comparison is rough.

| Command | Small | Large |
|---|---|---|
| `transfer --csv --line-by-line --dry-run` | 500 lines, under 0.01 s | 50,000 lines, 0.23 s |
| `deploy plan --opening-csv` | 200,000 accounts, 0.20 s (was 0.05 s) | 20 million, 16 s and 1.3 GB (was 8.8 s and 1.5 GB) |

## What nothing can show

A file cut at the end of a line, without `--expect-total`. A cut inside a last reference that is like no other. An account saved as `2:10` for `1:70`, if no other has a leading zero.
Whole wages in major units, without the flag or a total.

## Tests

`spreadsheets::` end to end, and `spreadsheet::tests` in the command's library, which cuts three files at every byte.

## An independent review

A language model that had not written the reader had LibreOffice 7.4 save one payroll in 72 ways: the number and currency formats of 34 locales, and four other encodings or dialects.
47 were read, and now 66 are. Of the rest, four name currencies that the euro replaced, and two were rounded to `1.251`. Excel's accounting formats were typed by hand.

| Found | Now |
|---|---|
| **Misread.** `5 K€` and `5 MIO` paid 5.00, since any three capitals, or any before a sign, counted as a currency | Only a listed code or sign is taken off |
| **Misread.** An unquoted `12,50 kr` paid 12.00, with the reference "50 kr" | Ambiguous, like `12,50 €` |
| **Misread.** A `Dr/Cr` column that marks only the debts counted them as credits. `Cr/Dr` and `Canceled` were ignored | A blank is a value, and those names are known |
| **Bad advice.** A total row's `125000`, given as `--expect-total`, was answered with `--units major`, which would pay a hundredfold | The message gives the flags for both readings, the smaller first |
| **Refused.** `zł`, `kr`, `Kč`, `R` and others, an accountant's `$-`, and `0,00 €` under `held` | Read |
| **Refused.** A Windows encoding, for one accent in a title or an ignored name | Refused only for a cell that matters, with every such line. Decoding is still one call, and guesses nothing |
| Accounts listed twice were reported in the accounts' order, so their lines formed no ranges | In the lines' order |
| **Cost.** 16,000 columns named `currency` took 9.3 s for 224 kB, and a quarter of that file 0.5 s | At most 64 columns are checked |

**What held.** New samples of all three kinds, in 161 variants: none was misread, and the only ordinary one refused had no last line end. Four times the file took three to
four times as long, with every account twice, every other line bad, open quotes, line breaks, or cells of megabytes.
Two million accounts took 1.4 to 1.8 s in a test build, and 0.6 to 1.0 s in 02298fda's release build, in three alternating runs on a busy machine.

**Left.** A host with capitals is refused, with its line. A bare `-` may be zero or missing, and is refused.
