# Where the system stands at full size

All of these are 40 shards of 7 replicas with 20 million accounts, offered 50,000 transfers a second.
The 280 replicas and the load shared one virtual machine with 32 AMD EPYC cores and one ext4 disk.

    cargo build --release
    target/release/tallyport-lab run --out /tmp/o --workload clearing --rate 50000 --seconds 60 --seed S \
        --shards 40 --cooperatives 400 --accounts-per-cooperative 50000   # [--faults NAME]

Latency is in ms, from when a transfer was due. CPU is in µs per transfer, all replicas summed. The
machine has about five cores to spare at this load, so the figures hold only where it has no other
work, and [a slower one](baseline.md#the-second-machine) will not reach this rate.

## At `8f78e7f`

These are all of its runs at 40 shards, and one of a shard alone: 60 s unless stated, none with a
violation. **The machine's speed [varied](waiting-for-a-core.md) with its host's other tenants.** The
clients' CPU shows it: 84 µs in a slow minute, and 67 in a quick one. Most of these runs had quick ones.

| Run | Seed | Committed/s | p50 | p99 | p99.9 | Max | Failed | Replica CPU | Client CPU | Peak RSS, MB |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `clearing` | 902 | 49,520 | 86 | **310** | 371 | 637 | 0% | 415 | 84 | 88 |
|  | 915 | 49,525 | 58 | **202** | 243 | 394 | 0% | 331 | 68 | 85 |
|  | 916 | 49,509 | 57 | **198** | 240 | 388 | 0% | 322 | 66 | 86 |
| `leader-churn` | 901 | 49,480 | 93 | **366** | 456 | 780 | 0% | 419 | 84 | 129 |
|  | 912 | 49,488 | 57 | **220** | 272 | 751 | 0% | 331 | 66 | 124 |
|  | 913 | 49,507 | 58 | **220** | 271 | 537 | 0% | 335 | 67 | 127 |
| `liars` | 903 | 49,563 | 75 | **535** | 1,163 | 2,040 | 0.00013% | 402 | 67 | 110 |
|  | 917 | 49,510 | 78 | **400** | 574 | 954 | 0% | 398 | 66 | 104 |
| `two-down` | 911 | 49,489 | 56 | **197** | 254 | 825 | 0% | 281 | 64 | 84 |
| `hot-merchant` | 907 | 49,466 | 58 | **199** | 239 | 329 | 0% | 324 | 67 | 87 |
| `hot-payer` | 908 | 49,518 | 59 | **202** | 242 | 370 | 0% | 332 | 68 | 91 |
| `shard-outage` | 909 | 48,459 | 58 | **never** | never | 20,453 | 2.1% | 331 | 68 | 93 |
| `--flood` | 910 | 49,570 | 60 | **221** | 267 | 441 | 0% | 349 | 76 | 139 |
| `--follow-feeds` | 902 | 49,520 | 57 | **199** | 238 | 448 | 0% | 320 | 69 | 82 |
| 120,000 a second for 10 s | 921 | 118,481 | 101 | **396** | 469 | 659 | 0% | 170 | 59 | 82 |
| The same, `--follow-feeds` | 921 | 118,530 | 100 | **401** | 481 | 684 | 0% | 169 | 61 | 91 |
| One shard, 100,000 a second for 30 s | 914 | 98,949 | 47 | **217** | 272 | 333 | 0% | 39 | 26 | 356 |

- **In a slow minute the healthy and churn figures are no better than [they were](#against-the-baseline)**,
  though the ledger now keeps entries as well. The clear gains are under liars, in memory, and on one shard.
- **The outage** lasts 20 s. Transfers that avoided its shard had 0.99 times their usual p99, also on
  accounts with a stuck transfer. Holds at healthy homes ended within 5.1 s, and all was resolved 0.4 s
  after its return.
- **The flood** took the neighbours' p99 from 205 to 251 ms. In a slow minute, at `aac751d`, it was 689.
- **One shard** held 100,000 a second in a quick minute, and 90,000 in a slow one, at `9673e14`.
- **Four shards at 100 a second** had a cross-shard median of 43 ms, over 15 s. Three earlier runs side
  by side, at a load average near 50, had 107 to 108.
- **Idle**, the 280 replicas took 2.2 cores, and 4.1 at that load average.
- **History** keeps about 1,170 bytes per transfer, on all replicas together.
- **PostgreSQL**, one copy and no signatures, played the first 30 s of `clearing` with a p99 of 21 ms, for
  242 µs of server and 35 of client CPU per transfer.
- **Against `baseline`**, in turn, on a slower machine, under churn for 30 s (`aac751d`, seeds 7100 to 7102):
  at 25,000 a second p99 was 278, 339 and 287 ms, against 4,135, 1,394 and 6,035. At 50,000 it was 735 ms,
  never (3.6% failed) and 809 ms, while `baseline` committed at most 31,500 a second.

**Missed.** A surge to 200,000 a second leaves [one transfer in a thousand later than 10 s](overload.md#what-is-left).
So did three of nine runs of `aac751d` on that slower machine, with thousands late, while its host starved it. There `liars`
failed 0.5 to 1% even at 20,000 a second. CPU is above the aim of 290 µs.

**Not measured.** Ten minutes of load, PostgreSQL on `hot-merchant`, and further seeds of most rows.

# Earlier, at `a73090f`

## Against the baseline

`a73090f` and `baseline` ran in turn, on seeds that had not been used before. These are all the runs
of that series. Each committed about 49,500 a second, the rest being the workload's own declines.
None had a violation, an unknown outcome or a failed transfer.

| Version | Faults | Seed | p50 | p99 | p99.9 | Max | Replica CPU | Client CPU | Peak RSS |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `a73090f` | none | 301 | 77 | **287** | 373 | 631 | 419 | 83 | 121 MB |
| | | 302 | 75 | **296** | 417 | 834 | 423 | 84 | 136 MB |
| | | 303 | 81 | **334** | 457 | 854 | 430 | 83 | 127 MB |
| `a73090f` | leader-churn | 301 | 84 | **338** | 436 | 753 | 431 | 83 | 153 MB |
| | | 302 | 83 | **351** | 469 | 847 | 433 | 82 | 155 MB |
| | | 303 | 91 | **384** | 494 | 925 | 432 | 81 | 154 MB |
| `baseline` | leader-churn | 301 | 151 | 804 | 990 | 2,171 | 430 | 65 | 166 MB |
| | | 302 | 167 | 867 | 1,106 | 1,965 | 430 | 62 | 163 MB |
| | | 303 | 154 | 813 | 998 | 2,001 | 441 | 67 | 183 MB |

Under churn p99 fell by more than half, and CPU per transfer did not fall at all: what
[a cheaper block](cost-of-a-block.md) saved was spent on cutting 16 blocks a second instead of 6. The
client costs a quarter more, and the disk takes 230 MB a second instead of 145.

## Each fault schedule

One run each, on commits shortly before `a73090f`, some with other load on the machine. "Failed"
counts transfers that were refused or timed out, and a percentile is "never" where they reach it. No
outcome was unknown.

| Faults | Seconds | Seed | p50 | p99 | Max | Failed | Restarts, and the slowest to vote |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| two-down | 30 | 2617 | 95 | 407 | 1,262 | 0% | |
| amnesia | 30 | 2140 | 177 | 1,003 | 2,065 | 0% | 319, in 3.0 s |
| blackout | 30 | 29524 | 106 | never | 7,058 | 12.4% | 280, in 4.3 s |
| shard-outage | 60 | 2139 | 82 | never | 21,312 | 1.7% | |
| liars | 25 | 4242 | 236 | 4,648 | 5,270 | 0.97% | |
| mayhem | 30 | 3527 | | never | | 16.8% | 279, in 4.5 s |

The outage lasts 20 s, and transfers that avoided its shard had a p99 of 315 ms. The first run of
`mayhem` on this seed broke the 10 s promise, by 0.8 s. The row is the same seed after the fix. Four
earlier runs of `liars` failed between 0.4% and 2.3% of their transfers. No other run here had a violation.

## Targets that were missed then

- **Liars.** The target is a p99 of 2 s with under 0.1% failed. Most of the damage is in the first
  seconds, before the liars are known; after that each second's p99 is 0.8 to 1.6 s.
- **One shard alone.** It commits 54,000 a second, against 100,000. A transfer takes about 18 µs on a
  serial path: the leader verifies and executes a block, and only then do the others.
- **Memory** passes 150 MB under faults: 155 MB under churn, and 226 MB with liars.
- **CPU** is inside the limit of 450 µs, and far from the aim of 290. With 80 ms blocks it was 302 to
  325 µs, for a p99 of 373 to 444 ms. We kept the latency.
