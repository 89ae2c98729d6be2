# W60: a POST ignored `Tallyport-Seen`

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** A caller repeated a committed transfer at a second gateway, with `wait=0` and that header. It was told `pending` 20 times of 20.

**Cause.** Only a lookup by id asked the ledger before saying `pending`. Reservations, returns and account changes dropped the header, and an alias was resolved before it was applied.

**Fix.** That question is asked in the one function that shows any request, as of the height that the caller gives.

**What the first fix broke.** It gave a `POST` the lookup's 3 s. The Python client allows 2 s beyond its `wait`, so on a stalled shard it never got its 202, and a test of its own failed. A `POST` now tries for 1 s, or for 3 s if the entries show that its key has paid.

**Test.** `a_repeat_that_has_seen_the_commit_is_not_called_pending_by_another_gateway`.

**Cost.** With the header and a `wait` under 1 s, a 202 takes one more round trip, or 1 s in all during an outage.
