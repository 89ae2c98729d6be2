# W122: a gateway with a fast clock can abort a fresh key

**Status.** Open. **Found** by an independent test, by a language model, of [T38's fix](bug-t38-timeouts-were-overrun.md).

**How it shows.** A gateway whose clock is two minutes fast starts in a stall of 2 s. A fresh key with `wait=0` gets a 202, and is then aborted for good as `expired`. No money moves, and the abort is certified.
With `wait=10`, or with 0.2.0, it gets `clock_wrong`, and pays once the clock is right. That is [the script](scripts/core/a-fast-gateway-aborts-a-fresh-key.sh).

**Cause.** A gateway that has no pulse yet goes by its own clock, and takes the key as a late one. It then withdraws whatever has expired by either clock. By reading, 0.2.0 does so too in a stall of over 5 s. Now 1 s is enough.

**Cures.** Neither has been built. A call could wait for the pulse if its key is late by the gateway's clock, which mends only the short stall. Or it could get a 503, as a key that seems early does.

**Test.** `gateway::clocks::a_fast_clock_that_has_yet_to_be_compared_aborts_no_fresh_key` is marked.
