# A block takes 50 ms to execute, and overload sheds what is too old

**Topic.** Format 2.

**Decision.** A leader sizes its block by the true weights and times of recent blocks, for 50 ms of execution. A standing queue passes over frames that slow blocks could not commit in their life.
A client's packets are at most 0.2 s apart, and it renews no attempt into a queue that newer requests have joined. [The protocol](../../docs/protocol.md#ten-seconds-under-overload) has the rules.

**Status.** In force. It has not been run at full size. On real processes at several times their capacity, [allowances still did better](#real-processes).

## The problem

With [queues that drop](a-queue-for-each-cooperative.md), three tests of `crates/lab/tests/overload.rs` failed. A trace of each transfer's steps, and of each block's room, showed four causes.

- A light block counted as 2,000 legs. So an idle shard seemed a hundred times quicker than it was, and began a surge with blocks that took seconds. Each light block in a surge did that again.
- A block's time was a quarter of the wait for a leader. That was about 20 ms on cores of their own, which is mostly overhead, and up to 137 ms on a starved machine.
- A client held requests for up to 0.97 s before their 3 s began, also where home was quick and only a stream was full.
- A client noticed a deadline up to 1 s late, and a cooperative near its fair share renewed attempts for 5 s.

## Options

Each cell is one simulated run of that test's scenario with `tallyport-lab overload`: the failures and the longest wait. For the starved machine it is the longest wait, and p99 in the sixth second after the surge.
Seeds differ by about 0.4 s in the longest wait. The switches are in `4ae07eb7`.

| Change | Three times the rate | One merchant, four shards | Starved machine |
|---|---|---|---|
| Before | 3,197, 5.2 s | 14,583, 5.3 s | 10.4 s, 2.7 s |
| Alone: patience of 4 s | 3,872, 5.1 s | 14,551, 5.3 s | 11.4 s, 3.1 s |
| Alone: newest first once a frame has waited 1 s | 4,274, 5.2 s | 18,237, 6.8 s | 11.2 s, 2.9 s |
| Alone: a least room of 1,500 | 210, 4.2 s | 9,024, 5.5 s | 11.8 s, 3.9 s |
| Alone: no start after the leader's own date | 4,249, 5.3 s | 15,274, 5.5 s | 9.3 s, 1.4 s |
| Alone: **the wait for a packet counts towards the 3 s** | 6,159, 4.5 s | 22,039, 6.3 s | 10.8 s, 3.2 s |
| A: **fewer renewals** | 3,872, 4.6 s | 14,473, 5.3 s | 10.0 s, 2.3 s |
| B: A, **packets at most 0.2 s apart, and a look at the deadline** | 5,111, 3.7 s | 14,912, 4.7 s | 8.1 s, 1.3 s |
| B and **shedding by four blocks' time** | 5,793, 3.7 s | 15,432, 4.7 s | 7.9 s, 1.1 s |
| B and **50 ms** | 1,244, 4.3 s | 10,589, 5.2 s | 9.3 s, 1.7 s |
| C: B and both, with shedding in its final form | 784, 3.7 s | 8,512, 4.7 s | 9.7 s, 1.9 s |
| C and **true weights** | Not run | 11,429, 4.8 s | 7.1 s, 0.26 s |

The rules in bold are in force, and with all of them the tests pass. One merchant passed narrowly, until [its windows were corrected](one-merchants-margin.md). With C, none of 101,893 transfers fails at 8,500 a second on two shards, where 4,837 did.

## Wrong guesses

- **That the least room was the fault.** A higher one helps cores of their own, and harms a starved machine. A fixed time serves both.
- **That shedding could go by the deadline, whenever more waits than fits.** That passed on the starved machine. But a client whose link takes 1.5 s would never start anything, and a flood would shed its neighbours' frames.
  So it goes by the time in the queue, and only where that cooperative's frames already lapse.
- **That resending under overload costs much.** Leaving it out changed the longest waits by under 0.5 s, in both directions.
- **That light frames should keep their three copies while home lags.** That made seed 201 of `slow_disks.rs` pass under `leader-churn`, but over seeds 201 to 206 it failed 439 transfers against 310. It was not kept.

## Real processes

Release builds ran four shards and the lab on 4 cores, which other work shared: the machine's load was 65 to 85 on 32 cores. Each figure is from one run, so only large differences mean anything.

| `scripts/measure --shards 4` | `02298fda` | Now |
|---|---|---|
| `--rate 5000 --seconds 8`: µs a transfer, of replicas and of the lab | 571 and 61, at 44 blocks a second | 464 and 60, at 33 |
| `--rate 8000 --surge-to 60000`: commits a second in the surge | 22,424 | 14,164 |
| Its longest wait | 3.3 s | 8.1 s |
| p99 before it, and from 10 s after it | 502 and 210 ms | 553 and 389 ms |

A profile at 60,000 a second is flat: no function has over 2.5%. The lab's clients take a quarter of all CPU, since they sign and track what allowances refused at once.
About 5% is in functions with which leaders look through their queues, and about 6% in those with which clients keep and review their waits. Neither has been removed.
