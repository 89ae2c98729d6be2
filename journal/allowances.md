# Allowances

**Decision.** Home grants each cooperative an allowance in its headers, and a client sends within it
([`allowance.rs`](../crates/protocol/src/allowance.rs); [the argument](../docs/protocol.md#ten-seconds-under-overload)). A request beyond it waits
2 s, and nothing is refused until one has waited that long. This replaced [the client's guesses](a-queue-in-the-client.md), which are in `596128d`.

**The problem.** A client could not tell a stall from a surge, or a slow path from a queue, and had a rule for each case. Through 400 gateways
it refused 0.15% under bursts and 1.6% under lopsided traffic, with the machines half idle. It also admitted more than a slowed shard could decide in 10 s.

**How we knew more.** Work took no time in the simulator, so overload could only be studied on real machines, one noisy run at a time.
[`tallyport-lab overload`](../docs/measuring.md#overload-from-a-seed) gives each replica a speed, and reproduced both failures from a seed.

## Options

Only the last was built.

- *One number for every cooperative.* It must suit the busiest, so the sum can be ten times what the shard can do.
- *A number for each, under a Merkle root.* It needs a path in every message, a rule for liars that leave it out, and another for two gateways.
- *Speed measured while idle.* On a shared machine an idle replica seems fifty times as quick as it will be in a surge.
- **The header says how much room is spare, and each client's own certified decisions say how much of the shard is its.** That is nine bytes a
  header and no packet. Two gateways divide an allowance without knowing of each other, and no receipt shows a cooperative's volume.

## Figures

One run each, on seed 0, with 8 shards and 400 clients, and the flags in [measuring.md](../docs/measuring.md#overload-from-a-seed). The last two rows are of smaller networks, with 40 clients.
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

- **The mempool was not a queue.** A request is with two replicas, and each way by which it came took turns by itself. The median wait was as designed,
  1.3 s, but a tenth took over 2.1 s. A cooperative's oldest now go first, and a leader hands what it left out to the next. That tenth fell to 1.35 s.
- **Turns of 16 requests** served only some of 50 cooperatives in a small block, and the rotation moved by one a block. Turns are now of one request.
  With 400 clients the longest wait in the fall to a quarter went from 14.3 to 10.0 s, together with the next change.
- **Bursts to one merchant added up**, since each cooperative had most of its home's share for any destination. Transfers waited 12.9 s. With that share
  among all cooperatives, 3 bursts gave 9.8 s and 2 gave 7.4 s. Healthy p99 did not move, and p99 of `sale` rose from 267 to 302 ms.
- **Slow shards lost their views.** A block could take half of the wait for a leader to execute, and its leader takes twice that. It may now take a quarter, and
  be as small as 500 legs. Deliveries no longer get twice the room of requests.
- **An allowance that faded during a stall** was smallest just when the shard came back. It now fades only with the next decision.

## What is left

- A fall to a quarter has no margin. From `--speed 30000` it fails, at 13.0 s: the busiest shard still loses views, and decides about a ninth as many of its own requests.
- At that speed a stall of 2 s still has 1.7% refused, against 6.1% before, when the shard was at about half of its capacity.
- A flood makes its neighbours' p99 two and a half times the usual one, since their requests ride in full blocks. We wanted twice.
- In overload, up to 1 in 100 transfers are still aborted as `shard_unavailable` and not refused unsent, and 9 in 100 of those to one merchant.
- **On a starved machine it does worse than the old rules.** We ran `run --rate 2500 --surge 12 --seconds 16 --shards 4 --cooperatives 40 --clients 40` in a debug
  build, on four cores that much other work shared. The old rules kept the 10 s in 5 runs of 5. These broke it in 8 of 10, with waits of up to 15 s and, at worst, almost
  no commits until the surge ended. In a quieter minute they committed 13,200 a second, more than the old rules ever did. The shards were far slower than
  `least_legs_per_s`, and with that set to 1,000 both of two runs passed. So did five of six with `follow_every_shard`. We have not found why a burst that
  is too large stops a shard and does not just delay it, and the simulator does not show that.
