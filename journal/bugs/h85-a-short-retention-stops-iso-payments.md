# H85: after a short retention, a quiet cooperative pays no ISO 20022

**Status.** Open until five days after the switch to format 3, whose [once-keys](../decisions/iso-20022-on-once-keys.md) end it.

**Found by** an independent test of [W107's fix](w107-answers-beside-a-prune.md), by a language model. It is that fix's cost.

**How it shows.** A network began with a retention of one day, and changed to 40. Two months later this release pruned all of a cooperative's entries.
Its payments were `PDNG`, and still were six days later. See [the script](../scripts/clients/a-quiet-cooperative-never-pays-again.sh).

**Cause.** Only a kept entry that is five days old shows that 0.2.0 has not just paid and pruned the same `TxId`. A cooperative that pays only by ISO 20022, and is paid nothing, never gets one.
A payment by any other route ends the wait, five days later.

**What was considered.** None was built.

| Way | Why not |
|---|---|
| Count only the retentions of the last five days | An amendment has no date, and a retention that is still short would stay as it is |
| Look up an id that is dated five days ago | It is "too old" only within the span of a pruned segment's ids, so any other answer proves nothing of the days since |
| Have replicas tell the date of the last pruned segment | That is the fix. It needs a new message, and replicas of 0.2.0 would not send it |
| Undo W107's fix | That paid twice |

**Test.** `a_short_retention_does_not_stop_a_quiet_cooperatives_iso_payments` passes in format 3. Its twin in format 2 is expected to fail.

**An attempt that was dropped.** A patch of 414 lines, which commit 76339acc has as `journal/patches/h85.patch`, asks replicas, by a new message, whether the pruned entries are over five days old. Its test and script passed. It needs three upgraded replicas, and has not run against 0.2.0. It has had no independent test.
