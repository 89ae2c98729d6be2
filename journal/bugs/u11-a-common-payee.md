# U11: employers with a payee in common cannot share a name

**Status.** Fixed by [payrolls on once-keys](../decisions/payrolls-on-once-keys.md). The employer is part of the name.

**Found by** an independent test, by a language model. A [review of changed tests](../decisions/reviewing-eased-tests.md#a-fourth-review) reopened it. **It is open.**

**How it showed.** Two employers of one cooperative each pay the same person, different amounts, under the name `may`. The second exits 2, and is told that its file was edited.
In 0.2.0 a payroll's name was its file's by default, so such pairs can exist at an upgrade.

**The cause.** A payment of the name to one of the file's payees counts as the payroll's own, since a correction may change its payer. The file lacks that payment, and is refused.

**What was done.** [The refusal now says how to leave a shared name](w81-not-anothers.md), and so does the changelog. That is advice, and no fix. None other was tried.

**The test.** `employers_that_pay_one_person_different_amounts_can_share_a_name` is marked.
