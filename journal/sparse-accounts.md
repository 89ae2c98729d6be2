# Accounts lie in pages by range, so they cost by their count

**Decision.** In [format 2](format-2.md#accounts) a member number has 64 bits. A page has up to eight accounts and answers for a range of numbers. The tree is over the pages in the order in which they were made.

**Status.** Specified, and not built. It is the design for H25.

**Key numbers.** An imported account should take about 34 bytes, and one opened at random 48. The worst order that we found takes 82.

## The problem

A register is dense up to its highest number. One `account open` of number 67,108,863 cost each replica 2 GB for good, and banks' own numbers have ten digits or more.
A replica must still prove "no such account", and a transfer must not hash more than it does.

## The options

| Option | Bytes an account | Against |
|---|--:|---|
| A sparse Merkle trie by number | About 100, with an inner node for each | Pointers to chase, and four more levels |
| Slots in the order of opening, each account naming the next number | About 60, with an ordered index | The index has an entry for each account |
| A B-tree with hashes | 35–50 | A split moves inner nodes, so drafts need a new kind of change |
| **Pages by range, under today's flat tree** | 34–48 | A lookup first searches an index of pages |

The estimate is 24 bytes for an account, with holds kept aside, 8 for the tree and 2 for the index, all divided by how full the pages are. A leaf takes five blocks of hashing where it took three.
In 16 lanes that is about 0.5 µs for a transfer on all seven replicas.

## When a page is full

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

## What is left open

**Standing votes name runs of consecutive numbers, 1,024 at most.** With a check digit each account is a run of its own. Nearly every credit to such a bank would then take the full vote, which is four blocks and not two. The plan had missed this.

| Option | Credits that take two blocks | Against |
|---|--:|---|
| As it is | 2% of 50,000 accounts | |
| Keep the 1,024 runs that were last credited | At most 53%, under Zipf 0.9. With 5 million accounts, 28% | More standing votes |
| Every shard knows every number | All | 3 bytes for each of 500 million accounts, on every replica |
| A cooperative declares its check digit, and runs leave it out | All, if its numbers are otherwise in order | A list of schemes in the ledger |
| A preview for credited shards too | None, but three blocks | It was built once, and [removed](a-vote-on-each-transfer.md) |
| Unknown numbers are paid to a suspense account | All | A mistyped payee is no longer declined |

None of them changes a receipt, so this can be settled by measurement when the pages are built. The fourth looks best.
