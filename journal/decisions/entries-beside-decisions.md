# Each cooperative's entries are numbered, and certified in one leaf for each block

**Topic.** The ledger.

**Decision.** Every applied debit or credit is an *entry* with its cooperative's next number. The state keeps only each
cooperative's count, and a block certifies each cooperative's new entries in one Merkle leaf. A reader can therefore tell when a
replica leaves an entry out. Entries are stored beside their block's decisions.

**Status.** In force, but for [the hashing](hashing-in-groups.md) and [the cap on disk](a-catalog-in-the-ledger.md). The numbers and the leaves stand. Entries and outcomes no longer share a cap on disk, since both
are [archived](a-catalog-in-the-ledger.md). A feed that is up to date now gets its entries
[with the decisions](only-home.md#smaller-choices).

**Key numbers.** Entries cost about 7 µs a transfer over seven replicas, against an aim of 10 µs. Readers verified them 14 ms
after their block's time at the median, and 26 ms at p99.

## The problem

A cooperative must learn of every debit and credit, certified, and be able to tell when a replica
leaves one out. A transfer has about 2.4 applied legs, and seven replicas apply each. All replicas
together had a budget of 450 µs of CPU for a transfer and used 430 µs, so the aim was 10 µs more at most.

## The options

Only the last was built. The others fell to arithmetic, or to earlier measurements.

| Option | Why not |
|---|---|
| A Merkle path and an index key for each entry | An embedded store took [1.8 µs a record](history-index.md). At 17 records a transfer, over seven replicas, that is three times the budget. |
| A hash chain for each cooperative, as streams have | Any later certificate proves everything before it, but only to a reader who has everything in between. One who is far behind can verify nothing until the end, unless certificates are stored along the way. History stores one for each block already. |
| A new root in the header | The header would grow from four BLAKE3 blocks to five, and every block carries 39 other shards' headers. It would also have changed the receipt. |
| **A count in the state, and one leaf for each cooperative in each block** | |

Numbering does what the hash chain would have done: a reader that holds entry `n` takes only `n + 1`. The two
new roots lie under `books`, and only proofs of entries carry them.

An entry is stored as 27 bytes that point at its decision for the id and the digest. So it needs no
store, retention, refill or recovery of its own. The price is that outcomes and entries share one
cap, which was doubled. A prepare now carries the reference: 4 bytes when it is empty.

A feed asks, and the replica holds the question. Pushing would save a small packet for each answer,
and need a cursor, a window and a way to fill gaps on the replica. Nor does the client try to detect
a stall: a liar that gives one true entry at a time passes any test of progress. It asks one more
replica every second, whatever is happening.

## What it costs

`examples/cold`, the two binaries side by side on the same three cores of a busy machine, in µs per
transfer per replica. Its transfers have two legs and no reference, and it leaves out the history.

| | Nine pairs of runs | Median |
|---|---|---|
| Before, `88f2b6b` | 12.00, 11.73, 13.12, 11.33, 13.47, 11.29, 11.49, 14.63, 13.82 | 12.0 |
| After | 12.53, 12.16, 12.59, 12.42, 14.85, 13.15, 12.54, 14.77, 15.44 | 12.6 |

The median difference within a pair is 1.05 µs, or about 7 µs over seven replicas, and the pairs
range from -0.5 to 1.9. A profile shows no one place where it goes; BLAKE3 has the largest share.

Following, on real processes, two runs each:

    tallyport-lab run --out OUT --workload clearing --rate 10000 --seconds 10 --shards 8 \
        --cooperatives 80 --accounts-per-cooperative 50000 --block-interval-ms 60 [--follow-feeds]

| | Replica µs per transfer | Client µs | Packets | p99, ms |
|---|---|---|---|---|
| Nobody follows | 418, 427 | 75, 75 | 1.82, 1.81 | 220, 212 |
| All 80 follow | 419, 420 | 80, 80 | 1.85, 1.85 | 212, 214 |

Each run's 235,751 entries were verified 14 ms after their block's time at the median, and within
26 ms at p99. The machine was far from full, so this shows the cost and not the highest rate.

## What went wrong

- **History's files were cut by the count of decisions.** With entries a payroll takes 27 KB and not
  57 bytes, so one file could have grown to the whole cap, and dropping it would have dropped
  everything. A file now also ends at a quarter of the cap.
- **The first deadline lived in the future of `Feed::next`.** A caller that dropped it now and then,
  to send a keep-alive, would never have heard that its shard was down. It lives in the feed.
- **One lie masked two others.** A liar that stalled a feed never came to hide or forge an entry, and
  the attack's test failed in two of eight runs because not every lie had been told. A liar now draws
  a lie for each question.
