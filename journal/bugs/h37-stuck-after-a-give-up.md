# H37: after a give-up, the council could pass nothing

**Status.** Fixed.

**Found** by an independent test, by a language model, in three ways.

| How it showed | Cause |
|---|---|
| A shard that was left out came back. Every amendment exited 2, and a second give-up never finished | A round opened only if all headers showed the same list of left-out shards, and a shard's list never shrinks |
| After a whole give-up, one shard was down. Nothing could be proposed, and the message said that the give-up was unfinished | Each proposal needed every shard's proof anew |
| After a whole give-up, every shard was lost. The resume was proposed in round 0, which no member could sign | The same |

**Fix.** One type, [`Fences`](../../crates/cli/src/council/fences.rs), now judges the proofs for whoever proposes and whoever signs. A folder keeps all that it has seen, since a shard never takes a fence back.
A round is open once every shard that is not halted shows any fence of the last one, whatever each leaves out. That is safe: a fenced shard executes the old proposal only after another has, so if all are fenced, none can be first.
The lists matter only while some shard shows no fence. A fenced shard also heeds the left-out shard again for an amendment of a later round.

**Options that lost.** Letting a later fence shrink the list changes what a block executes to, and so needs a format. Allowing the halt of the shard that came back would cost it a resume. Keeping the proofs at the other shards is no help when all are lost.

**Tests.** In `giving_up`, `the_council_goes_on_when_a_shard_that_it_left_out_is_back` and `an_outage_after_a_give_up_stops_no_amendment` failed before.
`a_shard_that_was_left_out_is_heeded_in_the_next_round` fails with its rule switched off. The third way has `a_round_that_was_given_up_does_not_block_a_resume_of_every_shard`.

**Cost.** A folder has one more file, `client/fences`. A member who still runs 0.2.0 cannot sign a proposal that follows a shard's return.

**What was left,** by reading. Until an amendment passes, the shards keep their lists. So a second give-up under the same number cannot leave out a different shard, and the next round's proposal must not be raced against its own give-up.

**An independent test,** by a language model, showed both on real processes, and a third way to be stuck. They are [H48](h48-stuck-after-two-give-ups.md) and [L43](l43-a-plain-give-up-split-the-network.md).
