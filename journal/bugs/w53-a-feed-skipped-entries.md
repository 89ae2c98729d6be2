# W53: a feed skipped entries after a resume

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** An open feed had sent two entries that were then undone. It left out the next two, and its cursors had no gap.

**Cause.** A cursor was a number, and a resume gives numbers out again.

**Fix.** A [cursor](../decisions/nothing-outlives-a-resume.md) also counts the resumes before its entry. One that is undone gets `cursor_undone`, with the last that was kept, and an open feed ends with that news.

**Test.** `a_gateway_and_a_folder_that_went_through_a_resume_answer_as_new_ones_do`, and the Python client's `assert_readers_are_told`.

**Cost.** Cursors have a gap at each resume.
