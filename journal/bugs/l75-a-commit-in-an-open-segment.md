# L75. A rebuild overlooked a commit in the copy of an open segment

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** 500.00 committed, three disks were lost, and the other four 3.5 s later. The one store that survived had the commit and its certificate in `unended/`, but its backup had not had its turn.
`rebuild` said that it had found no trace of a later block, every `archive resume` agreed, and the payment was undone.

**Cause.** The copies of open segments were added to save history, after the list of traces had been written. The rebuild read them only to count missing segments.

**Fix.** The search for a later segment, which `rebuild` and `resume` share, also reads each replica's copy, and takes its last block whose certificate holds.

**Cost.** Seven more reads of each store. Such a shard is now refused, as one with a later segment always was. A copy has decisions and not blocks, so nothing can be rebuilt from it.

**Test.** `a_later_commit_in_the_copy_of_an_open_segment_refuses_the_way_back` failed without the fix.
