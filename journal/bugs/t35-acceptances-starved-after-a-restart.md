# T35: acceptances starved after a restart

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** A payee with 30,000 open reservations restarted its gateway, and accepted 300 a second. About 5,300 of 6,000 got a 503.

**Cause.** Each call fetched thousands of notices for itself, through four shared reads, and lost them at its timeout.

**Fix.** In the [one search](../decisions/one-search.md), what any call reads serves all. None of the 6,000 now fails, and the longest takes 0.6 s.

**Test.** `a_crowd_at_a_new_reader_shares_what_it_reads`.

**Cost.** [That of the search](../decisions/one-search.md#what-it-costs).
