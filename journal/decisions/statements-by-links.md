# Each entry points to its account's previous one, so that a statement is provably complete

**Topic.** Gateways and clients.

**Decision.** Each entry has a certified *link* to its account's previous entry, and says how far back entries are in order of
date. With those two numbers a client finds an account's entries, or a period's, and knows that none is missing. Replicas keep
no index for it, and a gateway's store is a cache that may have any holes.

**Status.** In force.

**Key numbers.** A link adds 7 bytes to an account in a snapshot, and no memory. A gateway whose disk was deleted after 499,800
entries gave a member's whole statement 0.8 s after it was started. Its syncs fell from 600 to 6 in 30 s.

**Words.** *Extract*: the batch of entries that one block gave one cooperative.

## The problem

A gateway copied its cooperative's feed from entry 1, and answered statements from that copy. With a new disk
it began at the oldest entry that replicas still had, and an account's statement was a 200 with no entries.
An archive alone would not have fixed that. At 300 entries a second a year has 9 billion, so a new gateway
would have answered nothing for days. The command read all of a cooperative's entries to find one account's.

## By account

| Option | What a liar can leave out | Cost |
|---|---|---|
| A filter or an index in each segment, on the replica's word | Anything. Two entries that cancel leave the balances in agreement. | None in the ledger |
| The same, believed from three replicas | Nothing | A shard cuts 3 million segments a year or more, and three replicas search them all |
| A certified filter in each segment | Nothing | The reader checks a proof of absence for each of those segments |
| **A link from each entry to the account's previous one** | Nothing | One read for each of the account's entries |

The link needs the number of each account's latest entry in the state. An account had 17 bytes, padded to 24 in
memory, and a page of eight was padded from 136 to 192 for its hash. So a number of seven bytes takes no more
memory, and no more hashing of accounts. It adds 7 bytes to an account in a snapshot before compression, 7 to
each entry's hash, and up to 5 to an entry in the archive.

Links lead back in time, but a statement's pages go forward. For a busy account's old month, following every link from today would
read more than the month itself. So the reader takes turns: 32 links back, or [250 ms of them](../bugs/h18-empty-statements.md), then one read forward through the
cooperative's entries. It needs no guess of how busy the account is.

The links also simplified the cache. It once listed its gaps, and every page had to stop at one. Now a statement
detects a gap by a broken link alone, wherever the entries came from.

## By date

Bisection needs dates in order, and block time [steps back](dates-that-step-back.md) when wrong clocks are put
right. Plain bisection would then miss entries in silence.

| Option | Why not |
|---|---|
| Date entries by the greatest time so far | One block dated 2090 would date every later entry 2090. |
| Have a replica look the date up in its catalog | It needs a second kind of question, and proofs of all that it passed over. |
| **Certify where time last stepped back** | Chosen. It is one number in each extract, and one more bisection for each such step. |

The search strides back from the latest entry before it bisects. So a statement of recent dates reads nothing
from the archive, and works while the store is down.

## The feed

The gateway wrote and synced each block's entries before it showed them. The feed is now served from memory, and
the disk is written every 5 s. One loop writes the new entries and fetches the past, since both are gaps on disk.

These are from one gateway with one reader of its feed, in the dev profile on a busy machine. Another gateway paid
its members 15 credits, 20 times a second, for 30 s.

| | Syncs | Wake-ups | CPU |
|---|---|---|---|
| 1a76bef | 600 | 7,193 | 810 ms |
| Now | 6 | 2,387 | 540 ms |

In another run its disk was deleted after 499,800 entries, which the replicas had only in a folder archive. It gave a
member's whole statement 0.8 s after it was started, and one of 520 entries in 1 s more. It found an early date in
0.04 s, and had copied everything after 11 s.

## Wrong guesses

- We first meant to keep entries by age, as before. One block with a wrong date then empties the cache, so it
  keeps a number of entries instead.
- We meant the cache to hold old entries that a caller had asked for. Dropping the oldest would then drop exactly
  those. A search's entries now stay in a small memory of their own.
- Four reads at a time seemed a harmless bound. With the store down, four old statements then held up every recent
  one, so a slow read no longer counts.
