# L16: a disk without its `identity` was taken for the replica's own

**Status.** Fixed.

**How it showed.** A shard resumed from a backup, and a replica was started on a disk from before the loss, whose `identity` could not be read. It ran, with a payment that the
resume had voided. Another replica's disk was taken in the same way, with that one's votes. A damaged or missing `identity` did the same.

**Cause.** That one file said whose a disk was. A disk that named nobody was claimed, and the file written over, before anything else on it was read.

**Fix.** The log names its owner too, in a record at each start and with each snapshot. A replay refuses a log that names another, and `identity` is written only after the replay.
`archive seed` follows the same order. A replica's own disk still starts without the file, and without amnesia.

**Tests.** `identities::`, in the replica's `shard`.

**What the first fix missed.** A foreign disk that had lost its log as well was claimed, with the voided payments in its history. Before a disk is claimed, the certificates of its newest
blocks of history are now checked, and one that is false refuses the disk. `identities::even_if_it_has_lost_its_log_too` failed before.

**What is left.** A peer's disk without `identity` and log is claimed, with amnesia. Its history is true. An inventory that [cannot be read](h20-unreadable-inventory.md) at that start is not checked.

**Cost.** About 40 bytes of log for each start and each snapshot. Earlier versions cannot read the new record.
