# Tests that failed now and then

**Decision.** Each took for granted something that no promise says, and now makes sure of it. All their assertions stay.

**Status.** In force.

| Test | What it took for granted | Now |
|---|---|---|
| The console's `test_a_flooder_is_shown_held_back_but_not_to_strangers` | That a flood fills the queues of three replicas at once. A starved flooder fills none, and in one failure only 4,938 of 1.19 million requests were refused. It also failed with `a315713` | The replicas have a `queue_weight` of 100, which every volley overfills. So it no longer reaches the bound that follows from an allowance |
| Those that follow [the guide to deploying](../docs/deploying.md) | That every replica listens once a transfer has committed. `probe` once found both replicas of a machine refusing. Their logs were not kept, so a slow start is only the likely cause | They wait until all vote, and assert that none has crashed |
| `after_a_restart_no_balance_is_older_than_a_transfer_that_was_shown` | That seven replicas which are put back to their beginning vote again. They [do not](bug-l10-witnesses.md) if a block has reached their store by then | The store is put back too |
| `attack_22_a_cooperative_floods_a_stream_with_payrolls` | That some payroll of the flood is aborted | See [S11](bug-s11-aborted-prepares.md). The headers show only that the window is over half full, and the abort that a limit was reached |
| `attack_18_block_time_stays_near_the_clock_and_never_goes_back` | That liars who also waste their turns get a date ahead into a final block within 60 s. In 10 of 96 runs they had not after 13 s, most likely because they were benched | If they have not after 45 s, liars that only date ahead must. In such a run, running ahead is not tried together with the other two lies |

That last change was not enough, and the test has been [replaced again](bug-t19-benched-liars.md).
