# W107, W108 and T51: a gateway took what was pruned for what never was

**Status.** Fixed.

**Found by** an independent test, by a language model. The author of [W89's fix](w89-a-prune-deletes-what-is-in-use.md) had expected the first two.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| W107 | 0.2.0's command pruned with a retention of one day. A new gateway then paid yesterday's `TxId` again. | A page of the register that was "too old" counted as absent. | While such a minute is among the five days, an id that the gateway does not know is `PDNG`. That minute is not copied to disk. |
| W108 | A return had committed within the retention. Its credit was pruned, and a repeat at a new gateway got 404. | The request is made from the credit, so the key was never looked at. | A key that has a request gets 503, which names where its outcome is. A pacs.004 goes through the same function. |
| T51 | A new return of a pruned credit was pending for a minute, at a gateway with a copy of the credit. | It asked for the credit's proof until the request expired. | It is withdrawn at once, and so aborted as `expired`. |

**Why not doubt every page that is too old.** Replicas also say that of a page that never was, if a pruned segment has an id that is dated beyond it. A payroll's note is dated up to 30 days ahead.
So a minute is doubted only if it is beyond the shortest retention, and `archive prune` now keeps 37 days in place of 32. That also covers a return that is resent five days after its window has closed.
Both reasons come from reading the code.

**Why W108's repeat does not get its outcome.** A body without an amount means the whole credit. Without the credit, nothing shows that it is the body which paid. The command, and a repeated acceptance, already answered so.

**Tests.** These failed before: `a_register_that_release_0_2_has_pruned_is_not_taken_for_an_empty_one`, `a_return_that_has_paid_is_not_denied_once_its_credit_is_pruned`
and `a_return_of_a_pruned_credit_does_not_wait_to_expire_at_a_gateway_that_has_a_copy`. The scripts are `clients/iso-resend-after-an-earlier-release-pruned.sh` and `clients/repeat-of-a-return-after-a-prune.sh`.

**Cost.** After such a prune by 0.2.0, a gateway that had not read those minutes sends no new payment of ISO 20022 for up to four days. Stores keep five more days.

**What a gateway of 0.2.0 has paid** is in no register, and is found among the debtor's entries. That search passed over pruned ones, so `what_release_0_2_has_paid_and_pruned_is_not_paid_again_under_a_new_time` paid twice.
If the retention has ever been under five days, it now passes over them only if the cooperative has a kept entry that is older than that. Otherwise the payment is `PDNG`.

Nothing tells a gateway which release has pruned, or up to what date. So on such a network, a cooperative with no entry left from before the last five days also waits after this release's prune, if its register is younger than that.
The wait ends once any of its entries is five days old. The JSON routes pay meanwhile.

An independent test, by a language model, found that this wait can have no end, which is [H85](h85-a-short-retention-stops-iso-payments.md).
