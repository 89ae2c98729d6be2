# T89: after a slow handover, transfers were aborted long before their 5 s

**Status.** Fixed.

**Found by** an independent test, by a language model, at `61b9ab97`.

**How it showed.** Sites were 200 ms apart, and the destination of a move was paused for 1.9 s. All 35 or 36 transfers that the gateway held then ended as `expired`, the youngest after 3.0 s. That spends a dated key.

**Cause.** The requests that were handed over reached the new home's batcher together, and went into one frame. A frame is cancelled whole, and took its patience from its first request, which was the oldest. Requests that left the backlog together had the same fault.

**Fix.** A frame takes only requests that came within 250 ms of each other. A cancellation follows 500 ms after a frame's patience ends, so every request has its 5 s.
A deadline for each request inside one frame would have needed a frame to split at each renewal.

**Cost.** Requests of mixed ages need up to 20 signatures where they needed one. New requests share a frame as before.

**Test.** `no_request_is_withdrawn_early_for_having_been_handed_over_with_an_older_one`, in the client's `bystanders.rs`. It failed without the fix.
