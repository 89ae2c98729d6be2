# L45: an old disk with a longer log passes its marker

**Found** by an independent test, by a language model, of [L44's fix](bug-l44-the-marker-knew.md). It is open, and has had no attempt.

**How it shows.** Four replicas got new disks, one at a time. After a payment of 700, images from before that were put back without a reboot, beside a fifth replica that had been down. No witness was up. None got amnesia, and the payment was undone, in 2 of 2 runs.
With three such images the markers missed them too, but a peer's record of their votes stopped them.

**Cause.** A rollback is told by the log's length alone, and a new disk's log begins again.

**To try.** Keep the folder's `lineage` in the marker, and give amnesia if the disk brings another back. `archive seed`, a restore and a resume must still start.

**Test.** `images_of_disks_that_have_since_been_replaced_do_not_vote` is marked.
