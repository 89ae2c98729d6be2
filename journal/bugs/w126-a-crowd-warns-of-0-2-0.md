# W126: a command in a crowd can fail to write its height for 0.2.0

**Status.** Fixed, by [deleting the writes without the lock](../decisions/no-code-for-old-programs.md). **Found** by an independent test, by a language model, of [W119's fix](w119-an-old-command-in-the-folder.md).

**How it shows.** Twenty commands ran at once in one folder, on a busy machine, with no fault. Of 4,419, 42 warned that "a later call of release 0.2.0 may accept a balance older than this answer", though none was of 0.2.0.
After 33 of those, `heights.json` did lack the height. All exited 0, and none gave a stale answer, since this release reads the notes. No stale read by 0.2.0 was staged: that also takes a replica that is behind.
That is [the script](../scripts/last-fixes/a-crowd-in-one-folder.sh), with `CROWD=20 WAY=plain`. Ten commands showed it in two runs of three with pauses and kills, and not without them. One at a time did not.

It is milder than W119. Before that fix, with pauses and kills, the file was behind after 137 answers of 1,312, and nothing warned. Now it was 8 of 5,797, and in each later run that looked, every such command had warned.

**Cause.** By reading, [`add_out_of_turn`](../../crates/cli/src/bin/tallyport/sightings.rs) tries 20 times with no pause. Each try removes all other commands' drafts, so several can spoil each other's every try.

**Cures.** Neither has been built. A random pause between tries would let one finish, and it takes in the others' notes. Or a writer could spare a draft that has all of its own heights.

**Test.** `gateway::keeping::every_command_of_a_crowd_gets_its_height_to_where_release_0_2_0_reads_it` is marked. It depends on a race, and has not been seen to fail. Only the script has shown the bug.
