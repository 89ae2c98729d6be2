# L71. A successor network dropped a cooperative's debt and caps

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** The last cooperative paid 20,000.00 to another, closed its accounts, and had yet to settle. The operator removed the closed accounts from `closing.csv`, as the manual says.
The successor then had one cooperative fewer, and its positions summed to -20,000.00. Nothing warned.

**Cause.** A plan counts its cooperatives by the last account in the file. It compared that count with the tables in `once-keys.txt`, but not with the positions, and the ledger passes over a position that has no cooperative.

**Fix.** A plan refuses any cooperative in `once-keys.txt` that it would not have, and names the `--cooperatives` to give. The help of `--without-once-keys` now says that it also leaves out positions and caps.

The check is in the plan and not in the ledger, because a network that was already opened in this way must still start. Raising the count unasked was rejected, since each cooperative needs a party that makes its key.

**Cost.** None.

**Test.** `a_plan_that_would_drop_a_debtors_position_is_refused` failed without the fix.
