# L16: a disk without its `identity` was taken for the replica's own

**How it showed.** A shard resumed from a backup, and a replica was started on a disk from before the loss, whose `identity` could not be read. It ran, with a payment that the
resume had voided. Another replica's disk was taken in the same way, with that one's votes. A damaged or missing `identity` did the same.

**Cause.** That one file said whose a disk was. A disk that named nobody was claimed, and the file written over, before anything else on it was read.

**Fix.** The log names its owner too, in a record at each start and with each snapshot. A replay refuses a log that names another, and `identity` is written only after the replay.
`archive seed` follows the same order. A replica's own disk still starts without the file, and without amnesia.

**Tests.** `identities::`, in the replica's `shard`.

**What is left.** A foreign disk that has lost its log as well is claimed. The replica then has amnesia and checks the snapshot, but believes the files of history.

**Cost.** About 40 bytes of log for each start and each snapshot. Earlier versions cannot read the new record.
