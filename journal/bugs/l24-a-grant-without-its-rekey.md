# L24: after a rekey, old disks turned the gateway away

**Status.** Fixed.

**Found by** an independent test, by a language model, on real processes of `390b6090`.

**How it showed.** A cooperative replaced its key, and its running gateway confirmed a payment. Three replicas with disks from before the rekey refused every dial as forged, voted, and undid the payment.

**Cause.** A grant should bring its rekey. But the links have their own copy of the network, which the client renewed only for a new epoch, and a rekey begins none. The rekey was also attached when the grant was signed, which can be before the links have heard of it.

**Fix.** The client gives its links each rekey, and the [grant](../../crates/net/src/tcp/grants.rs) takes the present one at each dial.

A gateway whose key comes from an amendment, by an admission or by `replace-key`, was already able to bring that after a refused dial. But its next dial could come after the replica's 0.5 s. That time now begins again when the replica learns of an epoch.

**Test.** `a_dial_brings_a_rekey_that_the_links_have_learnt_since_the_grant_was_signed`, over TCP. No test has an admitted cooperative's real gateway. The shard's `witnesses::` have the news that its refused dial brings.

**Cost.** None.
