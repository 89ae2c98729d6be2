# A second reading of format 2: old bytes made money, and one fence could end all amendments

**Topic.** Bugs.

**Status.** Fixed.

An independent review, by a language model, read the upgrade, amendments, sparse accounts, groups and the gateway's lanes. It showed two faults with tests.

## A slice of format 1 was read as format 2

**The bug.** Both formats hash a stream in the same domains, and format 1's headers keep their certificates. A slice's proof did not ask for the header's format.
So after an upgrade, one lying leader could deliver the old bytes of a batch that was still in flight, and its shard decoded them as format 2.

A member number grew from four bytes to eight. So a prepare of 1 unit for member 7, with a reference of ten zero bytes, is also a prepare of 10 × 2³² units for member 2³² + 7.
In the test that account is opened, its shard votes yes, and home commits. The audit then found 42,949,678,959 units in a network of 6,000.

**The mistake.** The specification had the rule, but in its section on smaller slices, and the upgrade was built without those. The ledger's test of the conversion had only correct leaders.

| Option | Verdict |
|---|---|
| A new domain for batches | It stops this too, but changes every header, and an old header would still prove an acknowledgement. |
| **A slice needs a header of the present format** | Chosen. It is one comparison, and holds for later formats too. Blocks already had that rule. |

**The lesson.** A type whose encoding changes under the same domain needs a check of the header's format wherever it is proved.

## A fence could skip rounds

**The bug.** A member checked that an amendment's round had opened, but not a fence's. A fence bars all earlier rounds too, and none follows round 2³² − 1.
So whoever passed a proposal round could edit that number in, and members that did not notice it would bar every future amendment, even one that replaces a stolen key.

**The fix.** A fence needs the same evidence as an amendment of its round: every shard's header that shows the round before as given up.

## Found by reading, and left

- A proof of credit has the request's digest, which is not blinded. Its holder can check guesses at a small transfer's other legs. [The receipt's document](../../docs/receipt.md#proofs-of-credit) now says so.
- An upgraded network's first amendment may state a limit below what a cooperative already has. The check of a shard's room adds up only stated limits, so a council can let that shard outgrow its room.
- Format 1's hashes of extracts, book roots and signatures are both in `crates/format-1` and in the protocol's reader of history.
