# W190: `lookup` denies a paid key of the form `COOP.UUIDv7`

**Status.** Fixed.

**Found by** an independent test, by a language model, of [W175's fix](w175-a-paid-key-was-called-too-late.md).

**How it showed.** Cooperative 1 paid under the undated key `1.` and a UUIDv7. After 300,000 more payments and 70 s, `lookup KEY` exited 1 with "never applied, and never will. Make a new one". Whoever obeys that pays twice. With a letter before the key, `lookup` found the payment.

**Cause.** Paying reads the text as an undated key. `Sought::from_str`, in the client, read it only as the name `COOP.ID`. No request had that id, so once home has forgotten the ids of its time, the id is too late.

The console's page split such a text before it asked. The Python client's `receipt` respelled it, and so also turned a key without hyphens into a dated one.

**Fix.** The client's `sought.rs` has one rule for the command, the gateway and the console: a text means the request if that id is used, and otherwise the key. `COOP.ID` is too late only if a fresh block shows that no attempt holds that key, and home has forgotten no key as new as the id.
The command and the console follow the key's holder, and the gateway's routes by id answer the 404 that points to `?key=`. Without `--as`, the command asks for every cooperative at hand before it denies a name. The page and the Python client pass the text on as it was spelled.

A bare UUIDv7 is no undated key, so it always gets its certificate of absence. So does a name with `--body`, or one on file.

**The options that lost.** Refusing such keys would break a program that pays with them. Never calling `COOP.ID` too late would break one that asks for certificates by name.

**Cost.** The absence of `COOP.ID` needs a pulse and a read more, and so a shard that makes blocks. Once home has forgotten keys of an id's age, which is seven days, only the bare id gets a certificate.

**What a read cannot show.** The answer is as of its block. An attempt that is still on its way may take the key later, if the id in that key is already too late. An id that is used hides a key of the same spelling, as it has for a bare UUID since W175.

**The console's order.** It sought a key's holder before the id. From reading the code, an id without hyphens then got no answer while its shard made no blocks, and an id that was in flight lost to a key of the same spelling. It now calls `Client::meaning`, as the command does.

**Tests.** `clients/python/tests/test_keys_like_names.py`, `a_name_is_not_too_late_if_a_key_of_its_age_has_been_forgotten`, and the console's `test_a_key_may_look_like_a_name`.
