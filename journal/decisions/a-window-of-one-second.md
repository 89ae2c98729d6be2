# A stream's window is a second of what its receiver has acknowledged, and its last place goes in turn

**Topic.** Committing across shards.

**Decision.** Home alone sizes each stream's window: a base, plus what the receiver has acknowledged in the last half second. With reserves and one turn, that is about a second of the receiver's speed.
One window counts credits, prepares and draws alike. [The protocol](../../docs/protocol.md#room-in-a-stream) has the rules.

**Status.** In force, but for [borrowing](a-giant-at-a-distance.md). In force. It replaces the giver's fixed windows and [the second half of a stream](sharing-a-stream.md), and fixes [S14](../bugs/s14-cartels.md).

## The problem

A credit cannot lapse, so something must bound the queue at a giver. Its windows added up to 131,072 legs whatever its speed, and clients' allowances did the rest.

The plan was for the giver to measure its speed and share it out. But each home already sees what the giver takes from it, and those amounts add up to the giver's speed. So no message is needed, and `Standing` has lost its `window`.

## Options

Each row is one simulated run of `tallyport-lab overload --shards 4 --cooperatives 40 --workload one-merchant --rate 300 --surge 13500 --until 4 --seconds 9`, with 1,000 accounts for each cooperative. That is about three times what the merchant's shard can take.
Clients made new attempts for 3 s. The base is for all three homes together. Runs of one seed do not tell apart waits that differ by under a second.

| Base | Horizon | Batches of | Other | Failed, of 55,723 | Longest wait |
|---|---|---|---|---|---|
| Allowances, in `02298fda` | | 2,000 | | 23,163 | 3.6 s |
| 8,192 | 0.5 s | 2,000 | | 21,953 | 7.1 s |
| 4,096 | 1 s | 2,000 | | 16,517 | 6.4 s |
| 4,096 | 0.5 s | 2,000 | | 20,689 | 8.8 s |
| 4,096 | 0.5 s | 2,000 | The greater of base and earnings, and not their sum | 19,901 | 6.1 s |
| 4,096 | 0.5 s | 2,000 | Only the base once the shard is 0.7 s late | 20,613 | 5.3 s |
| **4,096** | **0.5 s** | **500** | | **18,561** | **5.2 s** |
| 4,096 | 0.5 s | 500 | The greater of the two | 21,111 | 4.5 s |
| 4,096 | 1 s | 500 | Only the base once it is late | 20,200 | 4.7 s |

The greater of the two costs every growing load a round trip. Falling back to the base would hold a healthy stream there for as long as blocks are slow. Neither was kept.

## Wrong guesses

- **That a second of queue is harmless.** With the base and the wait for acknowledgements it passed the 1.5 s of a lease. Transfers then took the full vote, which tripled the giver's load. The first version, with a base of 16,384, had 385 aborts.
- **That any transfer may take a turn.** Simple transfers trickled through the turns, ten in a block, and kept every stream 2,000 above its window.
- **That acknowledgements come with every block.** A saturated giver's came 0.3 to 0.5 s apart, so a floor of four acknowledgements was 2 s. The floor now counts the giver's views.
- **That batches of 2,000 fit any block.** A saturated giver's blocks had room for 700, so the busiest home was served only when it went first.

## Turns

A reserve that held a payroll would grow with the number of cooperatives. A line in the ledger would leave the stream idle while its head was absent, and a frame is with only a few replicas.
So a stream has one place beyond its window, which ordinary traffic never reaches. The ledger remembers who took such a place last, and a correct leader gives it to the waiting cooperative that has had it least recently.
A lying leader can give it to anyone in its own views, just as it can leave any request out.
