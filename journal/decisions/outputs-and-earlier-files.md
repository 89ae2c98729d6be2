# An output replaces only its own kind, and a run first clears its receipt files (L20, W33)

**Topic.** Commands and operations.

**Decision.** What a file holds decides whether an output may take its place, and an earlier one is kept as `FILE.ID.earlier`. **Status.** In force. It replaces the rules
for receipts in [W20](../bugs/w20-lines-called-unpaid.md).

## The problem (L20, W33)

`--csv wages.csv --receipt wages.csv` destroyed the payroll, and `--receipt` or `plan --out` would do the same to a key. A payroll's `LINE.receipt` was written through links.
An abort replaced another transfer's commit. And a run that ended without an outcome left last month's commit in its file, where `verify` accepted it.

## Which files may be replaced

| Option | Finding |
|---|---|
| Compare the output's inode with every input's | It needs a list of inputs, and a key that this command does not read is not on it. |
| Never replace a file | A repeat of a command with its key must be able to write its receipt again. |
| Refuse another transfer's receipt | A monthly job with one file name would stop paying. |
| **Go by the contents** | Chosen. Links and spellings do not matter, and nothing is listed. |

Empty files pass, since `mktemp` makes them. So does a file of zeros, which a power cut can leave of a payroll's unsynced copy. The one input of an output's own kind is the manifest
that a folder runs on, which is refused by its place. Every rename refuses to replace, so two calls with one path lose nothing. `closing.csv` is kept, since every party to a network that opened from it needs that very file.
Each repeat of an export used to keep one more copy of the same bytes. Now the two are hashed first, whole, since they may be larger than what is read to tell a kind.

## When to clear

The earlier fixes cleared at each ending that someone had thought of. A kill has no ending, and a missing `--dir` or a mistyped flag also exits 3. So a run clears first, before
anything that can fail, and so does a call whose arguments cannot be parsed.

That is too early to know whether the input is bad, and exit code 2 promises that nothing changed: an edited payroll must leave the original's receipts alone. So that ending puts the
files back. A script that verifies the file after exit code 2 still finds the earlier receipt.

Two receipts of one outcome can differ in their signers, so comparing bytes would leave a new `.earlier` after each `lookup`. Comparing requests alone would drop a receipt from another network, or of a block
that was lost. They count as the same if the request and the headers are.

## An independent review

A language model that had not written the change found two outputs that still lost files. Both had been left out as large and easy to make again, which is not so once a store is pruned or lost.

- `archive rebuild` wrote `SHARD.backup` over anything, a link to a key included. It is now a kind like the others.
- An export replaced the tables of any other: another period's, cooperative's or network's. Keeping every one would fill the disk of a nightly job. So an earlier export is replaced only
  if its `export.json` shows that the new one has all of its rows.

`status --proofs` and `rebuild`'s manifest had no tests, and held.
