# W10: after a stall, one lying leader committed a key that "never pays"

**How it showed.** After a stall of ten minutes, a liar dated its block just after the parent. A request that was first sent nine minutes after its
expiry committed. In the same way a liar committed on a standing vote that had lapsed during the stall.

**Cause.** Voters refused a date that was ahead of their clocks, and took one that was any way behind.

**Fix.** Executing a block also gives `Draft::good_until_ms`: the earliest expiry of a request that it starts, or lapse of a standing vote that it commits on.
A replica does not vote to notarize a block that arrived more than `clock_tolerance_ms` after that. The state, the header and the wire are unchanged.

- The rule is about the harm, and not the date. So an empty block is never overdue, and nor is one that a correct leader has just made.
- It goes by the block's arrival, so a slow vote still counts. Execution on a quorum's word, and the vote to finalize, do not ask.
- A replica's clock counts only as far as three peers bear it out, or a fast clock would refuse every request. Each peer counts with its furthest
  reading, since one that was held up in the stall looks like a clock that was set back.
- A leader builds again if the block that it built ahead has become overdue. No test shows that.

**Tests.** The four in `shard`'s `late_keys`, and `streams::a_leader_cannot_commit_on_a_lapsed_standing_vote_by_dating_its_block_before_a_stall`.

**Failed attempts.** None was run. A bound on every block's age was set aside, since slow links or fast clocks would then halt a shard.

**Cost.** A proposal that takes over 2.5 s to arrive can lose its view. Speed was not measured: the work is one comparison for each request and credit.

**What remains.** Voters cannot tell 2.5 s from the error of a clock. So a key is sure never to pay from 62.5 s after its time, and not from 60 s,
and [W17](bug-w17-lapsed-vote.md) stays open for those 2.5 s. SECURITY.md says which clocks the promise rests on.
