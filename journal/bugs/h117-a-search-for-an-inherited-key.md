# H117. A successor never answered a search for an inherited key

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** On a healthy successor, `GET /v1/transfers?key=` of a key that the old network had paid was a 503 with "Wait, and repeat", every time. A `POST` of the key was rightly `unknown`.

**Cause.** The search found the key's record, and then looked up its holder, whose id predates the network. It passed that failure on as a passing one. A holder that has been pruned did the same.

**Fix.** The search answers 200 `unknown`, with `network_opened_ms`, as the `POST` does. It shows no legs and no id, since the record has no body and proves no outcome to a caller.

**Cost.** None.

**Test.** `test_an_inherited_key_is_found_with_an_unknown_outcome` failed without the fix.
