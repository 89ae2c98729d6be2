# A bank's ordinary pacs.008

**Topic.** Gateways and clients

**Status.** In use.

**Decision.** An element is passed over only if it is on one list, and it is on that list only if it cannot change who is paid, how much, or when. Everything else is still honoured, or rejected by its name.

## The problem

A trial as a payment scheme's engineer, by a language model, found that a service level, an address, a BIC, a purpose, structured remittance, a named clearing system and a business header were each enough to have a payment rejected. Every bank would have needed a translator.

## The options

| Option | Verdict |
|---|---|
| Ignore whatever is not known | No. `ChrgsInf`, `XchgRate`, `SttlmTmReq` or an instruction to hold would be paid as if they were not there |
| Validate each new element against the schema | No. It is some hundreds of rules, whose only effect would be to reject a payment for its address |
| Take listed subtrees out unread, before the strict reader runs | Chosen. The reader still fails on whatever is left, so nothing is ignored by oversight |

## The hard cases

| Element | Rule | Why |
|---|---|---|
| `CpyDplct` in a business header | A 400, like every fault of that header | A copy is for information. If it were a transaction's fault, it would take the `TxId`, and so reject an original that came later |
| A member id in a named clearing system | Checked if it has up to five characters, and otherwise passed over | Routing numbers, sort codes and bank codes have six or more, and the network has no directory of them. A short one is a cooperative's number, and a wrong one is a mistake worth catching |
| A BIC | Passed over | The account's number says whose it is |
| `Strd` | The creditor's reference is carried. An invoice is rejected | A payee that cannot match a payment has been harmed, although the amount was right |
| `InstdAmt` | Must equal the settlement amount | Any other means charges or an exchange |

A real IBAN is still rejected, since that needs a directory from IBANs to accounts. The pacs.002 has no business header.

## Resends

No key, once-key or tag has changed. A message that 76339acc rejected took its ids with it, so its resend is still rejected, although it is now sound.
[A script](../scripts/iso-20022/resend-across-the-upgrade.py) sends four kinds of message to an old gateway and to a new one, in both orders, and again after the switch to format 3.
An old gateway answers some resends of what a new one has paid with `AM05`, which says that the id has paid. It never says that one has not.
