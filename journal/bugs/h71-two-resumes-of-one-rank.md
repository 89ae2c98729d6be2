# H71. Neither of two resumes of every shard overruled the other

**Status.** Fixed.

**Found** by an independent test, by a language model, of the fix of [H30](h30-half-signed-when-all-is-lost.md), which caused it.

**How it showed.** A resume had all its signatures, and two machines started with it. Five operators made new keys, and members signed a second under the same number. Only the second had a quorum, and the audit balanced. But a folder that had the first was cut off, and `deploy join` refused the true manifest. In one run a transfer from a folder that had had neither got no answer.

**Cause.** Both had the same round, which is all that ranks two resumes. By reading, a dead one of a later round would even have overruled the live one.

**Fix.** A member signs a replacement only in a later round, and names the `--round` to propose it with. Two sets of signers share a correct member, so the later resume has the later round.

Letting the resume win that has certified a block lost, by reasoning: replicas keep no such proof, and both may have run in turn.

**Test.** `only_a_resume_with_other_keys_replaces_a_resume_of_every_shard` now demands the later round. It was not run before the fix, but [the script](../scripts/council/two-resumes-cut-a-client-off.sh) failed then.

**Cost.** One option, and one more proposal if it is forgotten.

An independent test, by a language model, read the fix and reran its case on real processes, and found nothing. It tried no new fault.
