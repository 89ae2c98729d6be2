# Every decoding has a memory budget

**Topic.** Connections.

**Decision.** A decoded value may take twice its encoding plus 32 MiB of memory. Borsh's bounded decoder charges every
allocation to that budget, called its *room* below, and our types have no other decoder. So a new kind of message is bounded by
default.

**Status.** In force.

**Key numbers.** A false snapshot of 60 MiB took 3,036 MiB to decode, and now takes 271 MiB. The accounting costs 9 ns a
request.

## The problem

One liar offered a restarted replica a 60 MiB snapshot of empty lists of ids, and decoding it took 1.5 GB. We had a bound already, but
only for three lists that we had thought bulky, and only in replicas' frames.

[A test](../../crates/replica/tests/memory.rs) now finds the lists in a true encoding by trial, and pads each in turn with its shortest items. It counts
the peak of allocated bytes, with both copies of a list that grows (`cargo test -p tallyport-replica --test memory -- --nocapture`).

| False bytes | Worst items | Before | After |
|---|---|---:|---:|
| A snapshot of 60 MiB, for a replica or the auditor | Empty lists of ids; now empty batches | 3,036 MiB | 271 MiB |
| A frame of 16 MiB, to a client | Commit messages; now empty batches | 360 MiB | 57 MiB |
| The same, to a replica | The same | Three lists were held to 32 MiB | 57 MiB |
| A client's frame of 1 MiB | Requests with no legs | 11 MiB | 3 MiB |
| A receipt of 17 MiB | Legs | 48 MiB | 48 MiB |
| A receipt of 1 MiB, in Python | Legs; now proofs | 13 MiB | 2.9 MiB |
| A compressed file of 33 KB | Zeros | 1 GiB, and no limit | Not expanded. The limit is 256 MiB plus 64 times the file |

Decoding a block of 100 requests and 150 messages went from 36.5 to 37.4 µs in a development build, which is 9 ns a request.

## The options

| | For | Against |
|---|---|---|
| Mark more lists as bulky | No change elsewhere | That is how we missed the lists of ids |
| Count in a global allocator | Sees everything | Unsafe code, and a cost on every allocation |
| A fixed ratio | One number | True commit messages take 13 times their bytes, so the ratio could be no less than 13 |
| **Borsh's budget** | The compiler insists on it, and we could delete our own accounting | Its API is not stable, so the version is pinned |

## What the room does not cover

- **A true snapshot can outgrow it**, if its streams hold some 300,000 messages. So a download's room doubles with its other budgets, once more than f peers
  have failed. The auditor's doubles likewise. A replica's own log and snapshot have no limit: whoever can write them has its key.
- **Work after decoding.** A snapshot's lists were hashed, and its ids indexed, before their lengths or hashes were checked. Now the checks come first.
- **The gateway's JSON** needed nothing. A body has at most 256 KiB, and the shortest leg takes 16 bytes for its 10.
- **An archive's segments** have a shorter encoding of their own, and even true ones take many times their size. A replica reads them only from its own
  operator's store. One false record could cost the square of its size, since each entry copies the reference, so that length is checked first. [S7](../bugs/s7-forged-objects.md) bounded the rest.
- **The Python client** trusts its cooperative's gateway for the size of an answer.
