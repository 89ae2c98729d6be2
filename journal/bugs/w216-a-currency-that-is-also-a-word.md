# W216. A sheet that said `Salary (KES)` was paid in euros

**Status.** Fixed.

**Found** by an independent test, by a language model, after [W161's fix](w161-a-sheet-in-dollars-paid-euros.md).

**How it showed.** A further column had `Salary (KES)` in its cells, and a network in euros took the sheet. Reading the code gave more: `Salary RON` or `Salary (KSh)` in every row, and the headings `salary_kes` and `Currency (RON)`.

**Cause.** [The one rule](../decisions/every-unread-cell.md) had three exceptions. A doubtful hint in a row counted only if it was the whole cell. Brackets made no hint sure, although `in` did. And the heading of a column with a role, such as `Currency`, was not judged. `KES` was also listed as an ordinary word.

**Fix.** A code in capitals or a currency's name is sure in brackets, and the name after `in` too. A short doubtful hint counts towards its column's majority wherever it stands in the cell. Every heading is judged, and `KES` is a plain code.

**Cost.** More innocent sheets need `--ignore-column`: one with a cell `Developer (PHP)`, or with addresses that mostly end in `Roma (RM)`.

**The second fix.** Another independent test, by a language model, had seven more sheets paid in euros, and five innocent ones that the first fix had begun to refuse.

| Sheet | Cause | Now |
|---|---|---|
| `Salary US Dollar`, `Salary Swiss Francs` | A name had to be a whole phrase | A name of several words is sure wherever it stands |
| `Salary (Usd)` | Only capitals or lower case were sure | A code that is no word is sure in brackets, however it is written |
| `SALARY RON` in every row, the heading `salary_ron` | They had no hint at all | A code that ends a phrase is a doubtful hint. If it is also a word, it must be in capitals or follow `_` |
| `Salary (KSh)` beside `Salary (EUR)` | The second cell voted as innocent text | In a column that surely names a currency, one doubtful other currency refuses, as `Dr` does beside `Credit` |
| `Soledad (Sol) Ruiz`, `ROBERT (BOB) SMITH` or `KES VAN DAM` under `Name` was refused | Sure hints skipped the exception for names | Among names, what is sure only by its brackets, and `KES` before further capitals, count towards the majority |

It costs a flag for a column with both `€20 bonus` and `PHP developer`, and another title for `WAGES FOR BOB`.
We did not count a code in capitals at the start of a phrase, as in `RON SALARY`, since that would refuse the title `ALL STAFF`.

**What the form cannot tell.** Each innocent text here has a twin of the same form that names a currency, so the reader treats both alike.

| Innocent | Twin | Both are |
|---|---|---|
| The heading `Hours (FT)` | `Wages (FT)`, in forints | Refused |
| The title `Acme(R)` | `Wages(R)`, in rand | Refused |
| The cell `aud@example.com` | `aud@1.62`, a rate | Refused |
| One cell `Roma (RM)` among other text | `Salary (RM)` | Taken, with the warning that names the column |
| The title `WAGES RON`, for Ron | `WAGES RON`, in lei | Refused |
| The cells `Ayn Rand` | `Salary Rand` | Taken, with the warning |
| One cell `Kim (Won)` under `Name` | `Savings (Won)` under `Account name` | Taken, with the warning |

A refusal pays nothing, and names the way on. Against the last two rows stands only `--expect-total`, in which the user must type the network's currency.

**Test.** `a_currency_that_is_also_a_word_refuses_the_file_among_other_words` fails without the fix. The second fix has `a_currency_refuses_the_file_after_other_words_and_beside_the_networks_own` and `one_name_that_is_like_a_currency_needs_no_flag_but_a_column_of_them_does`.
