# A payroll finds its earlier runs in the ledger

**Topic.** Commands and operations.

**Decision.** A payroll's request ids encode its name, the line and the attempt. Each run reads the cooperative's certified
entries, its *feed*, to see which lines have been paid. So any machine can finish a payroll, and the
[record on disk](payroll-from-a-file.md) is only a cache.

**Status.** Superseded by [payrolls on once-keys](payrolls-on-once-keys.md). Until then it was in force. Its first form could pay twice after block time had stepped back, which [eras](ids-bound-to-an-era.md)
fixed. It could also pay twice [after an outage](../bugs/w1-payroll-after-an-outage.md), and when its file was
[edited](../bugs/w3-edited-while-in-doubt.md).

**Key numbers.** Finding earlier runs takes one pass over the feed, where looking up every earlier id would take 1,440 lookups
for each line and day. Nothing here was timed.

**Words.** *Home*: the payer's shard, which coordinates the two-phase commit. *Era*: a shard's blocks between two steps back of
its block time.

## The problem

The record was all that prevented a second payment. With it deleted, or on another machine, the same command
paid everyone again. An [idempotency key](the-key-is-the-id.md) alone does not help: its ids expire after a minute, and a
payroll of 50,000 lines may be killed, and finished three days later. Those later ids must be found by a third
run that knows nothing of the second.

## Options

| Option | Verdict |
|---|---|
| Every line's id has the key's time | Safe, but lines that miss the minute can never be paid, and the rest become a new payroll by hand. |
| An id for each minute, and a lookup of every earlier one | 1,440 lookups for each line and day. |
| A marker request for each minute that a run uses | Home says nothing of an unused id that it could still decide, so each absent marker must be used up too. |
| A key in a file beside the payroll, or the file's date | Neither survives a copy. |
| **An id for each minute, and the feed for the earlier ones** | One pass over the entries. The feed has no gaps, so it proves who was not paid. |

The feed settles the attempts of minutes that have passed. For the one or two minutes that have not,
a run sends the oldest attempt that
could still pay, and makes a new attempt only after home has aborted that one. The abort's reason picks the next attempt. So each line has
one chain of attempts, and two runs at once send the same requests.

## What it costs

- Without `--key` a new payroll reads the cooperative's whole feed, since a first run and a run that has lost
  its record look alike.
- A payroll needs its shard to answer a read before it sends anything.
- An attempt is up to 65 s old when it is sent. One run in twelve begins with a round that has expired.
- A minute is over when both the shard's date and the machine's have passed it. This design first assumed
  that the date never returns to such a minute, and could pay twice. [Eras](ids-bound-to-an-era.md) fixed that.
