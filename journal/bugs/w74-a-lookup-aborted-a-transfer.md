# W74: a lookup aborted a transfer

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** Under overload, a `GET` with the read token ended 52 of 60 transfers as `expired`. Without it they lapsed, were repeated, and committed.

**Cause.** A lookup shared the code of a 202, which promises an outcome and so withdraws a request that lapses.

**Fix.** A lookup only waits and looks.

**Test.** `a_lookup_does_not_turn_a_lapse_into_an_abort`, until [every lapse became an abort](../decisions/a-lapse-ends-in-an-abort.md).

**Cost.** A request that only a `GET` has shown as pending is not on disk. Its sender has had no answer, and so repeats it.

An independent test, by a language model, read the change and repeated the overload. All 60 transfers committed.
