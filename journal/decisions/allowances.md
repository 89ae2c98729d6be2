# A shard grants each cooperative an allowance, and clients send within it

**Decision.** Every block header says how much room its shard has to spare. From that, and from what the shard has lately
decided for it, a client computes its *allowance*: how much work it may have outstanding. This is flow control by the receiver's
grant. A request beyond the allowance waits in the client for up to 2 s, and nothing is refused until one has waited that long.
`allowance.rs` has the rule, and
[the protocol](../../docs/protocol.md#ten-seconds-under-overload) the argument.

**Status.** Superseded by [queues that may drop](a-queue-for-each-cooperative.md). The code is in `02298fda`. It replaced [the client's guesses](a-queue-in-the-client.md), which are in `596128d`. **The promise of
10 s still breaks** when a full shard falls to a tenth of its rate or less, and on the most starved machines. A flood that fills
a shard gets its neighbours refused. Allowances have since got [a ceiling](../bugs/t2-the-floor.md), and the figures here are from before that.

**Key numbers.** At three times a shard's rate nothing waits over 10 s, and latency is normal within 2 s of the surge's end.
When full shards fall from four cores to one, transfers wait for up to 22.2 s. [The figures](#figures) have each case.

**Words.** *Home*: the payer's shard, which coordinates the two-phase commit. *Standing vote*: a shard's yes vote, given in
advance, on credits to its open accounts.

## The problem

A client could not tell a stall from a surge, or a slow path from a queue, and had a rule for each case. Through 400 gateways
it refused 0.15% under bursts and 1.6% under lopsided traffic, with the machines half idle. It also admitted more than a slowed shard could decide in 10 s.

## How we studied it

Work took no time in the simulator, so overload could only be studied on real machines, one noisy run at a time.
[`tallyport-lab overload`](../../crates/lab/docs/measuring.md#overload-from-a-seed) gives each replica a speed, and reproduced both failures from a seed.

## Options

Of these ways to grant room, only the last was built.

- *One number for every cooperative.* It must suit the busiest, so the sum can be ten times what the shard can do.
- *A number for each, under a Merkle root.* It needs a path in every message, a rule for liars that leave it out, and another for two gateways.
- *Speed measured while idle.* On a shared machine an idle replica seems fifty times as quick as it will be in a surge.
- **The header says how much room is spare, and each client's own certified decisions say how much of the shard it may use.** That is nine bytes a
  header and no packet. Two gateways divide an allowance without knowing of each other, and no receipt shows a cooperative's volume.

## The first version

One run each, on seed 0, with 8 shards and 400 clients, and the flags in [measuring.md](../../crates/lab/docs/measuring.md#overload-from-a-seed). The last two rows are of smaller networks, with 40 clients.
"Before" is `596128d`. Standing votes and relays came in between, so not all of each difference is the allowances'.

| | Before | After |
|---|---|---|
| Three times the rate, from a cold start: refused of 204,000; longest wait | 58,720; 7.5 s | 50,207; 4.9 s |
| The same, with a fall to a quarter: no outcome in 15 s; longest wait | 17,441 | None; **9.98 s** |
| One merchant: no outcome in 15 s; longest wait | 6,839 | None; 7.4 s |
| `sale` and `lopsided` at 3,000 a second: failed | None | None |
| Each of 4 shards stops for 2 s, at `--speed 90000 --rate 2000`: refused | 4.7% | None |
| Ten flooders on one of 2 shards, at `--speed 90000 --flood-rate 4000`: neighbours' p99 in the flood, against 0.2 s before it | 1.6 s over the whole run; 13 refused | 0.5 s; none refused |

The old rules were 622 lines and 17 constants. The new ones are about 580 lines and 12 constants, of which three only check the sum.

## What the first version lacked

It committed less than the old client, and waited longer. Each cause was in the replica, where the old client's caution had hidden it.

- **The mempool was not a queue.** A request is sent to two replicas, and each route by which it came had a queue of its own. The median wait was as designed,
  1.3 s, but a tenth took over 2.1 s. A cooperative's oldest now go first, and a leader hands what it left out to the next. The wait of that slowest tenth fell to 1.35 s.
- **Turns of 16 requests** served only some of 50 cooperatives in a small block, and the rotation moved by one a block. Turns are now of one request.
  With 400 clients the longest wait in the fall to a quarter went from 14.3 to 10.0 s, together with the next change.
- **Bursts to one merchant added up**, since each cooperative had most of its home's share for any destination. Transfers waited 12.9 s. With that share
  among all cooperatives, 3 bursts gave 9.8 s and 2 gave 7.4 s. Healthy p99 did not move, and p99 of `sale` rose from 267 to 302 ms.
- **Slow shards lost their views.** A block could take half of the wait for a leader to execute, and its leader takes twice that. It may now take a quarter, and
  be as small as 500 legs. Other shards' messages no longer get twice the room of requests.
- **An allowance that faded during a stall** was smallest just when the shard came back. It now fades only with the next decision.

On a starved machine the first version was also worse than the old rules, because [its queue slowed the shard](a-queue-must-not-slow-the-shard.md).

## Figures

These are of `67ce951`, less two small changes that came between the build and that commit. A wait includes the 2 s in the client. Misses are in bold.

**Simulated**, on seeds 1 and 2, with 8 shards, 400 clients and [these flags](../../crates/lab/docs/measuring.md#overload-from-a-seed). The shards sustain 8,000 a second, and refuse 7% of 12,000.

| Case | Longest wait, s | Normal after, s | Besides |
|---|---|---|---|
| 24,000 a second from a cold start | 4.7, 8.6 | 2, 2 | At least 13,300 commits in each second after the first |
| A fall to a quarter from `--speed 90000` | 8.2, 7.4 | 4, 3 | 0.2% of those sent are aborted as `shard_unavailable` |
| A fall to a quarter from `--speed 30000` | **12.3, 11.2** | **6**, 5 | Seed 0 has 9.8 s. The busiest shard decides a ninth of its own requests |
| One merchant | 8.2, 9.99 | 3, 3 | 3 to 4% of those sent are aborted as `shard_unavailable` |
| Ten flooders, at `--speed 90000 --rate 4000 --flood-rate 4000` | 0.6, 0.8 | | Neighbours' p99 is 1.83 and **2.25** times the usual. None is refused |
| `sale` and `lopsided` at 4,000 a second | 0.6, 0.9 | | None fails. The busiest replica is 46% busy at most |
| A starved machine | 7.4, 7.3 | 5, 5 | Commits nearly stop for the surge's first 1.5 s |

That stop is a miss. The test of a starved machine first asked for 250 commits in the surge's second second, got 58, and then asked that from the third. It has since been [restored](checks-without-excuses.md).

**Real processes**, by [`scripts/overload`](../../scripts/overload), on virtual machines of 8 cores that differ in speed by a factor of two. Unless a row says otherwise there
are 4 shards and 400 clients, with `--accounts-per-cooperative 1000 --cooperatives 400`, and the replicas have four cores.

| Case | Flags | Result |
|---|---|---|
| Over three times the rate | `--replica-cores 0-1 --other-cores 2-7 --rate 600 --surge 80` | Longest 9.1 and 6.9 s, normal after 1 s. 12,000 and 13,200 commits a second, on a machine that refused a tenth of 8,000 from a cold start |
| The same on a quicker machine, at `7e6f145` | The same | Longest 4.6 s, normal after 2 s. 20,200 commits a second, where 16,000 can be sustained |
| One merchant | The same, with `--workload one-merchant` | Longest 6.3 and 6.6 s, normal after 1 and 2 s, and no `shard_unavailable` |
| From four cores to one | `--rate 600 --surge 75 --slump` | **12.7, 15.3, 16.2 and 22.2 s.** Commits fall from 40,000 a second to 2,000 and then 6,000, since 28 replicas' blocks alone nearly fill a core |
| The same, with a surge that four cores could just carry, at `7e6f145` | `--rate 600 --surge 50 --slump` | Longest 8.5 s |
| Ten flooders that the shard can serve | `--rate 2000 --flooders 10 --flood 2000 --set block_interval_ms=60` | Neighbours' p99 is **2.35** times that before the flood. None is refused |
| Ten that it cannot | The same with `--flood 6000`, or on a slow machine | No neighbour waits 10 s, but **1.5% and 21% of all transfers are refused** |
| `sale` and `lopsided` through 400 gateways, on twelve cores of a shared machine | `--gateways --rate 2000 --set block_interval_ms=60` | None of 64,571 and 48,269 fails, though the cores were often more than two thirds busy |
| The same at 3,000 a second, with the gateways' cores 90% busy and more | | 0.8 to 3.3% are refused |
| 30,000 a second through 400 gateways that share four cores with the lab | `--gateways --rate 600 --surge 50 --set block_interval_ms=60` | **Two transfers took 10.2 and 11.0 s** |

The starved run, in turn with `4af6d52` on five seeds each, with everything on four cores beside busy loops (`--loops`):

| Loops | Before: over 10 s; longest waits | After |
|---|---|---|
| 12 | 5 of 5; 10.2 to 13.3 s | **1 of 5**; 7.9 to 10.5 s |
| 28 | 5 of 5; 14.4 to 18.1 s | **3 of 5**; 8.4 to 13.4 s |

Those machines can hardly carry the 2,500 a second from before the surge, which is half of `least_legs_per_s`.

[A gateway that is short of CPU](a-gateway-sheds-load.md#the-final-figures) has figures of its own.

## What is left

- Cooperatives that ignore their allowances keep the shard's spare room at 0, so each neighbour may have outstanding only what was decided for it
  in the last half second. A shard that takes longer than that refuses them.
  The header would have to say how much each cooperative is owed.
- Nothing makes a block smaller until one has been slow, so the first blocks after a sudden shortage lose their views.
