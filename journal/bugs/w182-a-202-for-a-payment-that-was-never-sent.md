# W182: a 202 came for a payment that was never sent

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** In a successor's first minute, a new undated key got a 202 `pending` at once, and was never sent. A cooperative's 65th gateway held each payment for its whole wait, answered 202, and said that the shard decided nothing.

**Cause.** A 202 was the answer to whatever had no decision. An attempt that was older than the network had ended without one. A gateway that every replica turned away took that for an outage.

**Fix.** An attempt that has ended with no decision is a 503. So is an undated key before `opened_ms`, and `/readyz` fails until then. Both name the time. So is a repeat whose holder is decided, but whose receipt is on a former shard that is silent.
A passing abort needs no receipt at all: its record has moved with the cooperative, so the next attempt is made from that.

A replica with no seat proves its key and then hangs up, which one that is down cannot do. The links note such *rebuffs*. When a quorum has kept that up for 2 s, the gateway logs it, is not ready, and refuses new requests with a 503 that names the limit.
A reason on the wire would have been plainer, but running replicas send none. So the message also names the other cause, a key that has been replaced.

**Cost.** One lock for each new request. After a move, a repeat of an undated key reads its record once more.

**What is left.** A request that such a gateway takes in its first 2 s still gets a 202, and is sent when a seat is free. A dated key from before `opened_ms` is still a 202 `unknown`, which promises nothing: the earlier network may have paid it.

A gateway of several cooperatives stays ready for one whose key has been replaced, and answers 202 until it has the new key. In one run, all 18 such payments were pursued once it had, also across a kill. The 5 that were sent last committed.
The others ended `expired`, or `retryable` if their keys were undated, and a repeat paid each of those undated keys once.

**Test.** `clients/python/tests/test_pending.py`. All three failed before the fix.
