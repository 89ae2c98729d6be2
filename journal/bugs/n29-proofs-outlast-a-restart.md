# N29: proofs of double votes vanished at a restart

**Status.** Fixed.

**Found by** reading, and admitted in the runbook.

**Cause.** A replica had its proofs only in memory. A rolling restart ended the alert, and destroyed the evidence unless someone had saved it.

**Fix.** Within a tick of catching a peer, it [writes its proofs](../../crates/replica/src/storage/accusations.rs) to `data/equivocations`. At its start it verifies them again, and keeps those against a seat's present holder.

**Test.** `accusations::a_proof_of_a_double_vote_outlasts_a_restart`.

**Cost.** One small file, which 0.2.0 ignores. To end the alert without replacing the replica, its peers' operators now delete that file.
