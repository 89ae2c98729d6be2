# L45: an old disk with a longer log passes its marker

**Status.** Fixed.

**Found** by an independent test, by a language model, of [L44's fix](l44-the-marker-knew.md).

**How it shows.** Four replicas got new disks, one at a time. After a payment of 700, images from before that were put back without a reboot, beside a fifth replica that had been down. No witness was up. None got amnesia, and the payment was undone, in 2 of 2 runs.
With three such images the markers missed them too, but a peer's record of their votes stopped them.

**Cause.** A rollback is told by the log's length alone, and a new disk's log begins again.

The same mistake was in two more places. A later image passed after an earlier one had rejoined and voted. And the upgrade from format 1 wrote over the marker without reading it.

**Fix.** A log gets amnesia unless its replay finds the contents that the [marker](../../crates/replica/src/storage/marker.rs) names. The upgrade applies the same rule.
Only a vote makes the marker name another log. A replica that does not vote moves the marker on only when it is about to prune what that names, which was L44's reason against this rule.

| Rejected | Why |
|---|---|
| The folder's `lineage` in the marker, which was the first idea | Two images of one disk have the same lineage. Not built |
| A new id on the disk at each start | Two more syncs in a quick restart, and a write that a full disk refuses. Not built |
| The marker names the log of every process that starts | An operator who tried an older image first could then vote with a newer one that also lacks votes. Not built |
| The marker follows its own log at every prune and withdrawal | Built first. A copy that had every vote was then refused, which `a_disk_that_is_empty_or_damaged_or_has_amnesia_is_not_trusted` showed |

**Tests.** In the shard's `rolled_back::`, `images_of_disks_that_have_since_been_replaced_do_not_vote`, `a_later_image_is_good_until_an_earlier_one_has_voted` and `a_log_that_was_pruned_past_its_last_vote_is_not_taken_for_another`.
In `upgrades::`, `so_do_markers_of_votes_that_were_cast_since`.

**Cost.** A disk that has run on another machine, and comes back within a week to one that has not rebooted, may get amnesia although it lacks nothing. It then votes by its nonce.

An independent test, by a language model, showed that this cost can stop a shard, which is [H72](h72-a-whole-disk-comes-home.md). It also found [L50](l50-an-image-at-another-path.md).
Twenty starts without a quorum, ended by SIGKILL or SIGTERM, gave three whole disks no amnesia. Nor did a step of all seven back to 0.2.0 and forward again.
