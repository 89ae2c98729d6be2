# A debit is declined if, and only if, it would not fit with every undecided transfer released

**Topic.** Format 4.

**Status.** In force.

**Decision.** One test, in [`declines.rs`](../../crates/ledger/src/commit/declines.rs), serves funds and caps. A debit that does not fit is checked again without the holds of undecided transfers. If it fails again, that reason is final. Otherwise it is `funds_held`.

**The problem.** The two had opposite mistakes. Every hold made a lack of funds transient, even a reservation's of 30 days ([H112](../bugs/h112-reserved-money-had-no-outcome.md)). No hold made a cap's refusal transient, even that of a transfer about to fail ([W181](../bugs/w181-a-cap-declined-a-line-that-fits.md)).

## Options

| Option | Against |
|---|---|
| Have the gateway call `funds_held` final after some tries | Another gateway may pay the same key a moment later. Only the ledger can end a key |
| New reasons, `funds_reserved` and `cap_held` | Every verifier and every bank's program would have to learn them, and old gateways would have to be cut off |
| Store each account's reserved sum | Eight more bytes for each account, and a conversion at the switch |
| Add the undecided transfers up at each refusal | A block of 10,000 refusals beside 10,000 undecided transfers would take 10⁸ steps |
| **Add them up at a block's first such refusal, and keep the sums current** | One pass over the undecided transfers, which each block copies anyway |

A debit that fits takes the same path as before. An undecided acceptance or rejection counts as its reservation, since an abort would give the money back to that.
The second check covers all of the shard's legs, so a hold on one leg no longer hides a final refusal of another.

In format 3 nothing changes: `funds_held` of an undated key stays a 503, and exit code 3.

## Checks

`cap_races` runs 24 seeds in format 4 against a reference that keeps its own books, and holds each refusal to both directions of the rule. `declines` has the cases as scripts, with format 3 beside them.
The exhaustive model of reservations reaches both refusals. The outside check now allows `insufficient_funds` for money that a reservation may have held.
