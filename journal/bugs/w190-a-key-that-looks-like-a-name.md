# W190: `lookup` denies a paid key of the form `COOP.UUIDv7`

**Status.** Open. A repeat of the payment with its key gets the right outcome.

**Found by** an independent test, by a language model, of [W175's fix](w175-a-paid-key-was-called-too-late.md).

**How it showed.** Cooperative 1 paid under the undated key `1.` and a UUIDv7. After 300,000 more payments and 70 s, `lookup KEY` exited 1 with "never applied, and never will. Make a new one". Whoever obeys that pays twice. With a letter before the key, `lookup` found the payment.

**Cause.** Paying reads the text as an undated key. `Sought::from_str`, in the client's `key.rs`, reads it only as the name `COOP.ID`. No request had that id, so once home has forgotten the ids of its time, the id is too late.

**Fix.** None has been tried. The text could be sought as either a name or a key, as a bare UUID is. But `COOP.ID` is the way to ask for a certificate of absence, so that needs an answer for a name which is no known key.

**Test.** `clients/python/tests/test_keys_like_names.py` is marked. Its network remembers only four ids, so it fails in seconds.
