# U8: a payee's console could not look up its own credit

**Status.** Fixed.

**Found** by an independent test, by a language model.

**How it showed.** With `console --as 2`, following a payment from cooperative 1 gave "needs the key of cooperative 1". Returns and acceptances looked like payments, and a freeze was "a change to an account".
The form refused a name alone, waited 15 s on a mistyped id, and showed a parser's words.

**Cause.** Following was only a lookup of the request, which shows other payees' legs, and so is for its submitter and the auditor. The page was sent legs, and no purpose.

**Fix.** A console that cannot read the submitter searches its own cooperatives' entries and notices, and shows those legs (`console/src/share.rs`). Both views say what the request was for, and name the transfer or reservation that it answers.
An id that a quorum calls unused is answered at once, with "so far". An answer that is not the console's, such as a proxy's page, is called that, and its status means nothing to the page.
A wrong token is said beside its field, and a peak rate under 10 has a decimal.

**Tests.** `test_a_payees_console_looks_up_its_own_credit` was marked. The three tests of `test_follow.py`, in Chromium, failed before.

**Left.** A console reads its keys when it starts, so it spends for a later member only after a restart. Its refusal now says that it was started without the key.
The other side of a rejection follows the reservation's name, since notices are found by that.

**Cost.** To rule a transfer out takes a search of all the cooperative's entries. One that takes over 8 s says that it did not finish.

An independent test, by a language model, followed fourteen names at a payee's console in Chromium, and three again with two and three replicas down. It saw no other payee's leg, and a stalled shard was never taken for "no transfer".
