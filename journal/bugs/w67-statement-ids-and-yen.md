# W67: a final camt.053 had a new id each time, and yen had decimals

**Status.** Fixed.

**Found by** an independent test, by a language model.

**The id.** An importer that knows a line by its statement's id booked one payment twice, from two downloads of one closed day. `Stmt/Id` was random.
For a closed period it is now a hash of the network, the account, the period, the balances and the entries' requests. So only a resume that undoes an entry changes it.

**Yen.** A network in JPY paid `100.50`, and its statements had `10000.00`. The adapter knew only hundredths. In the 17 currencies to which ISO 4217 gives no decimals,
it now rejects a fraction as `CH20`, and writes whole amounts without a point.

We did not make the ledger's unit a yen: every stored balance would then mean a hundred times as much. So a JSON call can still pay half a yen, and a statement shows that exactly, since rounding would be a wrong figure.
That still holds for a network with two decimals. A new one [has its currency's](w127-minor-units-were-hundredths.md).

**Tests.** `test_a_payment_a_rejection_a_return_and_a_statement`, and `yen_have_no_decimals_unless_the_ledger_has_them`. Neither fix has a cost.

An independent test, by a language model, read the change and ran the first case again. It found nothing.
