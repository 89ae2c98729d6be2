# W212. A lookup of a pruned transfer was a 503 for ever

**Status.** Fixed.

**Found by** an independent test, by a language model, as a lead.

**How it showed.** After a prune, `GET /v1/transfers/ID` and `GET /v1/transfers?key=` with a dated key told the caller to repeat. A `POST` of the same key said `unknown`, and so did a lookup of an undated key.
A gateway that still had the outcome in memory gave it, which hid the bug from our first script.

**Cause.** The lookup had no case for the replicas' "too old", so it fell to the answer for any other failure.

**Fix.** It answers 200 with the status `unknown`. So does a lookup of an id from before the network's opening.

**What is left.** A pruned receipt, alias or reservation is still a 503, whose detail gives the cause. Those answers have no status `unknown`, and a 404 or a 410 would pass for "never paid".

**Cost.** None.

**Test.** `a_lookup_of_a_pruned_transfer_says_unknown`.
