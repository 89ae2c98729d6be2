# L48. A stalled shard's last history reached its store too late

**Status.** Fixed.

**Found by** an independent test, by a language model, in a recorded run with two resumes under load. Each shard lost three disks, and the other four 10 s later. The runbook asks for 7 s. Every balance was kept, but statements and lookups of the last seconds failed for good.

**Cause.** [L39's fix](l39-a-resume-drops-the-open-segment.md) copied the open segment 12 to 14 s after it stopped growing, since by then a shard that makes blocks has ended it. The backup usually has those blocks too. It lacks them if it began anew within that segment, which it does when the log no longer reaches back to the store's head.
The run had logs of 256 KiB. With the default settings it takes a store's outage, as in [the script](../scripts/core/resume-loses-the-last-segment.sh).

**Fix.** The history notes when the ledger last moved, and copies the open segment after 3 s without a block. That replaces the rule of 12 s.

| Option | Verdict |
|---|---|
| Shorten the 12 s | A quiet shard would write a copy after most payments. |
| Ask for 15 s in the runbook | Nobody chooses when disks fail. |

**Test.** `unended::it_is_copied_within_the_runbooks_seven_seconds_of_a_stall_and_not_while_blocks_come`, in the archive's tests.
Their rig never moved its ledger while it settled, which now counts as a stall. Two tests that need a store without the copy then failed. The rig now moves it each second, as an idle shard does.

**Cost.** One write for each replica in a stall of 3 to 12 s, which had none.

An independent test, by a language model, showed two things that this fix had left: [L53](l53-one-lost-segment-loses-the-last.md) and [W102](w102-rebuild-overlooks-a-copy.md).
It found the rig as strict as before. Its 10 s used to end before the old rule's 12 s, so the stores had no copy then either.
