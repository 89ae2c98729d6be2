# Snapshots are closer together and clients resend at once, to recover sooner from a power cut

**Topic.** The log, and recovery.

**Decision.** A snapshot is saved after 16 MiB of log, where it was 28 MB at full size, so a restart replays less. A client
sends everything again as soon as an outage ends, where it waited for its timers.

**Status.** In force.

**Key numbers.** The longest replay takes 0.5 s of CPU, where it took 0.6 to 1.0 s. In the simulator, in which replaying takes
no time, the last outstanding transfer is answered 1.1 to 2.2 s after the power returns, where it was 1.9 to 3.2 s.

## The problem

On [52 small machines](../runs/separate-machines.md#again-with-later-code) the last transfer was certified 10.1 s after the power returned, and the
target is 7 s. We first blamed replaying the log alone, but the delay has three parts.

| Part | Before | After | How it was measured |
|---|---|---|---|
| Loading and replaying, with the longest log | 0.55 to 0.98 s of CPU | 0.45 to 0.51 s | Starting one replica by itself, of a shard with 500,000 accounts that had made 1,250 transfers a second |
| Waiting for a [nonce](rejoining-by-nonce.md) that cannot come | 0.7 s | The same | `tallyport-lab latency --mishaps blackout` |
| Clients finding out, after 3, 6 and 15 s without power | 2.4, 2.4 and 1.2 s | 1.4, 0.4 and 0.4 s | The same, with 4 shards |

With 40 shards and 400 clients at 6,000 a second, the last two parts now take 2.5 s together after a cut of 3 s. A replica that has half a core needs about 1 s for the first.

On real processes at `4fa1de8`, 14 replicas and their client had 6 cores that other work shared, and `--faults blackout` killed all of them after 45 s at 2,500 a second.
They replayed up to 13 MB in 0.5 to 1.9 s, all voted 2.4 s after their start, and the last outstanding transfer was certified after 3.0 s. That is one run, and a kill closes connections, which a power cut does not.

- **Replay checks no signature**, and nothing in it stands out. Hashing the accounts is about a fifth, clearing new memory up to a third, and writing history again a sixth. Loading the snapshot takes 0.15 s.
- **A client took the outage for a queue.** The first answers had taken seconds, so it gave every other request up to 3 s before it asked again. But the replicas had lost those.
  What remains is TCP's own wait before it finds that a connection is dead, and the second for which a client avoids a replica after that.

## Options

| Option | |
|---|---|
| **Snapshots as far apart as one is large, and at least 16 MiB** | Chosen. By the profile it costs about 1% of a replica's CPU. The log that is kept for peers is as long as before. |
| Hashing the accounts only once, after the replay | Not built. It saves a fifth, and needs a second way to execute a block. |
| Not waiting for the nonce when three peers are waiting too | Not built. It saves 0.6 s, and changes [when a replica trusts its log](rejoining-among-liars.md). |
| Sending everything again after any 2 s without a decision (`9f7383d`) | A shard that has fallen to a quarter of its speed has such gaps, and the copies took its longest wait to 10.4 s. |
| **The same, only if links closed meanwhile** | Chosen. |

**To get the worst case,** load a network for 90 s before the cut. Replicas save at different times, about every 40 s, so some then always have a full log.
Each logs `recovered`, with `replayed_bytes` and `took_ms`.
