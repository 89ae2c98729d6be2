# T4: at a distance, liars that dropped slices aborted healthy transfers

**Status.** Fixed.

**How it showed.** Two shards had two liars each, which voted and led on time and dropped every slice. At a round trip of 200 ms, 7 of 60 transfers were aborted as
`shard_unavailable`. Where they also dated their blocks ahead and displaced slices, 28 were, and the longest took 11.4 s.

**Cause.** A slice had one sender and one recipient, so up to four in seven were lost. It was repeated after four to eight blocks, which is up to 3.4 s at that distance,
and again as one copy. Nothing was repeated while no block became final. A liar could also have a correct replica pass on a true slice without the batch that was due,
which replaced the useful one at the proposer.

**Fix.** Five replicas each send a copy to a different replica of the receiver, so one pair at least has no liar (`crates/replica/src/relay/copies.rs`). They do so
whenever a stream has had no acknowledgement for 0.5 s, by a timer. Where blocks are over 166 ms apart they also do so with every block, since waiting would gain nothing.
A shard that is behind and still acknowledges gets no copies by the timer. A slice that lacks the batch that is due is not passed on, and one that is passed on replaces only a shorter one.

**Tests.** The four `liars_that_…` of `crossings`, whose longest transfers now take 1.7 to 4.2 s with none aborted.
`streams::a_silent_stream_is_copied_to_five_replicas_though_no_block_becomes_final`, `slices::a_true_slice_that_leaves_out_the_batch_that_is_due_is_not_passed_on`, and
`a_slice_that_is_passed_on_does_not_displace_a_longer_one` in `mempool/inbox.rs`.

**Failed attempts.** None was built.

**Cost.** Nothing on a healthy network that is near. One that is 74 ms or more apart pays for the copies all the time.

    tallyport-lab latency --shards 40 --cooperatives 400 --accounts-per-cooperative 100 --round-trip-ms MS --rate 5000 --seconds 4 --run-up 2

| Round trip, ms | Slices a second, with those passed on | All frames a second | Bytes for each transfer | p99, ms |
|---|---|---|---|---|
| 0 | 8,289, unchanged | 71,772, unchanged | 19,758, unchanged | 127, unchanged |
| 20 | 9,723, unchanged | 117,275, unchanged | 21,128, unchanged | 238, unchanged |
| 200 | 3,849 to 45,197 | 34,261 to 75,735 | 11,271 to 19,769 | 2,707 to 2,546 |

Most copies have no tags, so their recipients check five signatures. A shard that is down is sent up to ten more slices a second by each other shard.

**A bug that this fix caused.** At 40 x 7 under `liars`, a few lost views silenced all 39 streams of a shard at once. Their copies, about 14,000 in 20 s, came to shards
that were late already, and p99 rose by 40% or more. A shard now waits 60 ms for each stream that is owed, from 0.5 s up to 1.5 s, which leaves a few hundred copies.
`streams::a_short_stall_brings_no_copies_of_many_busy_streams_and_a_longer_one_does` sees 390 copies without that. It costs a busy near network up to 1 s more before a dropped slice is copied.
Some runs still refuse too much, which is [T22](t22-refusals-under-liars.md). That entry has every run.

**Left.** A correct recipient passes a copy on to one or two proposers, and they may be liars. The batch then waits for the next copies, or for a recipient to lead.

**The longest wait, among liars that drop slices.** Anyone who keeps 25 streams busy raises the wait to 1.5 s. With the wait held at that, `crossings` was played 32 times, with several plots, gaps and seats for the liars.
None of the 1,920 transfers was aborted. The longest took 1.6 s at round trips of up to 20 ms, and 5.7 s at 50 to 73 ms, where four runs with the usual wait had 2.7 s. So little is left of a vote's 5 s there. Beyond 73 ms copies go with every block.
