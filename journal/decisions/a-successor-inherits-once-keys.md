# A successor network opens with its predecessor's once-keys

**Topic.** Format 3.

**Decision.** An export writes `once-keys.txt` beside `closing.csv`. The successor's id covers it, and its genesis has the same records and floors. Where the tables cannot know, the successor says so and pays nothing.

**Status.** In force. It ends the main part of [W44](../bugs/w44-a-resend-with-a-new-time-paid-again.md).

## The problem

A successor doubts every id from before its opening. But a resend with a new time has a new id, so it paid again. A [once-key](once-keys.md) has the same hole unless it moves with the money.

## Options

Only the last was built.

| Option | Against |
|---|---|
| The successor asks the old network, or its archive | The old one is stopped, and every gateway would need its manifest and a store. |
| No ISO 20022 for five days after every move | It is safe, and stops the business. For payrolls it would be 90 days. |
| A second CSV that people may edit | A spreadsheet rounds a 64-bit tag, and a lost line pays twice without a sign. |
| **A text file with a digest, which a folder keeps after the balances in its `opening.csv`** | It cannot be mended by hand. Every step that copies the opening balances carries it without a change. |

The manifest has a new kind of opening, `inherited`, so the plan's digest and both verifiers cover it, and no earlier network's id changes. The file names the time in the mark of its `closing.csv`, so the keys of an earlier export are refused.

## What an inherited record means

It has a state and a tag, and its holder has no receipt. So the export settles what only a receipt could tell.

| In the old network | In the file | Because |
|---|---|---|
| Undecided | Aborted as expired | It has moved nothing in those balances. |
| An alias | Its holder's state, and the tag 0 if that is a commit | The holder has paid, but not for this key. ISO 20022 then says `AM05`. |
| A deadline on the steady clock | What is left of it | A new network's steady clock starts at 0. |

## What cannot be inherited

What was paid before format 3 has no once-key. Converting the register of ISO 20022 would need a lookup of each page and of each outcome in it, and would tie the export to code that is about to go.
So the opening has `keys_since_ms`: the predecessor's switch, or its closing if it never switched, or what it had inherited itself if that is later. A payroll of an earlier date is not paid, and no new id of ISO 20022 is until five days after it.
The same holds from the opening on for a successor that inherits nothing, which needs `--without-once-keys`.

That is a real cost: a network that moves straight from format 2 has no ISO 20022 for five days. The export says so, and switching five days before the move avoids it.

**Tests.** `test_iso20022_successor.py`, of which four cases failed with the records spoiled and the five days' doubt removed, and `closing_balances_open_a_network_only_with_the_once_keys_of_their_own_export`.
No test has more than a few keys. By arithmetic the file's 4 GiB hold about 25 million, which is less than a large network may have, and each replica reads them all at its first start.
