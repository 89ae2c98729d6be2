# L49. A rekey destroyed a key

**Status.** Fixed.

**Found** by an independent test, by a language model, of the fix of [S21](s21-a-leftover-next-key.md).

**How it showed.** An owner made `1.next.key`, got a consent for it, and ran `amend rekey 1` without `--consent`. That exited 2, and the key was gone. S21's fix caused this.
Two rekeys at once in one folder also left it, now and then, without the key in force, though one exited 0. With 0.2.0 too, such a pair left the cooperative unable to pay.

**Cause.** The file was replaced before anything was signed, and nothing kept a second command from it.

**Fix.** The key is written once it has been signed for. A command locks the cooperative's key, so a second exits 2.

**Test.** `a_rekey_that_is_refused_leaves_the_next_key_alone` and `a_rekey_does_not_take_the_key_of_one_that_is_under_way` failed before.

**Cost.** None.

An independent test, by a language model, read the fix and reran its case on real processes, and found nothing. It tried no new fault.
