# L44: three old disks undid a commit, although their markers knew better

**Status.** Fixed.

**Found by** an independent review of [L10's proof](l10-silence-proves-nothing.md), by a language model, and then shown on real processes.

**How it showed.** Three replicas' folders were put back without a reboot, beside two replicas that had missed a payment of 700. No witness was up. The five went on, and certified the payer's old balance.

**Cause.** The proof takes the disk for all that a machine has. But each machine's marker named a longer log than the disk had. A marker that did not fit was taken for none, and a changed folder erased it unread.

**Fix.** A log that is shorter than its [marker](../../crates/replica/src/storage/marker.rs) says gives amnesia, at any age of the marker. A marker that is void or withdrawn keeps its contents for that.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What shows a rollback? | The log's length | A fingerprint that is not found. A replica that follows without voting can prune what its marker names |
| How does the runbook's way out still work? | The disk notes, in `rolled-back`, which marker it has answered for | Erasing the marker. A second try with the same image would then pass |
| Which folders? | Those with a `lineage`, at the same path | All. A folder of `dev` that is put back whole would never start again |

None of the rejected ones was built. The first choice was wrong, and became [L45](l45-a-longer-old-log.md).

**Tests.** The shard's `rolled_back::`, and `a_deployed_replicas_marker_outlasts_a_change_of_disk_but_no_longer_vouches`. The simulator's markers do not speak against a disk, so it still tries the harder case.

**Cost.** Such a replica votes only by its nonce, like one with an empty disk. So with two others down its shard waits for one of them, where it used to go on. A deployed replica's 4 KiB stay in memory for a week after its end.
The marker has 33 more bytes, which 0.2.0 ignores.

**What is left.** A reboot takes the marker, and a start of 0.2.0 takes its place, so both leave L10.
