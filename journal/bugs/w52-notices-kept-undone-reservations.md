# W52: notices kept reservations that a resume had undone

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** An acceptance that was undone was still shown as paid, and a new reservation was a 404.

**Cause.** The reader of notices had no step for a resume, and dropped a notice whose number it had seen.

**Fix.** It is [made anew](../decisions/nothing-outlives-a-resume.md) with the rest.

**Test.** `a_gateway_and_a_folder_that_went_through_a_resume_answer_as_new_ones_do`.

**Cost.** None beyond W51's.
