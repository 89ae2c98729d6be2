# In ISO 20022, a transaction's own time and id are its key

**Topic.** Format 2.

**Decision.** The [adapter](../../docs/iso-20022.md) stores nothing. A payment's idempotency key is `AccptncDtTm/TxId`, and whatever is not known is `PDNG`.

**Status.** In force for the key. In format 2 a [register](the-register-of-transactions.md), and in format 3 [once-keys](iso-20022-on-once-keys.md), find it from a `TxId` or a `UETR`, and decide when to say `RJCT`.
[roxmltree](../bugs/w45-malformed-xml-paid.md) now reads the XML.

**Key numbers.** A faulty transaction is rejected in 0.6 to 0.8 s, against 0.1 to 0.2 s for a payment, because its key is looked up first.

## The key

A bank that hears nothing sends the transaction again, often in a new message. Our [keys](the-key-is-the-id.md) need a time, and ISO 20022's ids have none.
Only the last option was built. The others fail on paper.

| Key | Against |
|---|---|
| `CreDtTm` and `MsgId`, or `CreDtTm` and `TxId` | A new envelope pays again. |
| `UETR` or `TxId` alone | A UETR is a UUID of version 4, with no time. The gateways would need a shared table, or the ledger a new index. |
| `IntrBkSttlmDt` and `TxId` | A key lives for 60 s, and a date has 24 hours. |
| An `Idempotency-Key` header | A queue that stores and resends the file would lose it. |
| **`AccptncDtTm` and `TxId`** | Both are optional in the schema, so we must require them. A bank that stamps a new time on a resend pays twice. |

A pacs.028 has both elements, so it can be answered at any gateway. A pacs.004 has no `AccptncDtTm`, and its only times of its own are in `SttlmTmIndctn`.

## When to say `RJCT`

JSON has an answer that means "this call is wrong, and that is no outcome". A pacs.002 has none. Suppose that a payment commits, its answer is lost, and it is resent in a message
with a wrong control sum. Rejecting that message tells the bank that the payment failed.

| Option | Against |
|---|---|
| Reject a fault at once | The case above pays twice. |
| Use the key up with a withdrawal, and then reject | That is a full proof. But a bad message would change the ledger, and its correction would be a duplicate. |
| Say `PDNG` until the key has expired | A mistyped IBAN takes over a minute to reject. |
| **Take the shard's pulse, look the key up, and reject unless it has paid or is open** | It misses a sound copy that is undecided at another gateway. The page says to keep the key, which makes that harmless. |

For the same reason a pacs.028 that finds nothing is `PDNG`: it may have overtaken its payment.

## Ignoring nothing

Serde's `deny_unknown_fields` fails a whole message at its first fault, and we need each transaction's key even then. So the message becomes a tree, and reading a value removes it.
Whatever is left is rejected as `CH17`. A test puts a stray element and a stray attribute in each element of a payment that has content.

Names are the compromise. Nearly every real message has them, and the ledger has no room for them. They are taken, come back in the pacs.002, and do not reach the payee.

quick-xml was already built for the archive's S3 client, so no crate is added. It hands over events, so the depth is bounded before any recursion.

## Numbers

One run of a debug build, with 2 shards, at the lowest priority on 32 cores with a load of about 400. Steal was not recorded. Each row is the range of five calls from Python, so these show only the order of size.

| Message | ms |
|---|---|
| 1 payment | 112 to 197 |
| 100 payments | 236 to 345 |
| 1 faulty payment | 594 to 788 |
| A pacs.028 | 637 to 1,119 |
| 65,000 empty elements | 14 to 27 |
| 80,000 nested elements | 1 to 11 |
| 14,000 declarations of namespaces | 1 to 5 |

One camt.053 of 10,000 entries took 1.0 s, had 11.9 MB, and raised the gateway's peak memory by about 110 MB. We had guessed 60. Writing it entry by entry would lift its limit, and was not built.

## What the outside libraries showed

- The first reader refused every `CreDtTm` that ends in `Z`, and the first statement left out every remittance text.
- We guessed that python-stdnum would take a private country code with `check_country=False`. It does not, so the test compares only the check digits. A real country's code would let a real IBAN name a stranger's account here.
- None of the eight packages that we opened has ISO's XSD of pacs.002.001.10. So the test uses pyiso20022's classes, and checks their order, lengths and patterns itself.
  Those with the XSDs of pacs.008.001.08 and camt.053.001.08 bring about 25 other packages. We checked one payment and five statements against those files once, and all were valid.
