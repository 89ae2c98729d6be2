# Stored data names its format, and a test holds each version to its bytes

**Topic.** The archive.

**Status.** In force.

**The problem.** Three fixes changed the certified state while the wire version stayed 5. A replica that was upgraded as documented said that more than f replicas had lied,
and `verify` called sound snapshots spoiled. No folder named its format, so other data was "damaged" or "another network's", which invites deleting it.

## Where the name goes

| Option | Verdict |
|---|---|
| A first line in each snapshot and record | The backup's names have checksums of those bytes, and every reader would need two cases for ever. |
| A field in `identity` | That file is written again when it is damaged, which is just what a later format looks like. |
| A file with the number in it | One flipped bit turns 1 into 3, and a replica that should heal would refuse to start. |
| **An empty file with the number in its name** | Chosen. It cannot be torn, and the backup finds it in lists that it makes anyway. |

Segments had a first line already, with the same weakness. So a head that is sound but for one bit of that digit counts as spoiled, and is repaired.
A later format's checksum must therefore cover its first line.

A replica sees a backup's later mark only when it lists. It does that before it replaces a head that it cannot read, but ships on for as long as it can read the head.

## The test of the bytes

[`formats.rs`](../../crates/replica/src/storage/formats.rs) runs three ledgers through a script, and pins digests of their headers, snapshots, log records and segments.
A list of sample messages would miss the next new one, and a derived schema needs a derive on every type. So the test probes each decoder with zeros, changes one byte at a time,
and digests what comes out. It does not see inside the engine's own bytes, nor a rule that the script never meets.

An independent review, by a language model, added pledges to the script, and had the probe follow up each change that shows a new name, which reaches the nested variants.
Following up each new *pair* of names took half a million probes for one type, and longer lists made it endless. The digests were taken anew with no change to the product,
whose ledger was still that of 0.1.0. Wire version 5 has no line, since its code is gone. The review also found that `rebuild --receipt` called a later format's receipt no receipt,
and that an export of balances alone named no format.

It then changed the product on purpose. The test noticed a changed rule for pledges, and two swapped fields in a nested variant of a message. It missed two swapped fields in the backup's head,
which now has a digest too. A gateway's files and a payroll's record have none: only the old network holds those to their format.

The digests cannot show that old data opens. For that there is a [network that 0.1.0 made](../../crates/cli/tests/format-1/make.py), killed with transfers in flight.
It was made with its clocks seven years back and a retention of a hundred, so the test is years late from its first day. It was 1.4 MB at first, nearly all certificates. With fewer blocks it is 484 KB.

## The commit in `--version`

A build script belongs to its package, so each commit would build the library, the lab and their tests again. The `git-version` macro touches only the binary.
`git archive` fills the commit in for a tarball, and any other copy without `.git` says `unknown`.
