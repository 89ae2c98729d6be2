# W42: ambiguous lines were paid

**Status.** Fixed.

**Found** by an independent test, by a language model.

**How it showed.** An unquoted `2,000` before a `paid` column paid 2.00. `1250,5000` paid 1250.00. A line that was `cancelled` under `PaymentStatus` was paid, as were files with `NetAmount`, or with two currencies under `CurrencyCode`.

**Causes.** The check for a comma that splits an amount trusted a checked column to refuse the rest, but `000` passed there for "not paid". That check also had its own idea of an amount, which was narrower than the parser's. And a column's name was split into words only at non-letters.

**Fix.** The comma check asks the amount's own parser, and applies before a checked column to a cell that begins with `00`. Of a column's name only the letters count.

**Options that lost.** To apply the comma check before every column would doubt `125000,0` under `balance,held`, which is how an export writes most rows. To split names at capitals would miss `PAYMENTSTATUS`.

**Tests.** `a_comma_that_may_split_an_amount_is_doubted_before_any_column` and `a_columns_name_means_the_same_however_its_words_are_joined` failed before.

**Cost.** A further column whose name merely contains the letters of `amount` or `balance` must be renamed.

**An independent test,** by a language model, tried 33 payrolls, and 64 ways to save one file of balances. None of the 64 was misread. The payrolls showed [W80](w80-a-split-amount-with-more-decimals.md).
