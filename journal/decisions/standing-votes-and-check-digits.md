# Standing votes see through check digits

**Topic.** Format 2.

**Decision.** A standing vote's runs may be of serial numbers, under a Luhn digit or two digits of MOD 97-10. The giver infers which, so nobody declares anything.

**Status.** In force. Random numbers, and check digits of other schemes, still take the full vote.

**Key numbers.** A bank of 50,000 accounts in 20 branches with check digits had about 2% of them covered. It now has all, in under 32 runs (`cover::` in the protocol's tests).

## The problem

A standing vote names at most 1,024 runs of consecutive numbers. With a check digit nearly every account is a run of its own.
So nearly every payment from another shard to a bank with [its own numbers](sparse-accounts.md) would take four blocks and not two.

A cover must be exact. Home commits on it and the giver cannot refuse, so a filter with false positives would pay accounts that do not exist.

## The options

Only the last was built. The other figures are computed, for 50,000 accounts under Zipf 0.9.

| Option | Credits that take two blocks | Against |
|---|--:|---|
| As it was | 2% | |
| Keep the 1,024 runs that were last credited | At most 53%. With 5 million accounts, 28% | Each miss changes the cover, and a changed cover is sent whole: 16 KiB to every home |
| Every shard knows every number | All | 3 bytes for each of 500 million accounts, on every replica |
| A preview for credited shards too | None, but three blocks | It was built once, and [removed](a-vote-on-each-transfer.md) |
| Unknown numbers are paid to a suspense account | All | A mistyped payee is no longer declined |
| A cooperative declares its check digit | All, if its serial numbers are in order | A field in the charter and an amendment. A merged bank has two schemes |
| **The giver infers the check digit** | The same | A list of schemes in the ledger |

A new member goes under the numbering in which it joins the most others. Taking the first numbering that has any neighbour would not do, since one MOD 97-10 number in ten also has a true Luhn digit.

## What is left

- Random numbers cannot be compressed, so 1,024 of them are covered. The second option is the one to try, with votes that carry only changes.
- National schemes, such as the weighted sums modulo 11, each need a case in `numbering.rs`. That changes the state, so it is a change of format.
- Where two schemes share a range, a number that is true in both is kept under one, and cuts the other's run. Our first test had such a range by accident, and needed more runs than we had predicted.
- As before, each closed or frozen account cuts a run, and an import with over 1,024 gaps is covered only in part.
