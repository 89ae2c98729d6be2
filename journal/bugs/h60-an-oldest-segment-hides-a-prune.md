# H60. A nominee that got the oldest segment waited for the pruned ones

**Status.** Fixed.

**Found by** an independent test, by a language model, in a recorded run with prunes and changes of seat. A nominee's store had segments 0 to 5, and 20 onward. It was never ready. [The script](../scripts/core/nominee-waits-for-pruned-history.sh) needs only lookups of the first payment before the prune.

**Cause.** A peer still had the oldest segments in memory, and gave them. By [H38's rule](h38-a-new-store-after-a-prune.md), a store with its oldest segment is one whose operator keeps more, so it never noted the prune.
The refill gets that far back before it notes a prune only if few segments were pruned, or peers are slow to say so.

**Fix.** Once history is old enough to be pruned, the refill fetches segment 0 only in a round that found every later segment.

| Option | Verdict |
|---|---|
| Peers give nothing below their horizon | They learn it late, and a liar or a replica of 0.2.0 would still give it. |
| Note a prune in any store | One lost segment would disown all older history of an operator who keeps it. |

**Test.** `pruned::an_oldest_segment_that_a_peer_still_has_does_not_hide_the_prune`, in the archive's tests.

**Cost.** While a later segment is lost for good, a segment 0 that is beyond the retention is not repaired.

An independent test, by a language model, read this fix and ran its script again. It found nothing.
