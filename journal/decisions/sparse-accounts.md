# Accounts lie in rows under an index, so they cost by their count

**Topic.** Format 2.

**Decision.** A member number has 64 bits. Accounts lie in rows, in the order of opening, eight to a leaf. A second tree, the [index](../../docs/protocol.md#accounts), leads from numbers to rows and proves that a number has no account.

**Status.** In force. It fixes H25. Pages by range were specified first, and were dropped before they were built.

**Key numbers.** An account takes 24 bytes if numbers are consecutive, and 42 to 46 if not. A transfer costs what it did for consecutive numbers, and **more for others**.

## The problem

A register was dense up to its highest number. One `account open` of number 67,108,863 cost each replica 2 GB for good, and banks' own numbers have ten digits or more.
A replica must still prove "no such account". The aim was at most 50 bytes for an account, whatever the numbers, and no more CPU for a transfer.

## The options

Only the last was built. The others' figures are estimates.

| Option | Bytes an account | Against |
|---|--:|---|
| A sparse Merkle trie by number | About 100, with an inner node for each | Pointers to chase, and four more levels |
| Rows in the order of opening, each account naming the next number | About 60, with an ordered index | The index has an entry for each account |
| A B-tree with hashes | 35–50 | A split moves inner nodes, so drafts need a new kind of change |
| Pages of eight accounts by range, under a flat tree | 34 if imported, 48 if opened at random, 82 at worst | Every transfer hashes the numbers too: five blocks for a leaf, not three |
| **Rows in the order of opening, and an index of runs by range** | 24–46 | A balance's proof has a second path, and up to 1 KiB of index |

We had dismissed the second option for its index. But the index can hold runs, so consecutive numbers need one entry in all, and it can be the proof of absence, so accounts need not name each other.

## Memory

`cargo test -p tallyport-ledger --test account_memory -- --nocapture` counts the bytes that are asked of the allocator. Its rounding could add up to 4 for scattered numbers.

| Numbers | Imported, 50,000 | Imported, 1,000,000 | Opened in blocks, 50,000 |
|---|--:|--:|--:|
| Consecutive | 24.0 | 24.0 | 24.9 |
| Every tenth | 42.2 | 41.9 | 45.8 |
| Descending | 24.0 | 24.0 | 45.0 |
| 200 branches in turn | 24.1 | 24.0 | 44.7 |
| Random | 42.2 | 41.9 | 44.6 |

By count, a row takes 16 bytes, its share of the tree 8, and a run 16. Format 1's table took 32. Keeping held amounts in a map beside the rows saves 8, without which scattered numbers would pass 50.
Lists grow by a sixteenth, where doubling could waste 24. A snapshot takes 24 to 41 bytes, within the 64 that a shard's limit allows.

## CPU

Microseconds for a transfer on one replica, in three alternating runs of the `cold` example on two cores. Both tables were linked into one release binary, and the earlier is that of 52dc6c10.
The machine was busy, and steps that had not changed varied by up to 70% in the second column.

| Table and numbers | `8 9600 200 50000` | `2 20000 60 1000000` |
|---|--:|--:|
| Before, consecutive | 8.3, 8.1, 8.7 | 4.0, 7.4, 5.7 |
| Now, consecutive | 8.4, 8.3, 7.8 | 4.0, 6.1, 5.5 |
| Now, with check digits | 12.1, 8.6, 9.8 | 6.8, 5.6, 9.3 |
| Now, random | 15.5, 16.6, 16.2 | 9.3, 10.5, 12.2 |

**The aim is missed for scattered numbers.** We took no profile. With check digits the likely cause is the search of an index that is in no cache: a B-tree of pages, and then up to 64 runs.
Random numbers also [take the full vote](standing-votes-and-check-digits.md) across shards. An index whose runs saw through check digits, as standing votes do, would be the next thing to try.

## Limits

A manifest of format 1 hashes `member_limit` into its id, so the field stays. It now bounds the count of accounts where no council has stated a limit. Every cooperative of format 1 is within it.
The plan was an equal part of the shard's room alone, which would have let one of ten cooperatives grow from 131,072 accounts to 5.8 million on machines that were sized for the former. The lower of the two holds.

## When a page by range is full

This belongs to the design that was dropped. An index page is allocated to fit, so it is simply halved.

How full pages are after 100,000 opens, in a simulation of each rule. The last three rules differ only for a number above all of the page's.

| Order of opening | Always halve | Start a page | Start one only at the end | **Use the next page's room, or else start one** |
|---|--:|--:|--:|--:|
| Ascending | 0.50 | 1.00 | 1.00 | 1.00 |
| Random | 0.72 | 0.67 | 0.72 | 0.71 |
| Descending | 0.50 | 0.50 | 0.50 | 0.50 |
| 20 branches, each ascending, in turn | 0.50 | 1.00 | 0.51 | 1.00 |
| 200 branches, in random turn | 0.50 | 0.68 | 0.50 | 0.59 |
| Descending, above a full page | 0.50 | **0.13** | 0.50 | 1.00 |
| Chosen against the last rule | 0.63 | 0.42 | 0.63 | 0.42 |

Our first rule was the second column, which one cooperative could make eight times as dear. Our second was the third, which halves the pages of any bank with branches.
