# A quiet gateway can work in about two passes a block

**Topic.** Gateways and clients.

**Decision.** With two settings, a gateway on one site reads its callers and sends one frame just before each block. Its relay holds the other shards'
proofs until home's next block. So it wakes about twice a block, and not for each call, frame and proof. **They stay off by default, because they lengthen p99.** A busy gateway sends full packets though its home lags, and halves a standing queue of batches.

**Status.** The settings are now [the default from 20 shards on](a-lone-gateway-by-default.md). At the time: **The bar of 0.6 times `02298fda` is missed: the settings give 0.75 times, the default 1.1 times, and the timing of four sites 1.0 times.** 400 gateways and 280 replicas did not carry 50,000 a second on 32 cores.
The two rules for an overload of batches were measured only on a busy machine, so T28 is not shown to be mended for batches.

**Key numbers.** With the settings, 160 gateways at 125 a second each take 398 to 425 µs a transfer, against 537 to 589 µs. p99 is 159 to 166 ms, against 154 and 156 ms and one run of 907 ms.

## The problem

The bar's 290 to 316 µs were of 80 gateways with the timing of four sites. With one machine's timing a gateway sent a frame every 10 ms, and woke 2.2 times for each transfer.
No function had 5% of its profile, and signatures had 8%. A gateway's code is cold each time that it wakes, so what counts is how often each path is begun, and much less how many transfers then take it.

## Each step

These are of `026b9014` and `02298fda` in turn, on an idle AMD EPYC of 32 cores, with under 0.1 cores stolen. The checker found no violation, and no transfer failed. Each cell has one figure for each run.

    tallyport-lab run --gateways --workload clearing --shards 16 --cooperatives 160 --accounts-per-cooperative 5000 \
        --rate 20000 --seconds 8 --block-interval-ms 60 --seed N

| Build, and what was `--set` | Gateways, µs | Replicas, µs | The lab, µs | p50, ms | p99, ms |
|---|---|---|---|---|---|
| `02298fda`, which has only HTTP/1.1 | 589, 537, 545 | 441, 451, 457 | 85, 70, 71 | 76, 61, 62 | 907, 154, 156 |
| `026b9014` | 607, 618, 628 | 468, 479, 494 | 102, 105, 108 | 65, 67, 70 | 154, 159, 167 |
| With `send_ahead_ms=5` | 552 | 439 | 103 | 64 | 149 |
| **And `read_ahead_ms=3`**, which also holds proofs | **398, 421, 425** | 416, 437, 445 | 70, 76, 77 | 67, 67, 68 | 159, 163, 166 |
| The same over HTTP/1.1 | 415 | 432 | 57 | 68 | 179 |
| `02298fda` with both settings | 445 | 417 | 57 | 67 | 182 |
| The timing of four sites, `02298fda` | 417 | 411 | 51 | 78 | 202 |
| The timing of four sites, `026b9014` | 424 | 421 | 67 | 76 | 198 |

**So most of the gain is two settings that already existed**. Four changes of code were not timed apart. Together they are at most the step from 445 to 415 µs,
and whatever format 2 had added. The shares are of profiles before and after.

| Change | What it removed |
|---|---|
| The verifier keeps 8 headers of each shard, and compares them unhashed (`86bb5377`) | 1.7% in page faults of a table that grew to 4,096, and two hashes of each header |
| No frame leaves early while requests are many (`876b04e8`) | On one site a block is decided long before the next, so each block had two frames |
| The relay holds whole proofs (`c391e26f`) | Most wake-ups for other shards' proofs. A block's certificates make one batch |
| A plain transfer skips the router (`0f4e0fbb`) | About 5% in the router and its layers |

Side by side in one network of five shards, at a load average of 155, the settings took a gateway from 433 to 231 µs and from 2.18 to 0.55 context switches a transfer. p99 was 137 and 135 ms.

**The price.** A read or a co-payer's call may wait for a block. A quick transfer across shards is answered when the slow ones are. The settings do not suit clients of several homes:
timing their frames saved the replicas nothing, 333 against 338 µs, and took p99 from 148 to 182 ms in one run each.

`60a289ff` made the settings the default from 20 shards on, and these runs took that back. They are by `scripts/measure --shards 4 --rate 5000 --seconds 6 --gateways --block-interval-ms 60`,
in turn, while other work kept 24 to 32 cores busy. At most 0.3 cores were stolen.

| `60a289ff` | Gateways, µs | p99, ms |
|---|---|---|
| Neither setting | 426, 404, 452, 421, 408 | 178, 153, 182, 131, 136 |
| `send_ahead_ms=5`, the last three seeds | 381, 377, 403 | 165, 164, 134 |
| Both | 301, 274, 298, 267, 294 | 183, 199, 166, 175, 158 |
| Both, in turn with the next row | 302, 318 | 234, 233 |
| `02298fda`, with neither | 404, 337 | 283, 172 |

We had expected p99 to stay, since no plain transfer waits beyond the slowest. The likely cause is the 0.9% of transfers that have co-payers, whose calls wait at two gateways.
The side-by-side run had none of those, but both of its halves had their proofs held. That was not examined further.

## 400 gateways

At 40 shards and 50,000 a second both timings collapsed, in one run each. Shards made 2.6 blocks a second, with 27 cores busy. With the two settings 35% failed, and without them 45%.
The checker counted 135,221 and 5,796 violations. Their kinds were not kept. The median wait was 8 to 9 s, so many answers took over 10 s.
At the costs of the table, replicas, gateways and the lab would need 45 cores.

## One busy gateway

`gateway_cost --seconds 4` at `026b9014` on the idle machine, one run each. That commit keeps waits in slots, and hashes a block's paths side by side, which took hashing from 12% of the serial thread to 3%.

| Offered | Committed within 1 s | p50, p99, ms | Serial thread, µs |
|---|---|---|---|
| 30,000 singly | 29,883 | 31, 62 | 15.7 |
| 60,000 singly | 59,974 | 61, 235 | 13.2 |
| 60,000 in batches | 59,974 | 48, 213 | 10.6 |
| 120,000 in batches | 38,989 | 698, 1,306 | 12.9 |

We had guessed that the serial thread was the limit. In the last row it was busy for only 0.6 of the time. The wait is the 32,768 places divided by the rate. That wait looks like a lagging home,
so the client sent a packet only every 200 ms, and the transfers went round in a few lumps. These runs were offered 120,000 for 3 s on a **busy machine**, at a load average of 60 to 78, which could not carry 60,000 either.

| | Taken, a second | Within 1 s | p50, ms |
|---|---|---|---|
| Neither rule | 27,500 and 20,900 | 6,015 and 7,518 | 1,379 and 1,247 |
| 1,024 new requests leave though home lags | 35,500 and 31,900 | 22,017 and 13,286 | 915 and 1,020 |
| Half of the places | 20,200 | 15,628 | 754 |
| Both | 28,400 | 28,283 | 565 |

Those runs halved the places for good. That would refuse more during a short fault, so the gateway halves them only after a second of refusals.
As built, at `4c919f57` and a load average of about 60, offers of 60,000 and 120,000 gave 39,326 and 62,727 a second within 1 s. The commits had a p99 of 676 and 479 ms. That build also has faster replicas.

## Not built

- **Tags in place of certificates, or tables for the replicas' keys.** Checking signatures is now 16% of a quiet gateway, so that is the most that either could save. The signature library has no tables for fixed keys.
- What else is left: HTTP/2 with its socket 18%, sleeping and waking 10%, and nothing else over 2.5%. Profile-guided optimization is still the next thing to try.
