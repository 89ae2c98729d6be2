# T63. A gateway that was starting signed with a key that had been replaced

**Status.** Fixed. Such a signature was refused, and moved no money.

**Found by** the outside check's `seats-liars`, on seed 7134 and a very busy machine. Ten signatures of a co-payer got a 400, nine seconds after its key had been replaced, which broke P26.

**Cause.** A gateway reads its key first, and this one then took 12.7 s to open its data. The key was replaced meanwhile. The thread that watches the key's file starts only after that, and slept for 500 ms before its first look.
So the gateway served that long with the old key. [A script](../scripts/following/a-starting-gateway-signs-with-the-old-key.sh) shows it on `76339acc` too.

**Fix.** The thread looks at once, and a gateway or a console serves only after that look. To look at once without waiting for it would have left a race.

**Test.** `a_key_that_is_replaced_while_a_gateway_starts_is_taken_up_before_it_serves`, which failed before the fix.
