# W78: a stale read at a gateway of several cooperatives

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** It confirmed a payment between two of its cooperatives. 41 of 400 of the payee's next balances lacked it.

**Cause.** Each cooperative has its own client, with its own heights.

**Fix.** A read first catches up with the highest block that any of them has seen, as if its caller had sent that in `Tallyport-Seen`.

**Test.** `a_payee_reads_what_the_same_process_has_confirmed_to_its_payer`. It is a race, so it makes 120 payments.

**Cost.** One more round trip for a read, when a neighbour is ahead.
