# W22: a lease was renewed past a freeze that home had not been told of

**Status.** Fixed.

**How it showed.** In the outside check's `mayhem`, seed 91, a credit to a frozen account was first sent 2.65 s after the freeze was answered, and committed on a standing vote.
The bound is 1.9 s. Home had been without a quorum for most of that time, and took the withdrawal one block after the credit. No money was lost or made.

**Cause.** An acknowledgement renews home's lease whether or not home has the withdrawals that were decided before it. There are two ways, and either is enough:

- A delivery may be cut short. Its acknowledgement counts at once, though the withdrawal is among the batches that were left out.
- A giver sends no vote while another is unanswered. It goes on acknowledging, so the withdrawal is not even in the stream.

Each was reproduced. Which of them the run met is inferred from its heights. A close is not harmed, since it waits for the handshake and not for the lease.

**Fix.** There is a rule for each way.

- Each mark of a lease notes how many batches the giver had sent when it acknowledged that mark, and counts once home has taken as many. So a stream that is always a batch behind keeps its lease.
  Waiting for a window still goes by the bare acknowledgement.
- A giver that takes a batch from home while a withdrawal waits sends an empty cover for that cooperative, once, under a number that ends no handshake. The next vote restores it.
  So the stream stays bounded, and only that cooperative's payees take the full vote.

**Tests.** In the ledger's `attacks::standing_votes`, `an_acknowledgement_that_overtakes_a_withdrawal_renews_no_lease` and
`nor_is_one_renewed_past_a_withdrawal_that_waits_for_the_answer_to_another` failed before. The three after them guard the cost.
`mayhem` [held on seed 91](../runs/the-outside-check.md#checked-on-e5e1e8b) afterwards, which shows little, since a seed does not fix the timing.

**Failed attempts.** None. The fix was at first set aside, because two model checks seemed never to end. They do, and pass unchanged.

**An independent attempt** found no break. It played 400 random runs of freezes, closes, restarts, and deliveries that were cut short or repeated. Of about 1,950 credits, 12 committed too late before the fix,
3 with the first rule alone, and none with both. That test was not kept.

**Cost.** The state and its snapshots have changed, so earlier ones do not load.

- A cooperative that freezes or closes accounts more often than once a round trip sent up to 58% of its credits to the full vote, in the ledger's harness. Its neighbours lost nothing.
  A home that is a whole lease behind a giver's stream takes the full vote for all of that giver's accounts.
- The model has more to explore. `a_close_races_the_first_standing_vote` has 9.7 million states, not 1.0, and takes ten minutes, not one.
  `a_freeze_and_its_end_race_a_close_and_a_standing_vote` has 1.3 million, not 0.3.
- These runs of 40 shards at 50,000 a second, on seed 9903, were made in turn and [as the others were](../runs/what-the-fixes-cost.md#all-the-fixes-at-1f6e2cb8-in-turn-with-a315713). One run of each cannot show a small change.

| Faults | Code | p99, ms | Longest, ms | Failed | Replica µs | Stolen | Violations |
|---|---|--:|--:|--:|--:|--:|--:|
| None | `1f6e2cb` | 326 | 762 | 0 | 417 | 0.0 | 0 |
| | With the fix | 514 | 1,186 | 0 | 394 | 0.4 | 0 |
| `liars` | `1f6e2cb` | 1,449 | 3,609 | 0.16% | 439 | 0.3 | 0 |
| | With the fix | 1,270 | 3,847 | 0.0002% | 432 | 0.3 | 0 |
| `colluders-and-restarts` | `1f6e2cb` | Never | 10,157 | 1.9% | 496 | 0.0 | 0 |
| | With the fix | Never | 8,941 | 1.2% | 507 | 0.0 | 0 |

The checker did not call the wait of 10.2 s late. It counts only time with quorums, and under that schedule a restart takes a shard's quorum away. The wait was not traced.
