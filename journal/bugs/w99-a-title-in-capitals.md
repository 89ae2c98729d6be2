# W99: a currency in a title in capitals, or beside one odd cell, was passed over

**Status.** Fixed.

**Found** by an independent test, by a language model.

**How it showed.** A network of euros paid payrolls under `PAYROLL IN HUF`, `CURRENCY: USD` and `Payroll [USD]`, with no warning. It paid a column `Währung` of `EUR`, `USD` and `n/a` with only the usual one.

**Cause.** [W41's fix](w41-a-foreign-currency.md) took a code among capitals only in round brackets, split titles at few signs, and gave up on a column at its first other cell.

**Fix.** A code also counts after `IN` or `CURRENCY`, in square brackets, and beside a slash, a semicolon or any space. A column goes by most of its cells.

**Tests.** More cases in `a_currency_or_a_direction_counts_under_any_name_and_in_a_title`, and `one_odd_cell_hides_no_currency_or_direction`. The real command had paid such files.

**What that left.** Under an unknown name, `huf`, `Ft`, `kr`, `C` and `D`, or a `Debit` among blanks get only the warning. A title's `usd`, `(Ft)` or `thousands` gets none.
`Payroll for ALL staff`, or a department `CAD`, refuses a sound file, and the message names that word.

**How it ended.** No list of words can be complete, so the rule was turned round. A further column whose cells mostly have at most three letters refuses the file, unless `--ignore-column` names it.
Headings with `name` in them are exempt, since a short list of first names would otherwise be refused. In a title, a currency that looks like a word counts in brackets, or at the end after `in` or `currency`.
What no reader can see, such as `thousands`, is caught by `--expect-total`, which may name its currency. A payroll must give both.
The tests are `a_column_of_short_marks_is_passed_over_only_if_it_is_named`, `a_total_in_another_currency_is_refused` and `a_currency_that_looks_like_a_word_counts_in_a_title`.
