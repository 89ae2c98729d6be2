# Decisions and entries are hashed in groups

**Topic.** Format 2.

**Decision.** A block's decisions and entries lie in [groups](../../docs/protocol.md#groups), as [planned](proofs-for-one-reader.md). All of a block's groups are hashed together, level by level, and the tree above them has no blinds.

**Status.** In force. Groups are ordered by cooperative, and then by their number, which counts from 0 for each cooperative in each tree.

```text
seed  = H("tallyport seed", salt: [16], kind: 0 decisions | 1 entries, cooperative: u32, group: u32)
blind = H("tallyport blind 2", seed, place: u32)                                          for a decision
blind = H("tallyport blind 2", seed, place: u32, balance: u64, previous: [7], era: u64)   for an entry
```

**Key numbers.** Hashing a block of 75 transfers takes 6% less than in format 1. **A block of 4,800 takes 2.2 times as much**, which is 0.17 µs more for each transfer and replica. We had wanted no more at any size.

## The cost

Nanoseconds a transfer on one replica, by `cargo test --release -p tallyport-ledger --test ledger hashing_costs -- --ignored --nocapture`. It times format 1's frozen code and the present code in turn, 51 times, and
takes the median of the thread's CPU time. Each cell is the range of three such runs. Caches are hot, no transfer has a reference, and other work kept all 32 cores busy.

| Transfers a block | Format | Decisions | Entries | Signatures or frames | In all |
|---|--:|--:|--:|--:|--:|
| 75, as on 40 shards | 1 | 91–96 | 329–343 | 43–45 | 463–483 |
| | 2 | 139–144 | 247–256 | 50–52 | 436–452 |
| 600, as on 5 | 1 | 76–92 | 318–335 | 18–20 | 412–447 |
| | 2 | 107–137 | 232–313 | 10–11 | 349–461 |
| 4,800, as on 1 | 1 | 51–52 | 69–73 | 13–14 | 133–139 |
| | 2 | 66–68 | 227–237 | 7–8 | 300–313 |

At 600, two runs were 14 and 15% cheaper, and one was 3% dearer.

An entry was 1.35 blocks of BLAKE3. It is now five: two for the line, one for the blind and two for nodes. We guessed that this would cost more everywhere. But a short extract was hashed one block after another,
and the new hashes fill 16 lanes. A long extract already filled them, so there the count shows. The extra 0.17 µs is about 2% of the 8.5 µs that a lone shard's loop spent on a transfer at `02298fda`.

| Change | Gain by itself | Kept |
|---|---|---|
| Blinds are laid out as whole blocks, and not encoded and sorted by length | 842 to 764, 709 to 637 and 629 to 564 ns, in the test profile, one run each | Yes |
| No blinds above the groups | Two hashes a group and 32 bytes a path, counted | Yes |
| Leaves only for credits, and one hash over everything else | 12.5 to about 7 blocks a transfer, counted. Format 1 had 3.4 | Not built: it needs two layouts, and would still miss |

## What changed from the specification

- **The tree above the groups is plain.** A group's root already depends on a seed that no other cooperative has, so a second blind hides nothing more.
- **An entry's blind also covers its era.** The specification left the era out, and a search by date needs it certified.
- **A group's `kind`** is 0 for decisions and 1 for entries.

## What a client is sent

A replica announces whole groups, and the client builds each path. For 450 decisions of one cooperative the frame is under a seventh of its size with a path each, which a test asserts. Its effect on CPU is not measured.

The client still checks each path that it has built, so lookups, relayed proofs and announcements share one check. A relay passes on only some of another shard's group, so those proofs keep a path each.
