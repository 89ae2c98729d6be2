# The ledger keeps once-keys, so that no client has to imitate "insert if absent"

**Topic.** Format 3.

**Decision.** A transfer may carry a [once-key](../../docs/protocol.md#once-keys). Its home makes one request the key's holder, and gives every other a third outcome, *void*. A record is dropped only by two clocks, and its drop raises a floor.

**Status.** In force, with [a denser tree](cheap-once-keys.md). The costs below are those of the first.

**Key numbers.** A key takes 120 bytes of a replica's memory, 74 of a snapshot, and about 13 µs of a block's execution. So keys are for payrolls, ISO 20022 and callers that need them, and **not for every transfer**.

## The problem

Until format 3 the only thing that the ledger kept unique was a request's id, and an id must begin with a time that is within a minute of its first sending. That is free, and lasts for ever. But a payroll's line and
a bank's `TxId` have no such time. So their clients built uniqueness out of ids: claims of minutes, fences, eras, permits, notes of declines, and a register that was read back from history. The payroll had 3,050 lines and the register 790.

We knew that this was the wrong layer because it never converged. Payrolls paid twice in new ways in three successive reviews (W1 to W4, W19 to W21, W27, W28, W38 to W40, W50, W81 to W83, W124 and N8), and the register had W44, W123, H85 and H87.
Each fix was right, and each left a further race between a read of history and a write. Both clients lacked one operation: insert if absent.

## The options

| Option | For | Against |
|---|---|---|
| Go on mending the clients | It needs no new format. | It had failed three times. A wiped gateway would read its register for hours at ten payments a second. |
| A once-key for every transfer | There would be one mechanism. | At 50,000 transfers a second and one day's keys, a shard has 108 million records: 13 GB a replica, and an estimated 60% more CPU. |
| A plain key that an abort frees | It is the simplest table. | It forgets declines, so a rerun pays what was reported as declined. |
| A plain key that an abort keeps | A key has one outcome for ever. | A shard's brief outage would spend the key. |
| **A key for those who ask, with `after` and `under`** | Dated ids stay free, and the rest is one rule. | The table must be bounded, and every verifier must learn a third outcome. |

## Two attacks on the design

Both were made on paper by a language model, before any code. The first held a plain key for each line against the past bugs.

| Bugs | Result |
|---|---|
| W1, W2, W4, W21, W38, W50 | It held. Neither a line's place nor any clock is in its key. |
| W19, W27, W40 | Freeing a key on an abort forgot declines, and keeping it barred retries. That brought `after`. |
| W3, W20, W28, W39, W81, W124 | Two files could each pay their own version of a line, and a delayed request could pay after a reported decline. That brought the opening of a name, `under`, and the proved list. |
| N8, W82, W83, U11, U23 | A scope that was inferred from the payers moved with them. So the caller states whose payroll it is. |
| W32, W43, W44 | A successor network forgot the keys. So it must inherit them. |

The second attacked the mended design.

| Attack | Fix |
|---|---|
| A losing attempt's abort passes for a final "no", as in W56 and W104. | Void is no abort, and the key is judged before any other refusal. |
| A date that is ahead sweeps the table, as in N26, or steps back after a sweep. | A drop needs both clocks, and raises the floor. |
| A name is used with a new date while half of it is swept, and pays short. | A record keeps its holder's `until`, and a payroll refuses another. |
| A copy is asked about after its key has a new use, as in W110, W120 and W123. | Its own decision names its holder for ever. |
| A new `TxId` is rejected for its `UETR`, and then pays without it. | A void request still takes its free key. |
| A line starts between a correction's list and its opening. | The run lists again, and counts undecided lines as paid. |

## What changed when it was built

**`after` does not need the same `until`, and every request prolongs the records that it meets.** The first design let only a request with the holder's `until` replace it. That suits a payroll, whose date is an argument. It cannot carry
an idempotency key that two diskless gateways each date by their own clock, or that is to be remembered from its *last* attempt. The proof never needed equality, only that a record outlives, and its floor covers, every `until` that has met it.
We first meant to raise the record's own `until`. Then the loser of a race between two dates of one payroll would change line 0 under the winner, and both would be refused for good. So a record has both dates, for 8 more bytes.

**No constant of five days.** The first design kept a record for what was left of `until` when it was taken, and at least five days, so that a date which is ahead could not shorten ISO 20022's promise. A promise of seven days would have needed a second constant.
The life now counts from the id's time if that is earlier than the date. That gives each caller what it asked for, and lets tests and the simulator sweep within seconds.

**An alias names the real holder.** If a void request held its free key itself, the next one would be told of a void holder, and a client would have to follow a chain of any length. The alias copies the holder's id instead. It cannot copy the state, which may still be undecided.

**Full comes before held.** In the first order, a request with one held key and one free key was `held` even when there was no room for its alias, which reopened the attack on the `UETR`. A request that needs no new record is never `full`, so repeats are answered at any fill.

**Two tables, in place of one with two quotas.** Payrolls need room that other keys cannot take. A flag in each record would have needed two counters and a rule for a key that changes sides. Two trees need neither, and each gets a floor of its own.

**The limit is a change of its own.** `Limits` is hashed into every charter and so into network ids, and could not gain a field.

**The snapshot's bound rose from 4 GiB to 8.** The design capped a shard at 40 million keys so that its snapshot would fit, but accounts may already take 3.5 GiB, and those keys take 2.8 more.

**The leaf shows a table only once it is used.** The byte that said whether the leaf's last field was present became a set of flags. So a leaf of format 2 has the same bytes and the same decoder.

## The sweep

| Option | Cost | Why not |
|---|---|---|
| A second tree, ordered by deadline | It about doubles the memory and the time of an insert. | It can be ordered by only one of the two clocks, so it needs requeueing too. |
| A cursor for each table, one table a block | It costs nothing for a key. | A table of 20 million among 200 would take days to go round. |
| One cursor for the shard | It costs nothing for a key. | It is state that belongs to no cooperative. |
| **128 records a block, chosen by the block's height** | It costs nothing for a key, and has no state. | It gives no hard bound on how late a record is dropped. |

Only the last was built, and the others' figures are estimates. Each node of the tree counts its records, so the *n*th is found by one descent. While the total stays the same the windows cover it exactly. While it changes they amount to random samples.
If a share *f* of the records is due, a block drops 128 *f*, so in a steady state the dead share is the new keys of a block divided by 128. At the cap that is 70 keys a second, which is 1% at 50 blocks a second and 5% at ten. A late drop is always safe.
When a cooperative's record goes depends a little on how many keys its neighbours have. We accept that leak, which is far smaller than what a block's timing shows.

## The proof

A page is a run of whole leaves, with a digest for each subtree before and after it, each with its depth. The three lists make a gap impossible to express, and a stack of at most one entry for each part checks it without recursion.
A Merkle path for each record would have taken about 700 bytes a record at a million keys, against 74. The neighbours that show completeness are the asker's own, so the tree needs no blinds.

## Costs

`cargo test --workspace --test account_memory once_key -- --nocapture` executes 600,000 withdrawals in blocks of 60, with random keys and without. One run of the test profile, on a shared machine, gave the key numbers above.
An earlier trial of the tree alone, with four million keys and a smaller record, gave 117 bytes, 21 µs an insert, 8 µs a drop, and 1.7 s to hash at a start. The estimates below are from that trial.

| At 50,000 transfers a second on 40 shards | Records a shard | Memory a replica | Added CPU |
|---|--:|--:|--:|
| All have a key for one day | 108 million | 13 GB | 60% |
| All are ISO 20022, with two keys for five days | 1,080 million | 126 GB | 120% |
| One in a hundred is ISO 20022 | 11 million | 1.3 GB | 1% |
| Every account gets a monthly wage, line by line | 1.5 million | 175 MB | Under 0.1% |

A request with a key weighs at least 8 legs, so that a block of them takes about as long as any other full block. That is a floor and no surcharge, since the largest transfer must still fit the smallest stream.

## How it was checked

- **[Two models](../../crates/protocol/tests/models/once_keys.rs)** trust no clock. Three runs of three rival files reach 863,626 states, in which no line is paid twice and the paid lines fit one file. Four attempts with dates of their own reach 38,719 states with `after`, and 1,603,575 with two keys.
  Each breaks without one of its rules: `under`, the second list, counting undecided lines, the floor, prolonging, aliases, and waiting for a holder to be decided.
- **A property test** holds the real ledger to a plain map, under dates that leap and step back.
- **`tallyport-lab sim --once-keys`** races attempts through every fault, while liars hide, alter and replay records.
  The sweep first went by the sum of the date's forward steps, since the steady clock was not yet built. Seed 13 then paid a key twice: a month's outage had counted as a month, and dropped a key that was taken just before it.

The models leave out a request that has both `also` and `after`, which no client sends. If its two keys have different holders, it is void, and names only the first that does not yield.
