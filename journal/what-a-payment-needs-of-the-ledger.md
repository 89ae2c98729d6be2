# The ledger enforces returns and reservations, and little else of a payment

**Decision.** In [format 2](format-2.md#entries-and-notices) a return, a reservation and its acceptance are transfers with a *purpose*, and take the commit protocol as it is. Positions, closing balances and webhooks are the gateway's.

**Status.** Specified, and not built. A reservation's end is [modelled](../crates/protocol/tests/models/reservations.rs), in 6,130 states with three broken twins.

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
