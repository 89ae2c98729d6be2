# H117. A successor never answered a search for an inherited key

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** On a healthy successor, `GET /v1/transfers?key=` of a key that the old network had paid was a 503 with "Wait, and repeat", every time. A `POST` of the key was rightly `unknown`.

**Cause.** The search found the key's record, and then looked up its holder, whose id predates the network. It passed that failure on as a passing one. A holder that has been pruned did the same.

**Fix.** The search answers 200 `unknown`, with `network_opened_ms`, as the `POST` does. It shows no legs and no id, since the record has no body and proves no outcome to a caller.

**What the first fix missed.** It covered only undated keys. A second independent test found the same 503 for a predecessor's dated key and for its id, which take another path.
That path now answers 200 `unknown` too, by the change that made it do so for a pruned transfer.

**Cost.** None.

**Test.** `test_an_inherited_key_is_found_with_an_unknown_outcome` failed without the fix. `test_a_predecessors_dated_key_and_its_id_have_an_unknown_outcome` covers the other path.
