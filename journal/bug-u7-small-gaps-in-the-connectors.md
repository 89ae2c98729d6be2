# U7: small gaps in the connectors

**Found by** an independent test, by a language model.

## A `Retry-After` that is a date was ignored

A receiver answered 429 with a date 60 s ahead, and was called about 7 more times in 15 s. The gateway read only a number.

It now reads all three of HTTP's forms of date, with `httpdate`, which hyper had already brought. The pause counts from the answer's `Date` if it has one,
so a receiver's wrong clock does not change it. The test is `a_retry_after_is_seconds_or_a_date_by_the_receivers_clock`. It costs nothing.
