# The ledger enforces returns and reservations, and little else of a payment

**Topic.** Format 2.

**Decision.** In [format 2](format-2.md#entries-and-notices) a return, a reservation and its acceptance are transfers with a *purpose*, and take the commit protocol as it is. Positions, closing balances and webhooks are the gateway's.

**Status.** In force. Issuing, redeeming, [returns](evidence-beside-a-return.md) and [reservations](a-notice-is-an-entry.md) are built. So are [positions](the-end-of-the-day.md) and [webhooks](../../docs/webhooks.md). A reservation's end is [modelled](../../crates/protocol/tests/models/reservations.rs), in 6,130 states with three broken twins.

## Returns

The ledger keeps no entries, yet must know what a credit was worth. At 50,000 a second, 30 days have 130 billion credits.

| Option | Against |
|---|---|
| Remember every credit for the window | Terabytes |
| The gateway checks | Two gateways can each return the whole |
| The request has the credit's proof | One credit has many proofs, so a key would not decide its digest |
| **The proof rides beside the request** | Five signatures to check for each return |

The window goes by entries' numbers. By the date, a step back would reopen a credit whose record had been dropped, and a date far ahead would close all later ones.

## Reservations

| Who ends it | Against |
|---|---|
| The payee's shard, as the home of a long commit | It holds room on a stream for 30 days, and its outage holds the payer's money past the deadline |
| Each by its own clock | Both can win |
| **The payer's shard, as a participant in the acceptance** | An acceptance takes four blocks |

A promise must stand against the deadline, against another request's prepare, and against another request's abort. The model pays twice, or pays and releases, without any one of those.

## What the feed shows

A reservation moves no money. As an entry it would be added up by every program that sums the feed, so it is a *notice*, in a series of its own.

A transfer with several payers and payees does not say who paid whom. Sharing it out in proportion needs rounding, and the other legs, which a payee must not see. So every leg counts against the submitter.

## Issuing and redeeming

An issue that is repeated after an unknown outcome makes money that no deposit backs, and the audit would still balance. These options were weighed by reasoning, and only the last was built.

| What the agent signs | Against |
|---|---|
| An amendment | It needs the council, and a network has only 4,000 |
| An account, an amount and a serial number, with no deadline | The ledger must remember serial numbers beside its ids, and an unused consent never ends |
| **The request, whose id comes from an idempotency key** | The cooperative must send it within 60 s of a time that the two have agreed on |

`issued` is signed, since a cooperative may redeem opening money, or money that was issued to another. For the same reason the audit's total is signed: it may read a redemption on one shard, and another shard before the issue.

An ordinary transfer gains a few comparisons of its purpose, and a resident's leaf 8 bytes. That is counted, not measured.
