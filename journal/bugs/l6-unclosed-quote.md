# L6: a quote that was never closed dropped the rest of a CSV file

**Status.** Fixed.

**How it showed.** A payroll of four lines, whose second reference began with `"`, paid two of them and exited 0. A file of 1,000
opening balances with such a name in its first line opened a network of one account.

**Cause.** The `csv` crate takes everything up to the next quote, or to the end of the file, for one cell, and reports no error.

**Fix.** All three readers of files that people write (payrolls, opening balances and lists of machines) go through
`read_csv`, since [replaced](../decisions/files-that-people-bring.md). It goes over the whole file first, and refuses it with the line's number unless each
quoted cell ends, with its quote, on its own line. That also refuses two stray quotes that would swallow the lines between them, and `"1"00`.
An opening file may no longer have further columns, since a `status` of `frozen` was ignored in silence, nor a hexadecimal balance.

Looking only for a line break in a cell would not have been enough: cells are trimmed, and the last line may have no end.

**Tests.** `bad_input::a_file_with_a_quote_that_is_never_closed_is_refused_with_its_line`, and in the protocol's `text::`,
`a_quoted_cell_ends_with_a_quote_on_its_own_line` and `a_file_that_is_read_has_a_record_for_each_line`.

**Cost.** A reference in a payroll cannot have a line break. A column of names must be taken out of an opening file.
A file that was cut short at the end of a line, or within a number, is still well formed, and nothing can tell.

**What the first fix missed.** `deploy plan` said nothing of what it had read, so a file that was cut short showed only once every party had made its keys.
It now prints the number of accounts and their total, which `deploying::imported_balances_reach_each_machine_unaltered` checks.
