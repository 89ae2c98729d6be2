# W69: closing balances had a payment that a resume had undone

**Status.** Fixed.

**Found** by an independent test, by a language model.

**How it showed.** One operator's store had a snapshot of a lost block. After the resume, `archive export --balances-only` from that store exited 0, with the undone payment in `closing.csv`. `archive verify` took the snapshot for its anchor.

**Cause.** A snapshot was verified only under the amendments inside it, which cannot know of a later resume. Shipments were verified under the latest.

**Fix.** The one function through which a backup's snapshots are loaded refuses a block that the latest network has undone. Such a snapshot is reported as spoiled, as its shipments are.

**Test.** `balances_are_not_exported_from_a_snapshot_that_a_resume_has_undone` failed before.

**Cost.** None.
