# Another shard's window holds a transfer until that shard's proof has come

**Topic.** Overload and floods.

**Decision.** A transfer leaves [home's window](../../crates/client/src/core/window.rs) with home's decision, and another shard's with that shard's proof. Under overload it waits at most 1.5 s [unsent](../../crates/client/src/core/backlog.rs).
Among equal frames a leader takes the oldest.

**Status.** In force since `adb80d4a`. It is the main part of the fix of [T83](../bugs/t83-a-gateway-jams-its-own-line.md). **It misses the aim of 6 s in the first second of a surge,** and does nothing for [T1](../bugs/t1-the-slump.md) or [T41](../bugs/t41-a-lasting-surge.md).

## Real processes

Four shards shared one core, behind eight gateways that took batches of `clearing`: 4,000 a second, and then 48,000 for 10 s. That is `scripts/overload` as `scripts/overload-cases 48000:10` runs it, with three cores for the rest.
Those were 89 to 98% busy, and the machine was crowded. We did not measure the capacity that day. It has been about 10,000 a second.

| Build, in the order of the runs | Commits a second | Aborted | A usual second's p99, s | Longest wait, s |
|---|--:|--:|--:|--:|
| `11b315cc` | 9,016 | 0 | 4.2 | 6.3 |
| `adb80d4a` | 9,672 | 0 | 2.8 | 7.2 |
| `adb80d4a` | 9,651 | 0 | 3.2 | 5.2 |
| `11b315cc` | 6,855 | 2,744 | 5.0 | 9.2 |

The later build also has others' changes to gateways and the pacemaker. Every longest wait is of the surge's first second.

## Where an overloaded transfer waits

These are single simulated runs of `tallyport-lab overload`, on seed 1, with the flags of `ten_seconds.rs` or of [the earlier entry](each-wait-counts-where-it-is-caused.md). Each cell has the commits and declines, and the longest wait in seconds.
The later columns are of steps towards `adb80d4a`.

| Case | `11b315cc` | Paced copies and this window | And shorter waits, and the oldest first | Without the oldest first | With first windows halved |
|---|---|---|---|---|---|
| One core, 8 cooperatives, four times its capacity | 40,298; 4.7 | 50,277; 5.4 | 48,179; 5.7 | The same | The same |
| That core, 100 cooperatives, 40,000 a second | 45,441; 6.9 | 49,790; 7.5 | 41,797; 6.6 | 41,224; 6.7 | 41,376; 6.7 |
| `one-merchant` | 41,538; 4.2 | 36,395; 3.9 | 37,361; 4.0 | 36,539; 4.0 | 40,120; 4.3 |
| T41's test | 12,304; 10.9 | 11,967; 12.9 | 10,199; 12.0 | 10,775; 12.7 | 11,441; 11.3 |
| T1's first test | 14,995; 13.7 | 15,673; 11.8 | 15,499; 11.2 | 15,811; 12.0 | 16,117; 11.9 |

Any change of timing moves these by a second and a tenth. The totals include what commits after the surge, so a shorter wait lowers them. **The second and fourth rows may be real losses.**

We printed each call's time unsent, at home and after home.

- **The longest waits are at home, and of what was sent in the first second.** In the second row 20,000 transfers left in that second, for a core that carries about 6,000. They took up to 6.1 s there, and later ones up to 4 s.
- **Smaller first windows do not help.** The surge's first decisions are still quick, and each lets a window grow up to twelvefold. A client learns of the queue only when that has been sent.
- In T41's test a cancellation takes 5 to 6 s more on the busiest shard. We did not trace why.
- Other shards' proofs take 0.5 to 0.9 s in the first row, and up to 3.4 s in T41's.

So what stands in the way is that a client hears of a queue one queue too late. Only home can tell it sooner, which is also what [T87](../bugs/t87-payday-aborted-what-it-should-refuse.md) lacks.
[Grants](bounding-the-debt.md#both-designs) lost as a way to size windows. A bare signal of f + 1 replicas to stop, beside the measured window, has not been tried.

## The large cooperative

`tallyport-lab run` now gives it a client for each 12,000 operations in its busiest second, up to four. A read goes to the one that has seen the latest block.
Each client is sent all of its cooperative's decisions, and a replica used to stop announcing a block after 8,192 proofs for one cooperative. A third client would then have had to look up every decision of a block of over 4,096, through [paced copies](../../crates/client/src/core/copies.rs).
The first eight followers now always get theirs. That was found by reading, and `each_of_a_large_cooperatives_clients_is_sent_all_of_its_decisions` failed without it.

**We did not cut the client's cost.** Under `national` at 24,000 a second on three shards the lab took 33 µs a transfer, and its profile is flat. The greatest symbol is the allocator's, with 5%.

| Part of the clients' threads | Share |
|---|--:|
| The client's own functions, of which the windows are 1.3% | 16% |
| Futures and tokio | 12% |
| Ordered maps, and other tables | 11%, 8% |
| The allocator | 10% |
| The protocol's own functions, decoding and Merkle paths | 15% |
| Hashes and signatures | 6% |
| The kernel | 3% |

Most of the greater entries are the first touch of a call's memory. A call has a boxed wait, a slot, a flight, a channel, a task and entries in four tables. A gain needs one wait for each frame, and not for each request.
