# What a payroll cannot know

**Topic.** Commands and operations.

**Status.** In force.

Five ways for a payroll to pay twice were known and had been left. This entry has the attempt at each. Three are narrowed, one trap is removed, and what remains cannot be told from a new payroll.

## Under another name

A weekly payroll has the same file every week. So take two histories: a clerk runs `week-1` and then `week-2`, or runs `week-1` and then mistypes it as `week-2`. The ledger, the file and the flags are equal, and only one should pay. No rule can serve both.

The date can differ, so a second key under the employer and `--date` was considered. A request can carry one, and it would stop the mistyped name atomically. It would also refuse a bonus that equals that day's wages, and any two runs of a day with one equal line.
It would double the keys of every payroll, and programs that follow the manual, by which a new name pays, would be refused. It was not built.

## After copying the refusal's figure

`--expect-unpaid` is the one thing that can show a line which was paid in another way, and only if it comes from the books. The refusal printed the sum that would pass, so a clerk copied it ([W125](../bugs/w125-a-line-of-another-name.md)).
It now says only whether the unpaid lines add up to more or to less. Keeping the sum where the caller has said too much seemed harmless at first, since that can only underpay. But the careless figure is the file's total, which is too much, and the sum then includes the line that was paid elsewhere.

The black-box check's careless clerk used to copy the sum. It now tries the file's total and the sum of its new lines, so fewer of its corrections of half-paid files begin. The random test still uses the exact sum.

## By an earlier release, under a `--key` with no `--was`

A key cannot be recovered from its hash, but the run reads the payers' statements anyway. It now also refuses if a payroll of any name has paid nothing but this file's lines on or after `--date`.
[W137](../bugs/w137-a-payrolls-key-as-its-name.md) had rejected likeness, because it would stop the first weekly wages after the switch. That holds only for the days before `--date`. A payment from those days under an unknown key is still the first case above.

## By an earlier release, from other accounts

Old ids have the name, but entries are indexed only by account. The run now also reads the cooperative's last 65,536 entries before the switch, and refuses if that name has paid nothing but this file's lines from any account. It does so only while the payroll's own days reach back to format 2.
With 70,000 entries before the switch, a payroll of one line took 1.52 to 1.67 s, against 1.38 to 1.44 s without this. Those are three alternating runs of development builds, on four shared cores.

| To find an older one | Why it lost |
|---|---|
| Read all of the cooperative's entries of those 97 days | At the 125 transfers a second of an average cooperative at full load, that is a billion entries for each payroll |
| Look up the old release's claims, whose ids have the name and a minute | 140,000 lookups for each name, each with a quorum |
| Read the payees' statements | The employer has no keys for them |

## Paid over 7 days early, and then pruned or moved

After a move the run now reads the first shard's entries by number, so it finds those. After a prune, or on a successor network, nothing of the payment exists. Refusing for that reason would refuse every payroll for ever.

## A gateway denies the key of a payroll that only 0.2.0 ran

[W104](../bugs/w104-a-payrolls-forgotten-key.md) had rejected a search, since home forgets an id only after 262,144 later ones. But the search need not cover those: a key is usually made just before its payroll runs.
A lookup that was about to deny an id from format 2 therefore read the 1,024 entries from that id's time on. A payroll that ran later than that was still denied, so [the search is now whole, or proves nothing](../bugs/w104-a-payrolls-forgotten-key.md#a-payroll-that-only-020-ran).
