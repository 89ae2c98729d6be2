# W103. What was seen under an overruled amendment passed for kept

**Status.** Fixed.

**Found** by an independent test, by a language model, of the fix of [H30](h30-half-signed-when-all-is-lost.md), which caused it.

**How it showed.** A webhook posted a credit in epoch 1. All disks were lost before a store had either, and the resume became amendment 1. The receiver got no `entry.undone`, and not the next credit. The gateway also refused reads until the shard had regained the lost height.

**Cause.** Both took "seen in the resume's epoch" for "seen after the resume". A first script passed, since its webhook had started before the amendment.

**Fix.** A webhook's cursor records the epoch of the last resume, and not the network's. A kept header is judged by its view, since a resume begins a term.

**Test.** `programs_follow_a_resume_that_overrules_amendments_which_no_store_had` has both. It failed before at the height, and [the script](../scripts/council/an-overruled-webhook-keeps-an-undone-credit.sh) at the webhook.

**Two more cases,** found by reading. Each test failed before its fix.

| Case | Fix | Test |
|---|---|---|
| The overruled amendment changed a seat, so its views are the resume's, and readers waited for the lost height | A header is also from before a resume if a key from before it has signed | `a_height_is_forgotten_if_keys_from_before_a_resume_have_signed_its_header` |
| A cursor of 0.2.0 kept the network's epoch until its next delivery | It is put right when the gateway starts | `an_epoch_that_release_0_2_has_kept_is_dropped_before_a_resume_can_take_its_number` |

**Cost.** Five signatures are checked for each resume, whenever a shard's header is read from a folder or saved by a command.

**What is left, until [format 3](../decisions/format-3-is-a-superset.md#earlier-releases), in which no replica serves 0.2.0.** A gateway that runs 0.2.0 until the resume leaves the same cursor as one that has delivered since. Taking every such cursor for the first kind would tell receivers to reverse entries that stand.

An independent test, by a language model, read the additions to this fix and ran its script again. It found no fault, and tried no new case.
