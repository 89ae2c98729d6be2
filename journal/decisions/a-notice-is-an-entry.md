# A notice is an entry of a second series, and an expiry is the ledger's own request

**Topic.** Format 2.

**Decision.** [Reservations](../../docs/reservations.md) add no proof, no wire message and no part of history. [The specification](format-2.md) had a type and a tree for notices, a message `Ended`, and a table of slots. None was needed.

**Status.** In force. The options below were weighed by reasoning, and only those in bold were built.

## Notices

Entries have about 2,500 lines behind them: groups, segments, the catalog, refills, the replica's service, and the client's feed and search by date. Notices need all of that.

| Option | Against |
|---|---|
| Entries of amount 0 | Every program that adds up the feed, or counts on `side`, sees them |
| A `Notice` type, with all that code generic over it | A second list in every block, piece, share and summary |
| **Key that code by `Series`: a cooperative's number, plus 2³¹ for notices** | A notice carries a balance and a link that nobody reads |

An entry already has the request's key, its purpose, both accounts and the amount, which is all that a notice says. `Series` encodes as the cooperative did, so format 1's catalogs are read as they are.
Only the leaf's domain differs, so that a payee cannot pass a notice off as a proof of credit.

The specification gave an acceptance no notice, since it makes entries. It has one now, so that one series tells how a reservation stands. Notices of account changes are not built.

## Expiries

History keeps only blocks with decisions, and an entry names its decision. Nobody asks for an expiry, so the ledger makes the request itself, with purpose 7.
Its id has the block's date, because a date 30 days old would stretch the catalog's span of ids at the payee's shard. It is a UUID of version 5, which frames may no longer have: a payer could otherwise use that id first.

The first plan let an expiry wait for room in its stream. A payee's shard that was out would then have held the payer's money, which is what this design is meant to prevent.
Now the money is released at once, and only the notices wait.

## The table

| Option | Against |
|---|---|
| Slots under a flat tree, as accounts are | Needs an index by name, a list of free slots, and an overlay for each draft |
| **A trie over the keys' bits, copied on write** | It hashes one node at a time, where the flat tree fills 16 lanes |

The trie's digest follows from its records alone. So a snapshot is a sorted list, a draft is a clone, and a cooperative that moves can take the list along.

## Whose texts an acceptance has

The payer signs no acceptance, yet its debit shows the acceptance's `reference` and `end_to_end`. At first only gateways copied those from the reservation. A review found that a payee with its own client
could put any texts in the payer's statement, such as the end-to-end id of another invoice. Nothing else linked that debit to its reservation.

| Option | Against |
|---|---|
| Keep the texts in the record | Up to 288 bytes more for each |
| **Keep their digest, and refuse an answer with other texts** | 32 bytes more for each, and one hash for each step. The costs below are from before this |

The notice of an acceptance now also names its entry's transfer. A return had the same gap for `end_to_end`, and its evidence must now show that id.

## Reading one reservation

Only the payer's shard has the record, and only while it is open. A proof from that record could say "open", and could not say how a reservation ended.
So the state is read from the notices, at either side's own shard. **That is the weak part.** For a reservation older than a gateway's latest 65,536 notices, the gateway reads every notice since.
At 100 notices a second, a month is 260 million. Such a cooperative must keep the states itself, until gateways index notices on disk.

The gateway serves notices by long polling and not as a stream of events, so generated clients can use them. It follows them only while somebody asks.

## Costs

`cargo test --workspace --test ledger -- --ignored --nocapture reservation_costs` executes blocks of 100 requests between two accounts of one shard. This is its one run, in the test profile,
at a load of 61 from other work. Steal was not recorded.

| Request | Open reservations | µs each, in the median block |
|---|---|---|
| Payment | 0, first and last | 2.09 and 1.63 |
| Payment | 100,000 | 1.61 |
| Reservation | 0 to 100,000 | 3.68 |
| Acceptance, in scattered order | 100,000 to 0 | 11.70 |

So open reservations cost a payment nothing that this can show. An acceptance probably costs most because it copies its path in the trie three times, which was not profiled.

The main job was not measured with and without reservations. By count, no request, message, entry or receipt of a payment grows. A resident's leaf gains 9 bytes, and a block's working digest 4.

## What the tests found

The ledger's tests and real networks passed first. The simulator's first 24 seeds then all failed, for two reasons:

- **A segment with a notice could fail its own proof.** Reading a block back kept one record of each decision, the submitter's, and took the memo from it. A reservation gives its submitter no entry, so that record had none.
  The tests of real networks had missed it, presumably because they end before a segment is proved. Sharing the entries' code had made it seem that history needed no test.
- Replicas ignored a lookup of an expiry, because its id had never been admitted.

After that 244 seeds passed with `--reservations`: 144 in the usual storms, 16 with colluders, 32 with gateways and returns, 32 with amendments, 12 among distant sites and 8 with disks lost in turn.
An answer missed its deadline in 1,170 reservations, and one that had been voted for in time was applied after the deadline in 1,145. In the seeds with amendments the council allowed no records, so few reservations were made. It now allows 1,000, and on `d28609c1` 47 of 48 such seeds passed.
In seed 143 a client refused old entries whose signers had since been replaced, which is no fault of reservations.

The model check of the real ledger has 18,052 states for an acceptance, a rejection and the deadline. With a third answer it had not ended after 200 s, so a script covers that case.
All seven [planted bugs](../../testing/planted-bugs/README.md) are caught. The simulator missed `expiry-tells-nobody`, which needs a payee that no standing vote covers, and only the model check catches it.
