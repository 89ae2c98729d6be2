# H74. Replicas that are misled before the next term has a block halt the shard

**Status.** A [limit](../../SECURITY.md#limits-of-the-fault-model).

This is open. It is what is left of [H42](h42-misled-by-a-retired-key.md).

**Found by** an independent test, by a language model.

**How it showed.** Two replicas were down and the nominee was paused when a term ended, so the next had no final block. Two liars and the retired key then went on with those two, and fell silent.
With five correct replicas connected, a transfer had no answer in 40 s, and `status` said "Forked". [The script](../scripts/core/misled-before-the-term-has-a-block.sh) passes if the retired key takes no part.

**Cause.** Only a final block of the later term supersedes a false tip, and without the liars that block needs the votes of the misled.

No fix was built. These were considered:

| Option | Against |
|---|---|
| Let a term's ending supersede a tip | The retired key has signed the true ending too, and the same five signers can make a false one. Neither outranks the other |
| Follow three present holders that have begun the term | Two liars and one misled replica are three as well |

The two sides look alike, so choosing one takes a new agreement among the next term's holders. Until the next term has a block, the leaving key counts as a third fault beside two liars.

**Test.** `replicas_that_are_misled_before_the_next_term_has_a_block_catch_up` is marked, and fails.

**The way out.** `a_resume_ends_that_halt_and_loses_nothing_if_it_is_from_the_true_chains_stores` shows that a resume ends the halt. But both chains are of one term, so [L51's fix](l51-a-false-backup.md) does not help. A rebuild took the longer, and [now refuses](l56-a-rebuild-takes-the-longer-chain.md).
