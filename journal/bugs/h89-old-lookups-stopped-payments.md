# H89. Lookups of old transfers stopped their cooperative's payments

**Status.** Fixed.

**Found by** a stress test of 76339acc, by a language model. With 10.4 million transfers of history and 256 lookups at once from a read token, 24,000 of 24,000 payments stayed pending for 60 s. Balances were still refused 130 s after the last lookup.

**Cause.** A lookup proved a whole segment, in about 100 ms. A replica charged that to the cooperative's one account, which then rested with its transfers in the queue. The client asked two more replicas each second, even after its caller had left, and nothing had a deadline.

**Fix.** [Readers never hurt payers](../decisions/readers-never-hurt-payers.md) has the design and the figures.

**Tests.** `a_cooperatives_lookups_of_old_ids_do_not_hold_its_payments_back`, `nor_do_its_reads_of_balances`, `a_lookup_that_nobody_awaits_is_not_asked_again` and `a_lookup_proves_only_the_block_that_has_its_id_but_all_before_it_calls_an_id_absent`.
