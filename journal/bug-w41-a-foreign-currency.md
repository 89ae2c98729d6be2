# W41: amounts in a foreign currency were paid one for one

**Found** by an independent test, by a language model.

**How it showed.** On a network of euros, `9000.00 HUF` paid 9000.00, with exit 0. So did `£1250.00`, `USD` under `currency`, and a marked amount below an unmarked one.

**Cause.** The reader took off any currency that it knew, and compared the lines only with each other. It skipped unmarked amounts, and never saw the manifest.

**Fix.** The reader is given the network's currency, for payrolls and for opening balances. One check serves a mark beside an amount and a column of currencies: it must be able to mean that currency.
So each sign now lists the codes that it can stand for, and `$` passes on a network of Canadian dollars. Until a network names its currency, all amounts must be marked alike, or all unmarked.

**Tests.** `only_the_networks_currency_is_read` and `without_a_named_currency_all_amounts_are_marked_alike` failed before.

**Cost.** A column of currencies that says `Euro` or `978` is refused, with the way on. Opening balances that match a manifest's digest are still taken, whatever their marks.

**What no reader can tell.** A network that has named no currency takes a file that is wholly in any one. Nor does `$` say whose dollar it is.

**What is left.** A currency under a name that the reader does not know, such as `Währung` or `Curr.`, or in a title, is still passed over. An unknown column gets only the usual warning.
