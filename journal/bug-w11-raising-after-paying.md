# W11. The Python client raised from a call that paid

**How it showed.** A program closed its client while another thread waited for an outcome. That call raised `RuntimeError`, which promises that no
money moved, and it paid.

**Cause.** A submission turned only the client's own errors into `Unknown`.

**Fix.** A submission first raises the caller's own mistakes, such as a client that is closed already. From then on every `Exception` is `Unknown`,
but for the gateway's refusal of a first attempt. A `Tallyport-Seen` that is too long to be a height is ignored.

**Test.** `test_a_client_that_is_closed_in_mid_transfer_does_not_raise`, in [`test_faults.py`](../clients/python/tests/test_faults.py), fails without
the fix.

**Cost.** Each body is encoded once more.

**What the first fix missed.** A 401 or a 403 on the repeat of a key that had paid raised the same `Refused` as a final "no". It now has `is_final`,
and otherwise a note that says to keep the key. It is still raised, so a caller must look. The test is `test_a_refusal_says_whether_it_is_an_outcome`.
