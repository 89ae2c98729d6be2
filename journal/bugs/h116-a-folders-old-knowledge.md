# H116. A folder's old knowledge refused a block, a proposal or a new shard

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** In three ways.

1. After the switch to format 3, `account block` said in an older folder that the council had not switched, however often it was run.
2. After a give-up, `--propose` in a member's folder wrote the dead round again, and warned that no replica had answered.
3. After `add-shard` had been refused on a machine with a fast clock, it was refused with a right one too.

**Cause.** The first checked the request against the manifest before it had heard anything. The second could read fences only on a link, for which a member has no key. The third kept its date in a file before anything was signed.

**Fix.** The command [follows the network as it opens](../decisions/following-before-acting.md). A replica shows anyone a certified header with its shard's fence. The file of the date is gone: a command that is run again takes the date from the proposal that a key in the folder has signed in the open round, and otherwise from the clock.

**Test.** `old_folders::every_command_answers_alike_after_a_switch_an_added_shard_and_a_move`, `old_folders::a_member_proposes_for_the_round_that_is_open` and `old_folders::a_refused_shard_leaves_no_date_behind` failed before.

**Cost.** After a give-up, one header of each shard is as public as the amendments. Replicas before wire 10 show no fence, so until they are upgraded a member's folder says that it does not know the round.
