# W10: after a stall, one lying leader committed a key that "never pays"

**Status.** Fixed.

**How it showed.** After a stall of ten minutes, a liar dated its block just after the parent. A request that was first sent nine minutes after its
expiry committed. In the same way a liar committed on a standing vote that had lapsed during the stall.

**Cause.** Voters refused a date that was ahead of their clocks, and took one that was any way behind.

**Fix.** Executing a block also gives `Draft::shelf_life`: the earliest expiry of a request that it starts, or lapse of a standing vote that it commits on.
A replica does not vote to notarize a block that arrived more than `clock_tolerance_ms` after that. The state, the header and the wire are unchanged.

- The rule is about the harm, and not the date. So an empty block is never overdue, and nor is one that a correct leader has just made.
- It goes by the block's arrival, so a slow vote still counts. Execution on a quorum's word, and the vote to finalize, do not ask.
- A replica's clock counts only as far as four peers bear it out, or a fast clock would refuse every request. Each peer counts with its furthest
  reading, since one that was held up in the stall looks like a clock that was set back.
- A leader builds again if the block that it built ahead has become overdue. No test shows that.

**Tests.** The four in `shard`'s `late_keys`, and `streams::a_leader_cannot_commit_on_a_lapsed_standing_vote_by_dating_its_block_before_a_stall`.

**Failed attempts.** None was run. A bound on every block's age was set aside, since slow links or fast clocks would then halt a shard.

**Cost.** A proposal that takes over 2.5 s to arrive can lose its view. Speed was not measured: the work is one comparison for each request and credit.

## What the first fix missed

**It left 2.5 s.** Voters cannot tell that from the error of a clock, so a liar could still commit a key that was 60 s to 62.5 s old. Now the gateway and the
command send only the withdrawal of a request that has expired, so no replica gets anything that can commit. A repeat of a key that was in time finds its id
used, and looks the decision up. [W17](w17-lapsed-vote.md) closed those 2.5 s for standing votes.

**It brought four halts.** In each, correct voters refused correct leaders' blocks.

| When | Cause | Fix |
|---|---|---|
| Two clocks are ahead, and two peers have never been heard | Four clocks were enough to call a block overdue | It takes five |
| Two clocks are ahead, and two liars bear them out | The same | The same |
| Four clocks were set back, a replica is down, and requests are about to expire | The others kept the furthest readings for ever | Readings that keep pace for 1 s replace them |
| Links take 3 s, and a cooperative keeps sending requests that are about to expire | Each block was overdue when it came | A leader leaves those requests out, by a margin that grows with its parent's age |

**Tests.** In `end_to_end`, `gateway::keys::a_late_key_never_pays_at_a_shard_whose_date_is_behind`. In `late_keys`, one for each row. These five failed before.
`a_key_that_was_in_time_keeps_its_outcome_once_it_has_expired` guards the repeats.

**Failed attempt.** Counting a peer that was never heard as bearing nothing out let two liars commit a late request as a whole shard started again.
`two_liars_cannot_commit_an_expired_request_as_a_whole_shard_starts_again` shows that.

**Cost.** A repeat of an expired key takes one more lookup. A gateway or a command whose clock is ahead aborts keys that much sooner. The receipt of a late key is its
withdrawal's, with an `expires_ms` of 0, and a gateway calls that `unsigned` if the transfer has co-payers.

**The withdrawal gave a wrong reason.** A joint transfer that had all its signatures in time, and then waited out a stall, was withdrawn too, and so read `unsigned`.
Now a gateway takes no signature after the expiry, and sends a transfer that has them all as it is. In `gateway::keys`, `a_joint_transfer_that_was_signed_in_time…` failed before.
`a_late_signature_completes_nothing…` guards the 60 s, and `a_joint_transfer_that_paid…` the repeats. Another gateway, which lacks the signatures, can still be first with the withdrawal.

**The command went by its own clock alone.** It accepts a clock that is up to 30 s slow, and then sent the request itself for a key that was up to 30 s late, which left a liar those 2.5 s.
Now it also asks for its shard's pulse, as a gateway does, and only for a key that is 30 to 60 s old by its own clock. That costs such a key three blocks, or 5 s while the shard is halted.
`gateway::keys::a_command_whose_clock_is_slow…` failed before. No run had a liar commit such a request.

**A fifth halt.** Three clocks that were a minute ahead stopped a shard until they were put right, if two more peers lied or had never been heard. That was [H19](h19-three-fast-clocks.md).
