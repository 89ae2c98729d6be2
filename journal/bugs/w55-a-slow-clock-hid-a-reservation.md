# W55: a slow clock hid a reservation

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** With the payee's shard 15 s behind, its notices listed a reservation, but reading or accepting it got a 404. The money stayed held.

**Cause.** The search read only the notices from 10 s before the id's time until 70 s after it, and 16,384 more. It took a miss for proof. The id is dated by the payer's clock, and the notice by the payee's shard. Aliases had a like window.

**Fix.** In the [one search](../decisions/one-search.md), a date decides only what is read first.

**Test.** `nothing_is_denied_with_clocks_25_s_apart_after_a_restart_or_while_the_shard_is_paused`.

**Cost.** [That of the search](../decisions/one-search.md#what-it-costs).
