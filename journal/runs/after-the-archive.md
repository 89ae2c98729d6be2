# Drills, colluders and sweeps of the simulator, after the archive was added

**Finding.** At full size, a gateway that lost its disk recovered its whole past, and twin gateways gave each key one outcome.
Colluding liars with restarts stopped breaking the promise of 10 s, but still got transfers refused.

**Status.** A record of runs, from before allowances. [At `d58d38e`](one-machine.md), one run of `colluders-and-restarts`
failed no transfer.

**Key numbers.** Under `colluders-and-restarts` the longest wait fell from 15.1 s to between 6.5 and 8.1 s, and failures from
22% to between 2.1 and 6.1%. The last sweep of the simulator passed all of 20,000 seeds, and all of 4,000 with gateways.

**Words.** *Pressure*: the time added to the block interval when CPU is short. *Pooled client*: one client that acts for many
cooperatives, with no gateway.

## How they were measured

The runs on real processes have 40 x 7 replicas, 20 million accounts and `clearing` at 50,000 a second, from six pooled clients,
all on one 32-core AMD EPYC.

## A lost gateway, and twin gateways

`--drill lost-gateway --history-mib 1 --segment-kib 256` stops one cooperative's gateway until every replica of its shard has turned its history over
ten times, and deletes its disk. No run had a violation.

| Faults | Commit | The new gateway's first payment | Past entries | Old keys repeated | Failed, of all transfers |
|---|---|---|---|---|---|
| `liars`, 150 s | `da80705` | 0.8 s | 118,410 in 9.8 s | 28,152 in 100 s | 0.16% |
| `amnesia`, 110 s | `a4fc11a` | 1.2 s | 98,205 in 7.1 s | 20,744 in 42 s | 10.1% |

The second run lost 1,100 disks, and filled the machine. Nearly all of its failures were refusals. `--drill twin-gateways --faults liars` at `da80705`
sent 56,672 keys to two gateways that were killed 14 times and wiped 10 times. Each key had one outcome, and 0.76% of all transfers were refused.

## `colluders-and-restarts`

Each run lasted 40 s, and restarted 200 correct replicas.

| Commit | What it had | Over 10 s | Longest wait | Failed |
|---|---|---|---|---|
| `fcf5852` | The [first fix for rejoining](../decisions/rejoining-among-liars.md) | 271, 251 | 15.1, 13.1 s | 22%, 21% |
| `ef90d05` | A shorter stall after a restart | None | 9.6, 9.4, 8.3 s | 11%, 8.0%, 6.8% |
| `da80705`, `a4fc11a` | [Bounded waits](../decisions/waits-that-liars-cannot-grow.md), and [streams that go round liars](../decisions/streams-among-liars.md) | None | 6.5, 6.6 s | 3.5%, 2.1% |
| `34e4666` | An idle stream repeated sooner | None | 8.1, 6.5, 7.3 s | 6.1%, 2.7%, 3.3% |

The last row is worse than the one before. Its seeds differ, and its cores waited 6 to 27 s for their host against 1 to 14, so we cannot say why.

Nearly every failure is a transfer that its client refused unsent, while its shard had five correct replicas. The client's limit takes a short stall for overload.

## The simulator

| Commit | `sim --seed 100000 --seeds 20000` | `sim --gateways --seed 200000` |
|---|---|---|
| `514f0b0` | 8 failed | 7 of 2,000 failed |
| `ee78c8a` | None failed | 2 of 4,000 failed |
| `73dbb20` | None failed | None of 4,000 failed |

One failure was the check's own mistake, and [the list of bugs](../decisions/bugs.md) has the causes of the rest. The last to be fixed, gateway seed 203543, passes partly
because the fix changed its traffic. Under liars and pressure together, a vote can still be late often enough to abort several transfers in a row.
