# W41: amounts in a foreign currency were paid one for one

**Status.** Fixed.

**Found** by an independent test, by a language model.

**How it showed.** On a network of euros, `9000.00 HUF` paid 9000.00, with exit 0. So did `£1250.00`, `USD` under `currency`, and a marked amount below an unmarked one.

**Cause.** The reader took off any currency that it knew, and compared the lines only with each other. It skipped unmarked amounts, and never saw the manifest.

**Fix.** The reader is given the network's currency, for payrolls and for opening balances. One check serves a mark beside an amount and a column of currencies: it must be able to mean that currency.
So each sign now lists the codes that it can stand for, and `$` passes on a network of Canadian dollars. Until a network names its currency, all amounts must be marked alike, or all unmarked.

**Tests.** `only_the_networks_currency_is_read` and `without_a_named_currency_all_amounts_are_marked_alike` failed before.

**Cost.** A column of currencies that says `Euro` or `978` is refused, with the way on. Opening balances that match a manifest's digest are still taken, whatever their marks.

**What no reader can tell.** A network that has named no currency takes a file that is wholly in any one. Nor does `$` say whose dollar it is.

**What the first fix missed.** A currency under a name that the reader did not know, such as `Währung`, or in a title, was passed over. So were `CdtDbtInd` and `IsPaid`.
A list of names in more languages would never be whole, so a further column now gets its role from its cells: only currencies, or only debits and credits. A name may also begin with `is`.
`a_currency_or_a_direction_counts_under_any_name_and_in_a_title` has the cases. A column whose cells are all codes by chance, such as one payee called `BOB`, now refuses the file.

**What is left.** A currency that is spelt out, or a status in another language, gets only the warning that names each column which is not read.
