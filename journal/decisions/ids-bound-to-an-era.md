# A payroll's ids are valid only until block time next steps back

**Topic.** Commands and operations.

**Decision.** The ledger counts the times that its block time has stepped back, and calls the blocks between two such steps an
*era*. A payroll's request ids carry that count, and commit only in their own era. So an attempt that was made under wrong
clocks cannot be replayed when its date comes.

**Status.** In force only in format 2, since [payrolls on once-keys](payrolls-on-once-keys.md) need no eras.

**Key numbers.** Before, a payee on a real network got 200 for a payroll of 100. The count takes 12 bits of the id and two bytes
of one proof, and wraps at 4,096.

## The problem

A [payroll without its record](a-payroll-without-a-record.md) took an attempt to be over once the date had passed it.
But [dates step back](dates-that-step-back.md). We knew that an expired attempt could come alive, and thought it remote,
since the clocks had to be set back to its very minute. An audit found the opposite case, which needs only one error:

1. Every clock is ahead. A run sends an attempt of that future, and ends with an unknown outcome.
2. The clocks are put right. Another machine, which cannot know of that attempt, pays the payroll.
3. A liar sends the first attempt when its date comes. On a real network the payee got 200 for a payroll of 100.

## Options

| Option | Why not, or why |
|---|---|
| Tell people to finish a payroll where its record is | It loses the promise that any machine will do. |
| Abort every request that was made before a step back | A key's id says only its date, and must be the same at every gateway. |
| A count in each request | It changes the formats of requests and receipts, and both verifiers. |
| **A count in the id, for those who ask** | Only the proof of a count of entries changes, by two bytes. Keys work as before. |

## Details

- The era's number is in the leaf that proves a cooperative's count of entries, and not beside the roots, which history keeps for every block. One proof gives a
  run of the payroll the era, the date and how far to read the feed.
- The id had no bits to spare, and a shorter hash of the name would collide sooner. So the era has the 12 bits that the
  attempt's number had, and the attempt's number became the milliseconds of the id's time. A minute now has 1,000 attempts, not 4,096.
- The block that steps back aborts the bound transfers that are undecided. Otherwise one could commit after a run of the
  new era had read the feed.
- A run replaces an attempt on its record whose era has ended. Before, one from a wrong future held the payroll up until its date.
- The count wraps at 4,096, so eras are compared only for equality. A run that reads an old era sends an attempt that is dead, which is harmless.
  At a wrap the shard closes every date that it has had to bound ids, or an old attempt could [come alive](../bugs/w21-eras-wrap.md).

## A date that steps back during a payroll

A later test stepped the date back in the middle of a payroll. Nobody was paid twice. But a wave, or batch of requests, that was dated by the wrong clocks was never answered, and the run stopped at its timeout with 512 of 6,000 lines paid.
An unanswered wave now looks every 2 s whether its era has ended, and replaces its attempts as a new run would.

The same test showed that `faketime` failed one start in a hundred on the test machine, on a semaphore that a killed process left. Tests of wrong clocks then ran with right ones.
