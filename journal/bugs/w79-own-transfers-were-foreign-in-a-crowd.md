# W79: own transfers were called foreign in a crowd

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** 200 calls at once asked for own transfers by alias, 40 ms from the replicas. 167 got `foreign_request`.

**Cause.** Searches queued behind one lock, and their 2 s included that wait. A timeout gave the same empty list as a miss.

**Fix.** In the [one search](../decisions/one-search.md), calls share what they read, and one that is cut short gets a 503. All 200 are now found.

**Test.** `nothing_is_denied_with_clocks_25_s_apart_after_a_restart_or_while_the_shard_is_paused`, `a_shard_without_a_pulse_proves_no_absence`, and `a_busy_accounts_credit_takes_few_entries_and_a_crowd_of_searches_shares_them`.

**Cost.** [That of the search](../decisions/one-search.md#what-it-costs).
