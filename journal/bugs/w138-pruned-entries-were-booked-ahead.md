# W138. A final figure changed when entries that were booked ahead were pruned

**Status.** Fixed. Such a period is now refused as too old.

**Found by** reading. [The booked date's entry](../decisions/the-booked-date.md#what-is-left) listed it as a gap, and an independent test, by a language model, showed that it gave a wrong answer.

**How it showed.** A shard's clocks are 40 hours fast for one empty block, so the entries of the next 40 hours count at hour 50. The period up to hour 40 is final, and ends at cursor 18.
A retention later, the entries up to hour 30 are pruned, by their own dates. The same period, which is within the retention, then ended at cursor 58, and was still called final. The next period lacked those 40 entries.
Format 2 had the same flaw, and so did a network whose first dates were before its plan's.

**Cause.** If no kept entry is booked before a cut-off, a reader takes the last pruned entry for the cursor, provided that the cut-off is within the retention. That assumes that a pruned entry is booked no later than its own date.

**How likely it was.** `archive prune` keeps a hundredth more than the retention. So the booked date had to stand 36 days ahead with the default of ten years, but only 9 hours ahead with a retention of 37 days.

**Fix.** An entry is booked beyond its own date only while the booked date stands still, at the plan's date or after a step back. The shard's certified jumps show where it stood after each step back that landed beyond the retention.
The reader now takes the last pruned entry only for a cut-off after all of those. It asks for the jumps only when it would otherwise guess, and only if the date has ever stepped back.

| Option | Why not |
|---|---|
| Prune by booked dates | It would keep such a period readable. But the catalog has only own dates, a block of format 2 has no booked date, and a store may have been pruned already |
| Refuse whenever no kept entry is booked before the cut-off | A quiet cooperative could then close no day |

**Cost.** A cut-off that is before all of a cooperative's kept entries, and after a pruned one, can be refused though it was sound. That happens if it is before a fall of the date to beyond the retention, as to 1970, or if a step back was never noted.

**Tests.** `a_period_is_refused_if_pruned_entries_may_have_been_booked_after_its_end` and `a_quiet_cooperatives_period_is_refused_only_up_to_where_the_booked_date_stood`. Both failed before the fix.
They use a real ledger and client, and scripted replicas. No store was really pruned.
