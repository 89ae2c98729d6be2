# W103. What was seen under an overruled amendment passed for kept

**Found** by an independent test, by a language model, of the fix of [H30](bug-h30-half-signed-when-all-is-lost.md), which caused it.

**How it showed.** A webhook posted a credit in epoch 1. All disks were lost before a store had either, and the resume became amendment 1. The receiver got no `entry.undone`, and not the next credit. The gateway also refused reads until the shard had regained the lost height.

**Cause.** Both took "seen in the resume's epoch" for "seen after the resume". A first script passed, since its webhook had started before the amendment.

**Fix.** A webhook's cursor records the epoch of the last resume, and not the network's. A kept header is judged by its view, since a resume begins a term.

**Test.** `programs_follow_a_resume_that_overrules_amendments_which_no_store_had` has both. It failed before at the height, and [the script](scripts/council/an-overruled-webhook-keeps-an-undone-credit.sh) at the webhook.

**Cost.** None.

**What is left,** by reading. A cursor that 0.2.0 wrote under the overruled amendment still misses the resume. If that amendment changed a seat of the shard, readers still wait for the lost height. Proposing the resume from a folder that has every amendment avoids both.
