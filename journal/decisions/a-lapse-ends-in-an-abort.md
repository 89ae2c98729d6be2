# A lapse ends in an abort, and a window narrows so that aborts stay few

**Topic.** Gateways and clients.

**Decision.** When a request's attempts have lapsed, the client's courier sends its withdrawal in the same call. Home aborts that as `expired`, unless the request was first.
A withdrawal counts as a third to an eighth of its request in a block. Once a home has shown overload, a client refuses what is beyond 1.5 s of that home's recent speed.
[The protocol](../../docs/protocol.md#the-client) has the rules.

**Status.** In force, but for what [a measured window](bounding-the-debt.md#mechanisms) has replaced. It replaces the client's side of [signed lapses](a-quorum-signs-a-lapse.md), and fixes [T42](../bugs/t42-a-lapse-was-no-outcome.md). [T54](../bugs/t54-a-burst-of-aborts.md) is what it leaves.

**Key numbers.** At three times a simulated shard's speed for 14 s, every transfer that was sent is decided within 6.7 s, and commits are 90% of what they were with bare lapses.

## The problem

The promise is a certified commit or abort. A lapse is neither, but it cost the shard nothing. An abort takes room in a block, just when there is none.
If an abort costs `c` of a commit, three times the capacity leaves `(1 - 3c) / (1 - c)` for commits, which is nothing from a third on.

## Where to withdraw

| Option | Against |
|---|---|
| Each caller, after `Error::Lapsed`, as the gateway did after a 202 | Four copies of one rule, and they had already differed |
| The client, after the proof of the lapse | The proof takes seven signatures and up to 2 s, and then nobody needs it |
| A small stand-in under the same id | Its receipt would be another body's, which the Python client of 0.2.0 rejects |
| **The client, with no proof** | It also withdraws what has started and awaits a vote. Home ignores that, as it does any repeat |

The last deletes the client's inquiry, the gateway's kept proofs and its route, and the command's file. A replica of 0.2.0 already takes withdrawals, so no wire or format changes.

## What an abort costs

`ledger/examples/cold`, with four shards, was changed for the occasion to send withdrawals, and payrolls of 1,000 legs. It ran twice on a busy machine, and the runs differed by under 6%. These are µs per request and replica.

| | Executing | With decoding, checking and encoding |
|---|--:|--:|
| Two legs | 6.8 | 9.7 |
| Its withdrawal | 2.1 | 3.7 |
| 1,000 legs | 1,936 | 2,577 |
| Its withdrawal | 203 | 412 |

Half a leg for the decision and an eighth for each leg fits both. Leaders fill blocks by that, and the simulator charges it. So the simulated figures below rest on this measurement.
The example itself had stopped working: all seven replicas were given tags that were cut down for the first.

## Keeping overload from feeding on itself

Each row is one run of `tallyport-lab overload --shards 2 --cooperatives 40 --accounts-per-cooperative 1000 --speed 10000 --rate 300 --surge 10000 --from 1 --until 15 --seconds 22`, which offers 142,435 transfers.
From the second on, each adds to the one above.

| Design | Commits and declines | No answer in 15 s | Longest wait, s |
|---|--:|--:|--:|
| Bare lapses | 60,630 | 0, and 81,805 lapses | 4.4 |
| Withdraw, and nothing else | 42,476 | 42,159 | 15 |
| A withdrawal counts a third | 50,756 | 22,303 | 15 |
| The window narrows after an abort, and stays so while it refuses | 50,161 | 7,359 | 15 |
| A frame's rank counts the third too | 49,706 | 2,038 | 15 |
| Withdrawals may have half of a block. The window widens over 10 s | 51,580 | 0 | 11.0 |
| It also narrows once a local request is a second late, and the backlog is hopeless | 55,852 | 0 | 6.7 |
| That needs five blocks too. Withdrawals always go to three leaders | 54,403 | 0 | 6.7 |

In the last row 12,304 were aborted, and 75,728 refused unsent. A refusal is the better failure, since it leaves the key.
Twenty times the load on one core took 12.1 s with the late signal alone, and takes 8.2 s. With seven blocks in place of five it took 9.3 s, and with ten 10.9 s.

## On real processes

Forty shards on a quiet machine of 32 cores carry about 110,000 a second. They were offered 330,000 for 8 s, in `tallyport-lab run --rate 50000 --surge 6.6 --seconds 16` on seeds 3110 to 3112. The host took up to 1.5 cores.

| Design | Longest wait, s | Late |
|---|---|---|
| The last row above, with a backlog of twice the recent decisions in place of four times | 11.9, 13.6, 13.6 | 29,000, 102,000, 151,000 |
| Pauses excuse no backlog, and nothing is renewed while the window is narrow | 12.5, 11.6, 10.9 | 58,000, 32,000, 3,000 |
| The same with half the window, which was not kept | 12.5, 11.0, 11.2 | 34,000, 15,000, 21,000 |

A saturated machine pauses its shards, and the client had taken those pauses for faults. Nearly all that was late were withdrawals at the busiest shards.
Other shards' messages go first in a block, and can leave frames an eighth of it. So withdrawals were given room of their own, half a block more, in place of half of that eighth.
With no renewals, `most_of_a_lasting_surge_is_refused_and_not_aborted` leaves one block of 200 empty. It had demanded none, and now allows that one.
[The runs of the final design](../runs/the-ten-seconds.md) are recorded apart.

## Wrong guesses

- **That withdrawals which go first in their queue are soon decided.** They went first only within their cooperative's equal share. The heaviest one offered 13 times that share, and its aborts starved while its neighbours committed.
- **That a window may stay narrow for as long as it refuses.** On a path that takes over 1.5 s it would shrink to its floor and stay there. That was found by reasoning, and `a_window_that_has_narrowed_does_not_throttle_a_slow_path_for_good` guards it.
- **That a second's wait shows a lack of room.** With syncs of 200 ms it refused 607 transfers that had room. Blocks that have passed a frame over do show it.
- **That any abort under overload may narrow the window.** On slow disks a few aborts after a fault had 6 of 150 simulated seeds refuse with room. It now needs the backlog too.
- **That the first test of `overload.rs` offers three times the capacity.** Its shards now do 11,000 a second, so it offers 1.2 times.

## Cost

- A transfer that cannot start uses up its key. Before, a repeat of the key could still pay.
- Useful throughput under lasting overload is a tenth lower, and a heavy cooperative can be refused for about 2 s after a surge, while its backlog drains.
- Cooperatives that flood withdrawals can make full blocks half as large again.
- A payroll's withdrawn attempt takes a link of its chain. It goes on with the next, within one patience.
