# W80: `1,250.755` paid 1.00

**Status.** Fixed.

**Found** by an independent test, by a language model, of the fixes of [W41](w41-a-foreign-currency.md) and [W42](w42-ambiguous-lines.md).

**How it showed.** Before a further column, an unquoted `1,250.755`, `1,250.00 CR` or `1,250.-` paid 1.00. `HUF` under `CcyCode` or `PaymentCcy` was paid in euros.

**Causes.** A comma was doubted only if both cells together made a sound amount, so one that would have been refused in quotes was paid without them. And `ccy` had to be a column's whole name, unlike `currency`.

**Fix.** A comma before three digits and a point is doubted whatever follows. A name need only contain `ccy`.

**Tests.** The tests of W42 have these cases, and failed before.

**Cost.** None.
