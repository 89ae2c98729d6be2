# W109. A true fork was set aside with no alarm

**Status.** A [limit](../../SECURITY.md#limits-of-the-fault-model). The replica raises the alarm and keeps a copy of its branch, but joins the other.

**Found by** an independent test, by a language model. It came with [H42's fix](h42-misled-by-a-retired-key.md), and was in no release.

**How it showed.** Three old disks undid a commit, as in [L10](l10-silence-proves-nothing.md), while its other two signers were down. The council replaced one of those, and the other came back.
It gave the commit up and voted, with only two lines in its log. On 0.2.0 it halts, and its gauge for `ShardForked` is 1. `status` says "Up" in both. See [the script](../scripts/core/true-fork-is-set-aside.sh).

**Cause.** The gauge followed the halt. A replica cannot tell a true fork from one that a retired key has made, and either needs a person.

**Fix.** The gauge stays at 1 while there is a `fork-superseded`.

**Test.** The script failed before the fix. `a_fork_that_is_set_aside_still_raises_the_alarm` reads the gauge across a restart.

**Cost.** An operator must move that file away and restart the replica to end the alert.

**What is left.** The replica still replaces its state and history, which 0.2.0 kept. That takes more than two faults. `the_last_replica_with_an_undone_commit_keeps_it_though_a_seat_has_changed` is marked, and fails so.

No rule can keep this branch and give up H42's. The tests of H42 make their false chain with unchanged replicas on three old disks, which is just how this true one is lost. In both, a replica has a tip that a retired key has signed, and sees a later term.
They differ only in whether the key signed before its retirement, and a signature has no time. Halting in both would let two liars stop a shard.

**The branch is kept.** Before it follows the later term, the replica [copies its state, its history and the proof](../../crates/replica/src/storage/superseded.rs). That brings no commit back, but it may be the only record of who was paid.
It was first left out because it needs room for a second disk's worth. A replica without that room now waits for it and does not vote, since a vote can be replaced and that record cannot.
Retired keys and liars can cause one such copy for each fork that they forge, and an operator must delete it.

**A wrong guess.** The first test of the copy started a replica on it and asked for the commits. It failed, because a replica that has halted for a fork answers no lookups.
`a_replica_that_gives_up_its_branch_keeps_a_copy_with_the_undone_commits` decodes the snapshot and finds both commits in the history, with an empty store. It fails without the copy.
No command prints such a copy's contents yet.
