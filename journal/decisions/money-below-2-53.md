# A network holds at most 2⁵³ − 1 minor units, so that JSON numbers are exact

**Topic.** The ledger.

**Decision.** A network has at most 2⁵³ − 1 minor units, and a transfer of more is malformed. The manifest, the ledger and both
verifiers enforce that. So every amount in the API is a plain JSON number that JavaScript reads exactly.

**Status.** In force.

**Key numbers.** The bound is 90 million million units of a currency that has cents. Before, a TypeScript client changed an
amount by one unit, and the gateway signed it.

## The problem

Amounts were 64 bits wide. A generated TypeScript client sent 9,007,199,254,740,993 as
9,007,199,254,740,992, and the gateway signed it. A balance of that size would have been read wrongly too.

## The options

| Option | Why not |
|---|---|
| Amounts as strings | It changes every field of a published API, and each caller must then choose not to call `Number()`. |
| Refuse large amounts at the gateway only | Many small credits can still make a large balance, and the command's `--json` has the same flaw. |
| **Bound all the money** | Chosen. The bound is 90 million million units of a currency that has cents. |

All money exists from genesis, so bounding the total bounds every balance. The bound is 2⁵³ − 1 and not 2⁵³,
because 2⁵³ + 1 rounds to 2⁵³. An amount that a caller's own program has rounded is therefore always refused.

The API's other integers cannot get there. Heights and cursors count up by one. An id's time has 48 bits, an
expiry is within 60 s of it, and a block's time is what a quorum's clocks say.
