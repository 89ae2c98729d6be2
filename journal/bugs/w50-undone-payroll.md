# W50: after a resume, an undone payroll exited 0 as paid

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** A shard lost its disks and was resumed from before a payroll. The same command said that an earlier run had paid, and wrote a receipt that `verify` refused.

**The cause.** The record's receipts were believed on their checksum, and a finished payroll asked the network nothing.

**The fix.** Every run first reads a late block, which brings the amendments. It then forgets each outcome that does not verify under them, and reads the entries if any line is unpaid. Receipts of the same blocks share one check.

**The test.** `corrections::a_rehearsals_receipts_and_record…` has a record whose receipts are void because they are another network's.

**The cost.** A finished payroll can no longer be reported while the network is out of reach. It exits 3.
