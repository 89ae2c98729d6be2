# The last check of the fixes after 0.2.0

These ran on the product's code of `a812deab`.

| Check | Result |
|---|---|
| The outside check's 71 scenarios, on seeds 42001 to 42071 | 68 held. `slump` broke P4 and P11 like [T1](../bugs/t1-the-slump.md), with waits of up to 28.7 s. `full-disks` showed [H88](../bugs/h88-not-ready-after-a-full-disk.md). `overload` was void, since its recorder stalled |
| `./test.sh --long` | Passed |
| The simulator, on 40 new seeds in each of six modes | All 240 passed |
| Planted bugs | 193 trials of 198 caught their bug |
| [Upgrades](upgrades-of-real-networks.md) from `02298fda` and `390b6090`, under load from their own Python clients | Both were whole |
| The 89 scripts that showed the bugs of 0.2.0 | 75 exit 0. Twelve cannot try, and their replacements exit 0. One shows N23. The other is below |

Up to eight scenarios ran at once, on four to eight cores each.

## Tests that no longer notice their planted bugs

These five survived: `deaf-to-a-client`, `give-up-alone`, `open-segment-uncounted`, `refill-unsynced` and `vouch-from-memory`. They were [traced later](../decisions/five-planted-bugs-survived.md), and are caught again.

## A batch under overload

One script demands that Python's `transfer_batch` aborts nothing under overload. Here it could not overload its shard. On `d4e32381`, 1,229 of 6,000 were aborted as `expired`, and 587 in its control.
That is the cost of [ending a lapse in an abort](../decisions/a-lapse-ends-in-an-abort.md). The script has no replacement.

## A fault of the check

`seats` and `seats-liars` first broke P25. All seats of one shard had gone to other folders, so `archive verify` left that shard out, said so and exited 3.
The check now names every shard. An independent reading, by a language model, found it as strict.

## Leads

The record's check also reported these on `d4e32381`. The first led to [a change of that check](../decisions/two-checks-that-misjudged.md), and nobody has traced the second.

- The console called a stalled shard healthy in 21 readings of seed 103, and 260 of seed 106.
- In seed 103, four payments of ISO 20022 took over 10 s, and one issue of money exited 255 with an answer.
