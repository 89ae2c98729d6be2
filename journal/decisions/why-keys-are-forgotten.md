# Why a forgotten key can pay again

**Topic.** Gateways and clients.

**Status.** In force.

An undated key pays again seven days after its last attempt, and an ISO 20022 id after five. We looked for a fix, and built none.

To refuse a forgotten key, a gateway must prove of every *new* key that it was never used. The key has no time, so the proof covers all of history.

| Option | Why it fails |
|---|---|
| Never drop a record | A shard's state is in memory. At 34 new keys a second, which is what a shard sustains today, it gains a billion records a year. A full table then refuses every new key for good. |
| A filter in the state | It grows with the keys too, by 30 bits each for one false match in a billion. Each false match refuses a sound payment for good. It needs a new format. |
| Search the debtor's entries for the key's [brand](undated-keys.md) | Every new payment would wait for its debtor's whole history. The same search over only five days is [T46](../bugs/t46-iso-payments-wait-for-history.md): 9 s for a debtor with 5,700 entries. It misses declines, which make no entry, and all that is pruned. |
| Search only the gateway's cache | One gateway would refuse what another pays. |
| An index of keys in the archive | The store would be on the path of every payment, and the retention is still a horizon. It needs a new format. |

So with bounded state some horizon must exist, unless a key says when it was made. That is what a dated key is, and it is remembered for ever.
For ISO 20022 an unchanged resend has such a key, and never pays twice. Only one with a new time does, and nothing tells that from a bank's new use of an old `TxId`.

## W44

[Its proof](../bugs/w44-a-resend-with-a-new-time-paid-again.md) holds: the duplicate and a sound payment give a gateway the same input and the same ledger. The one thing left to choose is which of them suffers.
We considered answering `PDNG` to a payment with a `UETR` whose debtor has a like debit that was never filed. A JSON call's debit is never filed either. So for a register's first five days that would stop every repeated payment of one amount between two accounts, with no answer that ends it.
`test_what_paid_before_the_register_is_not_paid_again` demands that such a payment is made.

## A key that only the gateway's clock calls early

A gateway that starts before its shard can admit such a key, once it has the shard's date. That was suspected of being a fault, and is none: the key then passes the very test that any gateway applies, by a certified date.
`test_early_keys.py` shows that it pays once with a clock 25 s slow, and that a clock an hour slow gets a 503 and sends nothing.
