# T13: a co-payer's money was held for a home that had stopped long before

**How it showed.** 30 s after home lost its quorum, a co-payer's shard took a preview and held 90 of an account's 100. That stayed held until home was back.

**Cause.** Only silence stopped pledges, and a stream is silent only while it has a batch that is not acknowledged. So the 1.5 s began with the first pledge, however late in the outage.

**Fix.** A shard pledges only to a home that is known to be up, by the lease that standing votes already use: home has acknowledged a batch that was sent under 1.5 s ago. So a slice that a liar kept back renews nothing, and voters
[time the lease](bug-w17-lapsed-vote.md) for a pledge as they do for a credit. Leases are now kept where standing votes are switched off too, without heartbeats. Each shard's first block gives every other shard one lease.

**Tests.** In `attacks::misdating`: `nothing_is_pledged_to_a_home_that_stopped_long_ago`, which failed before; `nor_does_an_old_acknowledgement_or_a_stall_of_the_co_payers_shard_make_home_seem_up`; and `pledges_go_on_once_home_has_been_heard_from`.

**Failed attempts.** The first acknowledgement shortened that first lease, since no time has been witnessed so early. A renewal now only lengthens a lease.

**Cost.** A joint transfer takes four blocks, and not three, if the co-payer's shard has sent home nothing that was acknowledged in the last 1.5 s. Its vote on that transfer renews the lease.
