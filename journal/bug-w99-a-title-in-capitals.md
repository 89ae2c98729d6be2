# W99: a currency in a title in capitals, or beside one odd cell, was passed over

**Status.** Open in part.

**Found** by an independent test, by a language model.

**How it showed.** A network of euros paid payrolls under `PAYROLL IN HUF`, `CURRENCY: USD` and `Payroll [USD]`, with no warning. It paid a column `Währung` of `EUR`, `USD` and `n/a` with only the usual one.

**Cause.** [W41's fix](bug-w41-a-foreign-currency.md) took a code among capitals only in round brackets, split titles at few signs, and gave up on a column at its first other cell.

**Fix.** A code also counts after `IN` or `CURRENCY`, in square brackets, and beside a slash, a semicolon or any space. A column goes by most of its cells.

**Tests.** More cases in `a_currency_or_a_direction_counts_under_any_name_and_in_a_title`, and `one_odd_cell_hides_no_currency_or_direction`. The real command had paid such files.

**Left.** Under an unknown name, `huf`, `Ft`, `kr`, `C` and `D`, or a `Debit` among blanks get only the warning. A title's `usd`, `(Ft)` or `thousands` gets none.
`Payroll for ALL staff`, or a department `CAD`, refuses a sound file, and the message names that word.
