# Equal lines of a payroll

**Topic.** Commands and operations.

**Status.** In force.

## The problem

A payment's key is the hash of its payee, its amount, its reference and its number among equal payments. Its payer and its end-to-end id are left out, so that neither another account nor a new export pays it again.
Equal lines that differ in those two must then share their keys out. They did so by a digest's order, and swapped to match payers. That [repeated an end-to-end id](../bugs/w160-a-correction-repeats-an-end-to-end-id.md), and [two runs could disagree](../bugs/w163-two-runs-debit-one-payer-twice.md).

## The options

| Option | Result |
|---|---|
| Put the payer and the id in the key | Every key that release 0.3.0 has paid would change. A new export with new ids would be refused, as lacking every payment |
| Put the id in the record's tag | It needs no receipts. But declines stand by that tag, so release 0.3.0 would lift them, and its own records would need receipts all the same |
| Let the opening carry the assignment | A run cannot know the assignment until after its opening, so each would open twice, and rivals could starve each other |
| **Compute it from what is paid, in a way that paying cannot change** | Chosen. Nothing in the ledger changes |

Each paid key takes a line with its payers and its id, then one with its id, then one with its payers, and then any. The other keys take the other lines in order.
When one of those is paid, it takes the same line by the first rule, and no other key had wanted that line. So lists of any age give one assignment, and the only thing to wait for is a holder from before the opening.
The [first design](payrolls-on-once-keys.md) had held that keys cannot be chosen by what is paid. They can, but its swaps had no such invariant, and its random test looked only at payees.

The id comes before the payer. Suppose that account 1 has paid id A, and the new file has A from account 2 and B from account 1. One of the two must give way, and a payee can see a repeated id, while a paid line's payer has always been free to change.

## What the random test lacked

It now has equal lines with different payers and ids, runs that overlap, slow requests and resumes. It holds each report against the ledger. Each fault below was put into the command.

| Fault | Seeds that failed |
|---|--:|
| Holders' end-to-end ids are ignored | 22 of 100 |
| An undecided holder counts as paid | 2 of 1,000 |
| A run goes on through a resume | 16 of 1,000 |
| The first list calls lines unsent | 4 to 51 of 100, by the kind of file |
| A figure is an upper bound whenever the name stands for the file | All |

With none of them, seeds 310000 to 314999 all passed. On replicas of release 0.3.0, its command and the new one each reran the other's whole, declined and corrected payrolls, and paid nothing again.

## What is left

Without receipts, [a stamp in each request's id](../bugs/w160-a-correction-repeats-an-end-to-end-id.md#what-the-second-fix-missed) shows which line a key has paid. Release 0.3.0 left none.
Equal lines still stay or go together, since a key only counts them.
