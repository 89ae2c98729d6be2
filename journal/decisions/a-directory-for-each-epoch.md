# A network is its genesis and a directory for each epoch

**Topic.** Format 2.

**Decision.** `Genesis` has what never changes: the id and the opening. A `Directory` has one epoch's members, placement and rules. A `Network` is a genesis and every
directory up to one epoch, and dereferences to the last. Whoever acts goes by that one. Whoever checks a proof asks for `network.at(header.epoch)`.

**Status.** In force. [Amendments](following-amendments.md) make the epochs. Only [tests](../../crates/protocol/tests/vectors/epochs.rs) change a placement.

**Key numbers.** 159 files name `Network`, and the product calls its accessors about 400 times. Ten places check a proof, and only those changed.

## The problem

[Amendments](format-2.md#amendments) change keys and placement, and a receipt must verify for ten years. One `Network` answered every question for all time.

## The options

| Option | Call sites that change | For | Against |
|---|--:|---|---|
| Two types, and each caller is handed a genesis and a directory | About 400, and 130 in tests | The compiler asks every caller which epoch it means | Nearly all mean "mine". A replica checks other shards' proofs, so it needs the chain too, which makes three values to pass |
| One chain, with no default, so that callers write `latest()` | The same | One value | The same noise. And the latest that a *process* has heard of is wrong for a ledger, which must go by what it has executed |
| **A network as of an epoch** | 10 | A ledger holds the network as of its own block. `at` fails for a later epoch, which is the rule that a shard takes no delivery from one | A new kind of proof could forget to call `at` |

## What the tests found

A block may be final through a descendant, and only the descendant's signatures are checked. So retired keys could have certified a child of an old epoch above a
made-up parent of the newest. A chain's epochs now never fall.

## Wrong guesses

- We expected a day of mechanical edits in every crate. Sorting the calls into acting and checking left ten.
- We expected a decision to need an epoch of its own. The least epoch among a receipt's headers is home's, so the leaf stays as it is.

## Left for amendments

- Each directory is a whole copy, 200 KB at 5,000 cooperatives, and `at` walks back one epoch at a time. Thousands of epochs need shared lists and an index.
- A segment's parts and the catalog's origins go by the present placement, and so do the ledger's slots. They matter only once a cooperative moves.
