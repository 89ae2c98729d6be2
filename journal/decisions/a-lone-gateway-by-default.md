# A quiet gateway coalesces its wake-ups on one site too

**Topic.** Gateways and clients.

**Decision.** A network whose blocks are 30 ms or more apart has [the two settings](two-passes-a-block.md) by default. On one site, only a client with at most 256 calls open times its frames.

**Status.** In force. **The bar of 0.6 times `76339acc`'s CPU is missed: 0.63, 0.64 and 0.66. 400 gateways and 280 replicas still collapse on 32 cores.**

**Key numbers.** 412 to 427 µs a transfer, against 643 to 658 µs. p99 is 153 to 159 ms, against 167 to 184 ms.

## The problem

The settings were off because p99 had grown by 3 to 20 ms, and by more for the lab's pools.

## Each change by itself

These are 160 gateways on 16 shards, on an idle EPYC of 32 cores. No transfer failed. Each cell has a figure for each run.

    scripts/measure NAME --shards 16 --rate 20000 --seconds 8 --block-interval-ms 60 --gateways --seed N

| The code of `a8b78f21`, with switches | Gateways, µs | p99, ms |
|---|---|---|
| *`76339acc`* | 677, 620, 639 | 191, 160, 166 |
| Neither setting | 625 | 169 |
| Timed frames | 591 | 161 |
| And new calls left unread | 482, 521 | 155, 163 |
| **And the relay holds proofs for home's next block** | 438, 430, 439 | 162, 159, 161 |
| That, but no call is left unread for over 20 ms | 453, 475 | 159, 166 |
| That, with margins of 3 and 2 ms in place of 5 and 3 | 470 | 188 |
| That, over HTTP/1.1 | 481 | 186 |

| On another machine | Gateways, µs | p99, ms |
|---|---|---|
| *`76339acc`* | 658, 643, 646 | 184, 167, 170 |
| **`2cfa25b5`, at its defaults** | **412, 413, 427** | 156, 153, 159 |
| The relay holds proofs for clients with one or two decisions too | 408, after 412 | 160 |
| The allocator never returns memory | 428, after 427 | 163 |

The step from 0.68 to 0.64 has several changes that were not timed apart: the links' switchboard, the new windows, sleeping while frames are shared though few calls are open, no timer for a step that is ready, and one buffer for an answer.

**The old fear was about the wrong clients.** Gateways' p99 did not grow. Pools' p99 went from 148 and 149 ms to 165 and 162 ms with timed frames. Their threads are busy, and probably miss the moment.
So on one site the lab's pools and busy gateways send as before.

## What stands in the way

A pool of ten takes 188 µs and a lone gateway 435. So a block costs a gateway about 2 ms, and a transfer about 160 µs beyond that. The profile is flat. These shares are of 40 gateways on four shards, on a busy machine.

| | Share |
|---|--:|
| The kernel: wake-ups, sockets and the sync | 18% |
| Signatures | 15% |
| HTTP/2 and HTTP | 10% |
| tokio | 10% |
| The allocator, and copying | 12% |
| The gateway's, the client's and the protocol's own code | 13% |
| Generic code that belongs to those, JSON, hashes and the rest | 22% |

The least that a block needs is about 25 signatures in one batch, one sync and three wake-ups. We estimate that at 0.5 ms, a quarter of what it takes. Cold code is the likely rest, so a profile-guided build is the next thing to measure.

## 400 gateways

`scripts/measure --gateways --seconds 10` failed 28% and 33% of its transfers at `2cfa25b5`. Shards made under 3 blocks a second, and the median was 6 to 9 s. The checker found 47,725 and 12,338 outcomes that took over 10 s, and nothing else.
At 340 µs for replicas, 415 for gateways and 66 for the lab, that load needs 41 cores.

## Leaving a slow relay gained little

On separate machines, a third of the slowest transfers had waited for their answer, and we suspected relays on a starved machine. So we tried further rules in the simulator. None is kept. The prototype is in the commit `8cd4d338`.

    tallyport-lab latency --shards 8 --cooperatives 32 --accounts-per-cooperative 500 --rate 3000 --seconds 12 --run-up 1 \
        --mishaps steal --mishap-ms 10000 --seed N

| p99, ms, which is 127 without the mishap | Seed 1 | 2 | 3 | 4 |
|---|--:|--:|--:|--:|
| As it is | 159 | 154 | 157 | 164 |
| A late block has a second replica followed, and a relay that keeps coming second gives way | 159 | 150 | 157 | 164 |
| And a relay asks further sources 50 ms sooner, and tries a near one that was late less often | 157 | 145 | 155 | 162 |

The rules that exist already leave a relay that stalls. In the one run that we looked into, the tail waited for blocks, not for answers. The simulator does not starve gateways, so it says nothing of many that wake together on one machine.
