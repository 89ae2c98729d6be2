# H35: a hot account's credits could never be returned

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** An account got 2,500 credits a second, 40 or 50 ms from its gateway. Each return got a 503 after 8 s, and so did each repeat.

**Cause.** The search began 10 s before the id, which was 25,000 entries. Each page of 256 cost two round trips, and a repeat began again.

**Fix.** The [one search](../decisions/one-search.md) begins at the id's own date, and asks for no count or balance on its way. The return now takes 0.4 s in both of the tests that showed it.

**Test.** `a_busy_accounts_credit_takes_few_entries_and_a_crowd_of_searches_shares_them`, and `a_search_that_is_dropped_again_and_again_proves_an_absence_in_the_end`.

**Cost.** [That of the search](../decisions/one-search.md#what-it-costs).
