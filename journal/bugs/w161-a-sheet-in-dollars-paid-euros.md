# W161. A payroll paid dollars, pounds or a deduction as wages in euros

**Status.** Fixed.

**Found** by an independent test, by a language model, with thirteen sheets.

**How it showed.** Each was paid with exit 0. They had `USD` or `Debit` in a column beside addresses of two lines, `£` in a file saved as Windows-1252, `$30.00` as the total, a title of two lines, or a column of `Salary` and `Debit`.

**Cause.** [W41's fixes](w41-a-foreign-currency.md) had grown into five guesses, each for one place: by a column's name, by a majority of its cells, by short marks, by a title's words, and by bytes that were no text.
They split the text in two different ways, and none looked at a heading or a row of totals. The list of codes was our own, and lacked `VED` and `HRK`.

**Fix.** [One rule judges every cell that is not read](../decisions/every-unread-cell.md), in the one pass that splits the rows.

**Cost.** A few innocent sheets now need `--ignore-column`, such as one with `CAD technician` in a further column. A title with the network's own sign must be saved as UTF-8.

**Tests.** `any_unread_cell_that_names_another_currency_refuses_the_file`, `one_cell_that_may_mark_a_debit_or_a_currency_refuses_the_file_until_its_column_is_named` and `what_cannot_be_decoded_refuses_the_file_if_it_could_be_a_sign` fail without the fix.
`titles_names_addresses_and_the_networks_own_currency_need_no_flag` guards the other side.
