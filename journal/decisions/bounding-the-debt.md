# A client keeps under a second of its shard's work in flight

**Topic.** Overload and floods.

**Decision.** Each certified decision sets a [window](../../crates/client/src/core/window.rs) to what home decides in 0.6 s. The excess waits in a [backlog](../../crates/client/src/core/backlog.rs), and is then refused unsent.
Replicas serve their queues oldest first. Grants from the shard lost, and are in `2059f591`.

**Status.** In force. It ends nearly all aborts at a steady speed. **It misses the aims of 5 s for every answer, and of 40% of the capacity when half of the CPU goes.**

## The problem

A gateway's window began at 65,536, and narrowed only after a second and five blocks. All that it had admitted was then owed an abort through consensus.
At `76339acc`, four real shards on one core committed 28 to 70% of their capacity at four and eight times that, with 71,000 to 164,000 aborts and waits of up to 21 s. A fixed `--max-pending 1250` left almost no aborts.

## Real processes

These are three runs of `bb9259e6`, built without link-time optimization, on a quiet machine. Four shards shared one core, and eight gateways two others, under an open-loop caller of batches for 20 s.
Offered 11,000 a second for 6 s, they refused none and committed 10,046 to 10,671, which is taken as their capacity. The old version was not run beside them.

| Offered a second | Commits a second | Aborts | Longest wait, s | p99 is back after, s |
|---|---|---|---|---|
| 48,000 | 9,308; 10,419; 11,008 | None | 6.0; 5.7; 5.8 | 2; 1; 2 |
| 96,000 | 10,262; 10,708; 11,454 | None | 6.5; 5.8; 5.4 | 2; 1; 3 |
| 48,000, after half of the CPU has gone | About 2,800; 3,100; 4,000 | 172; 814; 0 | 9.6; 9.2; 7.1 | 1; 1; 1 |

With room, nothing failed in three runs each of `national` at 6,000 a second, and of `sale`, `lopsided` and `colluders-and-restarts` at 2,000. Those had only two shards and 20 gateways, under `--has-room`.

## Both designs

A *grant* was each replica's room for 0.6 s, divided among the clients that were sending. It came in a new message, and a client took the median of five or more.

Each cell is one simulated run of `tallyport-lab overload`, with 1,000 accounts for each cooperative: commits a second, aborts, and the longest wait. Both designs are as of `2cfa25b5`, before the last three rules below.
"Before" is `eb55f895`. Its starred runs had longer surges, and the second had a surge of 32,000, so they are only near neighbours.

| Case | Before | Grants | **Measured window** |
|---|---|---|---|
| `--shards 2 --cooperatives 40 --rate 2800 --surge 28000`, for 8 s | 12,237; 23,553; 4.5 s* | 12,954; 0; 4.5 s | 12,854; 0; 3.4 s |
| `--shards 4 --cooperatives 8 --cores 1 --round-trip-ms 0 --speed 200000 --rate 1600 --surge 24000`, for 9 s. That is four times its 5,800 | 4,761; 24,264; 7.3 s* | 6,255; 2,648; 8.7 s | 5,346; 0; 3.9 s |
| That machine with `--rate 400 --surge 16000 --slump`, for 12 s. Commits are those after the fall to a quarter | 484; 17,831; 14.6 s* | 605; 7,815; 14.7 s | 701; 4,218; **10.3 s** |
| `one-merchant`, as in `tests/overload.rs` on four shards | 6,189; 12,902; 4.2 s | 6,369; 0; 5.2 s | 6,084; 0; 3.7 s |
| With room: `national` at 60,000 and `lopsided` at 3,000, by p99 | 468, 438 ms | 492, 352 ms | 491, 352 ms |

Nothing failed with room. The pacemaker changed between the first column and the others, so that row does not show the window's cost. A first version on the old pacemaker had 478 and 437 ms, and the longest wait in `national` rose from 711 to 815 ms.

Grants commit up to 17% more, but a replica cannot know its speed before a surge, and they know nothing of a full stream. Replicas of 0.2.0 send none, so the measured window would have been needed too.

## How the rules came about

These are single runs, and any change of timing moves a longest wait by a second or more.

| Step | What it showed |
|---|---|
| One window of 1 s, or four blocks | Waits of 10.5 s at eight times the capacity. Each leader has its own queue, so the mean delay is bounded and its spread is not |
| 0.6 s, three blocks and a smaller probe | No fewer commits. The first case had 682 aborts for 3,373, and the slump 9.0 s for 14.2 |
| A window for each other shard | No gain in the first case, whose stragglers I had wrongly blamed on streams. It stays, so that a stalled shard holds up only its own transfers |
| **A frame's rank counts at most an equal part of the block** | The first case's aborts fell from 1,109 to none, and its longest wait from 6.4 to 3.3 s. Small frames had kept large ones out. It costs neighbours of a flood on a slow shard: p99 780 ms for 574 |
| No newest-first at replicas | It hid the queue from the window. Against a scripted home that always serves its newest, as 0.2.0 does under overload, 2,992 of 12,000 are still aborted |
| **The horizon follows the manifest, and a nearly empty shard** | `2cfa25b5` had [the fault of allowances](allowances.md). At a round trip of 200 ms a decision takes three blocks, so the gain was 1, and a light load with payrolls was refused. A strict seed of the simulator found it |
| First sizes add up to 6,000 legs for a shard | With 25 clients of 900 legs each, 12% of the admitted were aborted. The gain of this rule was not measured |
| Overload after 1 s of growth, and then waits of 0.5 s | `one-merchant`'s longest wait on six seeds was 3.7 to 4.3 s, for 4.1 to 5.1 s after 1.5 s. The short wait then got a condition, since it refused the end of a surge with 0.6 s of work open |

## What did not help

- **Larger blocks when CPU falls.** Twice the execution time gave the second case 17% more commits, but 8.7 s for 5.9, and the slump 438 commits for 1,165. A least room of 1,500, or room for the whole interval, gained nothing clear with `--frame-legs 12`.
  Many blocks were half empty, since a frame is with one leader. [The present rule](rare-blocks-must-be-large.md) stays. The simulator understates a block's fixed cost, so try this on real processes.
- **Sending each frame to three or seven leaders,** and sending nothing while a request is old.
- **Earlier withdrawals, or more room for them.** T41's case went from 11.4 s to 10.6 s.
- **Two blocks and a probe of 2.** T41's case passed, in 9.7 s. Such a window would not grow on a slow disk.

## Repeats

A refusal used to cost a lookup. Now only a key that [may have been decided](../../crates/gateway/src/dispatcher/paid_keys.rs) is looked up.
A key with no date gets a new id for each attempt, so that id now ends in five bytes of the key's hash. The entries that a gateway follows anyway then show which such keys have paid, through any gateway.
One that paid before the last 65,536 payments or before the gateway started, and an abort through another gateway, can still get a 429.

## Mechanisms

A review counted 29, and the aim was half as many. **That is missed:** seven went and two came, and the client's core is about 400 lines longer.

| | |
|---|---|
| Gone | The narrowing window and its two triggers; early withdrawal under overload; newest first; passing over stale frames; halving the places of batches; the lookup before each refusal; the pursuit's own lookup |
| New | The measured windows; the backlog |
| Unchanged in the client | Its quota; credit for retries; rarer packets; drag |
| Unchanged in the gateway | The line for CPU; the places of connections, calls and batches; the strangers' share and ration; the readers' turns; the bounds on open requests, unwritten answers and the disk; spared repeats |
| Unchanged in the replica, links and ledger | The scheduler; bounded queues; shares of a block; room for withdrawals; a block's room; pressure; the archive's throttle; the links' rate limit and queues; streams' windows, borrowing, reserves, turns and limit of silence |

## What is left

- **An admitted transfer's p99 is 3.6 to 3.8 s** on real processes under overload, which is far more than the window and the brief wait. Where that time goes is not traced.
- **Many clients on a slow shard still run up a debt** before the first slow decision comes back. With 100 clients and a tenth of a core for each replica, eight times the capacity had 9,349 aborts for 75,950, in 8.2 s. A fall to that speed had 25,764 for 71,116, in 8.0 s.
  Those are `--shards 4 --cooperatives 100 --cores 2.8 --round-trip-ms 0 --surge 56000`, with `--speed 100000` and with `--speed 400000 --slump`, at `2cfa25b5`. Most cases of T1 and T41 have a third of that CPU or less, and still failed then.
- **A window grows only twofold in each round trip of a slow path.** After an overload, a sender whose every transfer takes 4 s is allowed 40 s to regain ten times its rate. The old window opened blindly in 10 s, and its test allowed 15.
- **A replica's queues should be one queue.** A frame that its leader leaves out waits for a copy or a rotation.

## A gateway that is further away than the manifest says

A test sends 6,000 payments of ISO 20022 at once, through a gateway that is 300 ms from a shard whose manifest declares no distance. In one run 4,202 came back as pending.
By reading the code, the window grows only about 1.6 times in such a round trip, so the backlog takes the burst for overload. Those payments now ask again for a third of their call's time, as they do when the gateway lacks CPU.
**A burst of plain transfers at such a gateway can probably still be refused beside idle replicas.** A window that knew its client's round trip would mend that.
