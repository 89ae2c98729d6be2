# Senders were rate-limited by the time that their work took

**Topic.** Overload and floods.

**Decision.** A replica timed the work that each sender caused, and ignored a sender that had used its share of time. The links
also time long reads, since a frame is read and decrypted before anything can drop it.

**Status.** In force, but for [the replica's own limits](one-scheduler.md). The timing of reads stands. The replica's own rate limits, called *meters* below, were replaced
by [one scheduler](one-scheduler.md).

**Key numbers.** Under a flood of huge proposals, timing the reads took the longest wait for a view from 2.8 s to 0.3 s. No
limit fired in four honest runs, at up to 107,000 transfers a second.

## The problem

[Quotas](a-flood-at-the-door.md) count messages, but their sender chooses what each costs.
Reviewing the code as an attacker, we found [several floods](bugs.md) that stayed inside them and still
stalled a shard: a 16 MB proposal asked for again and again, long chains of false signatures, and frames
of 2 MB in the shortest items. One frame of 16 MB took a replica to 460 MB. Each has a test that failed.

## What was chosen

Work is timed, and whoever has had its share of a replica's time is ignored until
its use has fallen below that share (`replica/meters.rs`). A price for each kind of question would have to foresee every
costly one, and would be wrong on a slower machine. Memory has a separate bound, which applies while decoding.

## What we got wrong

We timed decoding and answering, and took that for the whole cost. On two cores three of the
eight new tests then failed, because a frame is read and decrypted before anything can drop it. So long
reads are timed too (`net/tcp/meter.rs`), and a long block is served only once it is vouched for. The
three tests then passed nine times of nine, and the longest wait for a view under huge proposals fell from 2.8 s to 0.3.

## How it is tested

Our first test of forged votes passed even when those votes were not charged for. The present one runs
on a clock that moves by 100 µs with each frame sent: without the charging, 45 blocks become final in
place of 100. Without the meter of reads, a flood has all of its receiver's thread.

## What it costs

No quota or meter of the replica fired in four honest runs of 10 s, on 1 to 8 shards at up
to 107,000 a second. One shard at 102,000 a second for 15 s, one run each, had a p99 of 311 ms without the
timing of reads and 373 with it. One pair cannot tell that from noise.

**Two tests were replaced**, and a review found each new one the stricter. The old test of the links' meter counted the
sender's CPU too. The old test of forged votes counted the flooder's own views, which had got through by a lucky phase.
It now needs 81 of the correct leaders' 86 blocks, and gets 82, or 40 with no charge. At most other rates
of flooding it would get 72 to 77, so its bound was no property of the system. It [now holds at ten rates](checks-without-excuses.md).

## What is left

- There are now three layers of limits: counts, the time of work, and the time of reads. The second may
  make some of the first needless. We have not tried without them.
- The clock also runs while a process waits for a core, so a crowded machine overcharges correct senders.
  Each charge is capped for that reason.
- Shares [add up](../../SECURITY.md#known-limits) over those who collude.
