# Runs of the first complete version, the baseline

**Finding.** The first complete version held 50,000 transfers a second on the development machine, and far fewer on a second
machine of the same size. So two versions compare only when they run in turn on one machine.

**Status.** A record of runs, of the commit tagged `baseline`.

**Key numbers.** With leaders killed and paused, p99 was 804 to 867 ms at 50,000 transfers a second. The second machine held
only 15,000 a second, with a p99 of 840 ms.

## The development machine

Later measurements are compared with the first complete version: commit
`8a362ebdbdee5bfc10c3d85275801b3d44adad18`, tagged `baseline`.

With the development machine to itself, it held **50,000 transfers/s under leader churn**, with a p99
of 804, 867 and 813 ms in [three runs](measurements.md#against-the-baseline). With compilers running
beside it, its p99 at that rate was over 1 s, and it held 40,000/s healthy and 35,000/s under churn:

| Rate | Faults | Seed | Committed/s | p50 | p99 | p99.9 | Max | Failed | Replica CPU | Client CPU | Peak RSS | Violations |
| ---: | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| 40,000 | none | 201 | 39,580 | 161 | **703** | 757 | 1,051 | 0% | 423 | 54 | 124 MB | none |
| 35,000 | leader-churn | 202 | 34,665 | 159 | **827** | 1,008 | 1,943 | 0% | 494 | 63 | 159 MB | none |
| 50,000 | none | 101 | 49,521 | 245 | 1,068 | 1,471 | 2,257 | 0% | 414 | 50 | 143 MB | none |
| 50,000 | leader-churn | 101 | 49,521 | 240 | 1,215 | 1,620 | 2,463 | 0% | 439 | 54 | 203 MB | none |

That machine has 32 AMD EPYC cores and one ext4 disk. The command and the units are below. The two
runs at 50,000/s in this table were built a few commits before the tag, with the same timing.

On a second machine it did much worse: 15,000/s under churn with a p99 of 840 ms, and no healthy run
under 1 s. Offered more, it committed 22,000 to 28,000/s and queued the rest.

## The second machine

All 280 replicas and the load shared one Linux virtual machine with 32 AMD EPYC cores and 125 GiB.
It ran nothing else, but its host had other tenants.

    cargo build --release
    target/release/tallyport-lab run --out /tmp/o --workload clearing --rate R --seconds 60 --seed S \
        --shards 40 --cooperatives 400 --accounts-per-cooperative 50000   # [--faults leader-churn]

These are all the runs of the series. Latency is in ms, and CPU is in µs per transfer.

| Rate | Faults | Seed | Committed/s | p50 | p99 | p99.9 | Max | Failed | Replica CPU | Client CPU | Peak RSS | Violations |
| ---: | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| 50,000 | none | 101 | | | | | | | | | | not checked (1) |
| 40,000 | none | 103 | 24,201 | 21,591 | 40,515 | 41,418 | 41,775 | 0% | 1,026 | 72 | 129 MB | none (2) |
| 30,000 | none | 105 | 24,627 | 6,339 | 14,632 | 15,175 | 15,811 | 0% | 1,024 | 68 | 124 MB | none |
| 20,000 | none | 107 | 19,821 | 301 | 1,153 | 1,440 | 1,854 | 0% | 1,256 | 75 | 110 MB | none |
| 15,000 | none | 109 | 13,431 | 2,227 | 7,729 | 8,044 | 8,330 | 0% | 1,779 | 77 | 102 MB | none (3) |
| 45,000 | leader-churn | 102 | 27,853 | 13,507 | 39,950 | 44,025 | 44,799 | 0.041% | 855 | 72 | 176 MB | **yes** (4) |
| 35,000 | leader-churn | 104 | 26,140 | 10,731 | 23,454 | 25,671 | 28,551 | 0.057% | 947 | 72 | 200 MB | none |
| 25,000 | leader-churn | 106 | 22,146 | 2,433 | 8,721 | 9,225 | 9,678 | 0% | 1,121 | 70 | 133 MB | none |
| 15,000 | leader-churn | 108 | 14,837 | 165 | 840 | 1,044 | 1,712 | 0% | 1,575 | 98 | 110 MB | none |

1. Still playing its load after 190 s, and interrupted. It left no figures.
2. Latency counts from when a transfer was due, and the 10 s promise from when it was sent, so a
   run can queue for longer than that without a violation.
3. On a second, fresh machine of the same kind, whose cores waited 84 s in all for the host's,
   against 11 s in the run at 20,000/s.
4. The 10 s promise was broken: one transfer was certified 14,278 ms after it was sent. Only the
   end of the checker's output was kept, so the number of violations, and any other kinds, are not
   known. Over this run and the one at 50,000/s, the cores waited 433 s for the host's.

The machine matters a great deal. We expected the quiet one to do better, and it committed about half
as much. The cause is not established. So compare a later version with the baseline only by running both in turn on one
machine.

## How it was tuned

With 80 ms blocks, the fixed cost of about 6.7 ms per replica and block took 23 cores at only
10,000/s, and 20,000/s on a busy machine collapsed: the median was 10 s, and 2,253 outcomes were
unknown after 60 s. So the baseline cuts a block every 160 ms at 40 shards.
