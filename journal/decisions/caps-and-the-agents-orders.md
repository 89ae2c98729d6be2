# The paying shard keeps a position, and the agent's orders are steps

**Topic.** The ledger

**Decision.** Each cooperative's shard keeps its position in its certified leaf, and checks new debits against its caps. The settlement agent acts by numbered orders, which enter a block as amendments do.

**Status.** In use, from format 3 on, since 1f2746397.

**Key numbers.** Executing a plain transfer takes 0.9 to 1.3% more instructions. The first version took 1.3 to 2.3% more.

## The problem

A trial of the product as a scheme's chief engineer would run it found that a cooperative could send 1,000,000.00 in one payment, and that nothing could have capped it.
A credit line imitated by an issue did not work: its redemption aborted once the money was spent, the agent could not redeem without the debtor's key, and it could not read positions.
A suspect account could be stopped only by a freeze, which bounced its wages and kept it from returning the credit.

Only the cost was measured in more than one version. The other options below were weighed and not built.

## Where the position comes from

| Option | Why not, or why |
|---|---|
| From the entries, as `positions` does | The ledger keeps no entries, and a reader's figure cannot stop two racing transfers |
| From the cooperative's total, less its opening and its issues | The total is known only when a block is sealed, and `held` on an account does not say for whom |
| **Two counters, `paid` and `held`** | Exact at every step of a block. A transfer that commits at once never touches `held` |

`held` has eight places that change it, which is the risk of this choice. So every audit works it out again from the undecided transfers and the reservations. The ledger's tests audit after each block,
so all of the older scripts and the random blocks of `mayhem` check it too. The same function gives the position at the switch from format 2.

The council's caps are copied into the position at the start of each block. The leaf then certifies them, a move carries them, and a successor network inherits them with no amendment.
An amendment states one cap and not both, because the command that drafts it on a successor cannot see the inherited figure that it would have to repeat.

## What the maximum payment bounds

A bound on a transfer's total would refuse every large payroll of small wages, and gain nothing, since a thief can split a payment anyway. So it bounds what each payee at another cooperative gets, and the abort names that payee.

## How the agent acts

| Option | Why not, or why |
|---|---|
| A request that the agent co-signs, like an issue | The cooperative must sign its frame, and that key may be the thief's |
| An amendment | It takes the council's time, and a network has only 4,000 of them |
| A frame signed by the agent | It would give receipts and a place in the archive, but queues, ids and lookups all assume that a submitter is a cooperative |
| **A signed step with a number** | It reuses the path of amendments and rekeys. The number makes it apply once with 8 bytes of state, for good, through moves and into a successor |

The price is that a settlement has no receipt and no line in the archive. The ledger has the count, the sum and the latest amount, so for an older number the command says that it cannot tell whether the amount was the same.
Settlements and caps are numbered apart, so that a settlement in doubt never delays an emergency.

The agent's figure stands beside the council's, and the lower counts. If it overwrote the council's, either the agent could raise a cap or only the council could undo its mistake.

## An abort for a cap is a decline

The other choice was to call it transient, like `funds_held`, so that a key with no date tries again. A breached member's refused payments would then all go through by themselves at the next settlement.

## A block on debits

`blocked` is a fifth status. It keeps the account's standing vote, so wages still take two blocks. A return may debit a blocked or frozen account, since it can only send a credit back to its payer.

## The cost

Callgrind counted the instructions of `Branch::execute` and `Ledger::finalize` in the example `cold`, built with one unit of code for the ledger and the protocol, against the same commit with the three hooks taken out.
The example's clock was stubbed, since Valgrind cannot run it. The machine has no hardware counters.

| Load | Without | First version: no cap, capped | Now: no cap, capped |
|---|---|---|---|
| 8 shards, 75 transfers a block, 30% crossing | 30,600 a transfer | +1.33%, +1.59% | +0.88%, +0.96% |
| 1 shard, 1,000 transfers a block | 17,300 a transfer | +1.82%, +2.29% | +1.14%, +1.30% |

The first version missed the 2%. We had guessed 60 instructions, and it took 396: the general search for each payer's outflow ran for a transfer with one debit, and each leg looked its slot up a second time.
Now a single debit that fits whole skips the search, and the entry's slot is reused.

Valgrind has no AVX-512, so hashing is 30% of its count and less on a real machine. Without that hashing the worst case above is 1.9%. Against that, a replica also decodes, verifies, logs and sends, and none of that is in the base.

## How it is tested

`cap_races` plays 24 seeds of 400 steps on three real ledgers, with late messages, timeouts, restarts, orders out of turn and two moves a seed. Its model shares no code with the ledger, and judges each check at the moment when the shard made it.
It fails unless each of eleven cases, such as an exact fit beside other holds, has come up ten times. `sim --amendments --agent` sends settlements through consensus under the storm, but sets no cap, since the history checker does not know of caps.
