# W88: a pruned entry hid what a resume had undone

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** A cooperative's only entry was pruned, and a resume undid its second. The webhook announced the cursors after 10¹³ + 1 and before 10¹³, which is none, and a 410 had that `resume_after`. So readers kept the undone credit.

**Cause.** A pruned entry has no height, and got the cursor of an entry from after the last resume.

**Fix.** The search for the last kept entry gives its cursor, which is never beyond that resume.

**Test.** `an_undone_cursor_is_above_the_last_kept_one_even_if_that_is_pruned` failed before.

**Cost.** None.
