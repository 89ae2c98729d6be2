# The ledger keeps a register of `TxId`s, in withdrawals

**Topic.** Gateways and clients.

**Decision.** Before a gateway sends or rejects a transaction of ISO 20022, it files the `TxId` or `RtrId`, and the `UETR`, under the transaction's key. The filings are a log that the ledger orders.
Every later copy is sent under that same key, so the ledger's rule of one outcome for an id does the rest.

**Status.** In force in format 2, and superseded by [once-keys](iso-20022-on-once-keys.md) in format 3. It ended most of [W44](../bugs/w44-a-resend-with-a-new-time-paid-again.md).

## The problem

A bank's id has no time, and the ledger admits an id only near its time. What a block executes to cannot change within format 2, so the ledger can have no new index.
Gateways of 0.2.0 run beside new ones, and a machine may go back.

## Options

Only the last was built. The others fail on paper.

| Option | Against |
|---|---|
| A table at the gateway | A new disk, or a second gateway, pays again. |
| A claim whose id is a hash of the `TxId`, dated at the end of the day or week | A cooperative has room for 16,384 ids that are dated ahead. The count starts again only when the latest date has come, which with steady use is never. |
| The same, dated at the start of the day | Home closes a date once about 280,000 later ids have been used. Late ids also widen each segment's span, which slows every lookup. |
| A claim for each minute, and a lookup of each minute | 7,200 lookups for each transaction. |
| A payroll's way: the name's hash in the payment's id, claims by the minute, and a search of the entries | The id would change, so a gateway of 0.2.0 would pay an unchanged resend again. An id has no room for a `UETR` too. A rejection leaves no entry. A new gateway reads five days of all entries, which is about 100 million at 125 transfers a second. |
| **One log for each cooperative, whose pages have the ids (minute, 0), (minute, 1) and so on** | One more decision before each payment. A gateway that starts makes 7,200 lookups, and one for each page. |

## Why one log has one order

An empty minute of a quiet cooperative stays open for ever, so a slow writer could add a page after others had read that minute. Sealing every minute would need 7,200 writes.
Instead a page counts only if its own minute's block decided it. A late page uses up its id and says nothing, and its writer tries again.

A writer has read every earlier page, since it writes only the next. So it files only names that are new, and a reader needs no page older than five days to know what a page means.

## Rejections

We first planned a code of rejection in the page. That left a sound copy free to pay at a gateway of 0.2.0. So a faulty first copy is filed like any other, and its id is withdrawn.
The first design had [turned that down](iso-20022.md#when-to-say-rjct), because a correction then needs a new id. But an `RJCT` after which the same transaction can pay is no answer that a bank can act on.

A transaction that is dated over 60 s ahead is not filed, and is `PDNG`. Otherwise a wrong zone would hold its `TxId` for hours.

## What it does not cover

- After the shard's date has stepped back, gateways read one day ahead. Pages that are dated further ahead are found only when their date has come again.
- A successor network has none of its predecessor's pages.
- A gateway that has no [copy on disk](../bugs/t45-a-restart-stopped-iso-payments.md) reads the whole log before it pays: [T46](../bugs/t46-iso-payments-wait-for-history.md).
