# W98: a resume with few stores left forgot the steps back of the date

**Status.** Fixed.

**Found** by an independent test, by a language model.

**How it showed.** A shard's clocks had been an hour ahead. It lost all disks and five stores, and was resumed with every payment. A final balance of 9999.00 was then 9998.00.

**Cause.** Each replica took the [jumps](../decisions/a-period-ends-once.md) from its own store. A resume retires their signers, so peers and readers wanted three senders, and only two had them.

**Fix.** `archive rebuild` puts the jumps of all its stores at the end of its file, and `archive resume` gives them to each replica.

**Test.** `a_final_figure_stays_though_only_the_rebuilds_store_knew_of_a_step_back` failed without that write.

**Cost.** Release 0.2.0 cannot read that file if the shard's date has ever jumped. Any other is as it was.

An independent test, by a language model, upgraded five replicas of a shard of 0.2.0 in turn, stepped its date back, lost it, and left the jumps in one store. The figure stayed, also with two replicas of 0.2.0 on data that the new command had prepared.
A file of 0.2.0's `rebuild` resumed under both releases. The figure then changed, so the changelog now names the auditor too.

**What is left, until [format 3](../decisions/format-3-is-a-superset.md#earlier-releases), whose backups 0.2.0 refuses.** That file has the bytes of a right one of a shard whose date stepped back under 0.2.0, which noted no jumps. So a later program that refused it would keep such a shard from ever resuming.
