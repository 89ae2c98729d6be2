# L43: a give-up that left nobody out split the network

**Status.** Fixed. [The signing rule](../decisions/one-signature-a-round.md) has since removed its cause, and the fix below.

**Found** by an independent test, by a language model, of the fix of [H37](h37-stuck-after-a-give-up.md).

**How it showed.** Shard 1 was left out of round 0 and came back, and the council gave up again, as documented. Round 1's proposal reached shard 1 while shard 0 was down. Then shard 1 was down, and another folder gave round 1 up, with no `--without`.
Shard 0 never followed, and transfers between the shards aborted.

**Cause.** A shard keeps its list of left-out shards through all rounds of a number. So the plain fence also stopped shard 0 from heeding shard 1.

**Fix.** `submit` gives a fence first to every shard that an earlier one left out, and to the others only once those show it. It already did so for a shard that this fence leaves out, and that is back.

**Test.** `a_shard_that_was_once_left_out_is_followed_if_it_beats_a_later_give_up` failed before.

**Cost.** None: such a give-up needs that shard anyway. Only the command keeps this order, since emptying the list needs a format. So 0.2.0's does not, and two shards that have each left the other out have no safe order. Both belong to [what is left of L27](l27-a-given-up-proposal.md#what-is-left).
