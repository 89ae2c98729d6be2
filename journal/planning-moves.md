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

A cell is p50/p99/longest in ms, from [`measure.py growth`](scripts/moving/measure.py) at 5,000 transfers a second through gateways, on an otherwise idle machine of 32 cores. These two runs had a command for each destination. No transfer failed, and the checker found nothing.

| Cooperatives | Moved | Before | Transfers that name a mover | The others meanwhile | All commands |
|---|--:|--:|--:|--:|--:|
| 48, each with its gateway | 30 | 25/53/122 | 42/320/**2,127** | 39/135/363 | 45 s |
| 160, at four providers | 80 | 28/71/108 | 62/350/**2,104** | 57/249/551 | 57 s |

The pause itself is about 0.4 s: in all but three of the 24 commands, the longest wait was under 560 ms. Those three waits were just over 2 s, like the 2,064 ms of the first run by hand, and each was a *co-paid* transfer that a mover had submitted.

A gateway asks whether an id is still unused before it takes a co-payer's signature. During a handover neither shard says yes, and the client asked again only after 2 s. It now ends those questions when it learns of the move, and repeats them after 100 ms, and then at doubling intervals.
The test of that takes 2,000 ms of simulated time without the fix, and under 600 with it.

**Wrong guesses,** from reading the code before the slowest transfers were listed: that a former home's relay stops, so that the client dials after 1.5 s; and that a held request blocks its frame. Neither happens.

The others' p99 missed its goal of 1.5 times. Every amendment stops the streams for a few blocks, and these runs had one every second. Also, 112 replicas share the machine that 28 had, and more transfers cross shards. The three were not told apart.

## The highest rate

[`ceiling.py`](scripts/moving/ceiling.py) gives each shard one core for its seven replicas, and raises the rate in steps. [`growth.sh`](scripts/machines/growth.sh) does the same with a machine for each shard, and has been tried only with five shards on one machine.

With 160 cooperatives at four providers, four shards carried 15,479 transfers a second, and sixteen 22,290, in one run each. That is 1.4 times, for a goal of three. The second run lost 220 core-seconds to its host.
At 26,748 it failed 17% with p50 at 504 ms. One provider has three quarters of that load on the thread that it had before the moves, which is the first suspect.

## What is left

- A provider keeps its threads as they were until it is restarted.
- The plan does not check once-keys, so `amend move` may refuse it until limits are stated.
- [T66](bug-t66-a-try-just-after-a-recovery.md).
