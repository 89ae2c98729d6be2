# W115: a joint transfer that all have signed is called unsigned

**Status.** Open.

**This is open.** It is what the fix of [T42](bug-t42-a-lapse-was-no-outcome.md) leaves. The abort, its receipt and `new_key` are right, and only the gateway's reason is not.

**Found by** an independent test, by a language model.

**How it shows.** Fifty joint transfers got their last signature when their keys were 54 s old, at an overloaded shard. In two runs of [the script](scripts/aborts/a-signed-transfer-is-called-unsigned.sh), 12 and 9 were `unsigned`.
With new keys, 13 were `expired`. A gateway of 0.2.0 says `unsigned` at any age, and of a withdrawn acceptance too. So during an upgrade one key can have both reasons.

**Cause.** A withdrawal does not say why it was made, so a gateway goes by the date of its block.

**Attempts.** The first was built, and the others were only reasoned.

| Change | Against |
|---|---|
| A margin of 3 s, and not 12 s | It leaves the last 8 s, and a lagging shard's unsigned transfers are `expired` |
| The gateway that had the signatures says `expired` | Other gateways would differ, and so would it with a new disk |
| A mark in the withdrawal's body | Its receipt would be another body's |
| Always `expired`, as the receipt has it | Programs that expect the documented `unsigned` break |

A reason in the withdrawal would end it, and needs a new format.

**Test.** `nor_is_one_that_they_signed_in_its_last_seconds` is marked.
