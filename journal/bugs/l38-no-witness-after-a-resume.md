# L38: a gateway that ran through a resume no longer wrote its header

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** After its restart, three old disks undid a payment that it had confirmed since the resume.

**Cause.** The file was written only above the last height written, which was an undone one.

**Fix.** The [keeper](../decisions/no-answer-before-its-header.md) writes whatever the client has now. At a start, a height counts only up to any resume that is later than its header. The same rule spares a command the wait for an undone height.

**Test.** `a_gateway_and_a_folder_that_went_through_a_resume_answer_as_new_ones_do` checks the file.

**Cost.** None.
