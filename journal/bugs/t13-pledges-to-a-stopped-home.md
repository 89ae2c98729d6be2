# T13: a co-payer's money was held for a home that had stopped long before

**Status.** Fixed.

**How it showed.** 30 s after home lost its quorum, a co-payer's shard took a preview and held 90 of an account's 100. That stayed held until home was back.

**Cause.** Only silence stopped pledges, and a stream is silent only while it has a batch that is not acknowledged. So the 1.5 s began with the first pledge, however late in the outage.

**Fix.** A shard pledges only to a home that is known to be up, by the lease that standing votes already use: home has acknowledged a batch that was sent under 1.5 s ago. So a slice that a liar kept back renews nothing, and voters
[time the lease](w17-lapsed-vote.md) for a pledge as they do for a credit. Leases are now kept where standing votes are switched off too, without heartbeats. Each shard's first block gives every other shard one lease.

**Tests.** In `attacks::misdating`: `nothing_is_pledged_to_a_home_that_stopped_long_ago`, which failed before; `nor_does_an_old_acknowledgement_or_a_stall_of_the_co_payers_shard_make_home_seem_up`; and `pledges_go_on_once_home_has_been_heard_from`.

**Failed attempts.** The first acknowledgement shortened that first lease, since no time has been witnessed so early. A renewal now only lengthens a lease.

**Cost.** A joint transfer takes four blocks, and not three, if the co-payer's shard has sent home nothing that was acknowledged in the last 1.5 s. Its vote on that transfer renews the lease.

## What the first fix missed

**Silence by the witnessed time brought false refusals.** The same change had a stream count its silence by the witnessed time, so that a date that is kept ahead cannot hide it. But that time lags after slow views at home, and its catching up counted as silence.
A liar could start the count at the old witnessed time, by calling the date ahead. With no liar, an acknowledgement made up for none of the lag. Either way a cooperative with payrolls under way got `shard_unavailable` from a healthy shard.

The count now starts at the sending's own time, and goes back to the witnessed time only once five leaders have led since. An acknowledgement also makes up for silence that is yet to be witnessed.
In `attacks::misdating`, `a_leader_that_calls_the_date_ahead_does_not_make_a_shard_seem_to_fall_behind` and `nor_do_slow_views_at_home_that_ended_with_its_acknowledgement` failed before.
It costs a byte of state for each stream, and a liar that dates a sending ahead hides five leaders' blocks of its silence.

**The model check lost states.** Without standing votes it leaves the leases out of a state's identity. So a state whose lease had lapsed could stand in for one that would still pledge: `two_homes_pledge_each_others_payer` had 11,651 states, and not 14,210.
In those scenarios a lease now outlasts the timeout. With standing votes only the leases' views are left out, which is sound, since no step calls a view stale.

**What is left.** For 1.5 s after its very first block, a shard pledges to a home that it has never heard from.
