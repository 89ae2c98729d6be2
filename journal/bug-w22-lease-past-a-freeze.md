# W22: a lease was renewed past a freeze that home had not been told of

**How it showed.** In the outside check's `mayhem`, seed 91, a credit to a frozen account was first sent 2.65 s after the freeze was answered, and committed on a standing vote.
The bound is 1.9 s. Home had been without a quorum for most of that time, and took the withdrawal one block after the credit. No money was lost or made.

**Cause.** An acknowledgement renews home's lease whether or not home has the withdrawals that were decided before it. There are two ways, and either is enough:

- A delivery may be cut short. Its acknowledgement counts at once, though the withdrawal is among the batches that were left out.
- A giver sends no vote while another is unanswered. It goes on acknowledging, so the withdrawal is not even in the stream.

Each was reproduced. Which of them the run met is inferred from its heights. A close is not harmed, since it waits for the handshake and not for the lease.

**Tests.** In the ledger's `attacks::standing_votes`, `an_acknowledgement_that_overtakes_a_withdrawal_renews_no_lease` and
`nor_is_one_renewed_past_a_withdrawal_that_waits_for_the_answer_to_another`. Both are expected to fail.

**Fix.** None yet. The attempt below does not show that none is possible.

**Failed attempt.** It had two rules:

- Each mark of a lease notes how many batches the giver had sent when it acknowledged that mark, and counts once home has taken as many. So a stream that is always a batch behind keeps its lease.
  Waiting for a window still goes by the bare acknowledgement.
- A giver that takes a batch from home while a withdrawal waits sends an empty cover for that cooperative, once, under a number that ends no handshake. The next vote restores it.
  So the stream stays bounded, and only that cooperative's payees take the full vote, for about a round trip.

Both tests passed with it, as did `shard`, `simulator`, `overload`, `slow_disks`, `stopwatch`, `crossings`, `formats` and `planted_bugs`. In `ledger` nothing failed, but the model checks
`a_close_races_the_first_standing_vote` and `a_freeze_and_its_end_race_a_close_and_a_standing_vote` were not seen to pass. On a busy machine, one model check was stopped after ten minutes, at 2.9 GB.
Each can take over a minute without the change, and they were not timed side by side. The change adds batches and state, and the model delivers every run of batches with every acknowledgement.
A change to the handshake that the model has not checked was not kept.

**Next.** Let those two run to their end, count their states, and try each rule alone. The attempt's cost at full load was not measured, and the outside check was not run on it.
