# W165: an ISO 20022 payment that format 2 had made under a wrong date paid again

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** In format 2 a pacs.008 was paid while all clocks were two days fast. They were put right, and format 3 was switched on. A resend with the same `TxId` and `UETR`, and the present time, paid again.

**Cause.** Three dates stood in for "before". The register's pages are addressed by minute, and after a step back only one day ahead was read. The search of the debtor's debits dropped every id that was dated after the switch. And the register was dropped five days after the switch's date, so a switch under slow clocks ended it at once.

The new test showed more than the report. What had been rejected under the fast date paid, with or without a switch, and so did a payment with a true date after a switch under clocks 40 days slow.

**Fix.** `Statements::earlier_dates` gives the *peaks* of format 2: the dates from which the shard stepped back. The register reads the five days before each, and lasts until five days after the furthest. A debit is a candidate if its number is at most `Switch::earlier_entries`, or if format 2 had reached its id's time, and so could have held it at the switch.
[The decision](../decisions/the-peaks-of-format-2.md) has the options.

`lookup` had the same fault: after a switch under slow clocks it called a payroll's key too late. It now goes by the furthest date too.

Two neighbours were found by reading, and have no test of their own. A first page that was written under slow clocks made the register seem older than five days, which ended the search of debits. And that search kept its place after a step back, although it had passed over debits that were in the period again.

**Cost.** A shard that has never stepped back, and a cooperative that has never moved, pay nothing. Otherwise a gateway's first ISO message also asks a quorum for the jumps, reads one entry for each era, and makes up to 7,210 lookups for each peak that lies ahead.
For five days after a cooperative's first move, a gateway that starts needs the first shard once. A closed register is now read to its end once, where every payment used to look for further pages.

**What is left.** A rejection leaves no entry, and a replica of 0.2.0 notes no jump. So a rejection is missed if only such replicas saw the step back, it was dated over a day ahead, and no entry followed it under that date. A leap forward of five days in format 2 still frees its ids, since nothing tells it from an outage. [A leap after the switch](w232-a-leap-after-the-switch-freed-ids.md) no longer does.

**Test.** `clients/python/tests/test_iso20022_wrong_dates.py`. All four cases failed before the fix, as did `gateway::sought::a_switch_under_slow_clocks_does_not_make_a_payrolls_key_too_late`.

**What this fix missed.** The closing balances read the switch's date from the books, where the lint on `Switch::date_ms` does not reach. A successor network therefore [still paid again](w188-a-successor-paid-again-after-a-slow-switch.md).
