# Who is busiest, and the moves that balance the load

**Topic.** Commands and operations

**Status.** In use.

## The problem

A council could [move a cooperative](moving-a-cooperative.md), but nothing told it which. A plan that one lying replica could steer would let it pause any cooperative, or pile them on one shard.

## Where loads come from

| Option | Why not |
|---|---|
| Each replica counts by cooperative, and readers take the median | A new field in the status, which release 0.2.0 reads too, and work for each request |
| The ledger keeps a decaying rate in each leaf | Every verifier would change, and every block would pay |
| One read, of the date of an entry some way back | It needs no wait. But its window is 25 ms for a giant, and a quiet cooperative's is in the archive |
| **The rise of the leaf's count of entries, between two blocks that each follow a pulse** | |

Replicas do nothing new. The price is that `status` takes a second longer, and that only the auditor can count. A cooperative's volume is its secret, so the metrics name one only to a scraper with a token, and at most three for each shard.

A leg counts the same whether it crosses shards or not. The first design sampled decisions for who pays whom, and counted a crossing leg twice. That was not built, so the plan's figures for afterwards are too low where it parts close partners.

## The plan

| Rule | What is wrong with it |
|---|---|
| Take the move that most lowers the busiest shard, until one gains under 5%. This was the design on paper | With two equal shards on top no single move gains anything, nor with a hundred small cooperatives. It cannot make room for a second giant |
| Deal all cooperatives out anew, the largest first | Nearly all of them move |
| **Shed down to a target, and let a large arrival push smaller ones out** | |

Only the last was built, and the others were rejected by examples. On 300 random networks its busiest shard is within a third of a lower bound, and a second plan moves nothing.

## One command for all moves

The first plan printed a command for each destination. Each took an amendment to copy, and one for each source. The ledger already allowed one copy for everything, and one move for each source, so `amend move` now takes `COOP=SHARD`.
Growing from 4 shards to 16 then takes six amendments, where it took about forty.

## Where the pause went

A cell is p50/p99/longest in ms, from [`measure.py growth`](../scripts/moving/measure.py) at 5,000 transfers a second through gateways, on an otherwise idle machine of 32 cores. These two runs had a command for each destination. No transfer failed, and the checker found nothing.

| Cooperatives | Moved | Before | Transfers that name a mover | The others meanwhile | All commands |
|---|--:|--:|--:|--:|--:|
| 48, each with its gateway | 30 | 25/53/122 | 42/320/**2,127** | 39/135/363 | 45 s |
| 160, at four providers | 80 | 28/71/108 | 62/350/**2,104** | 57/249/551 | 57 s |

The pause itself is about 0.4 s: in all but three of the 24 commands, the longest wait was under 560 ms. Those three waits were just over 2 s, like the 2,064 ms of the first run by hand, and each was a *co-paid* transfer that a mover had submitted.

A gateway asks whether an id is still unused before it takes a co-payer's signature. During a handover neither shard says yes, and the client asked again only after 2 s. It now ends those questions when it learns of the move, and repeats them after 100 ms, and then at doubling intervals.
The test of that takes 2,000 ms of simulated time without the fix, and under 600 with it.

**Wrong guesses,** from reading the code before the slowest transfers were listed: that a former home's relay stops, so that the client dials after 1.5 s; and that a held request blocks its frame. Neither happens.

## From 4 shards to 16

These three runs are of afabeab3e, which has that fix and one command for all moves: `growth --accounts 50000 --rate 5000 --seconds 40`, with 48 gateways. Each moved 30 cooperatives. None of 601,000 transfers failed, and the checker found nothing.

| Seed | Before | Transfers that name a mover | The others meanwhile | After | All commands |
|---|--:|--:|--:|--:|--:|
| 21 | 24/50/96 | 39/206/336 | 29/318/491 | 41/71/151 | 8.5 s |
| 22 | 23/47/83 | 42/294/443 | 25/103/179 | 41/79/171 | 9.2 s |
| 23 | 23/47/73 | 41/277/404 | 25/74/124 | 37/62/121 | 8.5 s |

Movers waited 443 ms at most, for a goal of 2,000. **The others' p99 missed its goal of 1.5 times:** it was 6.4, 2.2 and 1.6 times that from before.
In each run their slowest transfer came 1 to 2 s into `add-shard`, when 84 replicas start on the same machine, and not during a move. The two phases were not measured apart.

## The highest rate

[`ceiling.py`](../scripts/moving/ceiling.py) gives each shard one core for its seven replicas, and raises the rate in steps. [`growth.sh`](../scripts/machines/growth.sh) does the same with a machine for each shard, and has been tried only with five shards on one machine.

Both rows have 160 cooperatives and `clearing`, whose busiest shard is home to three quarters of the transfers. So the gain is from balancing as well as from more cores. Each figure is one run, in steps of 3 s.

| Load | Four shards | Sixteen | Gain |
|---|--:|--:|--:|
| Pooled clients, at afabeab3e | 23,131, and 26,600 failed | 70,759, the last step, with p99 at 284 ms | 3.06 |
| Four providers' gateways, on an earlier build | 15,479, and 18,575 was too slow | 22,290, and 26,748 failed 17% | 1.44 |

The steps of the first row are 15% apart, so its gain may be as low as 2.7. It may also be higher, since sixteen shards did not reach their limit.
In the second row the run of sixteen lost 220 core-seconds to its host. One provider has three quarters of that load on the thread that it had before the moves, which is the first suspect, and was not checked.

## What is left

- A provider keeps its threads as they were until it is restarted.
- The plan does not check once-keys, so `amend move` may refuse it until limits are stated.
- [T66](../bugs/t66-a-try-just-after-a-recovery.md).

## A copy through a very narrow stream

Packed snapshots made the simulator's large seeds too small for a second chunk, so those got 180,000 accounts for each cooperative in place of 50,000.
With moves, seed 12 then failed: two such cooperatives were still being moved 23 s after the last amendment, through a stream with a weight of 40. With the default weight it passed.
Seeds with moves were put back to 50,000 accounts, which eased the test. [A later trace](../runs/sweeps-and-planted-bugs-of-0.3.0.md#the-audit) showed that the copy was only slow, and they have 180,000 again.
