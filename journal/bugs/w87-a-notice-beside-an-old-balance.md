# W87: the console said "Committed" beside a balance without the transfer

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** In Chromium, an unsettled transfer's notice turned to "Committed", and the payee's certified balance stayed as it was.
For a transfer that never arrived, the notice said that the console did not answer, for as long as the tab stayed open.

**Cause.** The lookup of [W63](w63-the-console-says-too-much.md) read no balance again, and dropped every error. "Never decided" came as an error like any other.

**Fix.** An outcome reads the balance again. "Never decided" is a 410, which the notice shows as too late. Any other failure becomes the notice's reason.

**Tests.** `test_a_balance_follows_a_transfer_that_settles_later` and `test_a_notice_says_when_its_transfer_is_too_late` failed before.
The second makes its 410 up. In two minutes a real home never called the id too late, and a second sending ended as `expired`.
Older tests that lose an answer had come to need their clicks within that lookup's 5 s, so they now hold the lookup back.

**Cost.** None.
