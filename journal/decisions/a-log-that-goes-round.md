# The log is pruned as it grows and snapshots are compressed, to write fewer new disk blocks

**Topic.** The log, and recovery.

**Decision.** The write-ahead log is pruned a little at a time and reuses its files, and snapshots are compressed with zstd. The
disk slowed down after a surge because of how many new disk blocks had been written, and not how many bytes.

**Status.** In force. Snapshots have since been put [closer together](after-a-power-cut.md).

**Key numbers.** Before, latency was not back to normal within 10 s after four surges of six. Afterwards it was normal 4 s after
each of three. A surge leaves 10 GB of log on the machine, where it left 17 GB.

## The problem

After four surges of six, latency was not back to normal within 10 s. It did come back, and then
went again some seconds later, with a third of the cores idle.

## How we knew

We sampled the disk each second. In the slow seconds a write took 1 to 9 ms instead of 0.2, though
the replicas were writing no more than before the surge. Discards and the kernel's dirty pages did not change. So
we took Tallyport away: a throwaway C program had 280 threads write and sync as the logs do, 175 MB a second for 15 s, then
716 for 30 s, then 175 again. One run each:

| Each thread goes round a file of | In the burst | A sync after the burst, median of each second |
|---|---|---|
| 140 MB, so that nearly every block is new | Falls to 400 MB a second after 17 GB | 1 to 15 ms, to the end of the run 27 s later |
| 16 MB | Keeps up | 0.3 ms, at once |

Both wrote the same bytes, and only the second left the disk quick. **New disk blocks are what slow it.** It is a virtual disk, and
we suppose that its host has a cache which it empties at about 400 MB a second. Flash has a write cache that behaves
much the same. A surge left 28 GB on the disk, of which 17 GB were log.

## Options

The log was pruned at each snapshot, back to the one before. Call the log between two snapshots a *stretch*. The log swung between one stretch and two,
and had files for two.
But only one stretch was ever promised to a peer that lags. Pruning a little at a time, always to the newest stretch, makes the
same promise with half the files.

Surges of 60 s at full size, each on its own seed:

| | GB of log at the end | Seconds until latency stayed normal |
|---|---|---|
| Two stretches of 32 MiB (`981ef4c`) | 17.0 | 14; and earlier 13, 6, never, 13, never, 2 |
| Two of 8 MiB, which twice a snapshot's size raises to 17 MB or more | 13.9 | 3 |
| The newest 32 MiB | 13.0 | 3, though the disk did falter in the surge's last second |
| The newest 16 MiB (`ace0544`, `8f33bc8`) | 10.0 | 4, 4, **13**, 5, 3, 3, 3, **14** |

Less than 16 MiB would change nothing at this size, since a snapshot has 8.5 MB.

The first two runs of the last row made us think that the problem was fixed, and it was not. Saving snapshots twice as often also writes twice as many new blocks for them, and a surge now
wrote more than before. So each snapshot is compressed with zstd, on the thread that writes it. The first two rows ran in turn:

| | MB written a second in the surge | Slowest second's writes from 40 s on, ms | Seconds until latency stayed normal |
|---|---|---|---|
| Plain (`8f33bc8`) | 823, 849, 909 | 3.3, 1.4, 1.9 | 3, 3, **14** |
| Compressed, with a stretch of one snapshot's size (`d2fd27b`) | 605, 711, 704 | 0.8, 0.7, 0.9 | 5, 4, 4 |
| **Compressed, with a stretch of two** (`f7c1861`) | 631, 663, 645 | 0.6, 0.9, 0.8 | 4, 4, 4 |

The second row's log is 2 GB smaller. But a peer must download a snapshot before the log after it is pruned, and at one shard's ceiling we estimated that
it would barely manage that with the smaller log. Six good runs in a row would happen by luck one time in six at the plain version's rate, so the middle columns are the better evidence.
**The lab flatters compression**: most of its accounts still have their opening balance, and 3.3 GB of snapshots became 0.8 GB. Real balances will shrink less.
A plain snapshot is still read, but an older version cannot read a compressed one.

**The price.** Snapshots are saved twice as often. A peer needs a
snapshot once it is 17 MB behind, where it was 32 to 64 MB. And a replica whose snapshot alone is rolled back can no longer replay
its way forward, so it asks its peers. In return a restart replays half as much.

**One trap.** A snapshot begins by logging again all that the replica still needs from before, such as its latest votes. After a restart
the replica does not know where in the log that was, so it prunes nothing until it has saved a snapshot of its own.

**Not built:** shorter history, which is 8 of the 19 GB that are left. About half of it is ids and digests, which do not compress.

## Wrong guesses

- That the burst had used up an allowance of bytes, or that deleting files was slow. The C program deleted nothing, and wrote as many bytes in both runs.
- That any long run would end on the slow disk, since history is all new blocks. Ten minutes wrote 35 GB of it, at 60 MB a second, and in the seconds that we looked at a write still took 0.2 to 0.4 ms.

A longer or harder surge will still reach the disk's limit, with history alone. That costs latency, and we saw no wrong answer come of it.
