# The main job in format 2, in turn with `02298fda`

The verdicts are of `428108a6`. [Later runs](#after-blocks-were-sized-by-their-time) change two of them: collusion with restarts is met, and 20 cores are missed. [Those of `b6a0ac1f`](cost-and-faults-in-format-2.md) are newer than both.

**Finding.** At 40 x 7 and 50,000 transfers a second, `428108a6` failed no transfer in 21 runs, of which 18 had faults. The first release, `02298fda`, failed 1.5 to 3.4% under `colluders-and-restarts`.
**Four of the five bars for p99 are missed:** that of `liars` widely and in every run, and three others narrowly and in some runs. The checker found no violation in any run of either commit.

**Status.** A record of runs. It is older than the sizing of blocks by their measured time (`c6a3d0ea`), a change to the pacemaker (`5eda798c`) and issued money.
Surges, slow disks, gateways and runs longer than 20 s are not measured here. Restarts, lapses and the pacemaker all changed between the two commits, so these runs give no change's gain by itself.

## The bars

Each list is of seeds 8301, 8302 and 8303. A ratio is to the lower p99 of the two commits with no fault on the same seed: 197, 242 and 195 ms. A bar is met only if all three runs meet it.
A failed transfer counts as never answered, so p99 is *never* once 1% fail.

| Faults | Bar | `02298fda` | `428108a6` | Verdict |
|---|---|---|---|---|
| `leader-churn` | p99 at most 1.25 times the healthy one | 2.01, 1.18, 2.09 | **1.29**, 0.93, 1.18 | **Missed** in one run |
| | None fail | None | None | Met |
| `liars` | p99 at most twice the healthy one | 6.9, 4.2, 4.7 | **4.4, 3.4, 3.2** | **Missed** in all three |
| | None fail | 0.07%, none, none | None | Met |
| `colluders-and-restarts` | p99 at most 1 s | Never | **1,065**, 894, 712 ms | **Missed** in one run |
| | At most 0.01% fail | 3.4, 1.5, 2.6% | None | Met |
| | Nothing over 5 s | 7.1, 7.2, 7.6 s | 3.6, 3.3, 2.3 s | Met |
| `amnesia` | p99 at most 1 s | Not run | **1,184, 1,127**, 943 ms | **Missed** in two runs |
| | At most 0.01% fail, and nothing over 5 s | | None; 2.8, 2.5, 1.8 s | Met |
| `site-and-one` | p99 at most 1 s | Not run | 527, 553, 675 ms | Met |
| | At most 0.01% fail, and nothing over 5 s | | None; 1.7, 1.5, 1.8 s | Met |
| `liars` on 20 cores | None fail | Not run | None | Met, with waits of up to 7.6 s |

The aims beyond the bars were 1.1 times under `leader-churn`, 1.5 times under `liars`, and 500 ms for the other three. None is met.

## Every run

Times are in ms from the due time. *µs* is the CPU time for a transfer, and *cores* the busy ones. *Blocks* is for each shard and second, and *archive* is bytes for a transfer.
*Stolen* counts the cores that the machine's host took. About 1% of the workload is meant to abort, and is neither committed nor failed. No run is left out.

| Faults | Commit | Seed | Committed a second | p50 | p99 | Longest | Failed | µs: replicas, lab | Cores: replicas, machine | Blocks | Archive | Stolen |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| None | `02298fda` | 8301 | 49,545 | 133 | 446 | 1,015 | 0 | 391, 93 | 19.3, 23.4 | 10.8 | 192 | 1.2 |
|  |  | 8302 | 49,530 | 90 | 242 | 532 | 0 | 414, 99 | 20.5, 25.5 | 15.3 | 194 | 0 |
|  |  | 8303 | 49,465 | 79 | 294 | 658 | 0 | 403, 99 | 19.9, 24.9 | 16.3 | 196 | 0 |
|  | `428108a6` | 8301 | 49,545 | 75 | 197 | 444 | 0 | 410, 89 | 20.3, 24.6 | 16.3 | 178 | 0 |
|  |  | 8302 | 49,530 | 83 | 313 | 763 | 0 | 393, 87 | 19.5, 23.8 | 14.9 | 177 | 0 |
|  |  | 8303 | 49,465 | 76 | 195 | 511 | 0 | 410, 89 | 20.3, 24.6 | 16.1 | 177 | 0 |
| `leader-churn` | `02298fda` | 8301 | 49,545 | 106 | 395 | 3,293 | 0 | 401, 96 | 19.8, 24.2 | 13.6 | 206 | 0.3 |
|  |  | 8302 | 49,530 | 93 | 286 | 1,257 | 0 | 407, 97 | 20.2, 25.1 | 15.1 | 197 | 0 |
|  |  | 8303 | 49,465 | 86 | 407 | 947 | 0 | 395, 97 | 19.5, 24.4 | 15.6 | 195 | 0 |
|  | `428108a6` | 8301 | 49,545 | 84 | 254 | 630 | 0 | 412, 90 | 20.3, 24.7 | 15.3 | 177 | 0 |
|  |  | 8302 | 49,530 | 78 | 224 | 577 | 0 | 410, 88 | 20.2, 24.6 | 15.6 | 177 | 0 |
|  |  | 8303 | 49,465 | 79 | 230 | 598 | 0 | 411, 88 | 20.3, 24.6 | 15.4 | 177 | 0 |
| `liars` | `02298fda` | 8301 | 49,353 | 282 | 1,366 | 4,126 | **0.07%** | 437, 79 | 21.2, 25.8 | 7.3 | 196 | 0 |
|  |  | 8302 | 49,098 | 239 | 1,005 | 2,657 | 0 | 441, 79 | 21.3, 26.0 | 7.6 | 191 | 0 |
|  |  | 8303 | 49,397 | 203 | 913 | 2,645 | 0 | 434, 80 | 21.1, 25.9 | 8.3 | 191 | 0 |
|  | `428108a6` | 8301 | 49,545 | 195 | 874 | 2,017 | 0 | 448, 73 | 21.7, 26.2 | 7.6 | 167 | 0 |
|  |  | 8302 | 49,485 | 189 | 825 | 2,114 | 0 | 448, 70 | 21.8, 26.2 | 8.1 | 168 | 0 |
|  |  | 8303 | 49,465 | 166 | 626 | 1,623 | 0 | 443, 74 | 21.4, 25.8 | 8.6 | 169 | 0 |
| `colluders-and-restarts` | `02298fda` | 8301 | 45,944 | 427 | never | 7,081 | **3.35%** | 468, 87 | 20.1, 24.0 | 7.0 | 190 | 0 |
|  |  | 8302 | 45,668 | 367 | never | 7,218 | **1.48%** | 483, 87 | 20.7, 24.5 | 7.4 | 192 | 0 |
|  |  | 8303 | 46,167 | 451 | never | 7,605 | **2.57%** | 497, 86 | 20.5, 24.1 | 8.0 | 191 | 0 |
|  | `428108a6` | 8301 | 49,004 | 172 | 1,065 | 3,550 | 0 | 467, 77 | 21.8, 25.4 | 8.7 | 170 | 0 |
|  |  | 8302 | 49,530 | 147 | 894 | 3,344 | 0 | 446, 78 | 21.6, 25.4 | 9.9 | 172 | 0 |
|  |  | 8303 | 49,333 | 143 | 712 | 2,257 | 0 | 448, 77 | 21.2, 25.0 | 10.1 | 172 | 0 |
| `amnesia` | `428108a6` | 8301 | 48,746 | 225 | 1,184 | 2,808 | 0 | 458, 74 | 21.7, 25.4 | 8.1 | 171 | 0 |
|  |  | 8302 | 49,235 | 175 | 1,127 | 2,539 | 0 | 436, 73 | 20.9, 24.6 | 9.0 | 171 | 0 |
|  |  | 8303 | 49,228 | 170 | 943 | 1,805 | 0 | 427, 72 | 20.4, 24.1 | 9.1 | 162 | 0 |
| `site-and-one` | `428108a6` | 8301 | 49,545 | 125 | 527 | 1,735 | 0 | 449, 81 | 20.7, 25.4 | 9.8 | 172 | 0 |
|  |  | 8302 | 49,530 | 121 | 553 | 1,499 | 0 | 450, 78 | 21.1, 25.7 | 10.1 | 173 | 0 |
|  |  | 8303 | 49,465 | 116 | 675 | 1,757 | 0 | 442, 78 | 20.7, 25.3 | 10.7 | 174 | 0 |
| `liars` on 20 cores | `428108a6` | 8301 | 48,572 | 661 | 2,846 | 5,311 | 0 | 335, 47 | 15.9, 18.9 | 5.0 | 144 | 0 |
|  |  | 8302 | 49,188 | 566 | 3,210 | 7,636 | 0 | 331, 47 | 15.8, 18.8 | 5.4 | 146 | 0 |
|  |  | 8303 | 49,390 | 270 | 1,662 | 3,974 | 0 | 321, 53 | 15.6, 18.9 | 6.5 | 156 | 0 |

The failures of `02298fda` were refusals as `overloaded`: 703 under `liars`, and 33,565, 14,786 and 25,668 under `colluders-and-restarts`. There 7, 1 and 15 more aborted as `shard_unavailable`.

- **With no fault, no gain is shown.** The ranges of p99 and of the replicas' CPU overlap, and the host took 1.2 cores from the worst run of `02298fda`.
- **The healthy p99 varies by more than the bar for churn allows:** from 195 to 313 ms with nothing stolen. On seed 8302 the run with churn beat the one without. Three runs cannot settle that bar.
- **Under `liars` a shard makes half as many blocks,** on both commits. Replicas spend 2% more CPU there than before, and 7% less under `colluders-and-restarts`, by the medians.

## How it was measured

One virtual machine with 32 cores of an AMD EPYC and 128 GiB ran the 280 replicas and the load, and nothing else. Each run is `clearing` for 20 s from a cold start, with 400 cooperatives and 20 million accounts.
For each seed, the four runs of `02298fda` came first and then the seven of `428108a6`, in the table's order. Each commit used its own lab, so the liars' code differs too.
Neither had link-time optimization, which the two variables turn off in `02298fda`. Both were run by the `scripts/measure` of `428108a6`.

    CARGO_PROFILE_RELEASE_LTO=false CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 \
        cargo build --release --bin tallyport --bin tallyport-lab
    scripts/measure NAME --seed SEED --within 130 [--faults FAULTS] [--cores 20]

## After blocks were sized by their time

`f42a8b31` ran alone, on another machine of that kind, on seeds 8401 to 8403. The host took at most 0.4 cores.

| Faults | p99, ms | Failed | Target |
|---|---|---|---|
| None | 209, 231, 216 | None | |
| `colluders-and-restarts` | 619, 706, 827 | None | Met. The longest wait was 2.5 s |
| `liars` | 885, 905, 795 | None | Missed |
| `amnesia` | 1,153, 1,149, 1,184 | None | Missed |
| `liars` on 20 cores | | **0.68, 3.68 and 0.002%** | **Missed.** The longest wait was 10.2 s |

The last row is a regression, and its CPU rose from 321–335 to 349–364 µs a transfer. The suspects are `c6a3d0ea`, which sizes blocks and sheds load, and `5eda798c`. Neither was measured alone.

| `scripts/measure --surge-to 120000` | 8401 | 8402 | 8403 |
|---|---|---|---|
| Committed a second in the surge | 73,592 | 108,617 | 108,804 |
| Failed, in the whole run | 12.1% | 1.7% | 0.6% |
| Longest wait | **10.9 s**; nine were late | 7.3 s | 7.0 s |
| p99 before it, and from 10 s after, in ms | 324, 255 | 260, 240 | 323, 371 |

The highest rate was not measured, so this is not shown to be twice that. No other run had a violation.

| One gateway, by `gateway_cost` | Committed a second within 1 s | Refused | Commits' p99, ms | Its CPU, µs |
|---|---|---|---|---|
| Batches, 60,000 a second | All | None | 143–190 | 52–61 |
| Batches, 120,000 | **30,391–39,657** | **60–66%** | 1,434–1,873 | 60–68 |
| HTTP/2, 30,000 | All | None | 55–61 | 132–143 |
| HTTP/2, 60,000 | All | None | 171–225 | 99–103 |

Every balance was right. In batches the gateway still does less when it is offered double. Its serial thread takes 12 to 14 µs a transfer.
