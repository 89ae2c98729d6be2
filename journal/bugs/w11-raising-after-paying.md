# W11. The Python client raised from a call that paid

**Status.** Fixed.

**How it showed.** A program closed its client while another thread waited for an outcome. That call raised `RuntimeError`, which promises that no
money moved, and it paid.

**Cause.** A submission turned only the client's own errors into `Unknown`.

**Fix.** A submission first raises the caller's own mistakes, such as a client that is closed already. From then on every `Exception` is `Unknown`,
but for the gateway's refusal of a first attempt. A `Tallyport-Seen` that is too long to be a height is ignored.

**Test.** `test_a_client_that_is_closed_in_mid_transfer_does_not_raise`, in [`test_faults.py`](../../clients/python/tests/test_faults.py), fails without
the fix.

**Cost.** Each body is encoded once more.

**What the first fix missed.** A 401 or a 403 on the repeat of a key that had paid raised the same `Refused` as a final "no". It now has `is_final`,
and otherwise a note that says to keep the key. It is still raised, so a caller must look. The test is `test_a_refusal_says_whether_it_is_an_outcome`.

**That still took a refusal on trust.** A proxy that passed a call on, and answered with a problem of its own, made a call raise that had paid. With the code
`idempotency_key_reused` or `idempotency_key_undated`, that exception was `is_final` too. No proxy was needed for a repeat whose mappings were equal to the first call's but in another
order: the gateway's 409 was raised as final, though the key had made those very payments.

Now a request raises only what it can prove. A malformed body and an undated key are found before anything is sent, by the rule that the verifier of receipts uses. A 409 is checked against the id's
receipt, and is that receipt's outcome if its body equals the caller's. Every other refusal is `Unknown`, with the problem in `refusal`.

Four new cases of `test_a_paid_transfer_never_raises` failed before. So did `test_a_key_that_paid_is_not_reused_on_a_proxys_word` and `test_a_repeat_with_the_same_legs_in_another_order…`. Two older tests
expected a wrong token to raise, and now expect `Unknown` with the same code. That is the cost: a program that repeats every `Unknown` must look at `refusal`, or it repeats until its token is put right. A 409 takes one more call.

The README's example now prints an `Unknown`'s `why`. With a wrong token it said only to run it again, which could never help.
