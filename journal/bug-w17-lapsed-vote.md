# W17: one lying leader committed on a lapsed standing vote

**How it showed.** 50 s into a payee's outage, a leader put an old key in a block with the true date and an `ahead_ms` of 65,535.
Home committed it on the standing vote, so the money was in flight until the outage ended.

**Cause.** A lease was judged by the block's time less `ahead_ms`, which could be any figure, or else by the id's time.

**Fix.** In `crates/ledger/src/timers.rs`, a leader's time is never earlier than the witnessed time. That is old too after a stall of
home itself, so the ledger also takes `ahead_ms` only as far as it can be true: it is 0 if the date has moved, and at most 5 s if not.

**Tests.** `attacks::misdating::a_lying_leader_cannot_commit_an_old_key_deep_into_an_outage`, and
`a_lying_leader_cannot_commit_an_old_key_when_home_is_back_from_a_stall`.

**Failed attempts.** None.

**Cost.** None was seen.

**Still open.** In the first two blocks after a stall of home, a liar can still take up to 5 s off the time, and can give its block an old date
if voters accept that. The ledger cannot tell either from a correct leader's word.
So the promised 1.9 s does not hold then. `a_lying_leader_cannot_commit_an_old_key_just_after_a_short_stall_of_home` shows both ways, 4 s into an outage.
Voters now [refuse a block that is overdue](bug-w10-late-keys.md), which leaves a liar at most 2.5 s beyond the lapse, or 4.4 s in all.
