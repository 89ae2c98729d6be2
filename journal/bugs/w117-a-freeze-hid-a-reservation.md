# W117. A freeze hid a reservation in `closing.csv`

**Status.** Fixed.

**Found by** an independent test, by a language model. A frozen account with an open reservation had only the status `frozen`, and a suspension hid one likewise. Whoever moved to a new network by the manual changed that to `open`, so the payee's money went back to the payer unseen. See [the script](../scripts/operator/a-closing-file-misleads.sh), with `WAY=held`.

**Cause.** The column named only an account's first restriction.

**Fix.** It names them all, such as `frozen held`. `open held` is still refused.

**Test.** `archive::closing::a_freeze_or_a_suspension_hides_no_reservation`.

**Cost.** `status` may have several words.
