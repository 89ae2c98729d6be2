# Two checks that misjudged

**Topic.** Testing and measuring.

**Status.** In force.

## The simulator excused withdrawals

A request that is withdrawn while there are quorums and room is a violation. A repeat shares an earlier call's withdrawal, so the check looks back to the id's first call, and any outage since then excuses it.
It took a refused call for that first one. Such a call sends nothing, so an outage that was long over could excuse a withdrawal on a healthy network.

It now [counts from the first call that was not refused](../../crates/lab/src/sim/calls.rs), which is stricter. Forgetting an id at each refusal would have been simpler, but wrong: a refused repeat would hide an earlier call that still waits.
The simulator's own tests pass under the stricter rule. No sweep of new seeds was run with it.

## The record's check accused the console

It [reported](../runs/the-last-check.md#leads) that the console called a stalled shard healthy, in 21 readings of one run and 260 of another. Those records were not kept.
On real processes the console said "stalled" 5.7 s after three replicas were cut off, and 10.4 s after three were paused, both within the 15 s that the check allows.

The check called a shard stalled whenever three of its replicas were disturbed. But it counts a liar as disturbed, and a replica whose seat is about to change, and both may still vote.
It now also [asks the books](../scripts/core/record/check_office.py): a shard with entries of two final heights in those 15 s was not stalled. In a run whose dates step, block times prove nothing, and the old rule stands alone.

A new damage, `hide_a_stall`, shows that the rule can still fail. One new run of seed 103, with two shards, had no such report under either rule, so it is likely and not proved that this explains the first reports.
