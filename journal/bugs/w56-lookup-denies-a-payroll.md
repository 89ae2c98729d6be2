# W56: `lookup` told a payer who had paid "Aborted. Make a new one"

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** Accounts on two shards paid a payroll as one transfer. The second payer's cooperative looked up its id, and got exit 1 with a valid receipt of an abort.

**The cause.** That cooperative's permit is a withdrawal with the transfer's very id. The ledger requires that id, so it cannot change.

**The fix.** `Request::is_placeholder` knows such a withdrawal. `lookup` then shows the cooperative's entries of that id, and a gateway and the console answer 404.

**A payroll's key** had the same fault, by the code: no request had its id, so a `lookup` would in time say that it never applied, and a single transfer could use it. A payroll now uses its key up with a placeholder.
Home takes none for a key whose time it has already forgotten. Then only the machine that has the payroll's record knows the key, and elsewhere a lookup says what is true of a single request.

**The test.** `gateway::credits::no_lookup_of_a_paid_payrolls_id_or_key…`. It does not cover the console, or a forgotten key.

**The cost.** One more withdrawal for each paying cooperative of a payroll with a key.

An independent test, by a language model, looked a payroll's key up at both payers and at a third cooperative, and got exit 3 each time. The `lookup` of 0.2.0 takes the placeholder for the key's own abort, and exits 1.
