# T7: a transfer that had a 202 could end with no certified outcome

**Status.** Fixed.

**How it showed.** A gateway gave a 202, and was then down for 70 s while its cooperative's other gateway sent 17,000 transfers. The transfer ended as `too_late`,
and its receipt was a 404. In the outside check's `long-cut` that befell 230 transfers.

**The cause.** Home had forgotten the span of time that has the id, so it could decide nothing under it. Five replicas said "never decided", but only to
the client that asked, and nobody else could check that.

**The fix.** On request, a replica signs what it would say: that its ledger will never admit the id, and that no segment of history has it. Five signatures are a
[certificate of absence](../../docs/receipt.md#certificates-of-absence). The gateway serves that as the id's receipt, `--receipt` writes it, and `tallyport verify` checks it.
The Python client no longer takes `too_late` on the gateway's word. The outside check fetches the certificate of every such key, and verifies it by itself.

**What would not do.** Home cannot abort a forgotten id in a block, since it may have committed, and voters cannot all search history within a view. Signing every
"never" would cost a signature for each id of each lookup, and few of those are ever shown to anyone.

**The tests.** `crashes::a_transfer_that_was_accepted_gets_a_receipt…` showed the bug. `keys::a_key_that_came_too_late_has_a_receipt…` checks what the file proves.
`lookups::a_replica_signs_the_absence_of_no_id…` and `unused::a_certificate_of_absence_takes_five…` check the two ends. One run of `long-cut` then held every promise, with 273 certificates.

**The cost.** The wire has two more messages, and there is a second kind of receipt, which names no body. A 200 for a receipt no longer shows that the id was used, and the problem
`no_receipt` is gone. A `GET` of such a transfer is still a 404, which now points to the receipt. The certificate can be had only within the network's retention.

**What the first fix missed.** The signatures were under the network id, so they outlasted a [resume](l12-void-after-a-resume.md) of home. The blocks that closed the id may be among the lost
ones, and the resumed ledger may admit it. They are now under home's latest signing id, which `unused::a_certificate_of_absence_does_not_outlast…` checks.

The outside check took any certificate as an excuse under P7, though a gateway that drops a saved request earns one too. It now does so only if no outcome was due before the request expired.
And `long-cut` now leaves no room for [traces](h8-forgotten-dates.md), with which none of its keys would come too late.
