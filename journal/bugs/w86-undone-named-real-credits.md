# W86: `entry.undone` made a receiver lose real credits

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** A gateway of 0.2.0 ran through a resume, and posted two new credits as cursors 2 and 3. A gateway of this release then announced that all between 1 and 10¹³ was undone, and posted both again with their new cursors.
A receiver that followed the manual reversed them, and dropped the repeats, whose ids it knew. A second gateway or a replay did that, and once the upgrade alone.

**Cause.** 0.2.0 reuses cursors, and an event's id does not depend on its cursor. The event's rule did not say what becomes of a reversed event's id. The manual's example ignored the event altogether.

| Option | Verdict |
|---|---|
| Put the cursor in the id | Not built. A gateway that was behind at the upgrade would post booked credits under new ids, with no `entry.undone`, and they would be booked twice |
| Bound the undone events by a date too | Not built. Dates can step back |
| **Reversing an event frees its id** | A gateway already posts all that follows the last kept entry after its announcement, so what stands is booked again |

**Fix.** That is now the event's rule, and the example keeps it. No gateway changed.

**Test.** `test_the_example_reverses_what_is_undone_and_loses_nothing_else` runs the manual's program, and failed before.

**Cost.** Such a credit is reversed and booked again.
