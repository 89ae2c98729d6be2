# W115: a joint transfer that all have signed is called unsigned

**Status.** Fixed in format 3.

It is what the fix of [T42](t42-a-lapse-was-no-outcome.md) leaves. The abort, its receipt and `new_key` are right, and only the gateway's reason is not.

**Found by** an independent test, by a language model.

**How it shows.** Fifty joint transfers got their last signature when their keys were 54 s old, at an overloaded shard. In two runs of [the script](../scripts/aborts/a-signed-transfer-is-called-unsigned.sh), 12 and 9 were `unsigned`.
With new keys, 13 were `expired`. A gateway of 0.2.0 says `unsigned` at any age, and of a withdrawn acceptance too. So during an upgrade one key can have both reasons.

**Cause.** A withdrawal does not say why it was made, so a gateway goes by the date of its block.

**Attempts.** The first was built, and the others were only reasoned.

| Change | Against |
|---|---|
| A margin of 3 s, and not 12 s | It leaves the last 8 s, and a lagging shard's unsigned transfers are `expired` |
| The gateway that had the signatures says `expired` | Other gateways would differ, and so would it with a new disk |
| A mark in the withdrawal's body | Its receipt would be another body's |
| Always `expired`, as the receipt has it | Programs that expect the documented `unsigned` break |

**Fix.** Format 3 has a second kind of withdrawal. A joint payment whose `expires_ms` is 1 is withdrawn for want of signatures, and home aborts it as `not_signed` at leg 0.
A gateway sends that kind only when it lacks a signature, and calls a transfer `unsigned` only if the receipt says so. For a receipt of format 2 it still goes by the date, so that old keys keep their answers.

| Encoding | Against |
|---|---|
| A flag beside the signatures | The request's digest does not cover it, so the receipt would not prove who chose the reason |
| An expiry that format 2 calls malformed | Every verifier that exists would refuse the receipt |
| **An expiry of 1 ms** | In format 2 that is a valid request, so the ledger asks for the format in four places |

It needs no co-payer's signature, and at the first millisecond of 1970 it has not expired. So a co-payer's shard refuses it by its kind, and not by its date.

**Test.** `nor_is_one_that_they_signed_in_its_last_seconds` was marked, and passes unchanged. The ledger's `withdrawals` tests have both formats.
