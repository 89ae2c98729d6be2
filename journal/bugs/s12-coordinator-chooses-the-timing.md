# S12: the coordinator chose the timing, and nobody checked it

**Status.** Fixed.

**How it showed.** A manifest with a `leader_timeout_ms` of 20,000 passed every `join` and `probe`. With one replica paused, a payment took 20 s.

**Cause.** The timing is in neither the plan nor the id, and its values had no upper bounds.

**Fix.** Every `join` [holds the timing](../../crates/cli/src/deploy/timing.rs) to what `assemble` writes for a round trip of at most 200 ms. Four values may
be tuned within [bounds](../../docs/deploying.md#5-run). It prints the round trip, and the fingerprint that parties compare covers the timing. A plan
whose `vote_deadline_ms` is above 5,000 is refused too, since its aborts would be late.

The bounds are those of `assemble`, and were not measured afresh. They are not in the manifest's own check, since the lab tries other timings.

**Test.** `coordinator::a_timing_that_cannot_keep_the_ten_seconds_is_refused_at_every_join`. An older test joined a
`leader_timeout_ms` of 999, to show that the timing may change. It now joins 670, the most that is allowed.

**Cost.** A deployment can no longer declare machines that are faster than 4,000 legs a second, or any other timing beyond the bounds.
`join` cannot know the true round trip. `probe` measures it.

## What the first fix missed

**The other rules.** Only a `vote_deadline_ms` that was too long was refused. `keygen` took a plan with a `vote_deadline_ms` of 0, and nothing bounded
`silence_limit_ms`, `stream_weight`, `standing_vote_ms` or the like. Those are in the network id, so they could never have been put right. A plan's
[rules](../../crates/cli/src/deploy/rules.rs) must now be those that `plan` writes, but for four, and a rule that is added later is held to its usual value too.
The test is `coordinator::no_key_is_made_for_a_plan_whose_rules_would_spoil_the_network_for_good`. The cost is that a deployment cannot tune the other eight.

**What may be tuned was not shown.** A first `join` said nothing of a retention of one day, of a `least_legs_per_s` of a tenth of the usual, or of cooperatives
that were moved to one shard. Nor did it tell a cooperative that it had checked no opening balance. It now prints all of these. The test is
`coordinator::a_first_join_shows_all_that_the_coordinator_was_free_to_choose`.

The bound of 4,000 legs a second is the value that `assemble` has always written by itself, and [sizing](../../docs/sizing.md) advises no other.
The lab's [run at 800,000 a second](../runs/a-million-a-second.md) declared 40,000, which a deployment now cannot.

In `tallyport-lab latency`, 40 shards that were 20 ms apart took 50,000 transfers a second for 3 s with no failure, at either bound of `least_legs_per_s`.
A round trip that is understated still costs. On 4 shards with colluders, declaring 0 ms for a true 200 ms had 8% of transfers fail in place of 1%, and the longest wait
was 9.4 s in place of 8.0 s. Each figure is of one seed.
