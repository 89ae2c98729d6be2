# W51: statements kept entries that a resume had undone

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** A gateway that ran through a resume listed an undone credit, and gave positions and balances that were "final" and wrong. A new gateway was right.

**Cause.** The cache of entries was cleared, and the statements' own memory of earlier searches was not.

**Fix.** All that a gateway has read is [made anew](../decisions/nothing-outlives-a-resume.md).

**Test.** `a_gateway_and_a_folder_that_went_through_a_resume_answer_as_new_ones_do` compares the reading routes and commands of both.

**Cost.** Any shard's resume empties a gateway's memory of entries.
