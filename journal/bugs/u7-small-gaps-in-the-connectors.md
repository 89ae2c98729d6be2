# U7: small gaps in the connectors

**Status.** Fixed.

**Found by** an independent test, by a language model.

## A `Retry-After` that is a date was ignored

A receiver answered 429 with a date 60 s ahead, and was called about 7 more times in 15 s. The gateway read only a number.

It now reads all three of HTTP's forms of date, with `httpdate`, which hyper had already brought. The pause counts from the answer's `Date` if it has one,
so a receiver's wrong clock does not change it. The test is `a_retry_after_is_seconds_or_a_date_by_the_receivers_clock`. It costs nothing.

## A camt.053 had no `Stmt/CreDtTm`

The schema allows that, but a library is reported to need it. It is now written.

## A return had the other party's family code

The payer's credit was `RCDT/RRTN`, because the family followed the entry's side. A return now keeps its payment's family, as it keeps its parties, so that credit is `ICDT/RRTN`.
We searched for ISO's own list, and did not find it. Of the public code that we found, most gives `ICDT/RRTN` to the credit by which an issued transfer comes back, and one sample gives it to a debit.

`test_a_payment_a_rejection_a_return_and_a_statement` shows both.

An independent test, by a language model, read the change and ran the first case again. It found nothing.
