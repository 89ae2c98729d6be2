# H51: a paused payroll blocked every command in its folder

**Status.** Fixed.

**Found by** an independent test, by a language model, of [keeping each header](../decisions/no-answer-before-its-header.md). No release had it so often.

**How it showed.** A payroll of 30,000 lines was paused 15 times, as by Ctrl-Z. Three times, `balance` in that folder then ran out of time on a healthy shard. With `390b6090` it never did.

**Cause.** A command now writes two files for each block, and held the folder's lock through their four syncs.

**Fix.** It [syncs its drafts](../../crates/cli/src/bin/tallyport/sightings.rs) first, and takes the lock only to compare and rename. If other commands overtake it three times, it holds the lock throughout, so that it cannot starve.
Giving up on the lock after a while was not built, since a later read could then be stale.

**Test.** `a_command_writes_its_drafts_before_it_takes_the_folders_lock_and_loses_no_others_height`.

**Cost.** Commands that collide write their drafts again. One that is paused during its two renames still holds the others up.
