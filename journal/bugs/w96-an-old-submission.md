# W96. An old proposal was reported as the present state

**Status.** Fixed.

**Found** by an independent test, by a language model, of the fix of [W91](w91-a-repeated-submit.md), which caused it.

**How it showed.** A suspension was submitted again after the reinstatement. It said that the network was in epoch 1 and the cooperative suspended. Neither was true.

**Cause.** The answer named the amendment's epoch as the network's.

**Fix.** It names the present epoch, and says that a later amendment may have changed this one. It still exits 0, as a repeated transfer does.

**Test.** `a_proposal_that_is_submitted_again_after_a_later_one_says_so` failed before.

**Cost.** None.

An independent test, by a language model, read the fix and reran its case on real processes, and found nothing. It tried no new fault.
