# A move's copy goes in rounds, whose size follows their delay

**Topic.** Format 4.

**Status.** In force, from format 4 on.

**Decision.** [The source's ledger](../../crates/ledger/src/moving/pace.rs) adds a round of 8 KiB to 1 MiB to the stream, and the next when that round's first part is acknowledged. Rounds grow while that takes at most one block longer than it ever has, and shrink after four late ones in a row. The destination acknowledges at once while it takes a copy. Three of four slices leave out the long parts that an earlier one had.

**The problem.** [A copy crowded narrow lines](../bugs/t81-a-copy-crowds-a-narrow-line.md). A transfer waits behind all that is in its stream, and a leader must send each part to six peers within its view. On 10 Mbit/s that allows about 20 kB a block, and on 1,000 it allows 2 MB. No fixed size suits both, and only the ledger can keep the stream short.

## Options

The figures are for 500,000 accounts over 50 Mbit/s, under 1,500 transfers a second, from one run each.

| Option | The move | Others' longest wait | Against |
|---|--:|--:|---|
| The relayer has one slice on its way | 44 s | 7.4 s | 1.3% failed. It stays for format 3 |
| That, and no more is added while the stream has 512 KiB | 41 s | 3.7 s | Other traffic can keep a stream over any limit, and starve the copy. On 10 Mbit/s a slice still outlasts a view |
| A stream of its own for copies | Not built | | The handover must follow the copy and the transfers. It would not shorten the blocks |
| The leader takes as much as its line carries | Not built | | A process cannot measure a line that it shares, and the stream would stay long |
| **Rounds** | 39 s | 0.8 s | A copy takes about 3 s to reach its pace |

## What was tuned

These are for 100,000 accounts under 300 transfers a second, whose usual p99 is 0.2 s. *Carried* is the bytes beyond the usual, over seven times the copy's.

| Rules | 10 Mbit/s: time, carried, p99 | 100 Mbit/s |
|---|---|---|
| A round is late after three blocks, and every slice repeats it | 18.4 s, 2.2, 0.6 s | 5.1 s, 2.5, 0.7 s |
| It is late after two, and one slice in four repeats it | 16.7 s, 1.7, 0.4 s | 7.5 s, 1.8, 0.5 s |
| Rounds shrink after four late ones, and not two | 18.1 s, 1.8, 0.5 s | 6.8 s, 1.6, 0.5 s |

Smaller rounds made the move on 10 Mbit/s no slower, since fewer views were lost. A leader's line allows no less than 15.7 s there: it sends each byte six times, and only one leader sends at a time.

## Traps

- **With two dead leaders and slow disks, a round's time varies by two blocks on any line.** Shrinking after two late rounds kept them small, and 500,000 accounts took 107 s. With four they take 43 s.
- **Liars lose half of all slices,** so a rule that shrinks after each late round would end at the least size.
- **Blocks slow down for other reasons.** The shortest time is therefore measured afresh at the least size.
- **A busy cooperative adds ids faster than a small round sends them,** and its copy would never end. A block's own ids now cost nothing.

## The copy of 360,000 accounts that seemed never to end

A list of leads still had it, with "that it begins again for ever was not ruled out". [An earlier trace](../runs/sweeps-and-planted-bugs-of-0.3.0.md#the-audit) had ruled that out: the copies advanced steadily through a stream of weight 40. The simulator has since failed any copy that gets no further for 10 s. That seed, 12, did stall on narrow lines, which was T81, and now passes there.
