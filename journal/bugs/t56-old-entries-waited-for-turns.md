# T56: after a change of seat, older entries were read a turn at a time

**Status.** Fixed.

**Found by** an independent test, by a language model. In [a recorded load](../runs/the-record-with-connectors.md) that replaced machines, payrolls ran for up to 110 s after the last fault.

**How it showed.** [A script](../scripts/core/history-crawls-after-a-change-of-seat.sh) gives a cooperative three minutes of entries, and times a payroll of two lines.

| | All seven run | Two hang |
|---|---|---|
| No change of seat | 0.7 s | 0.9 s |
| After one, in two runs | 3.9 and 4.4 s | 14.2 and 25.3 s |
| After one, with the fix | 1.8 s | 2.0 s |

**Cause.** Entries that a retired key has signed need the word of three replicas. A feed took the first two answers for no help, and asked one replica after another.
Each silent one cost a turn of 250 ms or 1 s, and a turn has only seven questions. That was paid again for every 128 blocks.

**Fix.** The first such answer [has four more replicas asked at once](../../crates/client/src/feed.rs), so that three of the five are correct. What is believed is the same.

**Test.** `entries_that_need_vouchers_wait_for_no_turn_although_two_replicas_are_silent` took 10.25 s without the fix, and must take under 1 s.

**Cost.** Such entries are sent five times, where three would do.
