# W7. The Python client took another key's outcome for its own

**Status.** Fixed.

**How it showed.** Behind a proxy that repeated an earlier answer to the same body, a rent that was never sent was `Committed`, and a wage that had
paid was `Aborted`. A new key then paid it again.

**Cause.** The client took the request's id from the answer, and compared only the body with the receipt. It compared that body as two dicts, so a
co-payer's request with the same id and its debits in another order passed too.

**Fix.** The client works out the id from the key, as the gateway does ([`keys.py`](../../clients/python/src/tallyport/keys.py)). An answer with another
id is `Unknown`, whatever it says. A receipt must also name the right submitter.

**Test.** `test_an_earlier_keys_answer_is_not_taken_for_this_keys` and `test_a_co_payers_request_with_the_same_id_is_not_taken_for_ours`, in
[`test_faults.py`](../../clients/python/tests/test_faults.py), fail without the fix. Another test there holds the two ways of working out an id to each
other.

**Cost.** The rule for ids is now written in two languages. The client refuses, unsent, a key whose time is neither RFC 3339 nor Unix milliseconds,
though the gateway would take some other ISO 8601 spellings.

**What the first fix missed.** A gateway reads more spellings of a time than the client, such as `+0100` for `+01:00`. The client called such a key
`idempotency_key_undated`, which is final, even if it had paid through another caller. It now returns `Unknown`, and says how to spell the same
key. The test is `test_a_key_that_has_paid_in_another_spelling…`.
