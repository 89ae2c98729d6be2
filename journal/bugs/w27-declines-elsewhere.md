# W27. A declined payroll was paid by a rerun on another machine

**Finding.** A decline makes no entry, so only the record on one machine knew of it. A clerk paid the wage by hand, and the same command on
another machine paid it again. Now a run has the ledger keep the ids of its declines in a *note*, before it reports them.

**Status.** Fixed, for 390 days. A decline that release 0.1.0 reported has no note, and is found without its record only beside a line that was paid.

**Key numbers.** One run each, in a debug build, with 14 replicas on 4 busy cores. A one-line payroll took 0.66 to 0.70 s with its 15 lookups, and 0.63 to 0.80 s
under the release build of 0.1.0. 500 declined lines took 1.1 s, and 0.7 s to find again without the record. 10,000 took 5.6 s and 4.7 s.

## Options

A first run and a run without its record look alike, and a payroll that was declined whole has no entry at all. So the evidence must be at an id that the name alone gives.

| Option | Verdict |
|---|---|
| Look up the attempt of every earlier minute | 1,440 lookups a day for each line, and without a key there is no first day. |
| A marker at a fixed or past time | Home forgets old ids by spans, so a busy cooperative could never write it. |
| A marker that moves 0.01 | It would be in members' statements, and a declined payer may have nothing. |
| A question for the decisions on a range of ids | The best, but it needs an index by name in history, and so a new format. |
| A marker that says only "something was declined" | It cannot tell a declined line from one that an outage aborted, and has no receipt to show. |
| **A withdrawal dated at the end of the present 30 days, whose legs are the ids** | Home already takes withdrawals ahead of their dates. 15 lookups cover a year. |

## What it costs

- Home remembers a note until its date, and it counts among the 16,384 early ids of its cooperative.
- A note stretches its segment's span of ids by up to 30 days. That cooperative's lookups of old ids in that time also search that segment. This was not timed.
- The notes are read after the claims. Read earlier, they would keep a named payroll from being put on record while its shard is halted, and a lagging quorum could hide one.

A decline is adopted by its transfer, and not by its line's number, so it follows a line through a correction. Its chain does not follow: a run that went on from
another number's link would skip links that a second run of the same plan still sends.

## The test

Both random tests now bar each run without `--retry-declined` from being the first to send a transfer that was reported declined. With the reading of notes
switched off, 3 and 5 of their 1,000 seeds fail. With it, seeds 0 to 7,000 pass.
