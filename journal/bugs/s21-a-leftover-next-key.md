# S21. A rekey took up a leftover key

**Status.** Fixed.

**Found** as a lead of an independent test, by a language model.

**How it showed.** A folder had `cooperatives/1.next.key` from a rekey that was never signed. `amend rekey 1` made that the new key. A thief who had copied the folder had it too.

**Cause.** The file was reused so that a second run would go on with the first one's key.

**Fix.** It is reused only if the manifest names it, as it does once a rekey has been signed. Otherwise a new key takes its place. With `--consent` the owner has chosen the key.

**Test.** `a_rekey_does_not_take_up_a_key_that_an_earlier_one_left` failed before.

**Cost.** None.

An independent test, by a language model, found that a refused rekey replaced the key too. That is [L49](l49-a-rekey-destroys-a-key.md).
